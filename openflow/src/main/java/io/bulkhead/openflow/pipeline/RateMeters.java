package io.bulkhead.openflow.pipeline;

import static java.util.Objects.requireNonNull;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.RuleId.IngressId;
import io.bulkhead.openflow.pipeline.ChangeSet.MeteredRule;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link RateMeter} of each rule of one switch whose limit has ever changed, and their clock. */
public final class RateMeters {
    private final class TrackedMeter implements MeteredRule {
        private final long key;
        private final Rule rule;
        private final int meterId;
        private final RateMeter meter;
        private final CounterOffset counterOffset;

        TrackedMeter(long key, Rule rule) {
            this.key = key;
            this.rule = rule;
            meterId = rule.state.meterId;
            meter = requireNonNull(rule.state.rateMeter);
            counterOffset = requireNonNull(rule.state.counterOffset);
        }

        @Override
        public CounterOffset getCounterOffset() {
            return counterOffset;
        }

        @Override
        public long getMeterId() {
            return meterId;
        }

        @Override
        public boolean isMeasurementDue() {
            // The modification may restart the count of a flow's drops. A reroute modifies only hops' meters.
            return rule.id instanceof IngressId || meter.isMeasurementDue();
        }

        @Override
        public Consumer<MeterStatistics> startReading(boolean precedesChange) {
            return meter.startReading(precedesChange).andThen(statistics -> {
                trackIfTransient(key, meter);
                isThrottleDue |= meter.isThrottleDue();
                // A modification may restart the counters before the next periodic reading.
                if (rule.id instanceof IngressId id && !rule.isStandby()) {
                    addIngressReading(rule, id.match(), IngressUsage.readTotal(statistics));
                }
            });
        }
    }

    /** Without a restored count, the first reading covers a meter's whole life, and so may not show the present. */
    private static final long MAX_FIRST_READING_AGE_NS = 60_000_000_000L;

    private final StagedRules rules;
    private final TableCapacity capacity;

    /** The keys of the rules whose limit may change with time. */
    private final LongSet transientKeys = new LongLinkedOpenHashSet();

    /** Each is removed by the first reading of its flow's meter. */
    private final Map<FlowMatch, Long> restoredDropCounts = new HashMap<>();

    private long timeMs;
    private boolean hasReadSwitch;
    private boolean isThrottleDue;

    RateMeters(StagedRules rules, TableCapacity capacity) {
        this.rules = rules;
        this.capacity = capacity;
    }

    /** {@code rule} replaces {@code oldRule}, and has another meter. Returns whether the switch's meter must be modified. */
    boolean changeLimit(long key, Rule oldRule, Rule rule, ChangeSet changes) {
        RateMeter meter = getMeter(oldRule);
        meter.setDesiredLimit(getDesiredLimit(rule), timeMs);
        boolean isChanged = meter.updateAppliedLimit(timeMs);
        trackIfTransient(key, meter);
        if (isChanged && !rule.lacksMeterId()) {
            changes.modifiedRules.add(new TrackedMeter(key, rule));
        }
        return isChanged;
    }

    /**
     * Evaluates a periodic reading of the flows' meters.
     *
     * @param serialNumberLimit as in {@link DesiredTables#findCounter}
     */
    public void addIngressReadings(
            Long2ObjectMap<IngressUsage> totalsByMeterId, long serialNumberLimit, DataPlane.Listener listener) {
        for (Rule rule : rules.getCommitted().values()) {
            if (rule.id instanceof IngressId id && rule.state.serialNumber < serialNumberLimit) {
                IngressUsage total = totalsByMeterId.get(rule.state.meterId);
                if (total != null && !rule.isStandby()) {
                    addIngressReading(rule, id.match(), total);
                }
                if (rule.state.hasUnreportedDropCount) {
                    for (RuleId copy : rule.listIds()) {
                        listener.onDropCountChanged(
                                ((IngressId) copy).match(),
                                rule.state.totalUsage.droppedCount(),
                                rule.state.hasUnreportedDrops);
                    }
                    rule.state.hasUnreportedDropCount = false;
                    rule.state.hasUnreportedDrops = false;
                }
            }
        }
    }

