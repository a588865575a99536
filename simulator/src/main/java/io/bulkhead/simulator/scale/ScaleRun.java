package io.bulkhead.simulator.scale;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import com.google.common.collect.Lists;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.check.Violation.Invariant;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loads flows, cuts links once, and measures each phase. Before and after the cut it checks the switches' tables: every
 * installed flow has working paths within its latency bound, no link is overloaded, and no unaffected flow has moved unless it is preemptible.
 */
public final class ScaleRun {
    /**
     * The outcome of a run.
     *
     * @param refusedCount before the cut
     * @param rerouteTimesNs in virtual time and ascending, of the affected flows that got all their paths back
     * @param heapBytes the live objects of all tiers before the cut, and of the switches and the workload
     */
    public record Result(
            int refusedCount, long routeCount, int affectedCount, List<Long> rerouteTimesNs, long heapBytes) {}

    /** The duration of the phases {@code idle} and {@code cut}, whose difference is the cost of the cut. */
    private static final long WINDOW_NS = 3 * SECOND_NS;

    /** The parent inspects a child's paths 2 s after their session has begun, which would otherwise overlap the later phases. */
    private static final long FIRST_INSPECTION_NS = 2_500 * MILLISECOND_NS;

    /** Covers the removal of the entries that the load has replaced. */
    private static final long SETTLING_NS = 5 * SECOND_NS;

    private static final long TIMEOUT_NS = 600 * SECOND_NS;
    private static final long POLL_INTERVAL_NS = 20 * MILLISECOND_NS;
    private static final long MAX_DETECTION_NS = 10 * MILLISECOND_NS;
    private static final int BATCH_SIZE = 2_000;

    private final Scheduler scheduler = new Scheduler(1, null);
    private final Fabric fabric;
    private final Cluster cluster;
    private final Operator operator;
    private final List<FlowSpec> requests;
    private final List<FlowSpec> flows;
    private final Consumer<Phase> phaseListener;

