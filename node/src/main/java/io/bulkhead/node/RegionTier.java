package io.bulkhead.node;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.leadership.PeerLinks;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.MessageServer;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Is a parent to the region's children, and a child of the group above. */
final class RegionTier implements Tier {
    private static final long RELAY_CHECK_INTERVAL_MS = 1_000;

    private final RegionFactory factory;
    private final ChildBlocklist blocklist = new ChildBlocklist();
    private final PeerRouter<ChildMessage, ParentMessage> children =
            new PeerRouter<>(message -> false, blocklist::blockChild);
    final RelayServer relayServer = new RelayServer(children);
    private final Transport transport;
    private final Executor loop;
    private final MessageServer childServer;
    private final Uplink parents;
    private @Nullable RelayClient relayClient;

    RegionTier(
            ControllerConfig config, Credentials credentials, Transport transport, Executor loop, RegionFactory factory)
            throws IOException {
        this.factory = factory;
        this.transport = transport;
        this.loop = loop;
        transport.repeat(RELAY_CHECK_INTERVAL_MS, () -> loop.execute(relayServer::closeIdleStream));
        childServer = transport.listen(
                config.getListenAddress(Service.CHILDREN),
                new MessageProtocol<>(
                        ChildMessage.parser(), this::isAllowedChild, PeerLimits.CHILD, loop, relayServer));
        parents = new Uplink(config.parentGroup(), config.parents(), credentials, transport, loop);
    }

    @Override
    public Controller startTerm(ByteString inventory, StoreContents store, Environment environment)
            throws InvalidProtocolBufferException {
        RegionFactory.RegionLeader leader =
                factory.createLeader(ParentInventory.parseFrom(inventory), store, environment);
        relayServer.closeStream();
        children.attachHandler(leader.childHandler());
        parents.attachHandler(leader.parentHandler());
        return leader.controller();
    }

    @Override
    public void endTerm() {
        children.detachHandler();
        parents.detachHandler();
        closeRelay();
    }

    @Override
    public void startRelay(Replica replica, long term, String followerId, Set<String> reachedChildren) {
        if (relayClient == null
                || relayClient.isClosed()
                || (relayClient.isIdle() && !relayClient.followerId.equals(followerId))) {
            closeRelay();
            relayClient = new RelayClient(followerId, replica, term, transport, loop, children);
        }
        relayClient.relayOtherChildren(Sets.union(reachedChildren, blocklist.listBlockedChildren()));
    }

    @Override
    public void stopRelay(Set<String> reachedChildren) {
        if (relayClient != null && !relayClient.closeConnections(reachedChildren)) {
            closeRelay();
        }
    }

    private void closeRelay() {
        if (relayClient != null) {
            relayClient.close();
            relayClient = null;
        }
    }

    @Override
    public PeerLinks getLinks() {
        return parents.combineLinks(children.listLinks());
    }

    @Override
    public InventoryRules getInventoryRules() {
        return InventoryRules.PARENT;
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_connections{peer=\"domain\"}", children.getConnectionCount());
        collector.accept("bulkhead_connections{peer=\"parent\"}", parents.getConnectionCount());
        childServer.collectThrottledCounts((domain, count) ->
                collector.accept("bulkhead_throttled_messages_total{domain=\"" + domain + "\"}", (double) count));
    }

    private boolean isAllowedChild(Identity peer) {
        return peer.role() == Role.CONTROLLER
                && !peer.group().equals(Identity.PARENT_GROUP)
                && !blocklist.isBlocked(peer.group());
    }
}