    public void restoreDropCount(FlowMatch match, long dropCount) {
        restoredDropCounts.put(match, dropCount);
    }

    private void addIngressReading(Rule rule, FlowMatch match, IngressUsage total) {
        Long restoredCount = restoredDropCounts.isEmpty() ? null : restoredDropCounts.remove(match);
        IngressUsage previous =
                restoredCount == null ? rule.state.totalUsage : new IngressUsage(0, 0, restoredCount, 0);
        boolean mayBeOld = restoredCount == null
                && total.durationNs() > MAX_FIRST_READING_AGE_NS
                && previous.durationNs() == 0
                && previous.equals(IngressUsage.NONE);
        rule.state.totalUsage = total;
        rule.state.hasUnreportedDrops |= !mayBeOld && total.subtract(previous).droppedCount() > 0;
        rule.state.hasUnreportedDropCount |=
                rule.state.hasUnreportedDrops || total.droppedCount() != previous.droppedCount();
    }

    /** Returns whether {@link #advanceTime} has a modification that should not wait for the next tick. */
    public boolean isThrottleDue() {
        return isThrottleDue;
    }

    /** Returns the modifications that are due after another {@code elapsedMs}. */
    public ChangeSet advanceTime(long elapsedMs) {
        timeMs += elapsedMs;
        isThrottleDue = false;
        ChangeSet changes = new ChangeSet();
        for (LongIterator keys = transientKeys.iterator(); keys.hasNext(); ) {
            long key = keys.nextLong();
            Rule rule = rules.findCommitted(key);
            RateMeter meter = rule == null ? null : rule.state.rateMeter;
            if (rule != null && meter != null && meter.updateAppliedLimit(timeMs) && !capacity.isRejected(rule)) {
                changes.meterWrites.add(ChangeSet.toModification(rule.createMeterMessage()));
                changes.modifiedRules.add(new TrackedMeter(key, rule));
            }
            if (meter == null || !meter.isTransient()) {
                keys.remove();
            }
        }
        return changes;
    }

    /** Returns the rules whose counters must be read, to find when their excess has been repaid. */
    public List<MeteredRule> listThrottledRules() {
        List<MeteredRule> throttled = new ArrayList<>();
        for (long key : transientKeys) {
            Rule rule = rules.findCommitted(key);
            if (rule != null && rule.state.rateMeter != null && rule.state.rateMeter.isThrottled()) {
                throttled.add(new TrackedMeter(key, rule));
            }
        }
        return throttled;
    }

    /** Follows {@link DesiredTables#adoptMeterIds}. The previous leader may have been draining the hops. */
    public void adoptMeters(List<byte[]> actualMeters) {
        Long2LongMap burstsById = new Long2LongOpenHashMap();
        if (!hasReadSwitch) {
            actualMeters.forEach(meter -> burstsById.put(MeterMods.getMeterId(meter), MeterMods.findBurst(meter)));
        }
        hasReadSwitch = true;
        rules.getCommitted().forEach((key, rule) -> {
            long actualBurstKbit = burstsById.get(rule.state.meterId);
            if (rule.id instanceof HopId && rule.meter != null && actualBurstKbit > MeterMods.findBurst(rule.meter)) {
                RateMeter meter = getMeter(rule);
                meter.retainBurst(actualBurstKbit, timeMs);
                meter.updateAppliedLimit(timeMs);
                trackIfTransient(key, meter);
            }
            if (rule.state.rateMeter != null) {
                rule.state.rateMeter.discardReading();
                requireNonNull(rule.state.counterOffset).resetOffset();
            }
        });
    }

    private void trackIfTransient(long key, RateMeter meter) {
        if (meter.isTransient()) {
            transientKeys.add(key);
        }
    }

    private static RateMeter getMeter(Rule rule) {
        if (rule.state.rateMeter == null) {
            rule.state.rateMeter = new RateMeter(getDesiredLimit(rule), rule.id instanceof HopId);
            rule.state.counterOffset = new CounterOffset();
        }
        return rule.state.rateMeter;
    }

    private static MeterLimit getDesiredLimit(Rule rule) {
        byte[] meter = requireNonNull(rule.meter);
        return new MeterLimit(MeterMods.findRate(meter), MeterMods.findBurst(meter));
    }
}
