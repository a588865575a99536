package io.bulkhead.node;

import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.ReachedChildren;
import io.bulkhead.protocol.RelayEvent;
import io.bulkhead.protocol.RelayRequest;
import io.bulkhead.replication.Replica;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a region's leader, through one follower, to a child that it does not reach itself. A handover would let that
 * child depose leaders at will. Used only on the controller's thread.
 */
final class RelayClient {
    private static final Logger LOG = LoggerFactory.getLogger(RelayClient.class);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    final String followerId;

    private final Replica replica;
    private final long term;
    private final Transport transport;
    private final Executor loop;
    private final ConnectionListener<ChildMessage, ParentMessage> listener;
    private final RelayStream stream =
            new RelayStream(ThreadLocalRandom.current().nextLong());
    private final Map<Long, RelayedConnection> connectionsById = new LinkedHashMap<>();
    private boolean isClosed;

    RelayClient(
            String followerId,
            Replica replica,
            long term,
            Transport transport,
            Executor loop,
            ConnectionListener<ChildMessage, ParentMessage> listener) {
        this.followerId = followerId;
        this.replica = replica;
        this.term = term;
        this.transport = transport;
        this.loop = loop;
        this.listener = listener;
        LOG.warn("A child does not answer this leader; {} relays its session", followerId);
        loop.execute(this::sendPoll);
    }

    void relayOtherChildren(Set<String> reachedChildren) {
        stream.addEvent(RelayEvent.newBuilder()
                .setReachedChildren(ReachedChildren.newBuilder().addAllIds(reachedChildren)));
    }

    /** Closes the connections of {@code children}, and returns whether another child has one. */
    boolean closeConnections(Set<String> children) {
        connectionsById.values().stream()
                .filter(connection -> children.contains(connection.childId))
                .forEach(connection -> connection.close("the leader reaches the child again"));
        return connectionsById.values().stream().anyMatch(connection -> connection.isOpen);
    }

    boolean isIdle() {
        return connectionsById.isEmpty();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** The follower closes its side when the polls stop. */
    void close() {
        isClosed = true;
        List<RelayedConnection> connections = List.copyOf(connectionsById.values());
        connectionsById.clear();
        connections.forEach(listener::onDisconnected);
    }

    /** A child's messages are decoded on the thread of the call, so that a large one does not stall the controller. */
    private void sendPoll() {
        if (!isClosed) {
            RelayRequest request = RelayRequest.newBuilder()
                    .setStreamId(stream.id)
                    .setChunk(stream.takeChunk())
                    .build();
            replica.callFollower(
                    followerId,
                    term,
                    request.toByteString(),
                    reply -> {
                        List<RelayEvent> events = stream.decodeChunk(reply);
                        loop.execute(() -> applyReply(events, !reply.isEmpty()));
                    },
                    cause -> {
                        LOG.warn("The relay through {} has failed: {}", followerId, cause.toString());
                        loop.execute(this::close);
                    });
        }
    }

    private void applyReply(List<RelayEvent> events, boolean hadBytes) {
        if (!isClosed) {
            transport.schedule(
                    hadBytes || stream.hasUnsentBytes() ? 0 : POLL_INTERVAL_NS, () -> loop.execute(this::sendPoll));
            events.forEach(this::applyEvent);
        }
    }

    private void applyEvent(RelayEvent event) {
        long id = event.getConnectionId();
        RelayedConnection connection = connectionsById.computeIfAbsent(id, RelayedConnection::new);
        if (event.hasPeer()) {
            Identity peer = Identity.fromSubject(new X500Principal(event.getPeer()));
            connection.childId = peer.getPeerName();
            listener.onConnected(connection, peer);
        } else if (event.hasCloseReason()) {
            connectionsById.remove(id);
            listener.onDisconnected(connection);
        } else if (connection.isOpen) {
            listener.onMessage(connection, event.getChildMessage());
        }
    }

    private final class RelayedConnection implements Connection<ParentMessage> {
        private final long id;
        private String childId = "";
        private boolean isOpen = true;

        RelayedConnection(long id) {
            this.id = id;
        }

        @Override
        public void send(ParentMessage message) {
            if (isOpen) {
                stream.addEvent(RelayEvent.newBuilder().setConnectionId(id).setParentMessage(message));
            }
        }

        @Override
        public boolean isWritable() {
            return !stream.hasUnsentBytes();
        }

        @Override
        public void close(String reason) {
            isOpen = false;
            stream.addEvent(RelayEvent.newBuilder().setConnectionId(id).setCloseReason(reason));
        }
    }
}
