package io.bulkhead.controller.domain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.openflow.DataPlane;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Records the desired state, and confirms flushes only on request. */
final class FakeDataPlane implements DataPlane {
    record SegmentKey(int switchNumber, int label) {}

    record SegmentRule(int nextLabel, int outPort) {}

    record PortKey(int switchNumber, int switchPort) {}

    record RouteKey(int boundaryPort, int routeLabel) {}

    record HopRule(int queueClass, MeterLimit limit, LegStart start) {}

    record IngressRule(
            int queueClass,
            long rateKbps,
            IngressEntry active,
            @Nullable IngressEntry standby) {}

    record SentFrame(int boundaryPort, NeighbourMessage message) {}

    final Map<SegmentKey, SegmentRule> segments = new HashMap<>();
    final Map<RouteKey, HopRule> hops = new HashMap<>();
    final Map<FlowMatch, IngressRule> ingresses = new HashMap<>();
    final Set<StreamRule> streams = new HashSet<>();
    final Set<RouteKey> exitCounters = new HashSet<>();
    final Set<PortKey> blockedPorts = new HashSet<>();
    final List<SentFrame> sentFrames = new ArrayList<>();
    final List<RouteKey> sentProbes = new ArrayList<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private @Nullable Listener listener;

    Listener getListener() {
        return Objects.requireNonNull(listener);
    }

    /** Returns whether there was a flush to confirm. */
    boolean confirmNextFlush() {
        Runnable onConfirmed = flushes.poll();
        if (onConfirmed == null) {
            return false;
        }
        onConfirmed.run();
        return true;
    }

    @Override
    public void start(long generation, Listener newListener) {
        listener = newListener;
    }

    @Override
    public void putSegment(int switchNumber, int label, int nextLabel, int outPort) {
        assertThat(segments.put(new SegmentKey(switchNumber, label), new SegmentRule(nextLabel, outPort)))
                .as("the previous entry of label %d", label)
                .isNull();
    }

    @Override
    public void removeSegment(int switchNumber, int label) {
        assertThat(segments.remove(new SegmentKey(switchNumber, label))).isNotNull();
    }

    @Override
    public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        hops.put(new RouteKey(boundaryPort, routeLabel), new HopRule(queueClass, limit, start));
    }

    @Override
    public void removeHop(int boundaryPort, int routeLabel) {
        assertThat(hops.remove(new RouteKey(boundaryPort, routeLabel))).isNotNull();
    }

    @Override
    public void putIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        ingresses.put(match, new IngressRule(queueClass, rateKbps, active, standby));
    }

    @Override
    public void putStream(StreamRule rule) {
        streams.add(rule);
    }

    @Override
    public void removeStream(StreamRule rule) {
        assertThat(streams.remove(rule)).isTrue();
    }

    @Override
    public void removeIngress(FlowMatch match) {
        assertThat(ingresses.remove(match)).isNotNull();
    }

    @Override
    public void restoreDropCount(FlowMatch match, long dropCount) {}

    @Override
    public void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked) {
        PortKey port = new PortKey(switchNumber, switchPort);
        assertThat(isBlocked ? blockedPorts.add(port) : blockedPorts.remove(port))
                .isTrue();
    }

    @Override
    public void setGeneration(long generation) {}

    @Override
    public void markChanged(int switchNumber) {}

    @Override
    public void resumeSwitch(int switchNumber) {}

    @Override
    public void flush(Runnable onConfirmed) {
        flushes.add(onConfirmed);
    }

    @Override
    public void sendToNeighbour(int boundaryPort, byte[] payload) {
        assertThat(payload.length).isLessThanOrEqualTo(1400);
        try {
            sentFrames.add(new SentFrame(boundaryPort, NeighbourMessage.parseFrom(payload)));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("payload is not a NeighbourMessage", e);
        }
    }

    @Override
    public void sendProbe(int boundaryPort, int routeLabel, long nonce) {
        sentProbes.add(new RouteKey(boundaryPort, routeLabel));
    }

    @Override
    public void sendQueuedProbe(int boundaryPort, int routeLabel, int queueClass, long nonce) {
        sendProbe(boundaryPort, routeLabel, nonce);
    }

    @Override
    public void sendDormantProbe(int boundaryPort, int routeLabel, long nonce) {
        sendProbe(boundaryPort, routeLabel, nonce);
    }

    @Override
    public boolean sendLinkToken(int switchNumber, int switchPort, long nonce, int frameLength) {
        return false;
    }

    @Override
    public boolean sendLoopbackToken(int switchNumber, int switchPort, long nonce, int frameLength) {
        return false;
    }

    @Override
    public void sendLocalToken(int switchNumber, int switchPort, long nonce) {}

    @Override
    public void readRuleCounts(int switchNumber, Consumer<List<RuleCount>> onRead) {}

    @Override
    public void readFlowlessCount(int switchNumber, LongConsumer onRead) {}

    @Override
    public void readPortCounters(int switchNumber, Consumer<List<PortCounters>> onRead) {}

    @Override
    public boolean pingSwitch(int switchNumber, Runnable onReply) {
        return false;
    }

    @Override
    public void requestHopCounters(long round, @Nullable IntSet routeLabels) {
        getListener()
                .onHopCounters(
                        round,
                        round,
                        exitCounters.stream()
                                .map(key -> new HopCounter(key.boundaryPort(), key.routeLabel(), 0))
                                .toList());
    }

    @Override
    public void putExitCounter(int boundaryPort, int routeLabel) {
        exitCounters.add(new RouteKey(boundaryPort, routeLabel));
    }

    @Override
    public void removeExitCounter(int boundaryPort, int routeLabel) {
        assertThat(exitCounters.remove(new RouteKey(boundaryPort, routeLabel))).isTrue();
    }

    @Override
    public void recheckDownPorts() {}
}
