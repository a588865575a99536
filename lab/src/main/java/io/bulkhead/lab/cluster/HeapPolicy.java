package io.bulkhead.lab.cluster;

/** When the replicas and gateways collect their old generations. */
public enum HeapPolicy {
    /** As late as possible, so that no collection disturbs a measurement. */
    COLLECT_LATE,

    /**
     * Within minutes, so that resident memory follows the live data. Otherwise garbage fills untouched pages for more
     * than half an hour, which looks like a leak and can hide one.
     */
    COLLECT_EARLY
}
