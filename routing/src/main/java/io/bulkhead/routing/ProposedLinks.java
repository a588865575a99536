package io.bulkhead.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The capacity test of a search that may use only a few untrusted links. So small a search needs no estimate of the
 * remaining latency, which is most of the cost of a full one. An instance is valid until its thread creates the next.
 */
final class ProposedLinks implements IntPredicate {
    private static final ThreadLocal<ProposedLinks> THREAD_INSTANCE = ThreadLocal.withInitial(ProposedLinks::new);

    private final IntArrayList links = new IntArrayList();
    private int[] remainingUs = IntSets.EMPTY;

    private ProposedLinks() {}

    /** Selects those of {@code proposal} that exist, are usable and pass {@code hasCapacity}. */
    static ProposedLinks select(int[] proposal, TopologyView view, IntPredicate hasCapacity) {
        ProposedLinks selected = THREAD_INSTANCE.get();
        int linkCount = view.topology.getDirectedLinkCount();
        selected.clear(linkCount);
        for (int link : proposal) {
            if (link >= 0 && link < linkCount && view.isUsable(link) && hasCapacity.test(link)) {
                selected.links.add(link);
                selected.remainingUs[link] = 0;
            }
        }
        return selected;
    }

    @Override
    public boolean test(int directedLink) {
        return remainingUs[directedLink] == 0;
    }

    /** Returns, by directed link, 0 for a selected link and {@link Latency#UNREACHABLE} for any other. */
    int[] getRemainingUs() {
        return remainingUs;
    }

    private void clear(int linkCount) {
        while (!links.isEmpty()) {
            remainingUs[links.popInt()] = Latency.UNREACHABLE;
        }
        if (remainingUs.length < linkCount) {
            remainingUs = new int[linkCount];
            Arrays.fill(remainingUs, Latency.UNREACHABLE);
        }
    }
}
