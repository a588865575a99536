package io.bulkhead.openflow.pipeline;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.openflow.pipeline.MeterDeviations.Deviation;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a switch's tables lack, and what they have in excess. Segments are kept apart because the entries of other
 * switches refer to them.
 */
public final class Difference {
    /** An entry's deletion identifies it. Keeping that as a key would double the memory of a read. */
    private static final Hash.Strategy<byte[]> BY_IDENTITY = new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] entry) {
            return FlowMods.hashIdentity(entry);
        }

        @Override
        public boolean equals(byte @Nullable [] first, byte @Nullable [] second) {
            return first != null && second != null && FlowMods.haveSameIdentity(first, second);
        }
    };

    private final ObjectLinkedOpenCustomHashSet<byte[]> unmatchedEntries;

    private final Long2ObjectMap<byte[]> unmatchedMeters = new Long2ObjectLinkedOpenHashMap<>();
    private final List<byte[]> missingEntries = new ArrayList<>();

    /** Written last. Before 0.6.0, those of a LAN wrote the source address, which the entries that lead to them write now. */
    private final List<byte[]> modifiedExits = new ArrayList<>();

    private final List<byte[]> meterWrites = new ArrayList<>();
    private final ChangeSet absentFixedRules = new ChangeSet();
    private final List<Deviation> meterDeviations = new ArrayList<>();
    private final Long2ObjectMap<byte[]> desiredMeters = new Long2ObjectLinkedOpenHashMap<>();
    private boolean startsLegs;

    Difference(List<byte[]> actualEntries, List<byte[]> actualMeters) {
        unmatchedEntries = new ObjectLinkedOpenCustomHashSet<>(actualEntries, BY_IDENTITY);
        actualMeters.forEach(meter -> unmatchedMeters.put(MeterMods.getMeterId(meter), meter));
    }

    /** Returns whether a missing entry may send packets onto a leg, and so needs the segments of other switches. */
    public boolean startsLegs() {
        return startsLegs;
    }

    public boolean hasStaleSegments() {
        return unmatchedEntries.stream().anyMatch(Pipeline::isSegment);
    }

    /** Returns the additions of segments, after those of the fixed rules, whose capacity they must not take. */
    public ChangeSet toSegmentChanges() {
        ChangeSet changes = new ChangeSet();
        changes.meterWrites.addAll(absentFixedRules.meterWrites);
        changes.entryWrites.addAll(absentFixedRules.entryWrites);
        missingEntries.stream().filter(Pipeline::isSegment).forEach(changes.entryWrites::add);
        return changes;
    }

    public ChangeSet toChanges(boolean deletesSegments) {
        ChangeSet changes = new ChangeSet();
        changes.meterWrites.addAll(meterWrites);
        changes.entryWrites.addAll(missingEntries);
        changes.entryWrites.addAll(modifiedExits);
        // Standbys go first, so that a flow does not move to one that is about to be deleted.
        unmatchedEntries.stream()
                .filter(entry -> deletesSegments || !Pipeline.isSegment(entry))
                .sorted(Comparator.comparing(IngressMatches::isActiveIngress))
                .forEach(entry -> changes.entryDeletions.add(FlowMods.createDeletion(entry)));
        for (long meterId : unmatchedMeters.keySet()) {
            changes.meterDeletions.add(MeterMods.createDeletion(meterId));
        }
        return changes;
    }

    void expectEntry(byte[] entry, boolean startsLeg) {
        byte[] actual = unmatchedEntries.get(entry);
        unmatchedEntries.remove(entry);
        if (actual == null && Wire.getXid(entry) == ChangeXids.UNTRACED) {
            absentFixedRules.entryWrites.add(entry);
        }
        if (actual == null || !FlowMods.areEquivalent(entry, actual)) {
            boolean isModifiedExit = actual != null && FlowMods.getTable(entry) == Pipeline.EXIT_TABLE;
            (isModifiedExit ? modifiedExits : missingEntries)
                    .add(actual == null ? entry : ChangeSet.toModification(entry));
            startsLegs |= startsLeg;
        }
    }

    void expectMeter(byte[] meter) {
        byte[] actual = unmatchedMeters.remove(MeterMods.getMeterId(meter));
        if (actual == null && Wire.getXid(meter) == ChangeXids.UNTRACED) {
            absentFixedRules.meterWrites.add(meter);
        }
        if (actual == null || !MeterDeviations.mayBeRounded(meter, actual)) {
            meterWrites.add(actual == null ? meter : ChangeSet.toModification(meter));
        } else if (!Wire.haveEqualBodies(meter, actual)) {
            meterDeviations.add(new Deviation(meter, actual));
        }
        desiredMeters.put(MeterMods.getMeterId(meter), meter);
    }

    /** Returns the meters that the switch may have rounded or capped. They are no change until {@link #rewriteMeters}. */
    List<Deviation> getMeterDeviations() {
        return meterDeviations;
    }

    boolean isDesiredMeter(byte[] meter) {
        byte[] desired = desiredMeters.get(MeterMods.getMeterId(meter));
        return desired != null && Wire.haveEqualBodies(desired, meter);
    }

    /** Leaves out the deviations of the meters for which {@code isExcluded} returns true. */
    public void excludeDeviations(Predicate<byte[]> isExcluded) {
        meterDeviations.removeIf(deviation -> isExcluded.test(deviation.desired));
    }

    /** Adds a modification of each meter whose deviation is not known to be the switch's own. */
    public void rewriteMeters(MeterDeviations known) {
        meterDeviations.stream()
                .filter(deviation -> !known.isCausedBySwitch(deviation))
                .forEach(deviation -> meterWrites.add(ChangeSet.toModification(deviation.desired)));
        known.recordRewrite();
    }

    static ByteString getIdentity(byte[] entry) {
        return UnsafeByteOperations.unsafeWrap(FlowMods.createDeletion(entry));
    }
}
