package io.bulkhead.controller;

/** Revisions for what release 0.3.0 and earlier ones stored without a decision. Both are below all that the top group issues. */
public final class Decisions {
    /** A drain or a quarantine that a group has applied. */
    public static final long APPLIED_LEGACY_REVISION = 1;

    /** A quarantine or a release on its way to a region. */
    public static final long UNDELIVERED_LEGACY_REVISION = 2;

    private Decisions() {}
}
