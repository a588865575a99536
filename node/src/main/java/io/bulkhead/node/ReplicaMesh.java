package io.bulkhead.node;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Service;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** A parent replica's connections to the other three, on the agreement's thread. The higher index of two dials. */
final class ReplicaMesh implements ConnectionListener<ReplicaMessage, ReplicaMessage> {
    /**
     * The size covers a store entry of an earlier release, which had all records of an append, and the byte rate exceeds that of an honest replica's replies. Each
     * message to a peer adds to its allowance, so the message rate limits only what no message of this replica causes.
     */
    private static final PeerLimits LIMITS =
            new PeerLimits(72 << 20, 128 << 20, 72 << 20, 4_000, 1_000, Agreement.MAX_MESSAGE_FIELD_COUNT);

    private static final int MAX_UNDROPPED_BYTES = 128 << 10;

    private final List<String> replicaNames;
    private final AgreementLoop loop;
    private final BiMap<Integer, Connection<ReplicaMessage>> connections = HashBiMap.create();

    ReplicaMesh(List<String> replicaNames, AgreementLoop loop) {
        this.replicaNames = replicaNames;
        this.loop = loop;
    }

    /** {@code listener} is this mesh, or passes every event to it. */
    void connect(
            ControllerConfig config, Transport transport, ConnectionListener<ReplicaMessage, ReplicaMessage> listener)
            throws IOException {
        int ownIndex = replicaNames.indexOf(config.name());
        transport.listen(
                config.getListenAddress(Service.RAFT),
                createProtocol(replicaNames.subList(ownIndex + 1, replicaNames.size()), listener));
        for (String name : replicaNames.subList(0, ownIndex)) {
            transport.connect(
                    Objects.requireNonNull(config.replicas().get(name)), createProtocol(List.of(name), listener));
        }
    }

    void send(int replica, ReplicaMessage message) {
        Connection<ReplicaMessage> connection = connections.get(replica);
        // The protocol repeats what a slow replica has missed. One large reply must not cost the votes behind it,
        // though.
        if (connection != null && (connection.isWritable() || message.getSerializedSize() <= MAX_UNDROPPED_BYTES)) {
            connection.send(message);
        }
    }

    @Override
    public void onConnected(Connection<ReplicaMessage> connection, Identity peer) {
        int replica = replicaNames.indexOf(peer.name());
        Connection<ReplicaMessage> earlier = connections.get(replica);
        if (earlier != null) {
            earlier.close("it has a newer connection");
            onDisconnected(earlier);
        }
        connections.put(replica, connection);
    }

    @Override
    public void onMessage(Connection<ReplicaMessage> connection, ReplicaMessage message) {
        Integer replica = connections.inverse().get(connection);
        if (replica != null) {
            loop.getAgreement().onMessage(replica, message);
        }
    }

    @Override
    public void onDisconnected(Connection<ReplicaMessage> connection) {
        Integer replica = connections.inverse().remove(connection);
        if (replica != null) {
            loop.getAgreement().onDisconnected(replica);
        }
    }

    private MessageProtocol<ReplicaMessage, ReplicaMessage> createProtocol(
            List<String> peerNames, ConnectionListener<ReplicaMessage, ReplicaMessage> listener) {
        return new MessageProtocol<>(
                ReplicaMessage.parser(),
                peer -> peer.isControllerOf(Identity.PARENT_GROUP) && peerNames.contains(peer.name()),
                LIMITS,
                loop,
                listener);
    }
}
