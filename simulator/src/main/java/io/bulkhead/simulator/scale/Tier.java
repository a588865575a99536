package io.bulkhead.simulator.scale;

/** The processes to which CPU time is attributed. */
public enum Tier {
    PARENT,
    REGIONS,
    DOMAINS,
    /** The switches, the operator and the simulator itself. */
    OTHER
}
