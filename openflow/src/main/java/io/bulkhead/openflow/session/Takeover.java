package io.bulkhead.openflow.session;

import io.bulkhead.model.QueueModel;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Orders a new leader's first synchronization across switches. Its log may be ahead of the switches, so a leg's
 * segments must be added everywhere before the leg is entered, and the segments of an old leg must stay until no switch
 * can enter it.
 */
final class Takeover {
    /** Lets packets leave the old legs, and switches flush their caches. */
    private static final int DRAIN_TICKS = SwitchDriver.toTicks(QueueModel.DRAIN_MS);

    private final IntSet switchesWithoutSegments;
    private final IntSet switchesWithOldEntries;
    private int remainingDrainTicks = DRAIN_TICKS;

    Takeover(IntCollection switchNumbers) {
        switchesWithoutSegments = new IntOpenHashSet(switchNumbers);
        switchesWithOldEntries = new IntOpenHashSet(switchNumbers);
    }

    /**
     * Notes that a switch has its segments or is unavailable.
     *
     * @return whether it was the last one
     */
    boolean recordSegmentsSettled(int switchNumber) {
        return switchesWithoutSegments.remove(switchNumber) && switchesWithoutSegments.isEmpty();
    }

    /** Notes that a switch has replaced the previous leader's hop and ingress entries. */
    void recordEntriesReplaced(int switchNumber) {
        switchesWithOldEntries.remove(switchNumber);
    }

    void onTick() {
        if (switchesWithOldEntries.isEmpty() && remainingDrainTicks > 0) {
            remainingDrainTicks--;
        }
    }

    boolean canStartLegs() {
        return switchesWithoutSegments.isEmpty();
    }

    boolean canDeleteSegments() {
        return remainingDrainTicks == 0;
    }
}
