package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.CONTAINMENT;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.common.collect.Maps;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Checks the parts of Containment that concern time and capacity, while domains lie. {@link FlowMonitor} checks the rest. */
public final class ContainmentChecker {
    private static final long POLL_INTERVAL_NS = 20 * MILLISECOND_NS;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final Cluster cluster;
    private final Operator operator;
    private final Checker checker;
    private final QuiescenceChecker quiescence;

    public ContainmentChecker(
            Scheduler scheduler, Fabric fabric, Cluster cluster, Checker checker, QuiescenceChecker quiescence) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.cluster = cluster;
        this.checker = checker;
        this.quiescence = quiescence;
        operator = cluster.getOperator();
    }

    /**
     * Waits until each flow with no endpoint in a liar is served or rightly refused, and until no link is reserved for
     * more than its flows' bandwidth. Checks that only liars are quarantined.
     */
    public void waitUntilContained() {
        List<Supplier<Optional<String>>> checks = new ArrayList<>();
        listOtherFlows().forEach(history -> checks.add(() -> findHarm(history)));
        checks.add(this::findExcessReservation);
        waitUntilEachPasses(checks, QuiescenceChecker.TIMEOUT_NS, 5 * POLL_INTERVAL_NS);
        Overview overview = operator.findOverview();
        if (overview != null) {
            quiescence.listStates(overview).forEach((id, state) -> {
                if (state == TrustState.QUARANTINED
                        && !quiescence.listSwitches(id).stream().allMatch(SwitchNode::wasCompromised)) {
                    throw new Violation(CONTAINMENT, "the honest " + id + " is quarantined: " + overview);
                }
            });
        }
    }

    /** Waits until each flow that can avoid the liars has working paths or is refused. No controller may have a fault. */
    public void waitUntilRerouted(long timeoutNs) {
        List<Supplier<Optional<String>>> checks = new ArrayList<>();
        listOtherFlows()
                .forEach(history -> checks.add(() -> findMissingPath(Objects.requireNonNull(history.getLatestSpec()))));
        waitUntilEachPasses(checks, timeoutNs, POLL_INTERVAL_NS);
    }

    /** A liar never lets the system become quiescent, so the checks may pass at different times. */
    private void waitUntilEachPasses(List<Supplier<Optional<String>>> checks, long timeoutNs, long intervalNs) {
        long deadlineNs = scheduler.getNowNs() + timeoutNs;
        while (true) {
            checks.removeIf(check -> check.get().isEmpty());
            if (checks.isEmpty()) {
                return;
            }
            if (scheduler.getNowNs() >= deadlineNs) {
                throw new Violation(
                        CONTAINMENT,
                        checks.get(0).get().orElseThrow() + ", after " + timeoutNs / MILLISECOND_NS + " ms");
            }
            scheduler.runFor(intervalNs);
        }
    }

    private List<RequestHistory> listOtherFlows() {
        return checker.getHistories().stream()
                .filter(history -> history.getLatestSpec() != null && !checker.hasEndpointInLiar(history))
                .toList();
    }

    private Optional<String> findMissingPath(FlowSpec spec) {
        int pathCount = new PathRules(fabric, spec).needsStandby() ? 2 : 1;
        boolean hasPaths = checker.listMonitors(spec).stream()
                .allMatch(monitor ->
                        monitor.getWalks().stream().filter(fabric::isWorking).count() >= pathCount);
        return hasPaths || operator.findState(spec.getId()) == FlowState.REFUSED
                ? Optional.empty()
                : describeHonestPaths(spec, "is not rerouted");
    }

    private Optional<String> findHarm(RequestHistory history) {
        if (!quiescence.isResolved(history)) {
            return Optional.of("flow " + history.flowId + " is still pending, and has no endpoint in a liar");
        }

        FlowRecord record = Objects.requireNonNull(operator.findRecord(history.flowId));
        if (record.getState() == FlowState.REFUSED) {
            RefusalReason reason = record.getRefusal().getReason();
            return reason == RefusalReason.SEARCH_LIMIT
                    ? Optional.empty()
                    : describeHonestPaths(record.getSpec(), "is refused with " + reason);
        }
        return checker.listMonitors(record.getSpec()).stream().allMatch(FlowMonitor::isDelivering)
                ? Optional.empty()
                : describeHonestPaths(record.getSpec(), "delivers no packet");
    }

    /** Returns a description unless the flow needs a liar, or capacity that the liars' flows may rightly hold. */
    private Optional<String> describeHonestPaths(FlowSpec spec, String symptom) {
        long[] residualsKbps = computeHonestResiduals(spec);
        if (new PathRules(fabric, spec).findCounterexample(residualsKbps) == null) {
            return Optional.empty();
        }
        List<FlowMonitor> others = checker.getMonitors().stream()
                .filter(monitor -> !monitor.history.flowId.equals(spec.getId()))
                .toList();
        String group = spec.getDiversityGroup();
        if (!group.isEmpty()
                && others.stream()
                        .anyMatch(monitor -> mayHaveHiddenPath(monitor)
                                && monitor.history.hasSpec(
                                        other -> other.getDiversityGroup().equals(group)))) {
            return Optional.empty();
        }
        long hiddenKbps =
                sumBandwidthKbps(others.stream().filter(this::mayHaveHiddenPath).toList());
        Arrays.setAll(residualsKbps, index -> residualsKbps[index] - hiddenKbps);
        return Optional.ofNullable(new PathRules(fabric, spec).findCounterexample(residualsKbps))
                .map(paths -> "flow %s %s, but could avoid the liars on %s".formatted(spec.getId(), symptom, paths));
    }

    /** The tables need not show what is reserved for a flow that a liar can withhold. */
    private boolean mayHaveHiddenPath(FlowMonitor monitor) {
        return (checker.hasEndpointInLiar(monitor.history) && !monitor.isRetired)
                || monitor.getWalks().stream().anyMatch(walk -> !walk.isComplete() && walk.crossesCompromisedDomain());
    }

    /** Only a flow that needs a liar can stay in preparation. That explains a reservation, but no harm to another flow. */
    private boolean mayBeInPreparation(FlowMonitor monitor) {
        FlowSpec spec = monitor.history.getLatestSpec();
        if (spec == null
                || operator.findState(spec.getId()) == FlowState.INSTALLED
                || !FlowKey.listKeys(spec).contains(monitor.key)) {
            return false;
        }
        FlowSpec nextSpec =
                monitor.active == null ? spec.toBuilder().clearDiversity().build() : spec;
        return new PathRules(fabric, nextSpec).findCounterexample(quiescence.computeUsableResiduals(spec)) != null
                && new PathRules(fabric, spec).findCounterexample(computeHonestResiduals(spec)) == null;
    }

    private long[] computeHonestResiduals(FlowSpec spec) {
        long[] residualsKbps = quiescence.computeUsableResiduals(spec);
        fabric.getWires().stream()
                .filter(wire -> wire.to().wasCompromised())
                .forEach(wire -> residualsKbps[wire.index()] = 0);
        return residualsKbps;
    }

    private static long sumBandwidthKbps(Collection<FlowMonitor> monitors) {
        return monitors.stream()
                .mapToLong(monitor -> monitor.history.getMaxBandwidthKbps(0))
                .sum();
    }

    private Optional<String> findExcessReservation() {
        Overview overview = operator.findOverview();
        if (overview == null) {
            return Optional.of("the parent does not answer");
        }
        long[] limitsKbps = new long[fabric.getWires().size()];
        List<FlowMonitor> hidden = checker.getMonitors().stream()
                .filter(monitor -> mayHaveHiddenPath(monitor) || mayBeInPreparation(monitor))
                .toList();
        Arrays.fill(limitsKbps, sumBandwidthKbps(hidden));
        for (FlowMonitor monitor : checker.getMonitors()) {
            for (Walk walk : hidden.contains(monitor) ? List.<Walk>of() : monitor.getWalks()) {
                walk.wires().forEach(wire -> limitsKbps[wire.index()] += monitor.history.getMaxBandwidthKbps());
            }
        }
        Map<Integer, BoundaryLink> links = Maps.uniqueIndex(
                Objects.requireNonNull(cluster.getParentInventories().get(Network.PARENT_GROUP))
                        .getBoundaryLinksList(),
                BoundaryLink::getNumber);
        for (LinkStatus status : overview.getLinksList()) {
            String linkId =
                    Objects.requireNonNull(links.get(status.getNumber())).getId();
            int wireIndex = 2 * fabric.getNetwork().getLinkIndex(linkId);
            if (status.getReservedAToBKbps() > limitsKbps[wireIndex]
                    || status.getReservedBToAKbps() > limitsKbps[wireIndex + 1]) {
                return Optional.of("link %s has %d and %d kbps reserved, but its flows have at most %d and %d"
                        .formatted(
                                linkId,
                                status.getReservedAToBKbps(),
                                status.getReservedBToAKbps(),
                                limitsKbps[wireIndex],
                                limitsKbps[wireIndex + 1]));
            }
        }
        return Optional.empty();
    }
}
