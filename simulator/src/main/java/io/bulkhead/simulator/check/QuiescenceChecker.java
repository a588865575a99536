package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.COMPLETENESS;
import static io.bulkhead.simulator.check.Violation.Invariant.COMPLIANCE;
import static io.bulkhead.simulator.check.Violation.Invariant.DURABILITY;
import static io.bulkhead.simulator.check.Violation.Invariant.NO_LEAK;
import static io.bulkhead.simulator.check.Violation.Invariant.NO_OVERLOAD;
import static io.bulkhead.simulator.check.Violation.Invariant.QUIESCENCE;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks what must hold once the faults have ended: each wait runs until it does, or throws what still does not. */
public final class QuiescenceChecker {
    static final long TIMEOUT_NS = 30 * SECOND_NS;

    /** It takes 512 packets to show that a loss has ended, and an idle route gets one probe a second. */
    private static final long LOSS_RECOVERY_TIMEOUT_NS = 600 * SECOND_NS;

    /** Above the longest delay between a flow's attempts to preempt. */
    private static final long PREEMPTION_TIMEOUT_NS = 150 * SECOND_NS;

    private static final long POLL_INTERVAL_NS = 100 * MILLISECOND_NS;
    private static final long QUIET_PERIOD_NS = 250 * MILLISECOND_NS;
    private static final List<String> DOMAIN_GAUGES =
            List.of("flows", "legs", "segments", "labels", "meters", "routes", "hops", "holds", "reserved_kbps");

    private static final List<String> REGION_GAUGES = List.of(
            "routes",
            "flows_pending",
            "flows_installed",
            "flows_refused",
            "boundary_reserved_kbps",
            "region_legs",
            "region_holds",
            "region_requests_active");

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final Cluster cluster;
    private final Operator operator;
    private final Checker checker;
    private List<Integer> idleRuleCounts = List.of();

