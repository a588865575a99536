package io.bulkhead.lab.generate;

import static io.bulkhead.model.EnumNames.formatName;
import static io.bulkhead.model.network.Network.PARENT_GROUP;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Creates a scenario for each kind of cut, controller fault and misbehavior, aimed where it affects many flows. */
final class ScenarioGenerator {
    static final long DURATION_MS = 20_000;

    private static final long ALL_CUTS_DURATION_MS = 60_000;
    private static final long COMPROMISE_MS = 2000;
    private static final long FAULT_MS = 5000;
    private static final long REPAIR_MS = 10_000;
    private static final long RECOVERY_MS = 12_000;
    private static final double SMALL_CUT_FLOW_FRACTION = 0.15;
    private static final Target LONG_HAUL = new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG);

    private final Areas areas;
    private final FlatNetwork flat;
    private final Network network;
    private final BitSet longHaul;
    private final List<Change> changes;
    private final CutSelector selector;
    private final int transitDomain;
    private final List<Scenario> scenarios = new ArrayList<>();

    /** All scenarios but {@code fiber-cut-all} aim at the first area. */
    ScenarioGenerator(Areas areas, List<Placement> placements, BitSet longHaul, List<Change> changes) {
        this.areas = areas;
        this.flat = areas.network();
        this.network = flat.getNetwork();
        this.longHaul = longHaul;
        this.changes = changes;
        selector = new CutSelector(areas, 0, areas.dividePlacements(placements).get(0));
        transitDomain = findBusiestCarrier(placements);
    }

    List<Scenario> generate() {
        addScenario("steady");
        addCuts();
        addControllerFaults("parent", PARENT_GROUP);
        addControllerFaults("domain", network.domains().get(0).id());
        addBehaviors();
        String region = network.domains().get(transitDomain).region();
        if (region != null) {
            addRegionFaults(region);
        }
        return List.copyOf(scenarios);
    }

    private void addCuts() {
        Event fiberCut = cutAt(FAULT_MS, LONG_HAUL);
        addScenario("fiber-cut", fiberCut);
        if (areas.count() > 1) {
            List<Event> cuts = IntStream.range(0, areas.count())
                    .mapToObj(area -> cutAt(FAULT_MS, new Target.Srlg(WorkloadGenerator.getLongHaulSrlg(area))))
                    .toList();
            scenarios.add(new Scenario("fiber-cut-all", ALL_CUTS_DURATION_MS, changes, cuts));
        }
        addScenario("fiber-cut-silent", new Event(FAULT_MS, new Action.Cut(LONG_HAUL, true)));
        addScenario("fiber-cut-repair", fiberCut, new Event(RECOVERY_MS, new Action.Repair(LONG_HAUL)));
        addScenario(
                "fiber-cut-leader-kill",
                fiberCut,
                killLeaderAt(FAULT_MS, PARENT_GROUP),
                killLeaderAt(FAULT_MS, getTransitId()));
        addScenario("fiber-cut-new-leader", killLeaderAt(FAULT_MS - 500, PARENT_GROUP), fiberCut);
        addScenario(
                "fiber-cut-parent-down",
                new Event(FAULT_MS - 1000, new Action.Fail(PARENT_GROUP, Failure.KILL, ReplicaSelector.ALL)),
                fiberCut,
                new Event(FAULT_MS + 3000, new Action.Restore(PARENT_GROUP, Failure.KILL, Disk.KEPT)));
        BitSet second = selector.selectLinks(0, SMALL_CUT_FLOW_FRACTION, link -> !longHaul.get(link));
        addScenario("double-cut", fiberCut, cutAt(FAULT_MS + 100, toTarget(second)));
        BitSet unrelated = selector.selectLinks(
                transitDomain,
                2 * SMALL_CUT_FLOW_FRACTION,
                link -> network.links().get(link).srlgs().isEmpty());
        addScenario("unrelated-links", cutAt(FAULT_MS, toTarget(unrelated)));
        BitSet bisection = selector.selectBisection(transitDomain);
        if (!bisection.isEmpty()) {
            addScenario("carrier-split", cutAt(FAULT_MS, toTarget(bisection)));
        }
        Link busiest = network.links().get(selector.selectBusiestLink(link -> true));
        addScenario("link-cut", cutAt(FAULT_MS, new Target.Links(List.of(busiest.id()))));
        Target rebooted = new Target.Switch(busiest.a());
        addScenario("switch-reboot", cutAt(FAULT_MS, rebooted), new Event(REPAIR_MS, new Action.Repair(rebooted)));
    }

    private void addControllerFaults(String tier, String group) {
        for (ReplicaSelector replica : List.of(ReplicaSelector.LEADER, ReplicaSelector.ALL)) {
            for (Failure failure : Failure.values()) {
                addScenario(
                        tier + "-" + formatName(replica) + "-" + formatName(failure),
                        new Event(FAULT_MS, new Action.Fail(group, failure, replica)),
                        new Event(REPAIR_MS, new Action.Restore(group, failure, Disk.KEPT)));
            }
        }
        for (Disk disk : List.of(Disk.EMPTY, Disk.OLD)) {
            addScenario(
                    tier + "-restart-" + formatName(disk) + "-disk",
                    killLeaderAt(FAULT_MS, group),
                    new Event(REPAIR_MS, new Action.Restore(group, Failure.KILL, disk)));
        }
    }

    /** While a group misbehaves, a link fails elsewhere, to show that the rest of the network is still rerouted. */
    private void addBehaviors() {
        int link = selector.selectBusiestLink(index -> flat.getDomain(flat.getHead(2 * index)) != transitDomain
                && !network.isBoundary(network.links().get(index)));
        Event cut = cutAt(
                FAULT_MS, new Target.Links(List.of(network.links().get(link).id())));
        for (Behavior behavior : Behavior.values()) {
            boolean isParent =
                    behavior == Behavior.FORGE || behavior == Behavior.CENSOR || behavior == Behavior.INPUT_FLOOD;
            addCompromise(
                    formatName(behavior).replace('_', '-'),
                    isParent
                            ? new Action.Compromise(PARENT_GROUP, behavior, ReplicaSelector.LEADER, Lie.Costs.NEAR_ZERO)
                            : new Action.Compromise(getTransitId(), behavior, null, Lie.Costs.NEAR_ZERO),
                    cut);
        }
        addCompromise(
                "covert-blackhole",
                new Action.Compromise(getTransitId(), Behavior.SELECTIVE_BLACKHOLE, null, Lie.Costs.HONEST),
                cut);
        addCompromise(
                "plausible-costs",
                new Action.Compromise(getTransitId(), Behavior.FALSE_COSTS, null, Lie.Costs.PLAUSIBLE),
                cutAt(FAULT_MS, LONG_HAUL));
        addCompromise(
                "fiber-cut-churn",
                new Action.Compromise(getTransitId(), Behavior.CHURN, null, Lie.Costs.NEAR_ZERO),
                cutAt(FAULT_MS, LONG_HAUL));
    }

    private void addRegionFaults(String region) {
        addControllerFaults("region", region);
        addScenario("fiber-cut-region-leader-kill", cutAt(FAULT_MS, LONG_HAUL), killLeaderAt(FAULT_MS, region));
        for (Behavior behavior : List.of(Behavior.BLACKHOLE, Behavior.FORGE, Behavior.CENSOR)) {
            addScenario(
                    "region-" + formatName(behavior),
                    new Event(COMPROMISE_MS, new Action.Compromise(region, behavior, null, Lie.Costs.NEAR_ZERO)),
                    new Event(RECOVERY_MS, new Action.Recover(region)));
        }
    }

    private void addCompromise(String name, Action.Compromise compromise, Event cut) {
        addScenario(
                name,
                new Event(COMPROMISE_MS, compromise),
                cut,
                new Event(RECOVERY_MS, new Action.Recover(compromise.controller())));
    }

    /** Without carriers, takes the domain that the most paths enter. */
    private int findBusiestCarrier(List<Placement> placements) {
        long[] entryCounts = new long[network.domains().size()];
        int[] pathCounts = Placement.countPaths(flat, placements);
        for (int arc = 0; arc < flat.getArcCount(); arc++) {
            int domain = flat.getDomain(flat.getHead(arc));
            if (domain != flat.getDomain(flat.getTail(arc))) {
                entryCounts[domain] += pathCounts[FlatNetwork.getLink(arc)];
            }
        }
        List<String> carriers = FlowGenerator.getCarriers(network);
        return IntStream.range(0, areas.getDomainCountPerArea())
                .filter(domain -> carriers.isEmpty()
                        || carriers.contains(network.domains().get(domain).id()))
                .boxed()
                .max(Comparator.comparingLong(domain -> entryCounts[domain]))
                .orElseThrow();
    }

    private String getTransitId() {
        return network.domains().get(transitDomain).id();
    }

    private Target toTarget(BitSet links) {
        return new Target.Links(
                links.stream().mapToObj(link -> network.links().get(link).id()).toList());
    }

    private void addScenario(String name, Event... events) {
        scenarios.add(new Scenario(name, DURATION_MS, changes, List.of(events)));
    }

    private static Event cutAt(long atMs, Target target) {
        return new Event(atMs, new Action.Cut(target, false));
    }

    private static Event killLeaderAt(long atMs, String group) {
        return new Event(atMs, new Action.Fail(group, Failure.KILL, ReplicaSelector.LEADER));
    }
}
