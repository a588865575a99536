package io.bulkhead.simulator.runtime;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Settings;

/**
 * How slow the machines and the control network of a run are, and the controllers' settings. None of this is a fault, so it relaxes no check.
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
        int counterAgeMs,
        Settings settings,
        DomainSettings domainSettings) {
    public static final Conditions FAST = new Conditions(
            MILLISECOND_NS,
            40 * MILLISECOND_NS,
            5 * MILLISECOND_NS,
            3 * MILLISECOND_NS,
            0,
            0,
            Settings.DEFAULTS,
            DomainSettings.DEFAULTS);

    long getMaxSlowCommitNs() {
        return Math.max(60 * MILLISECOND_NS, 4 * maxCommitNs);
    }

    /** Returns the longest time for a controller to receive a message, compute, log, and have a switch confirm a change. */
    public long getMaxStepNs() {
        return maxDelaySpikeNs + 2 * (maxMessageDelayNs + maxWorkerDelayNs) + getMaxSlowCommitNs() + switchRoundTripNs;
    }

    public Conditions withSettings(Settings newSettings) {
        return new Conditions(
                maxMessageDelayNs,
                maxDelaySpikeNs,
                maxCommitNs,
                maxWorkerDelayNs,
                switchRoundTripNs,
                counterAgeMs,
                newSettings,
                domainSettings);
    }
}
