package io.bulkhead.controller.domain.verification;

/** Counts the rounds in a row in which no token has crossed one direction of a link. */
final class Heartbeat {
    private static final int MIN_MISSING_COUNT = 3;

    private boolean hasArrivedOnce;
    private boolean isAwaited;
    private boolean haveSwitchesReplied;
    private int missingCount;

    /** A round counts only if both switches have since answered a ping, so a backlog of the controller proves nothing. */
    void startToken(boolean isLoopbackMissing) {
        if (isLoopbackMissing || (isAwaited && haveSwitchesReplied)) {
            missingCount = Math.min(missingCount + 1, MIN_MISSING_COUNT);
        }
        isAwaited = true;
        haveSwitchesReplied = false;
    }

    void recordReplies() {
        haveSwitchesReplied = true;
    }

    void recordArrival() {
        isAwaited = false;
        hasArrivedOnce = true;
        clearMissing();
    }

    /** Any token has arrived. */
    void clearMissing() {
        missingCount = 0;
    }

    /** The link is down, or one of its switches is not ready. */
    void reset() {
        hasArrivedOnce = false;
        isAwaited = false;
    }

    void restoreMissing() {
        missingCount = MIN_MISSING_COUNT;
    }

    boolean hasArrivedOnce() {
        return hasArrivedOnce;
    }

    boolean isAwaited() {
        return isAwaited;
    }

    boolean isUndecided() {
        return isAwaited && missingCount > 0 && !isMissing();
    }

    boolean isMissing() {
        return missingCount == MIN_MISSING_COUNT;
    }
}
