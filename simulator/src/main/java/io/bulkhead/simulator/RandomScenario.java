package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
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

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RandomLiar liar;
    private final RandomRequests requests;
    private final RandomFaults faults;

    private RandomScenario(Simulation simulation, RandomLiar liar) {
        this.simulation = simulation;
        this.liar = liar;
        scheduler = simulation.scheduler();
        requests = new RandomRequests(simulation);
        faults = new RandomFaults(simulation);
    }

    /** Runs {@code seed}. The same seed and code always give the same run, with or without {@code traceSink}. */
    public static Result run(long seed, ParentMode mode, int tierCount, @Nullable Consumer<String> traceSink) {
        Scheduler scheduler = new Scheduler(seed, traceSink);
        Throwable failure = null;
        try {
            Network network = RandomNetwork.generate(scheduler, tierCount);
            Map<String, String> regionIds = RandomNetwork.drawRegions(scheduler, network, tierCount);
            regionIds.forEach((id, regionId) -> scheduler.trace(() -> id + " is in " + regionId));
            network.links().forEach(link -> scheduler.trace(link::toString));
            RandomLiar liar = new RandomLiar(scheduler);
            new RandomScenario(Simulation.start(scheduler, network, regionIds, liar, mode), liar).runRounds();
        } catch (AssertionError | RuntimeException e) {
            failure = e;
        }
        return new Result(seed, failure, scheduler.getNowNs(), scheduler.getEventCount());
    }

    private void runRounds() {
        for (int count = scheduler.getRandom().nextInt(4, 16); count > 0; count--) {
            requests.createFlow();
        }
        simulation.quiescence().waitUntilResolved();
        for (int round = 0; round < ROUND_COUNT; round++) {
            runRound();
            simulation.quiescence().waitUntilResolved();
        }
        if (scheduler.drawChance(LIAR_PROBABILITY)) {
            runRoundWithLiars();
            simulation.quiescence().waitUntilResolved();
        }
        requests.deleteAllFlows();
        simulation.quiescence().waitUntilEmpty();
    }

    private void runRound() {
        // An update takes tens of milliseconds, so short gaps put faults between its steps.
        for (int count = scheduler.getRandom().nextInt(4, 20); count > 0; count--) {
            if (scheduler.drawChance(0.35)) {
                faults.injectFault();
            } else {
                requests.sendRequest();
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
        liar.setLiars(liarIds, scheduler.drawElement(List.of(0.05, 0.3, 1.0)));
        runRound();
        simulation.quiescence().waitUntilContained();
        scheduler.trace(() -> "recover " + liarIds);
        liar.setLiars(Set.of(), 0);
        simulation.quiescence().waitUntilParentAnswers();
        liarIds.forEach(id -> simulation.cluster().getGroup(id).closeConnections());
        scheduler.runFor(100 * MILLISECOND_NS);
        groupIds.forEach(simulation.getOperator()::releaseDomain);
    }
}
