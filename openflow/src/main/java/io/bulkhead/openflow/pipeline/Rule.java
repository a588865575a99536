package io.bulkhead.openflow.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A flow entry that a switch should have, and the meter that is created and deleted with it. */
sealed class Rule permits Classifiers.Classifier {
    /** What a committed rule passes on to the rule that replaces it under the same key. */
    static final class State {
        /** Increases with each new key of a switch. */
        long serialNumber;

        /** A standby entry has the ID of the active entry's meter, and a stream's hop one ID for both entries. */
        int meterId = MeterIds.NO_METER;

        /** The packets that an exit counter's meter misses: probes, which are packet-outs, and {@link InlineExits}. */
        long bypassCount;

        /** The paths of the latest ingress entry under this key that the switch accepted. Set only for a rule with copies. */
        List<RuleId> acceptedIds = List.of();

        /** Null until the limit of the rule's meter changes. */
        @Nullable
        CounterOffset counterOffset;

        /** Null until the limit of the rule's meter changes. */
        @Nullable
        RateMeter rateMeter;

        /** The latest reading of a flow's meter. */
        IngressUsage totalUsage = IngressUsage.NONE;

        boolean hasUnreportedDropCount;
        boolean hasUnreportedDrops;
    }

    final RuleId id;

    private final byte[] entry;

    /** The meter-mod that adds its own meter, without the ID. */
    final byte @Nullable [] meter;

    /** Empty unless it is an ingress entry that tags its paths. */
    final List<Copy> copies;

    State state = new State();

    Rule(RuleId id, byte[] entry, byte @Nullable [] meter) {
        this(id, entry, meter, List.of());
    }

    Rule(RuleId id, byte[] entry, byte @Nullable [] meter, List<Copy> copies) {
        this.copies = copies;
        this.id = id;
        this.entry = entry;
        this.meter = meter;
    }

    /** Returns the flow-mod that adds it, without the meter's ID. */
    byte[] getEntry() {
        return entry;
    }

    /** Returns the ID of each copy, or the rule's own if it has none. */
    List<RuleId> listIds() {
        return copies.isEmpty() ? List.of(id) : Lists.transform(copies, Copy::getId);
    }

    boolean isStandby() {
        return meter == null && id instanceof RuleId.IngressId;
    }

    /** Returns whether flows are forwarded without the rule. */
    boolean isOptional() {
        return id instanceof RuleId.InteriorPortId port
                ? port.queueId() != 0
                : !(id instanceof RuleId.SegmentId
                        || id instanceof RuleId.HopId
                        || id instanceof RuleId.StreamHopId
                        || id instanceof RuleId.StreamId
                        || id instanceof RuleId.ClassifierId
                        || id instanceof RuleId.SynFilterId
                        || id instanceof RuleId.IngressId);
    }

    boolean isMetered() {
        return meter != null || isStandby() || id instanceof RuleId.StreamHopId;
    }

    boolean lacksMeterId() {
        return isMetered() && state.meterId == MeterIds.NO_METER;
    }

    byte[] createEntryMessage() {
        byte[] message = Wire.copyMessage(getEntry());
        if (isMetered()) {
            FlowMods.setMeterId(message, state.meterId);
        }
        Wire.setXid(message, ChangeXids.fromRule(this));
        return message;
    }

    byte[] createMeterMessage() {
        byte[] message = Wire.copyMessage(
                state.rateMeter == null
                        ? requireNonNull(meter)
                        : Meters.createRuleMeter(state.rateMeter.getAppliedLimit()));
        MeterMods.setMeterId(message, state.meterId);
        Wire.setXid(message, ChangeXids.fromRule(this));
        return message;
    }

    static boolean areEqual(@Nullable Rule first, @Nullable Rule second) {
        if (first == null || second == null) {
            return first == null && second == null;
        }
        return Arrays.equals(first.getEntry(), second.getEntry()) && Arrays.equals(first.meter, second.meter);
    }
}
