package io.bulkhead.lab.behavior;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Passes a peer's messages to a real handler, and that handler's messages to the peer, each through a function. */
final class RewritingHandler<I, O> implements PeerHandler<I, O> {
    private final PeerHandler<I, O> handler;
    private final UnaryOperator<I> inputRewriter;
    private final UnaryOperator<O> outputRewriter;
    private final Map<Connection<O>, Connection<O>> connections = new HashMap<>();

    RewritingHandler(PeerHandler<I, O> handler, UnaryOperator<I> inputRewriter, UnaryOperator<O> outputRewriter) {
        this.handler = handler;
        this.inputRewriter = inputRewriter;
        this.outputRewriter = outputRewriter;
    }

    @Override
    public void onConnected(Connection<O> connection, String peerName) {
        Connection<O> rewriting = new Connection<>() {
            @Override
            public void send(O message) {
                connection.send(outputRewriter.apply(message));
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
        handler.onMessage(Objects.requireNonNull(connections.get(connection)), inputRewriter.apply(message));
    }

    @Override
    public void onDisconnected(Connection<O> connection) {
        handler.onDisconnected(Objects.requireNonNull(connections.remove(connection)));
    }
}
