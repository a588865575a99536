package io.bulkhead.deployment;

/** A port on which a process listens. */
public enum Service {
    /** Any controller: the other replicas of its group. */
    RAFT,
    /** Any controller: the administration commands. */
    ADMINISTRATION,
    /** Any controller: metrics, probes and status over HTTP. */
    MONITORING,
    /** A parent replica: the domains' replicas. */
    CHILDREN,
    /** Any controller: the gateways. */
    GATEWAYS,
    /** A domain replica: its switches. */
    OPENFLOW,
    /** A gateway: the northbound API. */
    API
}
