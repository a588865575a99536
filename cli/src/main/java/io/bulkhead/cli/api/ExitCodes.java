package io.bulkhead.cli.api;

import java.time.Duration;

/** The exit codes that report the outcome of a request. */
public final class ExitCodes {
    static final int REFUSED_EXIT_CODE = 3;
    public static final int PENDING_EXIT_CODE = 4;

    private ExitCodes() {}

    /** With a {@code waitTimeout} of zero, the caller has asked only for the change to be stored. */
    static int selectExitCode(boolean isRefused, boolean isPending, Duration waitTimeout) {
        if (isRefused) {
            return REFUSED_EXIT_CODE;
        }
        return isPending && !waitTimeout.isZero() ? PENDING_EXIT_CODE : 0;
    }
}