    public QuiescenceChecker(Scheduler scheduler, Fabric fabric, Cluster cluster, Checker checker) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.cluster = cluster;
        this.operator = cluster.getOperator();
        this.checker = checker;
    }

    /** Waits until a new cluster has confirmed every boundary link, and records its idle rule counts. */
    public void waitUntilStarted() {
        waitUntilPassing(() -> {
            Overview overview = checkControllers();
            if (overview.getLinksList().stream().anyMatch(link -> link.getState() != LinkStatus.State.UP)) {
                throw new Violation(QUIESCENCE, "a boundary link is not up: " + overview.getLinksList());
            }
            if (overview.getAlarmsList().stream()
                    .anyMatch(alarm -> alarm.getKind().equals("link_unconfirmed"))) {
                throw new Violation(QUIESCENCE, "a link in a region is not up: " + overview.getAlarmsList());
            }
        });
        idleRuleCounts =
                fabric.getSwitches().stream().map(SwitchNode::countRules).toList();
    }

    /** Waits until every flow is deleted, compliant or rightly refused. The installed ones become bystanders. */
    public void waitUntilResolved() {
        waitUntilPassing(() -> checkResolved(true));
        try {
            checker.checkSettledRecords(false);
        } catch (Violation endedLoss) {
            waitUntilPassing(() -> checkResolved(false), LOSS_RECOVERY_TIMEOUT_NS);
        }
        if (checker.hasPreemptibleFlows()) {
            waitUntilPassing(
                    () -> {
                        checkResolved(true);
                        checkPreemptions();
                    },
                    PREEMPTION_TIMEOUT_NS);
        }
        checker.markQuiescent(operator);
    }

    /** Waits until each record has the latencies of its paths, which an inspection may have to correct. Requires quiescence. */
    public void waitUntilLatenciesAreTrue() {
        try {
            checker.checkLatencies();
        } catch (Violation uninspected) {
            waitUntilPassing(checker::checkLatencies);
        }
    }

    private void checkResolved(boolean allowsEndedLoss) {
        checkRequests();
        checkPaths();
        checkRefusals();
        checker.checkSettledRecords(allowsEndedLoss);
        checkControllers();
    }

    public void waitUntilParentAnswers() {
        while (!cluster.isHealthy() || operator.findOverview() == null) {
            scheduler.runFor(POLL_INTERVAL_NS);
        }
    }

    List<SwitchNode> listSwitches(String groupId) {
        return cluster.listDomainIds(groupId).stream()
                .flatMap(id -> fabric.getDomainSwitches(id).stream())
                .toList();
    }

    /** Returns the state of each of the top group's children, and of each domain in a region, by ID. */
    Map<String, TrustState> listStates(Overview overview) {
        Map<String, TrustState> states = new LinkedHashMap<>();
        List<DomainEntry> children = Objects.requireNonNull(
                        cluster.getParentInventories().get(Network.PARENT_GROUP))
                .getDomainsList();
        for (int index = 0; index < children.size(); index++) {
            states.put(children.get(index).getId(), overview.getDomains(index).getState());
        }
        overview.getMembersList()
                .forEach(member -> states.put(member.getId(), member.getStatus().getState()));
        return states;
    }

    /** Waits until nothing is left of the flows, which must all have been deleted. */
    public void waitUntilEmpty() {
        waitUntilPassing(() -> {
            checkRequests();
            checkResources(checkControllers());
        });
    }

    private void waitUntilPassing(Runnable check) {
        waitUntilPassing(check, TIMEOUT_NS);
    }

    private void waitUntilPassing(Runnable check, long timeoutNs) {
        long deadlineNs = scheduler.getNowNs() + timeoutNs;
        while (true) {
            scheduler.runFor(POLL_INTERVAL_NS);
            boolean isTimedOut = scheduler.getNowNs() >= deadlineNs;
            if (isTimedOut || isQuiet()) {
                try {
                    check.run();
                    return;
                } catch (Violation violation) {
                    if (isTimedOut) {
                        throw violation;
                    }
                }
            }
        }
    }

    private boolean isQuiet() {
        return scheduler.getNowNs() - checker.getLastTableChangeNs() >= QUIET_PERIOD_NS && cluster.isHealthy();
    }

    private Overview checkControllers() {
        Overview overview = operator.findOverview();
        if (overview == null || overview.getActiveUpdateCount() > 0 || !isQuiet()) {
            throw new Violation(QUIESCENCE, "updates are still in progress, or the parent does not answer");
        }
        listStates(overview).forEach((id, state) -> {
            boolean hasSwitch = listSwitches(id).stream().anyMatch(node -> !node.isDown());
            if (state == TrustState.UNREACHABLE ? hasSwitch : state == TrustState.QUARANTINED) {
                throw new Violation(QUIESCENCE, "the honest domain " + id + " is " + state);
            }
        });
        return overview;
    }

    boolean isResolved(RequestHistory history) {
        FlowSpec spec = history.getLatestSpec();
        FlowRecord record = operator.findRecord(history.flowId);
        return spec == null
                ? record == null
                        || record.getState() == FlowState.DELETED
                        || (record.getDeleteRequested()
                                && history.hasSpecSince(history.getOldestLiveIndex(), this::hasPoweredOffIngress))
                : record != null
                        && record.getSpec().equals(spec)
                        && record.getRevision() == history.getLatestRevision()
                        && (record.getState() == FlowState.INSTALLED || record.hasRefusal())
                        && record.getState() != FlowState.PENDING;
    }

    /** No controller can tell such a switch from one that is cut off, and still has its entries. */
    private boolean hasPoweredOffIngress(FlowSpec spec) {
        return fabric.getEndpointSwitch(spec.getSource()).isDown()
                || (spec.getBidirectional()
                        && fabric.getEndpointSwitch(spec.getDestination()).isDown());
    }

    private void checkRequests() {
        if (operator.hasUnacknowledgedRequests()) {
            throw new Violation(QUIESCENCE, "a request is still not acknowledged");
        }
        for (RequestHistory history : checker.getHistories()) {
            FlowRecord record = operator.findRecord(history.flowId);
            if (!isResolved(history)) {
                throw new Violation(
                        DURABILITY,
                        "revision %d of flow %s was acknowledged, but the flow is %s"
                                .formatted(
                                        history.getLatestRevision(),
                                        history.flowId,
                                        record == null
                                                ? "missing"
                                                : record.getState() + " at revision " + record.getRevision()));
            }
        }
    }

    private void checkPaths() {
        List<FlowMonitor> installedMonitors = new ArrayList<>();
        for (FlowMonitor monitor : checker.getMonitors()) {
            FlowSpec spec = monitor.history.getLatestSpec();
            boolean isInstalled = operator.findState(monitor.history.flowId) == FlowState.INSTALLED;
            boolean isRequested = spec != null && FlowKey.listKeys(spec).contains(monitor.key);
            if (spec != null && isRequested && monitor.key.isReply()) {
                FlowRuleChecks.checkCoRouting(checker.getMonitor(spec), monitor, isInstalled);
            }
            if (spec != null && isInstalled && isRequested) {
                checkCompliance(monitor, spec);
                installedMonitors.add(monitor);
            } else if (monitor.active != null && (spec == null || isInstalled)) {
                throw new Violation(DURABILITY, "a withdrawn match of flow " + monitor.history.flowId + " has a path");
            }
        }
        FlowRuleChecks.checkInstalledGroups(installedMonitors);
        long[] residualsKbps = computeResiduals(monitor -> false, true);
        for (Wire wire : fabric.getWires()) {
            if (residualsKbps[wire.index()] < 0) {
                throw new Violation(
                        NO_OVERLOAD, "active and standby paths exceed link " + wire + " from " + wire.from());
            }
        }
    }

    private void checkCompliance(FlowMonitor monitor, FlowSpec spec) {
        PathRules rules = new PathRules(
                fabric,
                monitor.key.isReply()
                        ? spec.toBuilder()
                                .setSource(spec.getDestination())
                                .setDestination(spec.getSource())
                                .build()
                        : spec);
        Walk active = monitor.active;
        Walk standby = monitor.standby;
        boolean isCompliant = active != null
                && isCompliant(rules, active)
                && (rules.needsStandby()
                        ? standby != null
                                && standby.isDuplicate() == FlowSpecs.isDuplicated(spec)
                                && isCompliant(rules, standby)
                                && rules.areDiverse(active.wires(), standby.wires())
                        : standby == null || standby.wires().isEmpty());
        if (!isCompliant) {
            throw new Violation(
                    COMPLIANCE, "flow %s is installed with %s and standby %s".formatted(spec.getId(), active, standby));
        }
    }

    private static boolean isCompliant(PathRules rules, Walk walk) {
        return walk.isComplete() && rules.isCompliant(walk.wires());
    }

    /** Returns what all paths but the excluded ones leave on each wire. A refused flow counts with a bound. */
    private long[] computeResiduals(Predicate<FlowMonitor> isExcluded, boolean usesLowerBound) {
        long[] residualsKbps = fabric.getWires().stream()
                .mapToLong(wire -> wire.link().reservableKbps())
                .toArray();
        for (FlowMonitor monitor : checker.getMonitors()) {
            FlowSpec spec = monitor.history.getLatestSpec();
            boolean isInstalled = operator.findState(monitor.history.flowId) == FlowState.INSTALLED;
            for (Walk walk : isExcluded.test(monitor) ? List.<Walk>of() : monitor.getWalks()) {
                long boundKbps = usesLowerBound
                        ? Math.max(monitor.getBandwidthKbps(walk), findPublishedKbps(monitor, walk))
                        : monitor.history.getMaxBandwidthKbps();
                long bandwidthKbps = spec != null && isInstalled ? spec.getBandwidthKbps() : boundKbps;
                walk.wires().forEach(wire -> residualsKbps[wire.index()] -= bandwidthKbps);
            }
        }
        return residualsKbps;
    }

    /** Returns 0 if the flow's record lacks the path, or if a child placed it: its status has no bandwidth. */
    private int findPublishedKbps(FlowMonitor monitor, Walk walk) {
        return Stream.ofNullable(operator.findRecord(monitor.history.flowId))
                .flatMap(record -> record.getPathsList().stream())
                .filter(path -> path.getVersion() == walk.version() && walk.version() < Path.getVersionBits(1))
                .mapToInt(PathRecord::getBandwidthKbps)
                .sum();
    }

    /** Returns the capacity that a path of {@code spec} can use on each wire, under its flow rules. */
    long[] computeUsableResiduals(FlowSpec spec) {
        return computeUsableResiduals(spec, monitor -> false);
    }

    private long[] computeUsableResiduals(FlowSpec spec, Predicate<FlowMonitor> isFree) {
        List<FlowMonitor> directions = checker.listMonitors(spec);
        long[] residualsKbps = computeResiduals(isFree.or(directions.get(0)::equals), false);
        if (directions.size() == 2) {
            long[] reverseKbps = computeResiduals(isFree.or(directions.get(1)::equals), false);
            Arrays.setAll(residualsKbps, wire -> Math.min(residualsKbps[wire], reverseKbps[wire ^ 1]));
        }
        FlowRuleChecks.excludeGroupWires(residualsKbps, spec, fabric, checker.getMonitors());
        return residualsKbps;
    }

    private void checkRefusals() {
        for (RequestHistory history : checker.getHistories()) {
            FlowSpec spec = history.getLatestSpec();
            FlowRecord record = operator.findRecord(history.flowId);
            if (spec == null || record == null || record.getState() != FlowState.REFUSED) {
                continue;
            }
            RefusalReason reason = record.getRefusal().getReason();
            List<List<Wire>> counterexample = reason == RefusalReason.SEARCH_LIMIT
                    ? null
                    : new PathRules(fabric, spec).findCounterexample(computeUsableResiduals(spec));
            if (counterexample != null) {
                throw new Violation(
                        COMPLETENESS,
                        "flow %s is refused with %s (%s), but could use %s"
                                .formatted(
                                        history.flowId,
                                        reason,
                                        record.getRefusal().getDetail(),
                                        counterexample));
            }
        }
    }

    /** A flow without paths must not stay refused if it fits in place of less urgent, preemptible ones. */
    private void checkPreemptions() {
        for (RequestHistory history : checker.getHistories()) {
            FlowSpec spec = history.getLatestSpec();
            FlowRecord record = operator.findRecord(history.flowId);
            if (spec == null
                    || record == null
                    || record.getState() != FlowState.REFUSED
                    || spec.getPinned()
                    || record.getRefusal().getReason() == RefusalReason.SEARCH_LIMIT
                    || checker.listMonitors(spec).stream().anyMatch(monitor -> monitor.active != null)) {
                continue;
            }
            List<List<Wire>> counterexample = new PathRules(fabric, spec)
                    .findCounterexample(computeUsableResiduals(spec, monitor -> isPreemptibleBy(monitor, spec)));
            if (counterexample != null) {
                throw new Violation(
                        COMPLETENESS,
                        "flow %s is refused, but could use %s by preemption".formatted(history.flowId, counterexample));
            }
        }
    }

    /** Both the latest request and the one that the paths were placed for must consent. */
    private boolean isPreemptibleBy(FlowMonitor monitor, FlowSpec urgent) {
        RequestHistory history = monitor.history;
        FlowRecord record = operator.findRecord(history.flowId);
        FlowSpec placed = history.findSpec(record == null ? history.getLatestRevision() : record.getPathsRevision());
        // Only the top group's own paths yield, and a refused modification may have left those of a domain.
        return Stream.of(history.getLatestSpec(), placed)
                        .allMatch(spec ->
                                spec != null && spec.getPreemptible() && spec.getPriority() < urgent.getPriority())
                && monitor.getWalks().stream().allMatch(walk -> walk.version() < Path.getVersionBits(1));
    }

    private void checkResources(Overview overview) {
        boolean hasReservation = overview.getLinksList().stream()
                .anyMatch(link -> link.getReservedAToBKbps() != 0 || link.getReservedBToAKbps() != 0);
        if (hasReservation || overview.getRouteCount() != 0) {
            throw new Violation(
                    NO_LEAK, "the parent has " + overview.getRouteCount() + " routes; reservations: " + hasReservation);
        }
        for (Group group : cluster.getGroups()) {
            if (group.getId().equals(Network.PARENT_GROUP)) {
                continue;
            }
            Map<String, Double> metrics = group.collectMetrics();
            boolean isRegion = cluster.getParentInventories().containsKey(group.getId());
            for (String gauge : isRegion ? REGION_GAUGES : DOMAIN_GAUGES) {
                double value =
                        Objects.requireNonNull(metrics.get((isRegion ? "bulkhead_" : "bulkhead_domain_") + gauge));
                if (value != 0) {
                    throw new Violation(NO_LEAK, group.getId() + " has " + gauge + "=" + (long) value);
                }
            }
        }
        List<Integer> ruleCounts =
                fabric.getSwitches().stream().map(SwitchNode::countRules).toList();
        if (!ruleCounts.equals(idleRuleCounts)) {
            throw new Violation(NO_LEAK, "the switches have " + ruleCounts + " rules; expected " + idleRuleCounts);
        }
    }
}
