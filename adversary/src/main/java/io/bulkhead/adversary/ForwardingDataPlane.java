package io.bulkhead.adversary;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.openflow.DataPlane;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Passes every call on, so that a {@link DomainWrapper} overrides only those that it alters. */
public class ForwardingDataPlane implements DataPlane {
    private final DataPlane delegate;

    public ForwardingDataPlane(DataPlane delegate) {
        this.delegate = delegate;
    }

    @Override
    public void start(long generation, Listener listener) {
        delegate.start(generation, listener);
    }

    @Override
    public void putSegment(int switchNumber, int label, int nextLabel, int outPort) {
        delegate.putSegment(switchNumber, label, nextLabel, outPort);
    }

    @Override
    public void removeSegment(int switchNumber, int label) {
        delegate.removeSegment(switchNumber, label);
    }

    @Override
    public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        delegate.putHop(boundaryPort, routeLabel, queueClass, limit, start);
    }

    @Override
    public void removeHop(int boundaryPort, int routeLabel) {
        delegate.removeHop(boundaryPort, routeLabel);
    }

    @Override
    public void putExitCounter(int boundaryPort, int routeLabel) {
        delegate.putExitCounter(boundaryPort, routeLabel);
    }

    @Override
    public void removeExitCounter(int boundaryPort, int routeLabel) {
        delegate.removeExitCounter(boundaryPort, routeLabel);
    }

    @Override
    public void putIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        delegate.putIngress(match, queueClass, rateKbps, active, standby);
    }

    @Override
    public void putStream(StreamRule rule) {
        delegate.putStream(rule);
    }

    @Override
    public void removeStream(StreamRule rule) {
        delegate.removeStream(rule);
    }

    @Override
    public void removeIngress(FlowMatch match) {
        delegate.removeIngress(match);
    }

    @Override
    public void restoreDropCount(FlowMatch match, long dropCount) {
        delegate.restoreDropCount(match, dropCount);
    }

    @Override
    public void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked) {
        delegate.setPortBlocked(switchNumber, switchPort, isBlocked);
    }

    @Override
    public void setGeneration(long generation) {
        delegate.setGeneration(generation);
    }

    @Override
    public void markChanged(int switchNumber) {
        delegate.markChanged(switchNumber);
    }

    @Override
    public void resumeSwitch(int switchNumber) {
        delegate.resumeSwitch(switchNumber);
    }

    @Override
    public void flush(Runnable onConfirmed) {
        delegate.flush(onConfirmed);
    }

    @Override
    public void sendToNeighbour(int boundaryPort, byte[] payload) {
        delegate.sendToNeighbour(boundaryPort, payload);
    }

    @Override
    public void sendProbe(int boundaryPort, int routeLabel, long nonce) {
        delegate.sendProbe(boundaryPort, routeLabel, nonce);
    }

    @Override
    public void sendQueuedProbe(int boundaryPort, int routeLabel, int queueClass, long nonce) {
        delegate.sendQueuedProbe(boundaryPort, routeLabel, queueClass, nonce);
    }

    @Override
    public void sendDormantProbe(int boundaryPort, int routeLabel, long nonce) {
        delegate.sendDormantProbe(boundaryPort, routeLabel, nonce);
    }

    @Override
    public void requestHopCounters(long round, @Nullable IntSet routeLabels) {
        delegate.requestHopCounters(round, routeLabels);
    }

    @Override
    public boolean sendLinkToken(int switchNumber, int switchPort, long nonce, int frameLength) {
        return delegate.sendLinkToken(switchNumber, switchPort, nonce, frameLength);
    }

    @Override
    public boolean sendLoopbackToken(int switchNumber, int switchPort, long nonce, int frameLength) {
        return delegate.sendLoopbackToken(switchNumber, switchPort, nonce, frameLength);
    }

    @Override
    public void sendLocalToken(int switchNumber, int switchPort, long nonce) {
        delegate.sendLocalToken(switchNumber, switchPort, nonce);
    }

    @Override
    public void readRuleCounts(int switchNumber, Consumer<List<RuleCount>> onRead) {
        delegate.readRuleCounts(switchNumber, onRead);
    }

    @Override
    public void readFlowlessCount(int switchNumber, LongConsumer onRead) {
        delegate.readFlowlessCount(switchNumber, onRead);
    }

    @Override
    public void readPortCounters(int switchNumber, Consumer<List<PortCounters>> onRead) {
        delegate.readPortCounters(switchNumber, onRead);
    }

    @Override
    public boolean pingSwitch(int switchNumber, Runnable onReply) {
        return delegate.pingSwitch(switchNumber, onReply);
    }

    @Override
    public void recheckDownPorts() {
        delegate.recheckDownPorts();
    }
}
