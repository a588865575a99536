package io.bulkhead.lab.judge;

/** The ways in which a run can break a promise. docs/judge.md defines them. */
public enum Violation {
    // Durability
    REQUEST_NOT_SENT,
    REQUEST_SENT_LATE,
    REQUEST_NOT_IN_WORKLOAD,
    UNRESOLVED_AT_TIME_0,
    FLOW_MISSING,
    FLOW_PENDING,
    REVISION_LOST,
    REVISION_NOT_INCREASING,
    REVISION_NOT_REQUESTED,
    STATE_CONTRADICTS_REQUEST,
    REFUSED_WITHOUT_REASON,
    DELETED_FLOW_HAS_PATH,
    // Compliance
    PATH_MISSING,
    PATH_DOWN,
    WRONG_ENDPOINTS,
    LATENCY_EXCEEDED,
    EXCLUDED_DOMAIN,
    PATHS_NOT_DIVERSE,
    WRONG_PROTECTION,
    DIRECTIONS_DIFFER,
    GROUP_NOT_DIVERSE,
    // Capacity
    ACTIVE_OVERLOAD,
    RESERVATION_OVERLOAD,
    // Table consistency
    PATH_ID_REUSED,
    PATH_LOOP,
    PATH_NOT_CONTIGUOUS,
    PATH_INCOMPLETE,
    HEALTHY_PATH_REMOVED,
    INSTALLED_BEFORE_PATH,
    // Packet consistency
    PACKET_LINKS_MISMATCH,
    PACKET_PATH_NOT_ACTIVE,
    PACKET_CROSSED_FAILED_LINK,
    UNEXPLAINED_LOSS,
    COPY_MISSING,
    TOO_FEW_PACKETS,
    // Containment
    BYSTANDER_PATH_CHANGED,
    BYSTANDER_PACKET_LOST,
    // Completeness
    FALSE_REFUSAL,
    // Time bounds
    SLOW_REROUTE,
    FALSE_REFUSAL_DURING_RUN;

    /** Returns whether a machine that is too slow for its cluster can cause this in a correct system. */
    public boolean isTimeBound() {
        return this == SLOW_REROUTE || this == FALSE_REFUSAL_DURING_RUN;
    }
}
