package io.bulkhead.lab.behavior;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.lab.workload.Action.Behavior;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.node.DomainFactory.DomainLeader;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.StoreContents;
import java.util.Optional;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;

/** A real domain controller that tells whichever lie {@code lies} supplies at each moment. */
final class LyingDomain implements Controller {
    private final WithholdingDataPlane dataPlane;
    private final LyingChild child;

    private LyingDomain(WithholdingDataPlane dataPlane, LyingChild child) {
        this.dataPlane = dataPlane;
        this.child = child;
    }

    static DomainLeader createLeader(
            DomainInventory inventory,
            StoreContents store,
            Environment environment,
            DataPlane dataPlane,
            Supplier<Optional<Lie>> lies) {
        WithholdingDataPlane withholding = new WithholdingDataPlane(
                dataPlane, () -> lies.get().map(Lie::behavior).equals(Optional.of(Behavior.FALSE_ACK)));
        DomainController controller = new DomainController(inventory, store, environment, withholding);
        LyingChild child = new LyingChild(controller, controller.getParentHandler(), environment, lies);
        return new DomainLeader(new LyingDomain(withholding, child), child, controller.getGatewayHandler());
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
