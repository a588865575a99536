package io.bulkhead.adversary;

/** What a compromised controller does. docs/formats.md defines each value. */
public enum Behavior {
    PHANTOM_PORTS,
    FALSE_COSTS,
    BLACKHOLE,
    SELECTIVE_BLACKHOLE,
    CHURN,
    FALSE_WITNESS,
    FALSE_ACK,
    STALL,
    LABEL_FLOOD,
    /** Acts below the controller, on the connections to the parent's replicas. */
    INPUT_FLOOD,
    PORT_FLAP,
    OWN_FLOW_STALL,
    SESSION_FLAP,
    ROUTE_FLAP,
    PATH_HOARD,
    SLOW_CHURN,
    FALSE_CAPACITY,
    FORGE,
    CENSOR
}
