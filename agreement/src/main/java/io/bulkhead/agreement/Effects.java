package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.ReplicaMessage;

/** The I/O that the protocol asks for. No method blocks, or calls {@link Agreement} before it returns. */
public interface Effects {
    /** Sends {@code message} to another replica, in order. It may be dropped, as when there is no connection. */
    void send(int replica, ReplicaMessage message);

    /** Starts a write, and calls {@link Agreement#onWritten} once it is durable. One write is in progress at a time. */
    void write(DiskWrite write);
}
