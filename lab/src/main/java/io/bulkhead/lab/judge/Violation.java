package io.bulkhead.lab.judge;

/** The ways in which a run can break a promise. A finding is subject to the tolerances of this package. */
public enum Violation {
    // Durability: the client sends the workload as written, within 2 s, and the API resolves and keeps each request.
    REQUEST_NOT_SENT,
    REQUEST_SENT_LATE,
    REQUEST_NOT_IN_WORKLOAD,
    UNRESOLVED_AT_TIME_0,
    /** The final listing lacks an acknowledged flow. */
    FLOW_MISSING,
    /** A flow ends neither installed nor refused. */
    FLOW_PENDING,
    /** The final listing lacks an acknowledged revision. */
    REVISION_LOST,
    REVISION_NOT_INCREASING,
    REVISION_NOT_REQUESTED,
    STATE_CONTRADICTS_REQUEST,
    REFUSED_WITHOUT_REASON,
    DELETED_FLOW_HAS_PATH,
    // Compliance: of installed flows, at time 0 and at the end.
    PATH_MISSING,
    PATH_DOWN,
    WRONG_ENDPOINTS,
    LATENCY_EXCEEDED,
    EXCLUDED_DOMAIN,
    PATHS_NOT_DIVERSE,
    /** A {@code one_plus_one} flow has a standby, or another flow two copies. */
    WRONG_PROTECTION,
    /** The two directions of an installed bidirectional flow have different links. */
    DIRECTIONS_DIFFER,
    /** Two installed members of a diversity group share a link, an SRLG, or a switch at which neither ends. */
    GROUP_NOT_DIVERSE,
    // Capacity
    /** Active paths exceed a link's capacity at some instant. */
    ACTIVE_OVERLOAD,
    /** Active and standby paths exceed a link's capacity, at time 0 or at the end. */
    RESERVATION_OVERLOAD,
    // Table consistency: at every instant.
    PATH_ID_REUSED,
    PATH_LOOP,
    PATH_NOT_CONTIGUOUS,
    /** A path breaks without a cut, compromise or delete. */
    PATH_INCOMPLETE,
    /** A path that carries packets is removed without a cut, compromise, delete or preemption. */
    HEALTHY_PATH_REMOVED,
    /** The API said {@code installed} before the tables forwarded. */
    INSTALLED_BEFORE_PATH,
    // Packet consistency: each packet follows one whole active path.
    PACKET_LINKS_MISMATCH,
    PACKET_PATH_NOT_ACTIVE,
    PACKET_CROSSED_FAILED_LINK,
    /** No cut, compromise, refusal or request explains a loss. */
    UNEXPLAINED_LOSS,
    /** A packet of a {@code one_plus_one} flow was seen on only one of its paths. */
    COPY_MISSING,
    /**
     * An installed flow sent none, or under 500 unchanged flows of at least 16 kbit/s sent 20 a second; a receiver
     * counts only while it has a path.
     */
    TOO_FEW_PACKETS,
    // Containment: a bystander is a flow that no request, cut or compromise has touched yet.
    BYSTANDER_PATH_CHANGED,
    BYSTANDER_PACKET_LOST,
    /** A flow shows {@code preempted}, but is not preemptible. */
    PREEMPTED_WITHOUT_CONSENT,
    /** No more urgent flow lacked a path in the 2 s before. Undetermined if none then took one of its links. */
    PREEMPTED_WITHOUT_NEED,
    // Completeness
    /**
     * A flow is refused, at time 0 or at the end, although paths exist in the free capacity of honest, available
     * domains.
     */
    FALSE_REFUSAL,
    // Time bounds
    /** A cut's reroute p99 exceeds 2 s, over the flows with no endpoint in a compromised domain. */
    SLOW_REROUTE,
    /** A flow is refused throughout 2 s in which paths exist as for {@link #FALSE_REFUSAL}. */
    FALSE_REFUSAL_DURING_RUN,
    /** A flow ends without a path, although it fits in place of less urgent, preemptible flows. */
    PREEMPTION_MISSED;

    /** Returns whether a machine that is too slow for its cluster can cause this in a correct system. */
    public boolean isTimeBound() {
        return this == SLOW_REROUTE || this == FALSE_REFUSAL_DURING_RUN || this == PREEMPTION_MISSED;
    }
}
