package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.leadership.PeerLinks;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.Service;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.node.DomainFactory.DomainLeader;
import io.bulkhead.openflow.server.OpenFlowServer;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.MessageProtocol;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.Transport;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the domain's switches, and stays connected to every replica of the parent. */
final class DomainTier implements Tier {
    private static final Logger LOG = LoggerFactory.getLogger(DomainTier.class);

    private final DomainFactory factory;
    private final SwitchDriver switches;
    private final OpenFlowServer switchServer;
    private final Uplink parents;
    private final PeerRouter<InteriorRequest, InteriorReply> gateways = new PeerRouter<>(message -> false, name -> {});
    private final boolean sharesInterior;

    DomainTier(
            ControllerConfig config,
            DomainInventory inventory,
            Credentials credentials,
            Transport transport,
            Executor loop,
            DomainFactory factory)
            throws IOException {
        this.factory = factory;
        switches = new SwitchDriver(inventory, loop);
        if (!credentials.hasOpenFlowCertificate()) {
            LOG.warn(
                    "Domain {} has no OpenFlow authority, so Open vSwitch accepts any certificate of the network as its controller. Run 'bulkhead upgrade'.",
                    config.group());
        }
        SslContext context = credentials.createOpenFlowContext();
        switchServer = OpenFlowServer.start(
                transport.createServerBootstrap(),
                config.getListenAddress(Service.OPENFLOW).toSocketAddress(),
                new OpenFlowServer.Tls(
                        () -> context,
                        certificate -> Identity.fromSubject(certificate.getSubjectX500Principal())
                                .isSwitchOf(config.group())),
                switches,
                loop);
        sharesInterior = config.sharesInterior();
        transport.listen(
                config.getListenAddress(Service.GATEWAYS),
                new MessageProtocol<>(
                        InteriorRequest.parser(),
                        peer -> peer.role() == Role.GATEWAY,
                        PeerLimits.CHILD,
                        loop,
                        gateways));
        parents = new Uplink(config.parentGroup(), config.parents(), credentials, transport, loop, factory::wrapUplink);
    }

    @Override
    public Controller startTerm(ByteString inventory, StoreContents store, Environment environment)
            throws InvalidProtocolBufferException {
        DomainInventory domain = DomainInventory.parseFrom(inventory);
        switches.setInventory(domain);
        DomainLeader leader = factory.createLeader(domain, store, environment, switches.openDataPlane());
        parents.attachHandler(leader.parentHandler());
        gateways.attachHandler(sharesInterior ? leader.gatewayHandler() : new DecliningHandler());
        return leader.controller();
    }

    @Override
    public void endTerm() {
        parents.detachHandler();
        gateways.detachHandler();
        switches.closeDataPlane();
    }

    @Override
    public void followInventory(ByteString inventory) throws InvalidProtocolBufferException {
        switches.setInventory(DomainInventory.parseFrom(inventory));
    }

    @Override
    public PeerLinks getLinks() {
        return parents.combineLinks(switches.listLinks());
    }

    @Override
    public InventoryRules getInventoryRules() {
        return InventoryRules.DOMAIN;
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_connections{peer=\"parent\"}", parents.getConnectionCount());
        collector.accept("bulkhead_connections{peer=\"switch\"}", switches.getConnectedSwitchCount());
        switchServer
                .findCertificateExpiry()
                .ifPresent(expiry -> collector.accept(
                        "bulkhead_switch_certificate_expiry_timestamp_seconds", (double) expiry.getEpochSecond()));
    }
}
