package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.check.ContainmentChecker;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The run that a seed stands for: load flows, go through rounds of requests and faults, perhaps one with liars, then delete everything. */
public final class RandomScenario {
    /**
     * The outcome of one seed.
     *
     * @param failure a violation or a controller's exception; null if the run passed
     * @param timeNs the virtual time at which the run ended
     */
    public record Result(long seed, @Nullable Throwable failure, long timeNs, long eventCount) {
        @Override
        public String toString() {
            return failure == null
                    ? "seed %d passed: %d events in %d ms".formatted(seed, eventCount, timeNs / MILLISECOND_NS)
                    : "seed %d failed at %d ms: %s"
                            .formatted(
                                    seed,
                                    timeNs / MILLISECOND_NS,
                                    failure instanceof AssertionError ? failure.getMessage() : failure);
        }
    }

    private static final int ROUND_COUNT = 2;
    private static final double LIAR_PROBABILITY = 0.33;

    private static final double STORM_PROBABILITY = 0.02;

    /** A storm has this many times the flows, the requests and the capacity. */
    private static final int STORM_SCALE = 10;

    /** Without the floods, because the simulator has neither link queues nor CPU time. */
    private static final List<Behavior> TACTICS = List.of(
            Behavior.FALSE_COSTS,
            Behavior.BLACKHOLE,
            Behavior.SELECTIVE_BLACKHOLE,
            Behavior.FALSE_ACK,
            Behavior.STALL,
            Behavior.PORT_FLAP,
            Behavior.OWN_FLOW_STALL,
            Behavior.SESSION_FLAP,
            Behavior.ROUTE_FLAP,
            Behavior.PATH_HOARD,
            Behavior.SLOW_CHURN,
            Behavior.FALSE_CAPACITY);

    /** An honest reroute, with a few rounds of negotiation, before and after the attempt that a liar wastes. */
    private static final int REROUTE_STEP_COUNT = 10;

    private final RunOptions options;
    private final int scale;
    private final ContainmentChecker containment;
    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RandomLiar liar;
    private final RandomRequests requests;
    private final RandomFaults faults;

    private RandomScenario(Simulation simulation, RandomLiar liar, RunOptions options, int scale) {
        this.simulation = simulation;
        this.options = options;
        this.scale = scale;
        this.liar = liar;
        scheduler = simulation.scheduler();
        requests = new RandomRequests(simulation, options.profile());
        faults = new RandomFaults(simulation, options.profile());

        containment = new ContainmentChecker(
                scheduler, simulation.fabric(), simulation.cluster(), simulation.checker(), simulation.quiescence());
    }

    /** Runs {@code seed}. The same seed and code always give the same run, with or without {@code traceSink}. */
    public static Result run(long seed, RunOptions options, @Nullable Consumer<String> traceSink) {
        Scheduler scheduler = new Scheduler(seed, traceSink);
        Throwable failure = null;
        try {
            boolean isFull = options.profile() != Profile.BASIC;
            if (isFull) {
                scheduler.setConditions(new RandomConditions(scheduler).drawConditions());
            }
            int scale = isFull && scheduler.drawChance(STORM_PROBABILITY) ? STORM_SCALE : 1;
            Network hosts = RandomNetwork.generate(scheduler, options.tierCount(), scale);
            Network network = options.profile().hasSubstations() ? RandomStations.addStations(scheduler, hosts) : hosts;
            Map<String, String> regionIds = RandomNetwork.drawRegions(scheduler, network, options.tierCount());
            regionIds.forEach((id, regionId) -> scheduler.trace(() -> id + " is in " + regionId));
            network.links().forEach(link -> scheduler.trace(link::toString));
            RandomLiar liar = new RandomLiar(scheduler);
            new RandomScenario(
                            Simulation.start(scheduler, network, regionIds, liar, options.mode()), liar, options, scale)
                    .runRounds();
        } catch (AssertionError | RuntimeException e) {
            failure = e;
        }
        return new Result(seed, failure, scheduler.getNowNs(), scheduler.getEventCount());
    }

    private void runRounds() {
        for (int count = scale * scheduler.getRandom().nextInt(4, 16); count > 0; count--) {
            requests.createFlow();
        }
        simulation.quiescence().waitUntilResolved();
        simulation.cluster().getGroups().forEach(Group::saveBackup);
        for (int round = 0; round < ROUND_COUNT; round++) {
            runRound();
            simulation.quiescence().waitUntilResolved();
        }
        if (scheduler.drawChance(LIAR_PROBABILITY)) {
            runRoundWithLiars();
            simulation.quiescence().waitUntilResolved();
            simulation.fabric().getSwitches().forEach(node -> node.markRecovered(scheduler.getNowNs()));
            if (drawFullChance(0.3)) {
                runRound();
                simulation.quiescence().waitUntilResolved();
            }
        }
        if (drawFullChance(0.1)) {
            runWithoutFaults();
        }
        if (drawFullChance(0.2)) {
            new RandomOverload(simulation, options.mode()).runRound();
        }
        if (drawFullChance(0.08)) {
            restartGroupsBesideSlowLink();
            simulation.quiescence().waitUntilResolved();
        }
        if (options.profile() == Profile.MAINTENANCE) {
            runMaintenance();
        }
        simulation.quiescence().waitUntilLatenciesAreTrue();
        requests.deleteAllFlows();
        simulation.quiescence().waitUntilEmpty();
    }

    private void runMaintenance() {
        RandomMaintenance maintenance = new RandomMaintenance(simulation);
        if (options.mode() == ParentMode.MODEL && scheduler.drawChance(0.5)) {
            maintenance.restoreAfter(() -> runRound(1), requests);
        } else {
            maintenance.runWithChangedInventory(this::runRound);
        }
    }

