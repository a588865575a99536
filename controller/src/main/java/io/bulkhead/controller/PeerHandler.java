package io.bulkhead.controller;

import io.bulkhead.protocol.Connection;

/**
 * Receives the events of one kind of peer, on the controller's thread. A new controller is told of every connection
 * that is already open.
 *
 * @param <I> the type of the messages received
 * @param <O> the type of the messages sent
 */
public interface PeerHandler<I, O> {
    /** {@code peerName} comes from the peer's certificate: the ID of its group, or the name of a gateway. */
    void onConnected(Connection<O> connection, String peerName);

    void onMessage(Connection<O> connection, I message);

    void onDisconnected(Connection<O> connection);
}
