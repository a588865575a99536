package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.controller.DomainSettings;
import io.bulkhead.controller.Settings;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;

/** Draws the conditions of a run. Each value is drawn separately, so that one slow part does not hide the races of the others. */
final class RandomConditions {
    private static final double CHANGE_PROBABILITY = 0.3;

    private final Scheduler scheduler;

    RandomConditions(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    Conditions drawConditions() {
        Conditions fast = Conditions.FAST;
        return new Conditions(
                drawDurationNs(fast.maxMessageDelayNs(), 2, 20),
                drawDurationNs(fast.maxDelaySpikeNs(), 40, 300),
                drawDurationNs(fast.maxCommitNs(), 5, 60),
                drawDurationNs(fast.maxWorkerDelayNs(), 3, 50),
                drawDurationNs(0, 2, 80),
                (int) (drawDurationNs(0, 200, 2_000) / MILLISECOND_NS),
                drawSettings(),
                drawDomainSettings());
    }

    /** The load thresholds are low enough for a dozen flows to reach. No path takes more than 16 ms, which the drain time must cover. */
    private Settings drawSettings() {
        Settings defaults = Settings.DEFAULTS;
        long deadlineNs = drawDurationNs(defaults.deadlineNs(), 500, 2_000);
        return new Settings(
                drawDurationNs(defaults.drainNs(), 30, 400),
                drawDurationNs(defaults.coalesceNs(), 1, 50),
                deadlineNs,
                deadlineNs * (defaults.endpointTimeoutNs() / defaults.deadlineNs()),
                drawDurationNs(defaults.failoverGraceNs(), 100, 3_000),
                drawDurationNs(defaults.pendingDelayNs(), 5, 2_000),
                drawCount(defaults.busyUpdateCount()),
                drawCount(defaults.maxStartsPerStep()),
                Settings.DEFAULTS.planEntriesPerFlow(),
                1);
    }

    private DomainSettings drawDomainSettings() {
        DomainSettings defaults = DomainSettings.DEFAULTS;
        return new DomainSettings(
                drawDurationNs(defaults.legDrainNs(), 30, 2_000),
                drawDurationNs(defaults.batchIntervalNs(), 1, 50),
                drawDurationNs(defaults.maxBatchDelayNs(), 1, 200),
                drawDurationNs(defaults.stormEventIntervalNs(), 1, 50),
                drawDurationNs(defaults.stormDurationNs(), 1, 2_000),
                drawDurationNs(defaults.cleanupIntervalNs(), 5, 500),
                drawDurationNs(defaults.maxCleanupIntervalNs(), 5, 2_000),
                drawDurationNs(defaults.busyReportIntervalNs(), 1, 100),
                drawDurationNs(defaults.connectTimeoutNs(), 10, 2_000),
                drawCount(defaults.maxLocalSearchesPerStep()),
                drawCount(defaults.maxReservesPerStep()));
    }

    private long drawDurationNs(long defaultNs, long minMs, long maxMs) {
        return scheduler.drawChance(CHANGE_PROBABILITY)
                ? scheduler.drawDuration(minMs * MILLISECOND_NS, maxMs * MILLISECOND_NS)
                : defaultNs;
    }

    private int drawCount(int defaultCount) {
        return scheduler.drawChance(CHANGE_PROBABILITY) ? scheduler.getRandom().nextInt(1, 9) : defaultCount;
    }
}
