package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.Settings;

/** Units of time. The limits are in {@link Settings}. */
public final class Timing {
    public static final long MS = 1_000_000;

    private Timing() {}
}
