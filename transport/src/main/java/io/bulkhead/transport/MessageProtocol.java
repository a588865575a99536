package io.bulkhead.transport;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One side of a protocol of protobuf messages. An empty message is a heartbeat and is never delivered.
 *
 * @param parser decodes the messages received, on an I/O thread
 * @param isAllowed selects the peers that may complete the handshake
 * @param executor runs {@code listener}. Each connection has at most one task in it, so a FIFO executor serves the
 *     peers in turn. {@code Runnable::run} delivers on the I/O threads.
 * @param redundantPeers while any of this protocol's peers is heard, another may be silent for 10 s instead of 2 s
 */
public record MessageProtocol<I extends Message, O extends MessageLite>(
        Parser<I> parser,
        Predicate<Identity> isAllowed,
        PeerLimits limits,
        Executor executor,
        ConnectionListener<I, O> listener,
        @Nullable RedundantPeers redundantPeers) {
    public MessageProtocol(
            Parser<I> parser,
            Predicate<Identity> isAllowed,
            PeerLimits limits,
            Executor executor,
            ConnectionListener<I, O> listener) {
        this(parser, isAllowed, limits, executor, listener, null);
    }
}
