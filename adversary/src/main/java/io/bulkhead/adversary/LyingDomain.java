package io.bulkhead.adversary;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.ParentMessage;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A real domain controller that tells whichever lie {@code lies} supplies at each moment. */
public final class LyingDomain implements Controller {
    private final WithholdingDataPlane dataPlane;
    private final DomainController controller;
    private final LyingChild child;
    private final PeerHandler<ParentMessage, ChildMessage> parentHandler;

    /** {@code controllerFactory} builds the real controller on a wrapper of {@code realDataPlane}. */
    public LyingDomain(
            DomainInventory inventory,
            DataPlane realDataPlane,
            Function<DataPlane, DomainController> controllerFactory,
            Environment environment,
            Supplier<Optional<Lie>> lies) {
        dataPlane = new WithholdingDataPlane(
                realDataPlane, () -> lies.get().filter(Lie::withholdsRules).isPresent());
        controller = controllerFactory.apply(dataPlane);
        Map<Integer, String> linkIds = inventory.getPortsList().stream()
                .collect(Collectors.toMap(BoundaryPort::getNumber, BoundaryPort::getLinkId));
        child = new LyingChild(controller, linkIds, environment, lies);
        parentHandler = child.wrapParentHandler(controller.getParentHandler());
    }

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return parentHandler;
    }

    public PeerHandler<InteriorRequest, InteriorReply> getGatewayHandler() {
        return controller.getGatewayHandler();
    }

    @Override
    public boolean step() {
        dataPlane.installWithheldChanges();
        return child.step();
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        child.collectMetrics(collector);
    }
}