    /** The network has three tiers if its domains name regions. */
    public ScaleRun(Network network, List<FlowSpec> requests, boolean hasPlans, Consumer<Phase> phaseListener) {
        this.requests = requests;
        this.phaseListener = phaseListener;
        flows = requests.stream()
                .flatMap(request -> Receivers.listFlows(request).stream())
                .toList();
        if (!hasPlans) {
            scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(0, Integer.MAX_VALUE)));
        }
        Map<String, String> regionIds = network.domains().stream()
                .filter(domain -> domain.region() != null)
                .collect(Collectors.toMap(Domain::id, Domain::region));
        fabric = new Fabric(scheduler, network);
        cluster = new Cluster(scheduler, fabric, regionIds, DomainWrapper.NONE, ParentMode.MODEL);
        operator = cluster.getOperator();
    }

    /** Throws a {@link Violation} if a check fails. */
    public Result run(List<String> cutLinkIds) {
        runUntil("the start", this::isStarted);
        scheduler.runFor(FIRST_INSPECTION_NS);
        try (CpuSampler sampler = new CpuSampler(scheduler, mapHostsToTiers())) {
            measurePhase(sampler, "load", this::loadFlows);
            measurePhase(sampler, "settle", () -> scheduler.runFor(SETTLING_NS));
            measurePhase(sampler, "idle", () -> scheduler.runFor(WINDOW_NS));
            System.gc();
            long heapBytes =
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            long routeCount = (long) sumMetric("bulkhead_routes");
            List<FlowPaths> before = flows.stream()
                    .map(spec -> FlowPaths.readTables(fabric, spec))
                    .toList();
            checkPaths(before);
            BitSet wasInstalled = new BitSet();
            IntStream.range(0, flows.size())
                    .filter(index -> hasState(flows.get(index), FlowState.INSTALLED))
                    .forEach(wasInstalled::set);

            Set<SwitchNode> changedSwitches = trackChangedSwitches();
            cutLinkIds.forEach(linkId -> fabric.setLinkCut(linkId, true, MAX_DETECTION_NS));
            List<FlowPaths> affected = wasInstalled.stream()
                    .mapToObj(before::get)
                    .filter(paths -> paths.hasBrokenPath(fabric))
                    .toList();
            LongArrayList rerouteTimesNs = new LongArrayList();
            measurePhase(sampler, "cut", () -> observeReroute(affected, rerouteTimesNs));

            runUntil("the reroute", this::isResolved);
            List<FlowPaths> after = before.stream()
                    .map(paths -> paths.refreshPaths(fabric, changedSwitches))
                    .toList();
            checkPaths(after);
            wasInstalled.stream().forEach(index -> checkUnchangedIfIntact(before.get(index), after.get(index)));
            return new Result(
                    flows.size() - wasInstalled.cardinality(), routeCount, affected.size(), rerouteTimesNs, heapBytes);
        }
    }

    private Map<Host, Tier> mapHostsToTiers() {
        Map<Host, Tier> tiers = new HashMap<>();
        for (Group group : cluster.getGroups()) {
            Tier tier = group.getId().equals(Network.PARENT_GROUP)
                    ? Tier.PARENT
                    : cluster.getParentInventories().containsKey(group.getId()) ? Tier.REGIONS : Tier.DOMAINS;
            group.streamLeaderHost().forEach(host -> tiers.put(host, tier));
        }
        return tiers;
    }

    private void measurePhase(CpuSampler sampler, String name, Runnable action) {
        long startNs = scheduler.getNowNs();
        sampler.takeTimesNs();
        action.run();
        phaseListener.accept(new Phase(name, scheduler.getNowNs() - startNs, sampler.takeTimesNs()));
    }

    private boolean isStarted() {
        Overview overview = operator.findOverview();
        return overview != null
                && cluster.isHealthy()
                && overview.getLinksList().stream().allMatch(link -> link.getState() == LinkStatus.State.UP)
                && overview.getAlarmsList().stream()
                        .noneMatch(alarm -> alarm.getKind().equals("link_unconfirmed"));
    }

    /** Sends one batch at a time, as the lab does. */
    private void loadFlows() {
        for (List<FlowSpec> batch : Lists.partition(requests, BATCH_SIZE)) {
            List<FlowSpec> remaining = batch;
            while (!remaining.isEmpty()) {
                remaining = submitBatch(remaining);
            }
        }
        runUntil("the load", this::isResolved);
    }

    /** Returns the flows that the parent was too busy to accept. */
    private List<FlowSpec> submitBatch(List<FlowSpec> batch) {
        Submit.Builder submit = Submit.newBuilder();
        batch.forEach(spec -> submit.addChanges(FlowChange.newBuilder().setPut(spec)));
        List<Outcome> outcomes = new ArrayList<>();
        operator.sendRequest(
                GatewayMessage.newBuilder().setSubmit(submit),
                reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        runUntil("a batch of requests", () -> !outcomes.isEmpty());
        List<FlowSpec> remaining = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            Outcome outcome = outcomes.get(index);
            if (outcome.getCode() == Outcome.Code.OVERLOADED) {
                remaining.add(batch.get(index));
            } else if (outcome.getCode() != Outcome.Code.ACCEPTED) {
                throw new IllegalArgumentException(
                        "the parent rejected flow " + batch.get(index).getId() + ": " + outcome.getCode());
            }
        }
        if (!remaining.isEmpty()) {
            // The gateway's Retry-After.
            scheduler.runFor(SECOND_NS);
        }
        return remaining;
    }

    private void observeReroute(List<FlowPaths> affected, LongArrayList rerouteTimesNs) {
        List<FlowPaths> damaged = new ArrayList<>(affected);
        // Only a change at its ingress switch gives a flow a new path.
        Set<SwitchNode> changedSwitches = trackChangedSwitches();
        for (long elapsedNs = POLL_INTERVAL_NS; elapsedNs <= WINDOW_NS; elapsedNs += POLL_INTERVAL_NS) {
            scheduler.runFor(POLL_INTERVAL_NS);
            damaged.removeIf(
                    before -> changedSwitches.contains(before.walks().get(0).ingress())
                            && FlowPaths.readTables(fabric, before.spec()).countWorkingPaths(fabric)
                                    >= before.walks().size());
            changedSwitches.clear();
            while (rerouteTimesNs.size() < affected.size() - damaged.size()) {
                rerouteTimesNs.add(elapsedNs);
            }
        }
    }

    private boolean isResolved() {
        Overview overview = operator.findOverview();
        return overview != null
                && overview.getActiveUpdateCount() == 0
                && flows.stream()
                        .map(spec -> operator.findState(spec.getId()))
                        .allMatch(state -> state == FlowState.INSTALLED || state == FlowState.REFUSED);
    }

    /** Returns a set that gets each switch whose tables change from now on. */
    private Set<SwitchNode> trackChangedSwitches() {
        Set<SwitchNode> changedSwitches = new HashSet<>();
        fabric.addListener(new Fabric.Listener() {
            @Override
            public void beforeTableChanges(SwitchNode node) {
                changedSwitches.add(node);
            }

            @Override
            public void onTableChange(SwitchNode node) {}
        });
        return changedSwitches;
    }

    private boolean hasState(FlowSpec spec, FlowState state) {
        return operator.findState(spec.getId()) == state;
    }

    private double sumMetric(String name) {
        return cluster.getParentInventories().keySet().stream()
                .mapToDouble(id -> cluster.getGroup(id).collectMetrics().getOrDefault(name, 0.0))
                .sum();
    }

    private void checkPaths(List<FlowPaths> allPaths) {
        long[] loadsKbps = new long[fabric.getWires().size()];
        for (FlowPaths paths : allPaths) {
            paths.addLoads(fabric, loadsKbps);
            if (hasState(paths.spec(), FlowState.INSTALLED)) {
                paths.checkInstalled(fabric);
            }
        }
    }

    private void checkUnchangedIfIntact(FlowPaths before, FlowPaths after) {
        if (!before.spec().getPreemptible()
                && !before.hasBrokenPath(fabric)
                && !after.walks().equals(before.walks())) {
            throw new Violation(
                    Invariant.CONTAINMENT,
                    "the cut did not affect flow %s, which moved from %s to %s"
                            .formatted(before.spec().getId(), before.walks(), after.walks()));
        }
    }

    private void runUntil(String activity, BooleanSupplier isDone) {
        long deadlineNs = scheduler.getNowNs() + TIMEOUT_NS;
        do {
            if (scheduler.getNowNs() > deadlineNs) {
                throw new Violation(
                        Invariant.QUIESCENCE, activity + " has not ended after " + TIMEOUT_NS / SECOND_NS + " s");
            }
            scheduler.runFor(POLL_INTERVAL_NS);
        } while (!isDone.getAsBoolean());
    }
}
