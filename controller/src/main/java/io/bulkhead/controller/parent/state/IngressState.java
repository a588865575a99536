package io.bulkhead.controller.parent.state;

/** What one direction of a flow awaits from its ingress. */
enum IngressState {
    /** Every commit is answered. */
    SETTLED,
    /** A commit is unanswered. No other is sent meanwhile, so a flow never has a third version. */
    COMMITTING,
    /** The ingress has confirmed the delete. */
    REMOVED;

    boolean canPrecede(IngressState next) {
        return this != REMOVED && this != next;
    }
}
