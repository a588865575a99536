package io.bulkhead.protocol;

/** An open connection to a switch or another controller, as far as a test of reachability needs it. */
public interface ControlLink {
    /** Returns the ID of the switch, or of the peer's group. */
    String getPeerName();

    /** Asks the peer to send something at once. */
    void sendPing();

    /** Returns a counter that increases whenever the peer shows that it is reachable. */
    long getReceiveCount();

    /** Returns for how long the work that this side has sent may delay the answer to a ping. */
    default long getBacklogMs() {
        return 0;
    }
}
