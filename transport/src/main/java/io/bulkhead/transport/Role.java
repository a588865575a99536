package io.bulkhead.transport;

/** What the holder of a certificate may be. */
public enum Role {
    /** A replica of the parent group or of a domain's group. */
    CONTROLLER,
    GATEWAY,
    /** A switch of one domain. */
    SWITCH,
    /** The operator of one group. */
    ADMINISTRATOR
}
