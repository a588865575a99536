package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.pipeline.FlowEntry.Selector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;

/**
 * What a switch's tables lack, and what they have in excess. Segments are kept apart because the entries of other
 * switches refer to them.
 */
public final class Difference {
    private final Map<Selector, FlowEntry> unmatchedEntries = new LinkedHashMap<>();
    private final Map<Long, OFMeterConfig> unmatchedMeters = new LinkedHashMap<>();
    private final List<FlowEntry> missingEntries = new ArrayList<>();
    private final List<OFMessage> meterWrites = new ArrayList<>();
    private boolean startsLegs;

    Difference(List<OFFlowStatsEntry> actualEntries, List<OFMeterConfig> actualMeters) {
        for (OFFlowStatsEntry stats : actualEntries) {
            FlowEntry entry = FlowEntry.fromStats(stats);
            unmatchedEntries.put(entry.selector(), entry);
        }
        for (OFMeterConfig meter : actualMeters) {
            unmatchedMeters.put(meter.getMeterId(), meter);
        }
    }

    /** Returns whether a missing entry sends packets onto a leg, and so needs the segments of other switches. */
    public boolean startsLegs() {
        return startsLegs;
    }

    public boolean hasStaleSegments() {
        return unmatchedEntries.keySet().stream().anyMatch(Pipeline::isSegment);
    }

    /** Returns only the additions of segments. */
    public ChangeSet toSegmentChanges() {
        ChangeSet changes = new ChangeSet();
        for (FlowEntry entry : missingEntries) {
            if (Pipeline.isSegment(entry.selector())) {
                changes.entryWrites.add(entry.toAddMessage());
            }
        }
        return changes;
    }

    public ChangeSet toChanges(boolean deletesSegments) {
        ChangeSet changes = new ChangeSet();
        changes.meterWrites.addAll(meterWrites);
        for (FlowEntry entry : missingEntries) {
            changes.entryWrites.add(entry.toAddMessage());
        }
        for (Selector selector : unmatchedEntries.keySet()) {
            if (deletesSegments || !Pipeline.isSegment(selector)) {
                changes.entryDeletions.add(selector.toDeleteMessage());
            }
        }
        for (long meterId : unmatchedMeters.keySet()) {
            changes.meterDeletions.add(Meter.createDeleteMessage(meterId));
        }
        return changes;
    }

    void expectEntry(FlowEntry entry, boolean startsLeg) {
        if (!entry.equals(unmatchedEntries.remove(entry.selector()))) {
            missingEntries.add(entry);
            startsLegs |= startsLeg;
        }
    }

    void expectMeter(long meterId, Meter meter) {
        OFMeterConfig actual = unmatchedMeters.remove(meterId);
        if (actual == null) {
            meterWrites.add(meter.toMessage(OFMeterModCommand.ADD, meterId));
        } else if (!meter.matches(actual)) {
            meterWrites.add(meter.toMessage(OFMeterModCommand.MODIFY, meterId));
        }
    }
}
