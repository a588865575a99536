package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.MessageServer;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;

/** Serves the domains and the gateways. */
final class ParentTier implements Tier {
    private final ChildBlocklist blocklist = new ChildBlocklist();
    private final PeerRouter<ChildMessage, ParentMessage> children =
            new PeerRouter<>(message -> false, blocklist::blockChild);
    private final PeerRouter<GatewayMessage, LeaderMessage> gateways = new PeerRouter<>(message -> false, name -> {});

    private final MessageServer childServer;

    ParentTier(ControllerConfig config, ParentInventory inventory, Transport transport, Executor loop)
            throws IOException {
        childServer = transport.listen(
                config.getListenAddress(Service.CHILDREN),
                new MessageProtocol<>(
                        ChildMessage.parser(), this::isAllowedChild, ChildLimits.compute(inventory), loop, children));
        transport.listen(
                config.getListenAddress(Service.GATEWAYS),
                new MessageProtocol<>(
                        GatewayMessage.parser(),
                        peer -> peer.role() == Role.GATEWAY,
                        PeerLimits.TRUSTED,
                        loop,
                        gateways));
    }

    @Override
    public Controller startTerm(ByteString inventory, StoreContents store, Environment environment)
            throws InvalidProtocolBufferException {
        ParentController controller = new ParentController(ParentInventory.parseFrom(inventory), store, environment);
        children.attachHandler(controller.getChildHandler());
        gateways.attachHandler(controller.getGatewayHandler());
        return controller;
    }

    @Override
    public void endTerm() {
        children.detachHandler();
        gateways.detachHandler();
    }

    @Override
    public InventoryRules getInventoryRules() {
        return InventoryRules.PARENT;
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_connections{peer=\"domain\"}", children.getConnectionCount());
        collector.accept("bulkhead_connections{peer=\"gateway\"}", gateways.getConnectionCount());
        childServer.collectThrottledCounts((domain, count) ->
                collector.accept("bulkhead_throttled_messages_total{domain=\"" + domain + "\"}", (double) count));
    }

    private boolean isAllowedChild(Identity peer) {

        return peer.role() == Role.CONTROLLER
                && !peer.group().equals(Identity.PARENT_GROUP)
                && !blocklist.isBlocked(peer.group());
    }
}
