package io.bulkhead.transport;

import io.bulkhead.protocol.Connection;

/**
 * Receives the events of connections on the executor of their {@link MessageProtocol}. The events of one connection
 * come in order, one at a time.
 *
 * @param <I> the type of the messages received
 * @param <O> the type of the messages sent
 */
public interface ConnectionListener<I, O> {
    /** {@code connection} may be used from any thread. */
    void onConnected(Connection<O> connection, Identity peer);

    void onMessage(Connection<O> connection, I message);

    /** Follows every {@link #onConnected} exactly once. */
    void onDisconnected(Connection<O> connection);
}
