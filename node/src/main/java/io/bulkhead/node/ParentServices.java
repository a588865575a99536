package io.bulkhead.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.replay.Generation;
import io.bulkhead.replay.PeerEndpoint;
import io.bulkhead.replay.StateMachine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.MessageServer;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;

/** A parent replica's servers for its children, gateways and administrators, and the machines that answer them. */
final class ParentServices implements StateMachine.Factory {
    private final StoredInventory inventory;
    private final PeerEndpoint peers;
    private final ChildBlocklist blocklist = new ChildBlocklist();
    private final MessageServer childServer;

    /** {@code listener} is {@code peers}, or passes every event to it. */
    ParentServices(
            ControllerConfig config,
            ProcessDirectory directory,
            ParentInventory fileInventory,
            Transport transport,
            PeerEndpoint peers,
            ConnectionListener<SignedInput, ReplicaOutput> listener)
            throws IOException {
        inventory = new StoredInventory(directory, InventoryRules.PARENT);
        this.peers = peers;
        childServer = transport.listen(
                config.getListenAddress(Service.CHILDREN),
                createProtocol(
                        peer -> peer.role() == Role.CONTROLLER
                                && !peer.group().equals(config.group())
                                && !blocklist.isBlocked(peer.group()),
                        ChildLimits.compute(fileInventory),
                        listener));
        transport.listen(
                config.getListenAddress(Service.GATEWAYS),
                createProtocol(peer -> peer.role() == Role.GATEWAY, PeerLimits.TRUSTED, listener));
        transport.listen(
                config.getListenAddress(Service.ADMINISTRATION),
                createProtocol(peer -> peer.isAdministratorOf(config.group()), PeerLimits.TRUSTED, listener));
    }

    @Override
    public StateMachine createMachine(StoreContents store, Generation generation)
            throws InvalidProtocolBufferException {
        return new ParentMachine(inventory.prepareContents(store, generation.getLog()), generation);
    }

    @Override
    public void onPeerFailure(Identity peer) {
        if (peer.role() == Role.CONTROLLER) {
            blocklist.blockChild(peer.group());
            peers.closeConnections(other -> other.isControllerOf(peer.group()), "its message broke the controller");
        }
    }

    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_connections{peer=\"domain\"}", (double) peers.countConnections(Role.CONTROLLER));
        collector.accept("bulkhead_connections{peer=\"gateway\"}", (double) peers.countConnections(Role.GATEWAY));
        childServer.collectThrottledCounts((domain, count) ->
                collector.accept("bulkhead_throttled_messages_total{domain=\"" + domain + "\"}", (double) count));
    }

    /** The I/O threads hash the inputs. */
    private static MessageProtocol<SignedInput, ReplicaOutput> createProtocol(
            Predicate<Identity> isAllowed, PeerLimits limits, ConnectionListener<SignedInput, ReplicaOutput> listener) {
        return new MessageProtocol<>(SignedInput.parser(), isAllowed, limits, Runnable::run, listener);
    }
}
