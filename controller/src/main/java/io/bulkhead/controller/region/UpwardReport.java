package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.CounterBuffer;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.FaultLocation;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.ProbeCommitment;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.allocation.ReplyWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What a region's next report to its parent will say. Repeats are merged, so that no child can make it grow. */
final class UpwardReport {
    private static final int MAX_PROBE_COUNT = 1 << 16;

    private Report.Builder report = Report.newBuilder();
    private IntSet failedRoutes = new IntLinkedOpenHashSet();
    private IntSet unconfirmedRoutes = new IntLinkedOpenHashSet();
    private Map<Integer, Boolean> isLateByRoute = new LinkedHashMap<>();
    private Int2ObjectMap<PortStatus> ports = new Int2ObjectLinkedOpenHashMap<>();
    private Long2ObjectMap<IngressStatus> statuses = new Long2ObjectLinkedOpenHashMap<>();
    private Set<BrokenPath> brokenPaths = new LinkedHashSet<>();
    private Set<FaultLocation> faultLocations = new LinkedHashSet<>();
    private final LongArrayList probeWaitStartsNs = new LongArrayList();
    private final CounterBuffer counters = new CounterBuffer();
    private final ReplyWriter replies = new ReplyWriter();
    private boolean isEmpty = true;
    private boolean isAwaited;

    boolean isEmpty() {
        return isEmpty;
    }

    /** Returns whether an update at the parent may be waiting for the report. */
    boolean isAwaited() {
        return isAwaited;
    }

    /** Returns the report, to add something that the parent is waiting for. */
    Report.Builder editAwaited() {
        isAwaited = true;
        return editBackground();
    }

    Report.Builder editBackground() {
        isEmpty = false;
        return report;
    }

    void addReply(long requestId, LegAnswer answer) {
        editAwaited();
        replies.addReply(requestId, answer);
    }

    /** Returns false for a repeat. */
    boolean addBrokenPath(long flowKey, long version) {
        editAwaited();
        return brokenPaths.add(
                BrokenPath.newBuilder().setFlowKey(flowKey).setVersion(version).build());
    }

    void addFailedRoute(int label) {
        editAwaited();
        failedRoutes.add(label);
    }

    void addUnconfirmedRoute(int label) {
        editAwaited();
        unconfirmedRoutes.add(label);
    }

    void setRouteLate(int label, boolean isLate) {
        editAwaited();
        isLateByRoute.put(label, isLate);
    }

    void addFaultLocation(int label, String domainId) {
        editAwaited();
        faultLocations.add(FaultLocation.newBuilder()
                .setRouteLabel(label)
                .addDomains(domainId)
                .build());
    }

    void addPort(PortStatus status) {
        editAwaited();
        ports.put(status.getPort(), status);
    }

    void addStatus(IngressStatus status) {
        editAwaited();
        statuses.put(status.getFlowKey(), status);
    }

    void addCommitment(ProbeCommitment commitment) {
        if (report.getProbeCommitmentsCount() < MAX_PROBE_COUNT) {
            editAwaited().addProbeCommitments(commitment);
        }
    }

    /** {@code childTimeNs} is on the child's clock, and {@code waitStartNs} on this region's. */
    void addProbe(long nonce, long childTimeNs, long waitStartNs) {
        if (report.getReceivedProbesCount() < MAX_PROBE_COUNT) {
            editAwaited().addReceivedProbes(nonce).addProbeTimesNs(childTimeNs);
            probeWaitStartsNs.add(waitStartNs);
        }
    }

    void addCounter(long round, long asOfRound, int label, int port, long packetCount) {
        editBackground();
        counters.getOrAddGroup(round, asOfRound)
                .addRouteLabels(label)
                .addPorts(port)
                .addPacketCounts(packetCount);
    }

    void addPingReply(long round) {
        editAwaited();
        counters.getOrAddGroup(round, round).setAreSwitchesResponsive(true);
    }

    /** Returns the report and starts the next. */
    Report.Builder takeReport(long nowNs) {
        Report.Builder taken = report.addAllFailedRoutes(failedRoutes)
                .addAllUnconfirmedRoutes(unconfirmedRoutes)
                .addAllPorts(ports.values())
                .addAllBrokenPaths(brokenPaths)
                .addAllFaultLocations(faultLocations)
                .addAllIngresses(statuses.values());
        isLateByRoute.forEach((label, isLate) -> {
            if (isLate) {
                taken.addLateRoutes(label);
            } else {
                taken.addConfirmedRoutes(label);
            }
        });
        probeWaitStartsNs.forEach(startNs -> taken.addProbeWaitsUs(Ints.saturatedCast((nowNs - startNs) / 1_000)));
        counters.addTo(taken);
        replies.drainTo(taken);
        clear();
        return taken;
    }

    void clear() {
        if (isEmpty) {
            return;
        }
        // Clearing a hash table costs its peak size, which a storm would leave large.
        report = Report.newBuilder();
        failedRoutes = new IntLinkedOpenHashSet();
        unconfirmedRoutes = new IntLinkedOpenHashSet();
        isLateByRoute = new LinkedHashMap<>();
        ports = new Int2ObjectLinkedOpenHashMap<>();
        statuses = new Long2ObjectLinkedOpenHashMap<>();
        brokenPaths = new LinkedHashSet<>();
        faultLocations = new LinkedHashSet<>();
        probeWaitStartsNs.clear();
        counters.clear();
        replies.clear();
        isEmpty = true;
        isAwaited = false;
    }
}
