package io.bulkhead.lab.behavior;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.Keyring;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.node.ParentDecorator;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Makes a real replica of the parent tell whichever lie {@code lies} supplies at each moment.
 *
 * <p>To forge, it falsifies its outputs, invents deletions in a gateway's name, and as leader proposes them together with
 * false commits. To censor, it takes part in every vote but hears no input, direct or forwarded.
 */
final class LyingReplica implements ParentDecorator {
    private final Supplier<Optional<Lie>> lies;
    private final ReplicaForgeries forgeries;
    private final InputSigner signer;

    LyingReplica(Supplier<Optional<Lie>> lies, InputSigner signer) {
        this.lies = lies;
        this.signer = signer;
        forgeries = new ReplicaForgeries(signer);
    }

    @Override
    public ConnectionListener<SignedInput, ReplicaOutput> wrapPeers(
            ConnectionListener<SignedInput, ReplicaOutput> listener) {
        Map<Connection<ReplicaOutput>, ForgingConnection> connections = new ConcurrentHashMap<>();
        return new ConnectionListener<>() {
            @Override
            public void onConnected(Connection<ReplicaOutput> connection, Identity peer) {
                listener.onConnected(
                        connections.computeIfAbsent(connection, unused -> new ForgingConnection(connection, peer)),
                        peer);
            }

            @Override
            public void onMessage(Connection<ReplicaOutput> connection, SignedInput input) {
                ForgingConnection wrapped = Objects.requireNonNull(connections.get(connection));
                if (!isBehaving(Behavior.CENSOR)) {
                    boolean isForged = isBehaving(Behavior.FORGE) && wrapped.peer.role() == Role.GATEWAY;
                    listener.onMessage(wrapped, isForged ? forgeries.forgeRequest(input) : input);
                }
            }

            @Override
            public void onDisconnected(Connection<ReplicaOutput> connection) {
                listener.onDisconnected(Objects.requireNonNull(connections.remove(connection)));
            }
        };
    }

    @Override
    public ConnectionListener<ReplicaMessage, ReplicaMessage> wrapReplicas(
            ConnectionListener<ReplicaMessage, ReplicaMessage> listener) {
        return new ReplicaInputFlood(wrapCensor(listener), signer).start(() -> isBehaving(Behavior.INPUT_FLOOD));
    }

    private ConnectionListener<ReplicaMessage, ReplicaMessage> wrapCensor(
            ConnectionListener<ReplicaMessage, ReplicaMessage> listener) {
        return new ConnectionListener<>() {
            @Override
            public void onConnected(Connection<ReplicaMessage> connection, Identity peer) {
                listener.onConnected(connection, peer);
            }

            @Override
            public void onMessage(Connection<ReplicaMessage> connection, ReplicaMessage message) {
                listener.onMessage(
                        connection,
                        isBehaving(Behavior.CENSOR)
                                ? message.toBuilder().clearOffer().build()
                                : message);
            }

            @Override
            public void onDisconnected(Connection<ReplicaMessage> connection) {
                listener.onDisconnected(connection);
            }
        };
    }

    @Override
    public Keyring wrapKeyring(Keyring keyring) {
        return new Keyring() {
            @Override
            public ByteString sign(ByteString digest) {
                return keyring.sign(digest);
            }

            @Override
            public boolean isSignedWithCurrentKey(ByteString ownSignature) {
                return keyring.isSignedWithCurrentKey(ownSignature);
            }

            @Override
            public boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature) {
                return keyring.wasSignedByReplica(replica, digest, signature);
            }

            @Override
            public boolean isSignedByReplica(int replica, ByteString digest, ByteString signature) {
                return keyring.isSignedByReplica(replica, digest, signature);
            }

            @Override
            public boolean isAuthentic(SignedInput input, ByteString digest) {
                return isBehaving(Behavior.FORGE) || keyring.isAuthentic(input, digest);
            }
        };
    }

    @Override
    public Application wrapApplication(Application application) {
        return Reflection.newProxy(Application.class, (proxy, method, arguments) -> {
            Object result = method.invoke(application, arguments);
            return result instanceof ByteString leaderData && isBehaving(Behavior.FORGE)
                    ? ReplicaForgeries.forgeLeaderData(leaderData)
                    : result;
        });
    }

    private boolean isBehaving(Behavior behavior) {
        return lies.get().filter(lie -> lie.behavior() == behavior).isPresent();
    }

    private final class ForgingConnection implements Connection<ReplicaOutput> {
        private final Connection<ReplicaOutput> connection;
        private final Identity peer;

        ForgingConnection(Connection<ReplicaOutput> connection, Identity peer) {
            this.connection = connection;
            this.peer = peer;
        }

        @Override
        public void send(ReplicaOutput message) {
            connection.send(
                    message.getOutput().hasMessage() && isBehaving(Behavior.FORGE)
                            ? message.toBuilder()
                                    .setOutput(ReplicaForgeries.forgeOutput(peer, message.getOutput()))
                                    .build()
                            : message);
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void close(String reason) {
            connection.close(reason);
        }
    }
}
