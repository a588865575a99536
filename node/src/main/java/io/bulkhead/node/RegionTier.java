package io.bulkhead.node;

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
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.MessageServer;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;

/** Is a parent to the region's children, and a child of the group above. */
final class RegionTier implements Tier {
    private final RegionFactory factory;
    private final ChildBlocklist blocklist = new ChildBlocklist();
    private final PeerRouter<ChildMessage, ParentMessage> children =
            new PeerRouter<>(message -> false, blocklist::blockChild);
    private final MessageServer childServer;
    private final Uplink parents;

    RegionTier(
            ControllerConfig config, Credentials credentials, Transport transport, Executor loop, RegionFactory factory)
            throws IOException {
        this.factory = factory;
        childServer = transport.listen(
                config.getListenAddress(Service.CHILDREN),
                new MessageProtocol<>(ChildMessage.parser(), this::isAllowedChild, PeerLimits.CHILD, loop, children));
        parents = new Uplink(config.parentGroup(), config.parents(), credentials, transport, loop);
    }

    @Override
    public Controller startTerm(ByteString inventory, StoreContents store, Environment environment)
            throws InvalidProtocolBufferException {
        RegionFactory.RegionLeader leader =
                factory.createLeader(ParentInventory.parseFrom(inventory), store, environment);
        children.attachHandler(leader.childHandler());
        parents.attachHandler(leader.parentHandler());
        return leader.controller();
    }

    @Override
    public void endTerm() {
        children.detachHandler();
        parents.detachHandler();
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
