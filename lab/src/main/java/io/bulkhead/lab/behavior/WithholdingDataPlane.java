package io.bulkhead.lab.behavior;

import io.bulkhead.openflow.DataPlane;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Confirms changes without installing them while {@code isWithholding}, and installs them afterwards. */
final class WithholdingDataPlane implements DataPlane {
    private final DataPlane dataPlane;
    private final BooleanSupplier isWithholding;
    private final List<Runnable> withheldChanges = new ArrayList<>();

    WithholdingDataPlane(DataPlane dataPlane, BooleanSupplier isWithholding) {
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
    public void start(long term, Listener listener) {
        dataPlane.start(term, listener);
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
    public void putHop(int boundaryPort, int routeLabel, int meterId, long rateKbps, LegStart start) {
        apply(() -> dataPlane.putHop(boundaryPort, routeLabel, meterId, rateKbps, start));
    }

    @Override
    public void removeHop(int boundaryPort, int routeLabel) {
        apply(() -> dataPlane.removeHop(boundaryPort, routeLabel));
    }

    @Override
    public void putExitCounter(int boundaryPort, int routeLabel, int meterId) {
        apply(() -> dataPlane.putExitCounter(boundaryPort, routeLabel, meterId));
    }

    @Override
    public void removeExitCounter(int boundaryPort, int routeLabel) {
        apply(() -> dataPlane.removeExitCounter(boundaryPort, routeLabel));
    }

    @Override
    public void putIngress(
            FlowMatch match, int meterId, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        apply(() -> dataPlane.putIngress(match, meterId, rateKbps, active, standby));
    }

    @Override
    public void removeIngress(FlowMatch match) {
        apply(() -> dataPlane.removeIngress(match));
    }

    @Override
    public void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked) {
        apply(() -> dataPlane.setPortBlocked(switchNumber, switchPort, isBlocked));
    }

    @Override
    public void flush(Runnable onConfirmed) {
        dataPlane.flush(onConfirmed);
    }

    @Override
    public void sendToNeighbour(int boundaryPort, byte[] payload) {
        dataPlane.sendToNeighbour(boundaryPort, payload);
    }

    @Override
    public void sendProbe(int boundaryPort, int routeLabel, long nonce) {
        dataPlane.sendProbe(boundaryPort, routeLabel, nonce);
    }

    @Override
    public void requestHopCounters(long round, @Nullable IntSet routeLabels) {
        dataPlane.requestHopCounters(round, routeLabels);
    }

    @Override
    public boolean pingSwitch(int switchNumber, Runnable onReply) {
        return dataPlane.pingSwitch(switchNumber, onReply);
    }
}
