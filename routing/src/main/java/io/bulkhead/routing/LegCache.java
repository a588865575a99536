package io.bulkhead.routing;

import io.bulkhead.protocol.HeldLeg;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The legs of recent answers. Many flows get the same leg, and its keyed hash costs more than most searches. */
final class LegCache {
    /** A leg, and what the parent is told of it. */
    record Entry(Leg leg, HeldLeg description) {}

    private static final int SLOT_COUNT = 1 << 11;

    private final InteriorGraph graph;
    private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];

    LegCache(InteriorGraph graph) {
        this.graph = graph;
    }

    /** Takes the arguments of {@link InteriorGraph#createLeg}. */
    Entry getEntry(int startSwitch, int[] links, int exitPort) {
        int slot = HashCommon.mix(31 * (31 * startSwitch + exitPort) + Arrays.hashCode(links)) & (SLOT_COUNT - 1);
        Entry entry = slots[slot];
        if (entry == null
                || entry.leg.getStartSwitch() != startSwitch
                || entry.leg.getExitPort() != exitPort
                || !Arrays.equals(entry.leg.links, links)) {
            entry = createEntry(graph.createLeg(startSwitch, links, exitPort));
            slots[slot] = entry;
        }
        return entry;
    }

    private Entry createEntry(Leg leg) {
        HeldLeg.Builder description = HeldLeg.newBuilder().setId(leg.getId()).setLatencyUs(leg.getLatencyUs());
        for (int srlg : graph.getSharedSrlgs(leg)) {
            description.addSharedSrlgs(srlg);
        }
        if (leg.links.length > 0) {
            description
                    .setSourceUplink(graph.uplinkIds[leg.links[0]])
                    .setDestinationUplink(leg.hasExitPort() ? 0 : graph.uplinkIds[leg.links[leg.links.length - 1] ^ 1]);
        }
        return new Entry(leg, description.build());
    }
}
