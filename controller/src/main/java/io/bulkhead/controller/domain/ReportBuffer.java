package io.bulkhead.controller.domain;

import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.ReserveReply;
import io.bulkhead.protocol.RouteCounters;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Events for the next report. Repeats are merged, so that a parent that does not read cannot make it grow. */
final class ReportBuffer {
    private static final int MAX_PROBE_COUNT = 1 << 16;

    private final List<ReserveReply> replies = new ArrayList<>();
    private final List<BrokenPath> brokenPaths = new ArrayList<>();
    private final LongArrayList removedFlows = new LongArrayList();
    private final LongArrayList probeNonces = new LongArrayList();
    private final LongArrayList probeTimesNs = new LongArrayList();
    private RouteCounters.@Nullable Builder counters;
    private IntSet failedRoutes = new IntLinkedOpenHashSet();
    private IntSet unconfirmedRoutes = new IntLinkedOpenHashSet();
    private Long2ObjectMap<IngressStatus> statuses = new Long2ObjectLinkedOpenHashMap<>();
    private int unblockedBandwidths;

    void addReply(ReserveReply reply) {
        replies.add(reply);
    }

    void addProbe(long nonce, long nowNs) {
        if (probeNonces.size() < MAX_PROBE_COUNT) {
            probeNonces.add(nonce);
            probeTimesNs.add(nowNs);
        }
    }

    /** Adds one switch's counters. Those of an earlier round that are still unsent are obsolete. */
    void addCounters(long round, List<HopCounter> switchCounters) {
        if (counters == null || counters.getRound() < round) {
            counters = RouteCounters.newBuilder().setRound(round);
        }
        if (counters.getRound() == round) {
            for (HopCounter counter : switchCounters) {
                counters.addRouteLabels(counter.routeLabel())
                        .addPorts(counter.boundaryPort())
                        .addPacketCounts(counter.packetCount());
            }
        }
    }

    void addRemovedFlow(long flowKey) {
        removedFlows.add(flowKey);
    }

    void addFailedRoute(int routeLabel) {
        failedRoutes.add(routeLabel);
    }

    void addBrokenPath(long flowKey, long version) {
        brokenPaths.add(
                BrokenPath.newBuilder().setFlowKey(flowKey).setVersion(version).build());
    }

    void addUnconfirmedRoute(int routeLabel) {
        unconfirmedRoutes.add(routeLabel);
    }

    void addStatus(IngressStatus status) {
        statuses.put(status.getFlowKey(), status);
    }

    void addUnblockedBandwidths(int bandwidthClasses) {
        unblockedBandwidths |= bandwidthClasses;
    }

    /** Returns whether an update at the parent waits for any of the events, apart from probes. */
    boolean hasAwaitedEvents() {
        return !(replies.isEmpty()
                && brokenPaths.isEmpty()
                && removedFlows.isEmpty()
                && failedRoutes.isEmpty()
                && unconfirmedRoutes.isEmpty()
                && statuses.isEmpty());
    }

    boolean hasProbes() {
        return !probeNonces.isEmpty();
    }

    boolean isEmpty() {
        return !hasAwaitedEvents() && !hasProbes() && counters == null && unblockedBandwidths == 0;
    }

    void drainTo(Report.Builder report) {
        report.addAllReplies(replies)
                .addAllBrokenPaths(brokenPaths)
                .addAllIngresses(statuses.values())
                .setUnblockedBandwidths(unblockedBandwidths);
        if (counters != null) {
            report.addCounters(counters);
        }
        removedFlows.forEach(report::addRemovedFlows);
        probeNonces.forEach(report::addReceivedProbes);
        probeTimesNs.forEach(report::addProbeTimesNs);
        failedRoutes.forEach(report::addFailedRoutes);
        unconfirmedRoutes.forEach(report::addUnconfirmedRoutes);
        clear();
    }

    void clear() {
        if (isEmpty()) {
            return;
        }
        replies.clear();
        brokenPaths.clear();
        removedFlows.clear();
        probeNonces.clear();
        probeTimesNs.clear();
        counters = null;
        // Clearing a hash table costs its peak size, which a storm would leave large.
        failedRoutes = new IntLinkedOpenHashSet();
        unconfirmedRoutes = new IntLinkedOpenHashSet();
        statuses = new Long2ObjectLinkedOpenHashMap<>();
        unblockedBandwidths = 0;
    }
}
