package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The run that a seed stands for: load flows, go through rounds of requests and faults, then delete everything. */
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

    private RandomScenario() {}

    /** Runs {@code seed}. The same seed and code always give the same run, with or without {@code traceSink}. */
    public static Result run(long seed, DomainWrapper wrapper, @Nullable Consumer<String> traceSink) {
        Scheduler scheduler = new Scheduler(seed, traceSink);
        Throwable failure = null;
        try {
            Network network = RandomNetwork.generate(scheduler);
            network.links().forEach(link -> scheduler.trace(link::toString));
            runRounds(Simulation.start(scheduler, network, wrapper));
        } catch (AssertionError | RuntimeException e) {
            failure = e;
        }
        return new Result(seed, failure, scheduler.getNowNs(), scheduler.getEventCount());
    }

    private static void runRounds(Simulation simulation) {
        Scheduler scheduler = simulation.scheduler();
        RandomRequests requests = new RandomRequests(simulation);
        RandomFaults faults = new RandomFaults(simulation);
        for (int count = scheduler.getRandom().nextInt(4, 16); count > 0; count--) {
            requests.createFlow();
        }
        simulation.quiescence().waitUntilResolved();
        for (int round = 0; round < ROUND_COUNT; round++) {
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
            simulation.quiescence().waitUntilResolved();
        }
        requests.deleteAllFlows();
        simulation.quiescence().waitUntilEmpty();
    }
}
