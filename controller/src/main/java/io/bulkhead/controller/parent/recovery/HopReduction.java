package io.bulkhead.controller.parent.recovery;

import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.Hop;
import java.util.HashMap;
import java.util.Map;

/**
 * The confirmed paths that have left one frozen route. Its hops must lose their share, or a flow that has moved
 * to another route over the same links would be reserved, and admitted, twice. The remainder covers the lost paths.
 */
final class HopReduction {
    /** As they were before these paths left. A later survey may show either rate. */
    private final Map<RetainedHops.Key, Hop> originalHops;

    private long rateKbps;
    private long burstKbit;
    private long duplicatedKbps;

    HopReduction(Map<RetainedHops.Key, Hop> originalHops) {
        this.originalHops = new HashMap<>(originalHops);
    }

    void addPath(int bandwidthKbps, boolean isDuplicated) {
        rateKbps += bandwidthKbps;
        burstKbit += QueueModel.getFlowLimit(bandwidthKbps).burstKbit();
        duplicatedKbps += isDuplicated ? bandwidthKbps : 0;
    }

    /** Makes later paths count from {@code hop}, which was lowered for another reason. */
    void rebaseHop(RetainedHops.Key key, Hop hop) {
        originalHops.put(
                key,
                hop.toBuilder()
                        .setRateKbps(hop.getRateKbps() + rateKbps)
                        .setFlowRateKbps(hop.getFlowRateKbps() + rateKbps)
                        .setFlowBurstKbit(hop.getFlowBurstKbit() + burstKbit)
                        .setDuplicatedKbps(hop.getDuplicatedKbps() + duplicatedKbps)
                        .build());
    }

    /** Never raises {@code actual}, nor lowers it below {@code knownKbps}, the rate of the known paths that remain. */
    Hop reduceHop(RetainedHops.Key key, Hop actual, long knownKbps) {
        Hop original = originalHops.computeIfAbsent(key, unused -> actual);
        long remainingKbps = Math.max(original.getRateKbps() - rateKbps, Math.max(1, knownKbps));
        return remainingKbps >= actual.getRateKbps()
                ? actual
                : actual.toBuilder()
                        .setRateKbps(remainingKbps)
                        .setFlowRateKbps(Math.max(0, original.getFlowRateKbps() - rateKbps))
                        .setFlowBurstKbit(Math.max(0, original.getFlowBurstKbit() - burstKbit))
                        .setDuplicatedKbps(Math.max(0, original.getDuplicatedKbps() - duplicatedKbps))
                        .build();
    }
}
