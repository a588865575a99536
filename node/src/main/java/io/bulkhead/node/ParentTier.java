package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.controller.parent.ParentUsage;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Service;
import io.bulkhead.deployment.inventory.InventoryChange;
import io.bulkhead.deployment.inventory.InventoryDiff;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the domains and the gateways. */
final class ParentTier implements Tier {
    private static final Logger LOG = LoggerFactory.getLogger(ParentTier.class);
    /** A controller exception costs an election. This bounds how often one domain can cause that. */
    private static final Duration BLOCK_DURATION = Duration.ofSeconds(30);

    private final Map<String, Long> blockEndNsByDomain = new ConcurrentHashMap<>();
    private final PeerRouter<ChildMessage, ParentMessage> children =
            new PeerRouter<>(message -> false, this::blockDomain);
    private final PeerRouter<GatewayMessage, LeaderMessage> gateways = new PeerRouter<>(message -> false, name -> {});

    private final MessageServer childServer;

    ParentTier(ControllerConfig config, Transport transport, Executor loop) throws IOException {
        childServer = transport.listen(
                config.getListenAddress(Service.CHILDREN),
                new MessageProtocol<>(ChildMessage.parser(), this::isAllowedChild, PeerLimits.CHILD, loop, children));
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
    public List<InventoryChange> compareInventories(ByteString previous, ByteString next)
            throws InvalidProtocolBufferException {
        return InventoryDiff.compare(ParentInventory.parseFrom(previous), ParentInventory.parseFrom(next));
    }

    @Override
    public InventoryUsage readUsage(ByteString inventory, StoreContents store) throws InvalidProtocolBufferException {
        return ParentUsage.read(ParentInventory.parseFrom(inventory), store);
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_connections{peer=\"domain\"}", children.getConnectionCount());
        collector.accept("bulkhead_connections{peer=\"gateway\"}", gateways.getConnectionCount());
        childServer.collectThrottledCounts((domain, count) ->
                collector.accept("bulkhead_throttled_messages_total{domain=\"" + domain + "\"}", (double) count));
    }

    private boolean isAllowedChild(Identity peer) {
        Long blockEndNs = blockEndNsByDomain.get(peer.group());
        return peer.role() == Role.CONTROLLER
                && !peer.group().equals(Identity.PARENT_GROUP)
                && (blockEndNs == null || System.nanoTime() - blockEndNs > 0);
    }

    private void blockDomain(String domain) {
        LOG.error("Refusing domain {} for {} s: its message broke the controller", domain, BLOCK_DURATION.toSeconds());
        blockEndNsByDomain.put(domain, System.nanoTime() + BLOCK_DURATION.toNanos());
    }
}