    private boolean drawFullChance(double probability) {
        return options.profile() != Profile.BASIC && scheduler.drawChance(probability);
    }

    /** Gives the loss and latency detectors traffic and time. Every installed flow is a bystander. */
    private void runWithoutFaults() {
        simulation.checker().setPacketInterval(scheduler.drawDuration(10 * MILLISECOND_NS, 100 * MILLISECOND_NS));
        scheduler.runFor(scheduler.drawDuration(3_000 * MILLISECOND_NS, 30_000 * MILLISECOND_NS));
    }

    private Stream<Wire> streamActiveWires() {
        return requests.getFlows().stream()
                .map(simulation.checker()::findActivePath)
                .filter(Objects::nonNull)
                .flatMap(walk -> walk.wires().stream());
    }

    /** The flows that cannot leave the link must not show `ok` again, whichever leaders are new. */
    private void restartGroupsBesideSlowLink() {
        List<Wire> wires = streamActiveWires().toList();
        if (wires.isEmpty()) {
            return;
        }
        Wire slow = scheduler.drawElement(wires);
        simulation.checker().permitMoves();
        simulation.fabric().setExtraLatency(slow, 200 * MILLISECOND_NS);
        scheduler.runFor(20_000 * MILLISECOND_NS);
        for (int count = 0; count < 4; count++) {
            scheduler
                    .drawElement(simulation.cluster().getGroups())
                    .injectFault(
                            Group.Fault.KILL,
                            scheduler.drawDuration(100 * MILLISECOND_NS, 5_000 * MILLISECOND_NS),
                            true);
            scheduler.runFor(scheduler.drawDuration(100 * MILLISECOND_NS, 5_000 * MILLISECOND_NS));
        }
        scheduler.runFor(8_000 * MILLISECOND_NS);
        simulation.fabric().setExtraLatency(slow, 0);
    }

    private void runRound() {
        runRound(0.35);
    }

    private void runRound(double faultProbability) {
        // An update takes tens of milliseconds, so short gaps put faults between its steps.
        for (int count = scheduler.getRandom().nextInt(4, 20); count > 0; count--) {
            if (scheduler.drawChance(faultProbability)) {
                faults.injectFault();
            } else {
                for (int index = 0; index < scale; index++) {
                    requests.sendRequest();
                }
            }
            scheduler.runFor(scheduler.drawDuration(MILLISECOND_NS / 2, 400 * MILLISECOND_NS));
        }
        scheduler.runFor(Math.max(0, faults.getLastEndNs() - scheduler.getNowNs()));
    }

    /** One or two domains or regions lie for a round, and then the operator releases them all. */
    private void runRoundWithLiars() {
        Cluster cluster = simulation.cluster();
        // The top group can release only its own children and domains.
        List<String> groupIds = cluster.getGroups().stream()
                .map(Group::getId)
                .filter(id -> !id.equals(Network.PARENT_GROUP) && !cluster.isInnerRegion(id))
                .toList();
        Set<String> liarIds = new TreeSet<>();
        do {
            liarIds.add(scheduler.drawElement(groupIds));
        } while (liarIds.size() < 2 && scheduler.drawChance(0.25));
        scheduler.trace(() -> "compromise " + liarIds);
        liarIds.stream()
                .flatMap(id -> cluster.listDomainIds(id).stream())
                .forEach(id -> simulation.fabric().getDomainSwitches(id).forEach(SwitchNode::markCompromised));
        if (drawFullChance(0.6)) {
            liarIds.forEach(this::startTactic);
        } else {
            liar.setLiars(liarIds, scheduler.drawElement(List.of(0.05, 0.3, 1.0)));
        }
        if (drawFullChance(0.5)) {
            rerouteAroundLiars(liarIds.size());
        }
        runRound();
        containment.waitUntilContained();
        scheduler.trace(() -> "recover " + liarIds);
        liar.setLiars(Set.of(), 0);
        liarIds.forEach(id -> cluster.setLie(id, Optional.empty()));
        simulation.quiescence().waitUntilParentAnswers();
        liarIds.forEach(id -> simulation.cluster().getGroup(id).closeConnections());
        scheduler.runFor(100 * MILLISECOND_NS);
        groupIds.forEach(simulation.getOperator()::releaseDomain);
    }

    private void startTactic(String groupId) {
        Cluster cluster = simulation.cluster();
        Lie.Costs costs = scheduler.drawChance(0.5) ? Lie.Costs.PLAUSIBLE : Lie.Costs.HONEST;
        cluster.setLie(
                groupId,
                Optional.of(Lie.of(
                        scheduler.drawElement(TACTICS),
                        costs,
                        simulation.fabric().getNetwork(),
                        cluster.listDomainIds(groupId))));
    }

    /** Cuts a link that honest domains use and adds flows, while the liars are still trusted and nothing else fails. */
    private void rerouteAroundLiars(int liarCount) {
        Fabric fabric = simulation.fabric();
        List<Wire> wires = streamActiveWires()
                .filter(wire -> fabric.isUp(wire)
                        && !wire.from().wasCompromised()
                        && !wire.to().wasCompromised())
                .toList();
        if (!wires.isEmpty()) {
            fabric.setLinkCut(scheduler.drawElement(wires).link().id(), true, MILLISECOND_NS);
        }
        requests.createFlow();
        requests.createFlow();
        // A lying replica of the parent adds delays of its own, which the agreement's tests bound.
        if (options.mode() == ParentMode.MODEL) {
            containment.waitUntilRerouted(
                    liarCount * scheduler.getConditions().settings().deadlineNs()
                            + REROUTE_STEP_COUNT * scheduler.getConditions().getMaxStepNs());
        }
    }
}
