package io.bulkhead.controller.domain.verification;

/**
 * Finds out whether one direction of a link passes frames of full size. Each is sent directly before a small one, so the order
 * of arrival decides, and no delay can cause a verdict.
 */
final class MtuCheck {
    /** Random loss of 10% gives this many in a row once in 100,000 tokens. */
    private static final int MIN_MISSING_COUNT = 5;

    private boolean hasUnpairedFullToken;
    private int missingCount;

    void recordToken(boolean isFullSize) {
        if (isFullSize) {
            missingCount = 0;
        } else if (!hasUnpairedFullToken) {
            missingCount = Math.min(missingCount + 1, MIN_MISSING_COUNT);
        }
        hasUnpairedFullToken = isFullSize;
    }

    void restoreVerdict() {
        missingCount = MIN_MISSING_COUNT;
    }

    /** Returns whether the latest token of full size is missing. */
    boolean isSuspect() {
        return missingCount > 0;
    }

    boolean isTooSmall() {
        return missingCount == MIN_MISSING_COUNT;
    }
}
