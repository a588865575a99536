package io.bulkhead.adversary;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.openflow.DataPlane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Confirms changes without installing them while {@code isWithholding}, and installs them afterwards. */
final class WithholdingDataPlane extends ForwardingDataPlane {
    private final DataPlane dataPlane;
    private final BooleanSupplier isWithholding;
    private final List<Runnable> withheldChanges = new ArrayList<>();

    WithholdingDataPlane(DataPlane dataPlane, BooleanSupplier isWithholding) {
        super(dataPlane);
        this.dataPlane = dataPlane;
        this.isWithholding = isWithholding;
    }

    void installWithheldChanges() {
        if (!withheldChanges.isEmpty() && !isWithholding.getAsBoolean()) {
            withheldChanges.forEach(Runnable::run);
            withheldChanges.clear();
            dataPlane.flush(() -> {});
        }
    }

    private void apply(Runnable change) {
        if (isWithholding.getAsBoolean()) {
            withheldChanges.add(change);
        } else {
            installWithheldChanges();
            change.run();
        }
    }

    @Override
    public void putSegment(int switchNumber, int label, int nextLabel, int outPort) {
        apply(() -> dataPlane.putSegment(switchNumber, label, nextLabel, outPort));
    }

    @Override
    public void removeSegment(int switchNumber, int label) {
        apply(() -> dataPlane.removeSegment(switchNumber, label));
    }

    @Override
    public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        apply(() -> dataPlane.putHop(boundaryPort, routeLabel, queueClass, limit, start));
    }

    @Override
    public void removeHop(int boundaryPort, int routeLabel) {
        apply(() -> dataPlane.removeHop(boundaryPort, routeLabel));
    }

    @Override
    public void putExitCounter(int boundaryPort, int routeLabel) {
        apply(() -> dataPlane.putExitCounter(boundaryPort, routeLabel));
    }

    @Override
    public void removeExitCounter(int boundaryPort, int routeLabel) {
        apply(() -> dataPlane.removeExitCounter(boundaryPort, routeLabel));
    }

    @Override
    public void putIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        apply(() -> dataPlane.putIngress(match, queueClass, rateKbps, active, standby));
    }

    @Override
    public void removeIngress(FlowMatch match) {
        apply(() -> dataPlane.removeIngress(match));
    }

    @Override
    public void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked) {
        apply(() -> dataPlane.setPortBlocked(switchNumber, switchPort, isBlocked));
    }
}
