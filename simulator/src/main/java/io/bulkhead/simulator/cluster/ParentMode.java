package io.bulkhead.simulator.cluster;

/** How the top group is simulated. */
public enum ParentMode {
    /** One controller at a time, over a model of a replicated store. This is the fastest. */
    MODEL,
    /** Four replicas of the real agreement protocol, each with its own controller. */
    REPLICAS,
    /** The same, with one replica under the adversary's control. */
    LIAR,
    /** The same, but children and gateways act on the liar's word alone. Runs are expected to fail. */
    UNATTESTED_LIAR
}
