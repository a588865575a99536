package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * One side of a protocol of protobuf messages. An empty message is a heartbeat and is never delivered.
 *
 * @param parser decodes the messages received, on an I/O thread
 * @param isAllowed selects the peers that may complete the handshake
 * @param executor runs {@code listener}. Each connection has at most one task in it, so a FIFO executor serves the
 *     peers in turn. {@code Runnable::run} delivers on the I/O threads.
 */
public record MessageProtocol<I extends Message, O extends MessageLite>(
        Parser<I> parser,
        Predicate<Identity> isAllowed,
        PeerLimits limits,
        Executor executor,
        ConnectionListener<I, O> listener) {}
