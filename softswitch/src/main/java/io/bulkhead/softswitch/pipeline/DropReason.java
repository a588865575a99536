package io.bulkhead.softswitch.pipeline;

/** Why a frame left the network other than through an access port. */
public enum DropReason {
    /** No entry of a table matched. */
    NO_RULE,
    /** The matching entries sent it to no port, or only to the controller. */
    NO_OUTPUT,
    METERED,
    TTL_EXPIRED,
    /** The link, or the switch that should have received it, was down. */
    LINK_DOWN,
    QUEUE_FULL
}
