package io.bulkhead.controller.domain.state;

/** Delays the return of one link or port after a failure, for longer each time that it fails again soon. */
public final class Damper {
    public static final long INITIAL_DELAY_NS = 200_000_000L;
    private static final long MAX_DELAY_NS = 32 * INITIAL_DELAY_NS;

    /** An element that stayed up for this many times its last delay starts again at the initial delay. */
    private static final int STABLE_DELAY_MULTIPLE = 10;

    private boolean isDown;
    private boolean isReportedDown;
    private boolean wasUp;
    private long delayNs;
    private long upAtNs;

    /** Records the switches' latest reports. With neither flag set, the element's state is unknown. */
    void setReport(boolean isDownNow, boolean isUpNow, long nowNs) {
        if (isDownNow) {
            // An element that this leader has never seen up is starting, not flapping.
            if (!isReportedDown && wasUp) {
                boolean wasStable = nowNs - upAtNs > STABLE_DELAY_MULTIPLE * delayNs;
                delayNs = wasStable || delayNs == 0 ? INITIAL_DELAY_NS : Math.min(2 * delayNs, MAX_DELAY_NS);
            }
            isDown = true;
        } else if (isReportedDown) {
            upAtNs = nowNs + delayNs;
        }
        isReportedDown = isDownNow;
        wasUp |= isUpNow;
    }

    /** Ends the down state if its delay has elapsed, and returns whether it did. */
    boolean expireDelay(long nowNs) {
        if (!isRecovering() || nowNs - upAtNs < 0) {
            return false;
        }
        isDown = false;
        return true;
    }

    boolean isDown() {
        return isDown;
    }

    boolean isRecovering() {
        return isDown && !isReportedDown;
    }

    boolean isReportedDown() {
        return isReportedDown;
    }
}
