package io.bulkhead.adversary;

import io.bulkhead.controller.Settings;

/** How long a liar that knows the parent's deadlines waits, as a transit domain and as the domain of an endpoint. */
record LieTiming(long transitDelayNs, long endpointDelayNs) {

    /** Leaves a margin for the two messages' way through the parent's agreement. */
    static LieTiming fromSettings(Settings settings) {
        return new LieTiming(settings.deadlineNs() * 8 / 10, settings.endpointTimeoutNs() * 9 / 10);
    }
}
