package io.bulkhead.controller.parent.operations;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.StoredBaseline;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** What one flow's paths used when every flow last had its paths. */
final class Baseline {
    /** The directed boundary links of all its paths together. */
    private final int[] links;

    private final int pathCount;
    private final long totalLatencyUs;

    private Baseline(int[] links, int pathCount, long totalLatencyUs) {
        this.links = links;
        this.pathCount = pathCount;
        this.totalLatencyUs = totalLatencyUs;
    }

    static Baseline fromFlow(Flow flow) {
        int[] links = {};
        for (Path path : flow.getPaths()) {
            if (path.route != null) {
                // Most flows have one path, and share the array of its route.
                links = links.length == 0 ? path.route.links : Ints.concat(links, path.route.links);
            }
        }
        return new Baseline(links, flow.getPaths().size(), sumLatenciesUs(flow));
    }

    static Baseline fromRecord(StoredBaseline record) {
        return new Baseline(Ints.toArray(record.getLinksList()), record.getPathCount(), record.getTotalLatencyUs());
    }

    StoredBaseline toRecord() {
        return StoredBaseline.newBuilder()
                .addAllLinks(Ints.asList(links))
                .setPathCount(pathCount)
                .setTotalLatencyUs(totalLatencyUs)
                .build();
    }

    boolean hasMorePathsThan(Flow flow) {
        return pathCount > flow.getPaths().size();
    }

    /** Returns whether {@code flow} reserves a boundary link that is not among these. */
    boolean isLeftBy(Flow flow) {
        for (Path path : flow.getPaths()) {
            for (int index = 0; path.route != null && index < path.route.links.length; index++) {
                if (!Ints.contains(links, path.route.links[index])) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A detour inside a child shows only in the latency. */
    boolean isShorterThan(Flow flow) {
        return totalLatencyUs < sumLatenciesUs(flow);
    }

    boolean matchesFlow(Flow flow) {
        return pathCount == flow.getPaths().size() && totalLatencyUs == sumLatenciesUs(flow) && !isLeftBy(flow);
    }

    /** {@code allowedLinks} has link numbers, without directions. */
    boolean isWithin(BitSet allowedLinks) {
        return Arrays.stream(links).allMatch(link -> allowedLinks.get(link >> 1));
    }

    /** Returns the directed links that {@code flow} no longer reserves, with those of its replies. */
    int[] listLostLinks(Flow flow) {
        return Arrays.stream(links)
                .filter(link -> flow.getReservedKbps(link) == 0)
                .flatMap(link -> flow.getReverse() == null ? IntStream.of(link) : IntStream.of(link, link ^ 1))
                .distinct()
                .toArray();
    }

    BitSet findOtherLinks(int linkCount) {
        BitSet others = new BitSet();
        others.set(0, linkCount);
        Arrays.stream(links).forEach(link -> others.clear(link >> 1));
        return others;
    }

    private static long sumLatenciesUs(Flow flow) {
        long totalUs = 0;
        for (Path path : flow.getPaths()) {
            totalUs += path.getRecord().getLatencyUs();
        }
        return totalUs;
    }
}
