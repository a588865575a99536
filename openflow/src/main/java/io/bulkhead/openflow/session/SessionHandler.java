package io.bulkhead.openflow.session;

/** What a replica does with an identified switch: a leader controls it, and a follower stays out of the way. */
interface SessionHandler {
    void onMessage(byte[] message);

    /** A request has had no reply for too long. The connection stays open for a while. */
    default void onSilent() {}

    /** A silent switch has replied. */
    default void onResponsive() {}

    default void onClosed(String reason) {}
}
