package io.bulkhead.controller.domain.state;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.CounterBuffer;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.ProbeCommitment;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.protocol.allocation.ReplyWriter;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Events for the next report. Repeats are merged, so that a parent that does not read cannot make it grow. */
public final class ReportBuffer {
    private static final int MAX_PROBE_COUNT = 1 << 16;

    private final ReplyWriter replies = new ReplyWriter();
    private final List<InspectionReply> inspectionReplies = new ArrayList<>();
    private final List<BrokenPath> brokenPaths = new ArrayList<>();
    private final LongArrayList lostHolds = new LongArrayList();
    private final LongArrayList removedFlows = new LongArrayList();
    private final LongArrayList fencedFlows = new LongArrayList();
    private final LongArrayList probeNonces = new LongArrayList();
    private final LongArrayList probeTimesNs = new LongArrayList();
    private final List<ProbeCommitment> commitments = new ArrayList<>();
    private final CounterBuffer counters = new CounterBuffer();
    private boolean hasAwaitedEvents;
    private long urgentRound;
    private boolean hasUrgentCounters;
    private IntSet failedRoutes = new IntLinkedOpenHashSet();
    private IntSet unconfirmedRoutes = new IntLinkedOpenHashSet();
    private Long2ObjectMap<IngressStatus> statuses = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, Boolean> conditionStates = new TreeMap<>();

    public void addReply(long requestId, LegAnswer answer) {
        hasAwaitedEvents = true;
        replies.addReply(requestId, answer);
    }

    public void addLostHold(long flowKey) {
        hasAwaitedEvents = true;
        lostHolds.add(flowKey);
    }

    public void addInspectionReply(InspectionReply reply) {
        inspectionReplies.add(reply);
    }

    public void addProbe(long nonce, long nowNs) {
        if (probeNonces.size() < MAX_PROBE_COUNT) {
            probeNonces.add(nonce);
            probeTimesNs.add(nowNs);
        }
    }

    public void addCommitment(ProbeCommitment commitment) {
        if (commitments.size() < MAX_PROBE_COUNT) {
            commitments.add(commitment);
        }
    }

    /** The parent waits for the counters of {@code round}. */
    public void setUrgentRound(long round) {
        urgentRound = round;
    }

    public void addCounters(long round, long asOfRound, List<HopCounter> switchCounters) {
        RouteCounters.Builder builder = getOrAddCounters(round, asOfRound);
        for (HopCounter counter : switchCounters) {
            builder.addRouteLabels(counter.routeLabel())
                    .addPorts(counter.boundaryPort())
                    .addPacketCounts(counter.packetCount());
        }
    }

    public void addPingReply(long round) {
        getOrAddCounters(round, round).setAreSwitchesResponsive(true);
    }

    private RouteCounters.Builder getOrAddCounters(long round, long asOfRound) {
        hasUrgentCounters |= round == urgentRound;
        return counters.getOrAddGroup(round, asOfRound);
    }

    public void addRemovedFlow(long flowKey) {
        hasAwaitedEvents = true;
        removedFlows.add(flowKey);
    }

    public void addFencedFlow(long flowKey) {
        hasAwaitedEvents = true;
        fencedFlows.add(flowKey);
    }

    void addFailedRoute(int routeLabel) {
        hasAwaitedEvents = true;
        failedRoutes.add(routeLabel);
    }

    public void addBrokenPath(long flowKey, long version) {
        hasAwaitedEvents = true;
        brokenPaths.add(
                BrokenPath.newBuilder().setFlowKey(flowKey).setVersion(version).build());
    }

    public void addUnconfirmedRoute(int routeLabel) {
        hasAwaitedEvents = true;
        unconfirmedRoutes.add(routeLabel);
    }

    public void addStatus(IngressStatus status) {
        hasAwaitedEvents = true;
        statuses.put(status.getFlowKey(), status);
    }

    void addConditionState(long id, boolean isTrue) {
        hasAwaitedEvents = true;
        conditionStates.put(id, isTrue);
    }

    /** Returns whether an update at the parent waits for any of the events, apart from probes. */
    public boolean hasAwaitedEvents() {
        return hasAwaitedEvents;
    }

    /** Returns whether a check of a route waits for any of the probes or counters. */
    public boolean hasProbes() {
        return !probeNonces.isEmpty() || !commitments.isEmpty() || hasUrgentCounters;
    }

    public boolean isEmpty() {
        return !hasAwaitedEvents() && !hasProbes() && counters.isEmpty() && inspectionReplies.isEmpty();
    }

    public void drainTo(Report.Builder report, long nowNs) {
        if (hasAwaitedEvents) {
            replies.drainTo(report);
            report.addAllBrokenPaths(brokenPaths).addAllIngresses(statuses.values());
            conditionStates.forEach(report::putConditionStates);
            lostHolds.forEach(report::addLostHolds);
            removedFlows.forEach(report::addRemovedFlows);
            fencedFlows.forEach(report::addFencedFlows);
            failedRoutes.forEach(report::addFailedRoutes);
            unconfirmedRoutes.forEach(report::addUnconfirmedRoutes);
        }
        inspectionReplies.forEach(report::addInspectionReplies);
        commitments.forEach(report::addProbeCommitments);
        counters.addTo(report);
        for (int index = 0; index < probeNonces.size(); index++) {
            long timeNs = probeTimesNs.getLong(index);
            report.addReceivedProbes(probeNonces.getLong(index))
                    .addProbeTimesNs(timeNs)
                    .addProbeWaitsUs(Ints.saturatedCast((nowNs - timeNs) / 1_000));
        }
        clear();
    }

    public void clear() {
        inspectionReplies.clear();
        probeNonces.clear();
        commitments.clear();
        probeTimesNs.clear();
        counters.clear();
        hasUrgentCounters = false;
        if (!hasAwaitedEvents) {
            return;
        }
        hasAwaitedEvents = false;
        replies.clear();
        brokenPaths.clear();
        lostHolds.clear();
        removedFlows.clear();
        fencedFlows.clear();
        // Clearing a hash table costs its peak size, which a storm would leave large.
        failedRoutes = new IntLinkedOpenHashSet();
        unconfirmedRoutes = new IntLinkedOpenHashSet();
        statuses = new Long2ObjectLinkedOpenHashMap<>();
        conditionStates.clear();
    }
}
