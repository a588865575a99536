package io.bulkhead.protocol;

/**
 * The sending side of an ordered, authenticated connection. Instances are compared by identity.
 *
 * @param <M> the type of the messages that this side sends
 */
public interface Connection<M> {
    /** Queues {@code message} without blocking. A closed connection discards it. */
    void send(M message);

    /** Returns false while the peer is behind, so that bulk senders can wait. */
    boolean isWritable();

    /** Closes the connection. Its owner is then told of the disconnection, as for any other cause. */
    void close(String reason);
}
