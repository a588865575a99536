package io.bulkhead.controller.domain.state;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_FENCES;

import io.bulkhead.controller.domain.StoredFence;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Has the neighbours of a switch that seems dead drop its packets until it is synchronized. It may only be cut off, and
 * then its old entries would use capacity that other flows have been given, as soon as one of its links returns.
 */
public final class SwitchFences {
    private final Interior interior;
    private final NetworkState network;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final Int2ObjectMap<StoredFence> fences = new Int2ObjectOpenHashMap<>();

    /** The fences that the log had, which may be older than the switches' rules. */
    private final IntSet restoredSwitches = new IntOpenHashSet();

    public SwitchFences(DomainContext context) {
        interior = context.interior;
        network = interior.network;
        pipeline = context.pipeline;
        dataPlane = context.dataPlane;
    }

    public void restore(StoreContents store) {
        for (StoredFence fence : StoreTables.readTable(store, DOMAIN_TABLE_FENCES, StoredFence.parser())) {
            fences.put(fence.getSwitchNumber(), fence);
            restoredSwitches.add(fence.getSwitchNumber());
            programNeighbours(fence.getSwitchNumber(), true);
            network.setSwitchFenced(fence.getSwitchNumber(), true);
        }
    }

    /** Takes over whether a neighbour that is ahead of the log drops the packets of {@code switchNumber}. */
    public void adoptFence(int switchNumber, boolean isBlocked) {
        if (isBlocked && !isFenced(switchNumber)) {
            addFence(switchNumber);
        } else if (!isBlocked && restoredSwitches.contains(switchNumber)) {
            removeFence(switchNumber);
        }
        programNeighbours(switchNumber, isFenced(switchNumber));
    }

    public boolean isFenced(int switchNumber) {
        return fences.containsKey(switchNumber);
    }

    /** Follows a change of the network. It must precede the changes that free or use the switches' capacity. */
    public void updateFences() {
        if (fences.isEmpty() && network.areAllSwitchesReady()) {
            return;
        }
        for (SwitchEntry entry : interior.inventory.getSwitchesList()) {
            int switchNumber = entry.getNumber();
            if (!fences.containsKey(switchNumber) && network.isSwitchDead(switchNumber)) {
                addFence(switchNumber);
            } else if (fences.containsKey(switchNumber) && network.isSwitchReady(switchNumber)) {
                removeFence(switchNumber);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A later fence of the same switch is equal, but has its own confirmation.
    private void addFence(int switchNumber) {
        StoredFence fence =
                StoredFence.newBuilder().setSwitchNumber(switchNumber).build();
        fences.put(switchNumber, fence);
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_FENCES, switchNumber, fence));
        pipeline.addEarlyChange(() -> programNeighbours(switchNumber, true));
        pipeline.onEarlyChangesConfirmed(() -> {
            if (fences.get(switchNumber) == fence) {
                network.setSwitchFenced(switchNumber, true);
            }
        });
        pipeline.markAwaited();
    }

    private void removeFence(int switchNumber) {
        fences.remove(switchNumber);
        restoredSwitches.remove(switchNumber);
        network.setSwitchFenced(switchNumber, false);
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_FENCES, switchNumber, null));
        pipeline.addEarlyChange(() -> programNeighbours(switchNumber, false));
    }

    private void programNeighbours(int switchNumber, boolean isBlocked) {
        for (InteriorLink link : interior.inventory.getLinksList()) {
            if (link.getSwitchA() == switchNumber) {
                dataPlane.setPortBlocked(link.getSwitchB(), link.getPortB(), isBlocked);
            } else if (link.getSwitchB() == switchNumber) {
                dataPlane.setPortBlocked(link.getSwitchA(), link.getPortA(), isBlocked);
            }
        }
    }
}
