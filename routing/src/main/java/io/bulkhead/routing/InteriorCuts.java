package io.bulkhead.routing;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.CapacityCut;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The cuts that a domain reports. Any set of switches bounds the bandwidth that can leave it, so a cut stays true through
 * every change, and keeps its index until a much tighter one needs that.
 */
public final class InteriorCuts {
    /** The access switches with the most traffic, each of which gets a cut against all ports in both directions. */
    private static final int MAX_HUB_COUNT = 8;

    /** Of the cut tree. Each costs two maximum flows. */
    private static final int MAX_ROOT_COUNT = 48;

    private final class Cut {
        final BitSet side;

        /** The directed links that leave the side, usable or not. */
        final int[] links;

        long freeKbps;
        long widestKbps;
        boolean isSideReported;
        boolean areValuesReported;

        Cut(BitSet side) {
            this.side = side;
            IntArrayList leaving = new IntArrayList();
            for (int node = side.nextSetBit(0); node >= 0; node = side.nextSetBit(node + 1)) {
                for (int link : graph.outgoingLinks[node]) {
                    if (!side.get(graph.toSwitches[link])) {
                        leaving.add(link);
                    }
                }
            }
            links = leaving.toIntArray();
            updateValues();
        }

        void updateValues() {
            long sumKbps = 0;
            long maxKbps = 0;
            for (int link : links) {
                if (state.isHopUsable(link) && state.isHopUsable(link ^ 1)) {
                    sumKbps += Math.max(0, ledger.residualsKbps[link]);
                    maxKbps = Math.max(maxKbps, ledger.residualsKbps[link]);
                }
            }
            areValuesReported &= sumKbps == freeKbps && maxKbps == widestKbps;
            freeKbps = sumKbps;
            widestKbps = maxKbps;
        }

        boolean dividesSwitches(int root, BitSet others, boolean isRootReceiver) {
            if (side.get(root) == isRootReceiver) {
                return false;
            }
            for (int node = others.nextSetBit(0); node >= 0; node = others.nextSetBit(node + 1)) {
                if (side.get(node) != isRootReceiver) {
                    return false;
                }
            }
            return true;
        }
    }

    private final InteriorGraph graph;
    private final InteriorState state;
    private final CapacityLedger ledger;
    private final MinimumCutSearch search;
    private final BitSet borderSwitches = new BitSet();
    private final List<Cut> cuts = new ArrayList<>();

    InteriorCuts(InteriorGraph graph, InteriorState state, CapacityLedger ledger) {
        this.graph = graph;
        this.state = state;
        this.ledger = ledger;
        search = new MinimumCutSearch(graph, state, ledger);
        for (int port : graph.ports) {
            borderSwitches.set(graph.findPortSwitch(port));
        }
    }

    /** Searches for the tightest cuts between each hub and the ports, and in a Gusfield tree over the hubs and the ports. */
    public void searchCuts() {
        cuts.forEach(Cut::updateValues);
        int[] hubs = listHubs();
        IntLinkedOpenHashSet rootSet = new IntLinkedOpenHashSet(hubs);
        borderSwitches.stream().filter(state::isSwitchUsable).forEach(rootSet::add);
        int[] roots = rootSet.intStream().limit(MAX_ROOT_COUNT).toArray();
        List<Cut> needed = new ArrayList<>();
        for (boolean isRootReceiver : new boolean[] {false, true}) {
            for (int hub : hubs) {
                BitSet ports = (BitSet) borderSwitches.clone();
                ports.clear(hub);
                if (!ports.isEmpty()) {
                    addCut(hub, ports, isRootReceiver, needed);
                }
            }
            addCutTree(roots, isRootReceiver, needed);
        }
        keepTightest(needed);
    }

    private int[] listHubs() {
        return IntStream.of(graph.groupSwitches)
                .filter(node -> graph.switchEndpoints[node].length > 0
                        && ledger.terminatedKbps[node] > 0
                        && state.isSwitchUsable(node))
                .boxed()
                .sorted(Comparator.comparingLong(node -> -ledger.terminatedKbps[node]))
                .limit(MAX_HUB_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private void addCutTree(int[] roots, boolean isRootReceiver, List<Cut> needed) {
        int[] parents = new int[roots.length];
        for (int index = 1; index < roots.length; index++) {
            BitSet parent = new BitSet();
            parent.set(roots[parents[index]]);
            BitSet side = addCut(roots[index], parent, isRootReceiver, needed);
            for (int later = index + 1; later < roots.length; later++) {
                if (parents[later] == parents[index] && side.get(roots[later]) != isRootReceiver) {
                    parents[later] = index;
                }
            }
        }
    }

    /** Adds a minimum cut to {@code needed}, or a known one that is at most an eighth wider. Returns the minimum's side. */
    private BitSet addCut(int root, BitSet others, boolean isRootReceiver, List<Cut> needed) {
        Cut minimum = new Cut(search.findSendingSide(root, others, isRootReceiver));
        long maxKbps = minimum.freeKbps + minimum.freeKbps / 8;
        for (List<Cut> known : List.of(needed, cuts)) {
            for (Cut cut : known) {
                if (cut.freeKbps <= maxKbps && cut.dividesSwitches(root, others, isRootReceiver)) {
                    if (!needed.contains(cut)) {
                        needed.add(cut);
                    }
                    return minimum.side;
                }
            }
        }
        needed.add(minimum);
        return minimum.side;
    }

    private void keepTightest(List<Cut> needed) {
        needed.sort(Comparator.comparingLong(cut -> cut.freeKbps));
        List<Cut> kept = needed.subList(0, Math.min(needed.size(), ReportedCuts.MAX_CUT_COUNT));
        for (Cut cut : kept) {
            if (cuts.contains(cut)) {
                continue;
            }
            if (cuts.size() < ReportedCuts.MAX_CUT_COUNT) {
                cuts.add(cut);
            } else {
                Cut widest = cuts.stream()
                        .filter(other -> !kept.contains(other))
                        .max(Comparator.comparingLong(other -> other.freeKbps))
                        .orElseThrow();
                cuts.set(cuts.indexOf(widest), cut);
            }
        }
    }

    /** Has the next {@link #takeChanges} return every cut. */
    public void forgetReports() {
        cuts.forEach(cut -> cut.isSideReported = false);
    }

    public boolean hasChanges() {
        cuts.forEach(Cut::updateValues);
        return !cuts.stream().allMatch(cut -> cut.areValuesReported);
    }

    /** Returns the cuts that differ from what this has returned before. */
    public List<CapacityCut> takeChanges() {
        List<CapacityCut> changes = new ArrayList<>();
        for (int index = 0; index < cuts.size(); index++) {
            Cut cut = cuts.get(index);
            cut.updateValues();
            if (!cut.isSideReported || !cut.areValuesReported) {
                CapacityCut.Builder change = CapacityCut.newBuilder()
                        .setIndex(index)
                        .setFreeKbps(cut.freeKbps)
                        .setWidestKbps(cut.widestKbps);
                changes.add((cut.isSideReported ? change : change.setGroups(encodeGroups(cut.side))).build());
                cut.isSideReported = true;
                cut.areValuesReported = true;
            }
        }
        return changes;
    }

    private ByteString encodeGroups(BitSet side) {
        BitSet groups = new BitSet();
        side.stream().forEach(node -> groups.set(graph.switchGroups[node]));
        groups.clear(0);
        return ByteString.copyFrom(groups.toByteArray());
    }
}
