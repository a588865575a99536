package io.bulkhead.routing;

import io.bulkhead.model.Contract;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.network.Contracts;
import java.util.BitSet;
import java.util.List;

/** One child's {@link Contract}, over its port indexes. Immutable. */
public final class PortContract {
    private final int portCount;
    private final int[] floorsUs;
    private final long[] ceilingsKbps;
    private final BitSet coveredPorts = new BitSet();
    private final BitSet permittedSrlgs = new BitSet();

    /** @param linkIds by port index */
    PortContract(Contract contract, List<String> linkIds, List<SharedSrlg> srlgs) {
        srlgs.forEach(srlg -> permittedSrlgs.set(srlg.getNumber(), Contracts.permitsSrlg(contract, srlg.getId())));
        portCount = linkIds.size();
        floorsUs = new int[portCount * portCount];
        ceilingsKbps = new long[floorsUs.length];
        for (int index = 0; index < portCount; index++) {
            coveredPorts.set(index, Contracts.hasPort(contract, linkIds.get(index)));
        }
        for (int cell = 0; cell < floorsUs.length; cell++) {
            String entryId = linkIds.get(cell / portCount);
            String exitId = linkIds.get(cell % portCount);
            floorsUs[cell] = Latency.clampLatency(Contracts.getFloorUs(contract, entryId, exitId));
            ceilingsKbps[cell] = Contracts.getCeilingKbps(contract, entryId, exitId);
        }
    }

    /** Returns whether the contract bounds the costs between these ports. */
    public boolean isCovered(int entryIndex, int exitIndex) {
        return coveredPorts.get(entryIndex) && coveredPorts.get(exitIndex);
    }

    public boolean isComplete() {
        return coveredPorts.cardinality() == portCount;
    }

    public int getFloorUs(int entryIndex, int exitIndex) {
        return floorsUs[entryIndex * portCount + exitIndex];
    }

    boolean permitsSrlg(int srlg) {
        return permittedSrlgs.get(srlg);
    }

    public boolean permitsBandwidth(int entryIndex, int exitIndex, int bandwidthKbps) {
        return bandwidthKbps <= ceilingsKbps[entryIndex * portCount + exitIndex];
    }
}
