package io.bulkhead.controller.domain.verification;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.PortCounters;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the frames that an access port receives and no table sees. Open vSwitch's userspace datapath drops merged frames, and
 * those that overflow its socket, without counting them. It shares the rounds of the {@link LegCounters}.
 */
final class AccessBalances {
    private static final long NO_COUNT = -1;

    /** A host's ARP requests, and the skew of two readings, stay below this in a round. */
    private static final int MIN_SURPLUS_COUNT = 3;

    private static final class Balance {
        final PortCondition port;
        final LinkLossDetector loss = new LinkLossDetector();

        /** The packets that have reached the meter of each of the port's flows. */
        Map<FlowMatch, Long> countsByFlow = new HashMap<>();

        Map<FlowMatch, Long> previousCountsByFlow = Map.of();
        long previousSurplus = Long.MAX_VALUE;

        /** In the latest round, the port has received more than its flows. */
        boolean hasSurplus;

        Balance(PortCondition port) {
            this.port = port;
        }
    }

    /** The readings of one round. */
    static final class Readings {
        private final Int2LongMap receivedCountsByEndpoint = new Int2LongOpenHashMap();
        private final Int2LongMap flowlessCountsBySwitch = new Int2LongOpenHashMap();

        void addPort(int endpoint, PortCounters counters) {
            receivedCountsByEndpoint.put(endpoint, counters.receivedCount());
        }
    }

    private final PortMonitor ports;
    private final Int2ObjectMap<Balance> balancesByEndpoint = new Int2ObjectLinkedOpenHashMap<>();

    AccessBalances(PortMonitor ports) {
        this.ports = ports;
    }

    /** Only the switch of a port with a surplus is asked how many packets its tables have seen apart from flows. */
    void readSwitches(DataPlane dataPlane, Readings readings, Runnable onReply) {
        balancesByEndpoint.values().stream()
                .filter(balance -> balance.hasSurplus || balance.loss.isSuspect())
                .mapToInt(balance -> balance.port.switchNumber)
                .distinct()
                .forEach(number -> dataPlane.readFlowlessCount(number, count -> {
                    readings.flowlessCountsBySwitch.put(number, count);
                    onReply.run();
                }));
    }

    void addFlow(FlowMatch match, long arrivedCount) {
        PortCondition port = ports.getAccessPorts().get(match.sourceEndpoint());
        balancesByEndpoint
                .computeIfAbsent(port.number, (int unused) -> new Balance(port))
                .countsByFlow
                .put(match.withReceiver(0), arrivedCount);
    }

    /** Follows the round's calls of {@link #addFlow}. */
    void applyRound(Readings readings, long requestNs, long replyNs) {
        balancesByEndpoint.values().removeIf(balance -> balance.countsByFlow.isEmpty());
        for (Balance balance : balancesByEndpoint.values()) {
            long receivedCount = readings.receivedCountsByEndpoint.getOrDefault(balance.port.number, NO_COUNT);
            long flowlessCount = readings.flowlessCountsBySwitch.getOrDefault(balance.port.switchNumber, NO_COUNT);
            long flowCount = balance.countsByFlow.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            // The meter of a flow that has left or restarted takes its packets with it.
            boolean isContinuous = receivedCount >= 0
                    && balance.previousCountsByFlow.entrySet().stream()
                            .allMatch(flow ->
                                    balance.countsByFlow.getOrDefault(flow.getKey(), NO_COUNT) >= flow.getValue());
            long surplus = receivedCount - flowCount;
            balance.hasSurplus = isContinuous && surplus - MIN_SURPLUS_COUNT >= balance.previousSurplus;
            balance.previousSurplus = receivedCount >= 0 ? surplus : Long.MAX_VALUE;
            if (!isContinuous || flowlessCount < 0) {
                balance.loss.discardSamples();
            } else {
                balance.loss.addSample(receivedCount, flowCount + flowlessCount, requestNs, replyNs, false);
            }
            balance.loss.expireHoldDown(replyNs);
            if (balance.loss.isLossy() && balance.loss.hasJustIncreased()) {
                balance.port.inbound.recordDrop();
            }
            balance.previousCountsByFlow = balance.countsByFlow;
            balance.countsByFlow = new HashMap<>();
        }
    }

    boolean hasSuspects() {
        return balancesByEndpoint.values().stream().anyMatch(balance -> balance.loss.isSuspect());
    }
}
