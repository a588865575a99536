package io.bulkhead.simulator;

/** What a seed draws. */
public enum Profile {
    /** Requests, faults and lies, on fast machines with the default settings. Its draws never change, so pinned seeds keep their scenarios. */
    BASIC,

    /** Also the machines' speed, the controllers' settings, storms, long outages, lost disks, and liars with one tactic. */
    FULL,

    /** As {@link #FULL}, and also restores, changed inventories, rejected puts, and children that are late but in order. */
    MAINTENANCE,

    /** As {@link #FULL}, and also station LANs, any IP traffic, streams, and 1+1 protection. */
    SUBSTATION,
    /** Also preemptible flows. */
    PREEMPTION;

    boolean hasSubstations() {
        return compareTo(SUBSTATION) >= 0;
    }
}
