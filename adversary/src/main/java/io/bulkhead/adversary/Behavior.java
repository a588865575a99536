package io.bulkhead.adversary;

/** What a compromised controller does. */
public enum Behavior {
    /** Advertises boundary ports and links that do not exist, at near-zero cost. */
    PHANTOM_PORTS,
    /** Advertises and confirms near-zero latency and unlimited bandwidth between its real ports. */
    FALSE_COSTS,
    /** As {@link #FALSE_COSTS}, and drops all transit packets. */
    BLACKHOLE,
    /** As {@link #FALSE_COSTS}, forwards probes, and drops transit data packets. */
    SELECTIVE_BLACKHOLE,
    /** Sends changing advertisements and failure reports as fast as its connection takes them. */
    CHURN,
    /** Reports that its honest neighbours' links and transit paths are dead. */
    FALSE_WITNESS,
    /** Confirms updates that it never installs. */
    FALSE_ACK,
    /** Keeps its sessions alive and answers each update late or never. */
    STALL,
    /** Sends packets with forged and replayed labels out of its boundary ports, above any reserved rate. */
    LABEL_FLOOD,
    /**
     * A parent replica, or a domain in a network without regions: floods the parent with signed inputs and the largest
     * messages. It acts below the controller, on the connections to the parent's replicas.
     */
    INPUT_FLOOD,
    /**
     * As {@link #FALSE_ACK}, and reports the entry port of each new route down and up again just before the route's
     * deadline.
     */
    PORT_FLAP,
    /**
     * Keeps the flows that end in it in negotiation: answers just before each deadline, and then fails their routes.
     */
    OWN_FLOW_STALL,
    /** As {@link #FALSE_ACK}, and reconnects just before each deadline. */
    SESSION_FLAP,
    /**
     * As {@link #FALSE_ACK}, answers each reservation just before its deadline, and fails each new route just before
     * the next.
     */
    ROUTE_FLAP,
    /** Reports the paths that start in it as broken, accepts their replacements, and gives up none. */
    PATH_HOARD,
    /** As {@link #CHURN}, just below the rate that leads to a quarantine. */
    SLOW_CHURN,
    /**
     * Rejects half of the requests and reports the holds of other flows as lost; reports false uplinks, and cuts that
     * alternate between full and free.
     */
    FALSE_CAPACITY,
    /** A parent replica or a region only: sends false commands and replies. */
    FORGE,
    /** A parent replica or a region only: stays connected, and acts on no input. */
    CENSOR
}
