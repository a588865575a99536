package io.bulkhead.controller.parent.allocation;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.UnresolvedRepairs;
import io.bulkhead.routing.Ranks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells each child that asks which repairs are unresolved, until none are. A child has one query at a time. */
public final class UnresolvedSender {
    private static final class Query {
        final Child child;
        final @Nullable Session session;
        final long number;

        @Nullable
        List<Long> sentKbps;

        Query(Child child, long number) {
            this.child = child;
            this.number = number;
            session = child.getSession();
        }
    }

    private final Allocator<?> allocator;
    private final Map<Integer, Query> queriesByChild = new TreeMap<>();

    public UnresolvedSender(Allocator<?> allocator) {
        this.allocator = allocator;
    }

    public void onReport(Child child, Report report) {
        report.getLoweredFreeKbpsMap()
                .forEach((flowKey, kbps) ->
                        allocator.lowerFreeBandwidth(flowKey, child.number, Integer.toUnsignedLong(kbps)));
        if (report.getDemandQuery() != 0) {
            queriesByChild.put(child.number, new Query(child, report.getDemandQuery()));
        }
    }

    /** Must follow the step's reconciliation, so that the reported failures have become demands. */
    public void sendChanges() {
        if (queriesByChild.isEmpty()) {
            return;
        }
        int rankCount = Ranks.REPAIR_COUNT;
        while (rankCount > 0 && allocator.getUnresolvedKbps(rankCount - 1) == 0) {
            rankCount--;
        }
        List<Long> bandwidthsKbps = IntStream.range(0, rankCount)
                .mapToObj(rank -> roundUp(allocator.getUnresolvedKbps(rank)))
                .toList();
        for (Query query : queriesByChild.values()) {
            Session session = query.child.getSession();
            if (session != null && session.equals(query.session) && !bandwidthsKbps.equals(query.sentKbps)) {
                query.sentKbps = bandwidthsKbps;
                session.getOutbox()
                        .setUnresolved(UnresolvedRepairs.newBuilder()
                                .setQuery(query.number)
                                .addAllBandwidthsKbps(bandwidthsKbps));
            }
        }
        if (bandwidthsKbps.isEmpty()) {
            queriesByChild.clear();
        }
    }

    /** Keeps three significant bits, so that few steps of a storm cause a message. */
    private static long roundUp(long kbps) {
        long unit = Math.max(1, Long.highestOneBit(kbps) >> 2);
        return (kbps + unit - 1) / unit * unit;
    }
}
