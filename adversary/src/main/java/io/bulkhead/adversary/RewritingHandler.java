package io.bulkhead.adversary;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Stands between a real handler and its peers, and lets two filters change, delay, drop or add messages. */
public final class RewritingHandler<I, O> implements PeerHandler<I, O> {
    private final PeerHandler<I, O> handler;
    private final BiConsumer<I, Consumer<I>> inputFilter;
    private final BiConsumer<O, Connection<O>> outputFilter;
    private final Map<Connection<O>, Connection<O>> connections = new HashMap<>();

    /**
     * @param inputFilter gets each message of a peer, and a function that delivers to {@code handler} unless that peer
     *     has disconnected since
     * @param outputFilter gets each message of {@code handler}, and the real connection
     */
    public RewritingHandler(
            PeerHandler<I, O> handler,
            BiConsumer<I, Consumer<I>> inputFilter,
            BiConsumer<O, Connection<O>> outputFilter) {
        this.handler = handler;
        this.inputFilter = inputFilter;
        this.outputFilter = outputFilter;
    }

    /** Returns a handler that replaces each message with exactly one other. */
    public static <I, O> RewritingHandler<I, O> of(
            PeerHandler<I, O> handler, UnaryOperator<I> inputRewriter, UnaryOperator<O> outputRewriter) {
        return new RewritingHandler<>(
                handler,
                (message, receiver) -> receiver.accept(inputRewriter.apply(message)),
                (message, connection) -> connection.send(outputRewriter.apply(message)));
    }

    @Override
    public void onConnected(Connection<O> connection, String peerName) {
        Connection<O> rewriting = new Connection<>() {
            @Override
            public void send(O message) {
                outputFilter.accept(message, connection);
            }

            @Override
            public boolean isWritable() {
                return connection.isWritable();
            }

            @Override
            public void close(String reason) {
                connection.close(reason);
            }
        };
        connections.put(connection, rewriting);
        handler.onConnected(rewriting, peerName);
    }

    @Override
    public void onMessage(Connection<O> connection, I message) {
        inputFilter.accept(message, filtered -> {
            Connection<O> rewriting = connections.get(connection);
            if (rewriting != null) {
                handler.onMessage(rewriting, filtered);
            }
        });
    }

    @Override
    public void onDisconnected(Connection<O> connection) {
        handler.onDisconnected(Objects.requireNonNull(connections.remove(connection)));
    }
}
