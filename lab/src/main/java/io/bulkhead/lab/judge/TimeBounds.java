package io.bulkhead.lab.judge;

/** How the judge treats a finding for which {@link Violation#isTimeBound} holds. */
public enum TimeBounds {
    /** It fails the run. */
    ENFORCED,
    /** It is undetermined, because the machine may be too slow for its cluster. */
    REPORTED
}
