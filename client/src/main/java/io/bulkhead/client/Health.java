package io.bulkhead.client;

/** What is known about the delivery of a flow's packets. */
public enum Health {
    OK,
    /** Packets arrive, but a rule of the flow is not met, or some are lost. */
    DEGRADED,
    DOWN,
    UNKNOWN
}
