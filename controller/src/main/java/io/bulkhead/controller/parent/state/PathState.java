package io.bulkhead.controller.parent.state;

/** The life of a {@link Path}. It holds its capacity in every state but the last. */
public enum PathState {
    /** Its hops are being installed and probed. No ingress knows of it. */
    PREPARING,
    /** A logged commit names it. The ingress may or may not have adopted it. */
    OFFERED,
    /** The ingress switch has confirmed its entry. */
    LIVE,
    /** It has failed, and the ingress may still have its entry. */
    BROKEN,
    /** The ingress will never select it again, and packets may still be on it. */
    DRAINING,
    RELEASED;

    boolean canPrecede(PathState next) {
        return switch (this) {
            case PREPARING -> next == OFFERED || next == RELEASED;
            case OFFERED -> next == LIVE || next == DRAINING || next == RELEASED;
            case LIVE -> next == BROKEN || next == DRAINING || next == RELEASED;
            // A domain reports a failure ahead of its log, so its next leader may not know of it.
            case BROKEN -> next == LIVE || next == DRAINING || next == RELEASED;
            case DRAINING -> next == RELEASED;
            case RELEASED -> false;
        };
    }
}
