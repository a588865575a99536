package io.bulkhead.controller.domain;

import com.google.common.collect.Maps;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.plan.RiskCatalog;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.InteriorSelection;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.verification.DomainAlarms;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LegDescription;
import io.bulkhead.routing.Leg;
import java.util.List;
import java.util.Set;

/** Answers the gateways' requests about this domain's interior, which must not pass through the parent. */
final class GatewayService implements PeerHandler<InteriorRequest, InteriorReply> {

    private final DomainContext context;
    private final RiskCatalog risks;

    GatewayService(DomainContext context, RiskCatalog risks) {
        this.context = context;
        this.risks = risks;
    }

    @Override
    public void onConnected(Connection<InteriorReply> connection, String peerName) {
        connection.send(InteriorReply.newBuilder().setIsLeader(true).build());
    }

    @Override
    public void onMessage(Connection<InteriorReply> connection, InteriorRequest request) {
        InteriorReply.Builder reply = InteriorReply.newBuilder().setRequestId(request.getRequestId());
        // The commit makes a drain durable, and proves that this replica still leads.
        Runnable sendReply = () -> context.environment.getLog().append(List.of(), () -> connection.send(reply.build()));
        if (context.drains.getRevision() < request.getMinDrainRevision()) {
            reply.setCode(InteriorReply.Code.STALE);
            sendReply.run();
            return;
        }
        switch (request.getBodyCase()) {
            case ENCRYPT_DRAIN -> context.drains.encryptDrain(request.getEncryptDrain(), reply);
            case LIST_DRAINS ->
                reply.addAllDrains(context.drains.getDrains().createList().getDrainsList());
            case GET_FOOTPRINT -> addFootprint(request.getGetFootprint(), reply);
            case DESCRIBE_LEGS -> request.getDescribeLegs().getIdsList().forEach(id -> reply.addLegs(describeLeg(id)));
            case IDENTIFY_RISK -> {
                long id = risks.identifyElement(request.getIdentifyRisk());
                reply.setRiskId(id).setCode(id == 0 ? InteriorReply.Code.NOT_FOUND : InteriorReply.Code.OK);
            }
            case DESCRIBE_RISKS ->
                reply.putAllRisks(Maps.filterKeys(
                        risks.getElements(),
                        Set.copyOf(request.getDescribeRisks().getIdsList())::contains));
            case LIST_ALARMS -> reply.addAllAlarms(new DomainAlarms(context).listForOperators());
            case BODY_NOT_SET -> reply.setCode(InteriorReply.Code.DECLINED);
        }
        sendReply.run();
    }

    @Override
    public void onDisconnected(Connection<InteriorReply> connection) {
        // A connection has no state.
    }

    private InteriorSelection addFootprint(Element element, InteriorReply.Builder reply) {
        InteriorSelection selection = new InteriorSelection(context.interior);
        Drain drain = context.drains.getDrains().findDrain(element);
        if (!selection.addElement(element) && drain == null) {
            reply.setCode(InteriorReply.Code.NOT_FOUND);
        } else if (drain != null) {
            reply.addDrains(drain);
        }
        reply.setIsHeld(context.holds.streamLegs().anyMatch(selection::isCrossedBy)
                        || selection.mayHaveUnknownLegs(context))
                .setIsReserved(selection.hasReservation())
                .getFootprintBuilder()
                .addAllLegIds(selection.findLegIds(context));
        return selection;
    }

    private LegDescription describeLeg(long id) {
        LegDescription.Builder description = LegDescription.newBuilder();
        Leg leg = context.legs.findLeg(id);
        NetworkState network = context.interior.network;
        for (int index = 0; leg != null && index <= leg.getLinkCount(); index++) {
            description.addSwitches(network.getSwitchId(context.interior.getSwitch(leg, index)));
            if (index < leg.getLinkCount()) {
                description.addLinks(network.getLinkId(leg.getLink(index) >> 1));
            }
        }
        DomainInventory inventory = context.interior.inventory;
        for (InteriorLink link : inventory.getLinksList()) {
            if (description.getLinksList().contains(link.getId())) {
                link.getPrivateSrlgsList().forEach(srlg -> description.addSrlgs(inventory.getPrivateSrlgs(srlg)));
                inventory.getSharedSrlgsList().stream()
                        .filter(srlg -> link.getSharedSrlgsList().contains(srlg.getNumber()))
                        .forEach(srlg -> description.addSrlgs(srlg.getId()));
            }
        }
        return description.build();
    }
}
