package io.bulkhead.controller.parent;

import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.update.UpdateEngine;

/**
 * Decides how long the sweeps and audits of all routes yield to the repairs of a large failure. A liar can cause one, so they wait
 * for half a deadline at most, and only at the start of a storm. The checks of single routes never wait.
 */
final class TelemetryDelay {
    private static final int STORM_INTERVAL_DEADLINE_COUNT = 10;

    private final UpdateEngine engine;
    private final Settings settings;
    private long stormStartNs = Long.MIN_VALUE;
    private long lastBusyNs = Long.MIN_VALUE;

    TelemetryDelay(UpdateEngine engine, Settings settings) {
        this.engine = engine;
        this.settings = settings;
    }

    long computeDelayNs(long nowNs) {
        if (engine.getQueuedCount() + engine.getUpdateCount() <= settings.busyUpdateCount()) {
            return 0;
        }
        if (engine.failures.hasRecentFailure(nowNs)) {
            boolean isNewStorm = lastBusyNs < nowNs - STORM_INTERVAL_DEADLINE_COUNT * settings.deadlineNs();
            stormStartNs = isNewStorm ? nowNs : stormStartNs;
            lastBusyNs = nowNs;
        }
        return stormStartNs > nowNs - 2 * settings.deadlineNs() ? settings.deadlineNs() / 2 : 0;
    }
}
