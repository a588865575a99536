package io.bulkhead.node;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.protobuf.ByteString;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.RelayEvent;
import io.bulkhead.protocol.RelayRequest;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A follower's side of {@link RelayClient}. It sees all connections of children, and passes their events on. Thread-safe. */
final class RelayServer implements ConnectionListener<ChildMessage, ParentMessage> {
    /** Bounds what is kept for a leader that has stopped polling. */
    private static final long POLL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private final ConnectionListener<ChildMessage, ParentMessage> next;
    private final Map<Connection<ParentMessage>, Identity> peers = new LinkedHashMap<>();
    private final BiMap<Connection<ParentMessage>, Long> relayedIds = HashBiMap.create();
    private RelayStream stream = new RelayStream(0);
    private boolean isOpen;
    private long lastConnectionId;
    private long polledNs;

    RelayServer(ConnectionListener<ChildMessage, ParentMessage> next) {
        this.next = next;
    }

    synchronized ByteString answerPoll(RelayRequest request) throws IOException {
        if (request.getStreamId() != stream.id) {
            closeStream();
            stream = new RelayStream(request.getStreamId());
            isOpen = true;
        } else if (!isOpen) {
            throw new IOException("relay stream " + stream.id + " has ended");
        }
        polledNs = System.nanoTime();
        stream.decodeChunk(request.getChunk()).forEach(this::applyEvent);
        return stream.takeChunk();
    }

    synchronized void closeIdleStream() {
        if (isOpen && System.nanoTime() - polledNs > POLL_TIMEOUT_NS) {
            closeStream();
        }
    }

    synchronized void closeStream() {
        relayedIds.keySet().forEach(connection -> connection.close("the relay has ended"));
        peers.keySet().removeAll(relayedIds.keySet());
        relayedIds.clear();
        stream = new RelayStream(stream.id);
        isOpen = false;
    }

    @Override
    public synchronized void onConnected(Connection<ParentMessage> connection, Identity peer) {
        peers.put(connection, peer);
        next.onConnected(connection, peer);
    }

    @Override
    public synchronized void onMessage(Connection<ParentMessage> connection, ChildMessage message) {
        Long id = relayedIds.get(connection);
        if (id != null) {
            stream.addEvent(RelayEvent.newBuilder().setConnectionId(id).setChildMessage(message));
        }
        next.onMessage(connection, message);
    }

    @Override
    public synchronized void onDisconnected(Connection<ParentMessage> connection) {
        peers.remove(connection);
        Long id = relayedIds.remove(connection);
        if (id != null) {
            stream.addEvent(RelayEvent.newBuilder().setConnectionId(id).setCloseReason("disconnected"));
        }
        next.onDisconnected(connection);
    }

    private void applyEvent(RelayEvent event) {
        Connection<ParentMessage> connection = relayedIds.inverse().get(event.getConnectionId());
        if (event.hasReachedChildren()) {
            relayOtherChildren(event.getReachedChildren().getIdsList());
        } else if (connection != null && event.hasParentMessage()) {
            connection.send(event.getParentMessage());
        } else if (connection != null) {
            connection.close(event.getCloseReason());
        }
    }

    /** Later connections are left alone, since a Welcome on one would end a session that has become direct. */
    private void relayOtherChildren(List<String> reachedChildren) {
        peers.forEach((connection, peer) -> {
            if (!reachedChildren.contains(peer.getPeerName()) && !relayedIds.containsKey(connection)) {
                relayedIds.put(connection, ++lastConnectionId);
                stream.addEvent(RelayEvent.newBuilder()
                        .setConnectionId(lastConnectionId)
                        .setPeer(peer.toString()));
            }
        });
    }
}
