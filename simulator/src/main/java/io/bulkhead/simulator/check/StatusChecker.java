package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.TRUE_STATUS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks TrueStatus: what the operator is told about a flow, against the switches' tables. */
final class StatusChecker {
    /** For a change to pass up through the tiers, and be logged and published. */
    private static final long MAX_PUBLICATION_DELAY_NS = 5 * SECOND_NS / 2;

    /** An idle switch gets an echo request every 10 s, and has 3 s to answer. */
    private static final long MAX_SWITCH_SILENCE_NS = 15 * SECOND_NS;

    /** What a record shows for packet loss on its active and on its standby path. */
    private static final Set<FlowHealth.Cause> LOSS_CAUSES =
            Set.of(FlowHealth.Cause.PACKET_LOSS, FlowHealth.Cause.STANDBY_FAILED);

    /** For how long each reason not to report a flow as forwarding has held, while it was reported so. */
    private static final class Contradictions {
        long noLeaderNs;
        long noSwitchNs;
        long noPathNs;
    }

    private final Fabric fabric;
    private final Cluster cluster;
    private final Checker checker;
    private final Map<String, Contradictions> contradictionsByFlow = new HashMap<>();

    /** The path versions that a record has shown as too slow. */
    private final LongSet slowVersions = new LongOpenHashSet();

    /** By flow ID: the active path of its latest record, and when a record first showed that as active. */
    private final Map<String, Activation> activations = new HashMap<>();

    private record Activation(long version, long timeMs) {}

    private final long maxDelayNs;

    StatusChecker(Fabric fabric, Cluster cluster, Checker checker, Settings settings) {
        maxDelayNs = settings.failoverGraceNs() + settings.deadlineNs() + MAX_PUBLICATION_DELAY_NS;
        this.fabric = fabric;
        this.cluster = cluster;
        this.checker = checker;
    }

    private static boolean isForwarding(FlowRecord record) {
        FlowHealth.Level level = record.getHealth().getLevel();
        return record.getPathsCount() > 0 && level != FlowHealth.Level.DOWN && level != FlowHealth.Level.UNKNOWN;
    }

    /** A record never runs ahead of the switches. */
    void checkRecord(RequestHistory history, FlowRecord record) {
        if (checker.hasEndpointInLiar(history)) {
            return;
        }
        if (record.getState() == FlowState.DELETED) {
            for (FlowMonitor monitor : checker.getMonitors()) {
                if (monitor.history.equals(history)
                        && monitor.active != null
                        && !history.hasPutAfter(record.getRevision(), monitor.key)) {
                    throw createViolation(record, "the tables still have " + monitor.active);
                }
            }
            return;
        }
        boolean isInstalled = record.getState() == FlowState.INSTALLED;
        List<FlowMonitor> directions = checker.listMonitors(record.getSpec());
        if (!listVersions(record).stream().allMatch(directions.get(0)::hasSeenVersion)
                || (isInstalled && !directions.stream().allMatch(FlowMonitor::hasSeenPath))) {
            throw createViolation(record, "no switch has had these paths");
        }
        checkKnownLatency(record, directions);
    }

    /** Only a measurement may end a finding, and not a new leader of any group. */
    private void checkKnownLatency(FlowRecord record, List<FlowMonitor> directions) {
        if (record.getPathsCount() == 0) {
            return;
        }
        long version = record.getPaths(0).getVersion();
        Activation activation = activations.merge(
                record.getSpec().getId(),
                new Activation(version, record.getChangedAtMs()),
                (previous, next) -> previous.version == next.version ? previous : next);
        boolean isSlow = directions.stream()
                .map(monitor -> monitor.active)
                .anyMatch(walk -> walk != null
                        && walk.version() == version
                        && fabric.sumExtraLatenciesNs(walk)
                                > 1_000L * record.getSpec().getMaxLatencyUs());
        if (!isSlow) {
            slowVersions.remove(version);
        } else if (record.getHealth().getCause() == FlowHealth.Cause.LATENCY_EXCEEDED) {
            slowVersions.add(version);
        } else if (record.getState() == FlowState.INSTALLED
                && record.getHealth().getLevel() == FlowHealth.Level.OK) {
            // Just after a move, the finding may still be that of the previous path.
            if (slowVersions.remove(version)
                    && (record.getChangedAtMs() - activation.timeMs) * MILLISECOND_NS > MAX_PUBLICATION_DELAY_NS) {
                throw createViolation(record, "an earlier record showed the latency that its active path still has");
            }
        }
    }

