package io.bulkhead.routing;

import io.bulkhead.model.Contract;
import io.bulkhead.model.network.Contracts;
import java.util.List;

/** One child's {@link Contract}, over its port indexes. Immutable. */
public final class PortContract {
    private final int portCount;
    private final int[] floorsUs;
    private final long[] ceilingsKbps;

    /** @param linkIds by port index */
    PortContract(Contract contract, List<String> linkIds) {
        portCount = linkIds.size();
        floorsUs = new int[portCount * portCount];
        ceilingsKbps = new long[floorsUs.length];
        for (int cell = 0; cell < floorsUs.length; cell++) {
            String entryId = linkIds.get(cell / portCount);
            String exitId = linkIds.get(cell % portCount);
            floorsUs[cell] = Latency.clampLatency(Contracts.getFloorUs(contract, entryId, exitId));
            ceilingsKbps[cell] = Contracts.getCeilingKbps(contract, entryId, exitId);
        }
    }

    public int getFloorUs(int entryIndex, int exitIndex) {
        return floorsUs[entryIndex * portCount + exitIndex];
    }

    public boolean permitsBandwidth(int entryIndex, int exitIndex, int bandwidthKbps) {
        return bandwidthKbps <= ceilingsKbps[entryIndex * portCount + exitIndex];
    }
}
