package io.bulkhead.lab.judge;

/** The allowances that all checks share. */
final class Tolerances {
    /** How far the timestamps of different evidence files may disagree. */
    static final long CLOCK_SLACK_US = 50_000;

    /** How long the system may take to react. What began this close to the end of a run may be unfinished. */
    static final long GRACE_US = 2_000_000;

    /** The time of something that never happens. Small enough that adding a tolerance cannot overflow. */
    static final long NEVER = Long.MAX_VALUE / 2;

    private Tolerances() {}
}
