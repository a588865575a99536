package io.bulkhead.node;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ControlLink;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the connections of one kind of peer open while the replica follows, and hands them to its controller while it
 * leads. Used only on the controller's thread.
 */
final class PeerRouter<I, O> implements ConnectionListener<I, O> {
    private final Predicate<I> isRetained;
    private final Consumer<String> onHandlerFailure;
    private final Map<Connection<O>, String> peerNames = new LinkedHashMap<>();
    private final Map<Connection<O>, I> retainedMessages = new LinkedHashMap<>();
    private final Set<Connection<O>> welcomedConnections = new LinkedHashSet<>();
    private @Nullable PeerHandler<I, O> handler;

    /**
     * @param isRetained selects the messages of which a follower keeps each connection's last for its controller
     * @param onHandlerFailure receives the name of a peer whose message made the controller throw
     */
    PeerRouter(Predicate<I> isRetained, Consumer<String> onHandlerFailure) {
        this.isRetained = isRetained;
        this.onHandlerFailure = onHandlerFailure;
    }

    void attachHandler(PeerHandler<I, O> newHandler) {
        handler = newHandler;
        peerNames.forEach(newHandler::onConnected);
        retainedMessages.forEach(newHandler::onMessage);
        retainedMessages.clear();
    }

    /** Closes the connections that the controller used, which ends their sessions. The clients connect again. */
    void detachHandler() {
        if (handler != null) {
            handler = null;
            peerNames.keySet().forEach(connection -> connection.close("the term has ended"));
            peerNames.clear();
            welcomedConnections.clear();
            retainedMessages.clear();
        }
    }

    List<ControlLink> listLinks() {
        return selectLinks(peerNames.keySet());
    }

    /** Returns the connections that have delivered a message that {@code isRetained} selects. */
    List<ControlLink> listWelcomedLinks() {
        return selectLinks(welcomedConnections);
    }

    int getConnectionCount() {
        return peerNames.size();
    }

    @Override
    public void onConnected(Connection<O> connection, Identity peer) {
        peerNames.put(connection, peer.getPeerName());
        if (handler != null) {
            handler.onConnected(connection, peer.getPeerName());
        }
    }

    @Override
    public void onMessage(Connection<O> connection, I message) {
        String peerName = peerNames.get(connection);
        if (peerName == null) {
            return;
        }
        if (isRetained.test(message)) {
            welcomedConnections.add(connection);
        }
        if (handler != null) {
            try {
                handler.onMessage(connection, message);
            } catch (RuntimeException e) {
                onHandlerFailure.accept(peerName);
                throw e;
            }
        } else if (isRetained.test(message)) {
            retainedMessages.put(connection, message);
        }
    }

    @Override
    public void onDisconnected(Connection<O> connection) {
        retainedMessages.remove(connection);
        welcomedConnections.remove(connection);
        if (peerNames.remove(connection) != null && handler != null) {
            handler.onDisconnected(connection);
        }
    }

    /** A relayed connection is no link. */
    private List<ControlLink> selectLinks(Set<Connection<O>> connections) {
        return connections.stream()
                .filter(ControlLink.class::isInstance)
                .map(ControlLink.class::cast)
                .toList();
    }
}
