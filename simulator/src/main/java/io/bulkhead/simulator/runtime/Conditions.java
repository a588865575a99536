package io.bulkhead.simulator.runtime;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

/**
 * How slow the machines and the control network of a run are. None of this is a fault, so it excuses nothing.
 *
 * @param maxMessageDelayNs of most control messages
 * @param maxDelaySpikeNs of the other control messages
 * @param maxCommitNs of most writes to a log
 * @param maxWorkerDelayNs before a worker starts a task, and again before its result arrives
 * @param switchRoundTripNs added between each switch and its controllers
 * @param counterAgeMs the interval at which switches refresh their counters; 0 for live counters
 */
public record Conditions(
        long maxMessageDelayNs,
        long maxDelaySpikeNs,
        long maxCommitNs,
        long maxWorkerDelayNs,
        long switchRoundTripNs,
        int counterAgeMs) {
    public static final Conditions FAST =
            new Conditions(MILLISECOND_NS, 40 * MILLISECOND_NS, 5 * MILLISECOND_NS, 3 * MILLISECOND_NS, 0, 0);

    private static final double SLOW_PROBABILITY = 0.3;

    /** Draws each value separately, so that one slow part does not hide the races of the others. */
    public static Conditions draw(Scheduler scheduler) {
        return new Conditions(
                drawDuration(scheduler, FAST.maxMessageDelayNs, 20),
                drawDuration(scheduler, FAST.maxDelaySpikeNs, 300),
                drawDuration(scheduler, FAST.maxCommitNs, 60),
                drawDuration(scheduler, FAST.maxWorkerDelayNs, 50),
                drawDuration(scheduler, 0, 80),
                scheduler.drawChance(SLOW_PROBABILITY) ? scheduler.getRandom().nextInt(100, 2_001) : 0);
    }

    private static long drawDuration(Scheduler scheduler, long fastNs, long maxMs) {
        return scheduler.drawChance(SLOW_PROBABILITY)
                ? scheduler.drawDuration(Math.max(fastNs, 2 * MILLISECOND_NS), maxMs * MILLISECOND_NS)
                : fastNs;
    }

    long getMaxSlowCommitNs() {
        return Math.max(60 * MILLISECOND_NS, 4 * maxCommitNs);
    }

    /** Returns the longest time for a controller to receive a message, compute, log, and have a switch confirm a change. */
    public long getMaxStepNs() {
        return maxDelaySpikeNs + 2 * (maxMessageDelayNs + maxWorkerDelayNs) + getMaxSlowCommitNs() + switchRoundTripNs;
    }
}
