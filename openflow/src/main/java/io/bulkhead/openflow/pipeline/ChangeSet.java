package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.wire.MessageWriter;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Changes to one switch, in phases: an entry needs its meter to exist, an addition precedes the deletion of what it
 * replaces, and deleting a meter deletes the entries that still use it.
 */
public final class ChangeSet {
    /** A rule whose meter's counters show whether its sender exceeds the rate. See {@link RateMeter}. */
    public interface MeteredRule {
        long getMeterId();

        CounterOffset getCounterOffset();

        /** Returns whether a modification must be measured even in a large change set. */
        boolean isMeasurementDue();

        /** Returns the receiver of a reading that is requested now, before or after the modification. */
        Consumer<MeterStatistics> startReading(boolean precedesChange);
    }

    /** More modifications than this are taken for a reroute, which the readings would slow down. */
    private static final int MAX_MEASURED_COUNT = 16;

    private static final byte[] PHASE_BARRIER =
            new MessageWriter(Wire.BARRIER_REQUEST, Wire.HEADER_LENGTH).finishMessage();

    final List<byte[]> meterWrites = new ArrayList<>();
    final List<byte[]> entryWrites = new ArrayList<>();
    final List<byte[]> meterRaises = new ArrayList<>();
    final List<byte[]> entryDeletions = new ArrayList<>();
    final List<byte[]> meterDeletions = new ArrayList<>();
    final List<MeteredRule> modifiedRules = new ArrayList<>();

    ChangeSet() {}

    public List<MeteredRule> getModifiedRules() {
        return modifiedRules;
    }

    public List<MeteredRule> selectMeasuredRules() {
        return modifiedRules.size() <= MAX_MEASURED_COUNT
                ? modifiedRules
                : modifiedRules.stream().filter(MeteredRule::isMeasurementDue).toList();
    }

    /** A switch may reorder messages between barriers, so one separates each two phases that have messages. */
    public List<byte[]> toMessages() {
        List<byte[]> messages = new ArrayList<>();
        addPhase(meterWrites, messages);
        // A stage precedes the active entry that passes packets to it.
        List<byte[]> stages = new ArrayList<>();
        List<byte[]> otherEntries = new ArrayList<>(entryWrites.size());
        for (byte[] entry : entryWrites) {
            (RateStages.isStage(entry) ? stages : otherEntries).add(entry);
        }
        addPhase(stages, messages);
        addPhase(otherEntries, messages);
        addPhase(meterRaises, messages);
        addPhase(entryDeletions, messages);
        addPhase(meterDeletions, messages);
        return messages;
    }

    /** Turns the message that adds an entry or a meter into the one that replaces it. It may change {@code addition}. */
    static byte[] toModification(byte[] addition) {
        byte[] message = Wire.getType(addition) == Wire.METER_MOD ? MeterMods.createModification(addition) : addition;
        Wire.setXid(message, ChangeXids.toModification(Wire.getXid(message)));
        return message;
    }

    private static void addPhase(List<byte[]> phase, List<byte[]> messages) {
        if (!phase.isEmpty()) {
            if (!messages.isEmpty()) {
                messages.add(PHASE_BARRIER);
            }
            messages.addAll(phase);
        }
    }
}