    /** A record does not stay behind the switches while the parent can publish. {@code durationNs} has passed since the last call. */
    void checkDelays(long durationNs) {
        Operator operator = cluster.getOperator();
        if (operator.findOverview() == null || !cluster.areParentsHealthy()) {
            contradictionsByFlow.clear();
            return;
        }
        boolean areAllObserving =
                cluster.isHealthy() && fabric.getSwitches().stream().allMatch(SwitchNode::isControllable);
        for (RequestHistory history : checker.getHistories()) {
            FlowRecord record = operator.findRecord(history.flowId);
            if (record == null || !isForwarding(record) || checker.hasEndpointInLiar(history)) {
                contradictionsByFlow.remove(history.flowId);
                continue;
            }
            FlowMonitor monitor = checker.getMonitor(record.getSpec());
            Walk active = monitor.active;
            boolean mayForward = active != null && (fabric.isWorking(active) || active.crossesCompromisedDomain());
            Contradictions times = contradictionsByFlow.computeIfAbsent(history.flowId, unused -> new Contradictions());
            times.noLeaderNs = cluster.getGroup(monitor.ingress.getDomain()).hasReachableLeader()
                    ? 0
                    : times.noLeaderNs + durationNs;
            times.noSwitchNs = monitor.ingress.isControllable() ? 0 : times.noSwitchNs + durationNs;
            times.noPathNs = mayForward || !areAllObserving ? 0 : times.noPathNs + durationNs;
            if (times.noLeaderNs > maxDelayNs || times.noSwitchNs > MAX_SWITCH_SILENCE_NS) {
                throw createViolation(record, "no controller has seen " + monitor.ingress + " for seconds");
            }
            if (times.noPathNs > maxDelayNs) {
                throw createViolation(record, "its active path " + active + " has carried nothing for seconds");
            }
        }
    }

    /** At quiescence, each record says exactly what the tables do. With {@code allowsEndedLoss}, it may still show a loss. */
    void checkSettledRecords(boolean allowsEndedLoss) {
        for (RequestHistory history : checker.getHistories()) {
            FlowRecord record = cluster.getOperator().findRecord(history.flowId);
            if (record == null || record.getState() == FlowState.DELETED) {
                continue;
            }
            List<Walk> walks = checker.getMonitor(record.getSpec()).getWalks();
            boolean isWorking = !walks.isEmpty() && fabric.isWorking(walks.get(0));
            FlowHealth.Level level = record.getHealth().getLevel();
            boolean isHealthTrue = level == FlowHealth.Level.OK
                    || (allowsEndedLoss
                            && level == FlowHealth.Level.DEGRADED
                            && LOSS_CAUSES.contains(record.getHealth().getCause())
                            && hasEverFailed(record));
            if (!listVersions(record).equals(Lists.transform(walks, Walk::version))
                    || isForwarding(record) != isWorking
                    || (record.getState() == FlowState.INSTALLED && !isHealthTrue)) {
                throw createViolation(record, "the tables have " + walks);
            }
        }
    }

    /** Requires {@link #checkSettledRecords}, and inventories with the true latencies. */
    void checkLatencies() {
        for (RequestHistory history : checker.getHistories()) {
            FlowRecord record = cluster.getOperator().findRecord(history.flowId);
            if (record != null && record.getState() != FlowState.DELETED) {
                Streams.forEachPair(
                        record.getPathsList().stream(),
                        checker.getMonitor(record.getSpec()).getWalks().stream(),
                        (path, walk) -> checkLatency(record, path.getLatencyUs(), walk));
            }
        }
    }

    private static void checkLatency(FlowRecord record, int publishedUs, Walk walk) {
        if (walk.isComplete()
                && publishedUs
                        != walk.wires().stream()
                                .mapToLong(wire -> wire.link().latencyUs())
                                .sum()) {
            throw createViolation(record, "latency_us=" + publishedUs + " is not that of " + walk);
        }
    }

    private boolean hasEverFailed(FlowRecord record) {
        return checker.listMonitors(record.getSpec()).stream()
                .flatMap(monitor -> monitor.getWalks().stream())
                .anyMatch(walk -> fabric.hasFailedSince(walk, 0));
    }

    private static List<Long> listVersions(FlowRecord record) {
        return Lists.transform(record.getPathsList(), PathRecord::getVersion);
    }

    private static Violation createViolation(FlowRecord record, String truth) {
        return new Violation(
                TRUE_STATUS,
                "flow %s is %s at revision %d with versions %s and health %s (%s), but %s"
                        .formatted(
                                record.getSpec().getId(),
                                record.getState(),
                                record.getRevision(),
                                Lists.transform(listVersions(record), Long::toHexString),
                                record.getHealth().getLevel(),
                                record.getHealth().getCause(),
                                truth));
    }
}
