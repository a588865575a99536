package io.bulkhead.openflow.pipeline;

import static com.google.common.base.Preconditions.checkArgument;
import static io.bulkhead.openflow.DataPlane.MAX_LABEL;
import static io.bulkhead.openflow.DataPlane.MIN_LABEL;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFMeterBandStats;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFMeterStats;

/** The flow entries and meters that one switch should have. Changes are staged until {@link #commit}. */
public final class DesiredTables {
    private final Pipeline pipeline;
    private final StagedMap<Rule.Key, Rule> rules = new StagedMap<>();

    /** By their IDs in the switch, like the two maps below. */
    private final StagedMap<Long, Meter> meters = new StagedMap<>();

    private final Long2ObjectMap<Rule.Counted> countedRules = new Long2ObjectOpenHashMap<>();

    /** A packet-out bypasses the tables, so exit counters miss the probes. */
    private final Long2LongOpenHashMap sentProbeCounts = new Long2LongOpenHashMap();

    public DesiredTables(SwitchLayout layout) {
        pipeline = new Pipeline(layout);
    }

    public void putSegment(int label, int nextLabel, int outPort) {
        checkLabel(label);
        rules.stage(Rule.Key.ofSegment(label), new Rule.Segment(label, nextLabel, outPort));
    }

    public void removeSegment(int label) {
        rules.stage(Rule.Key.ofSegment(label), null);
    }

    public void putHop(int boundaryPort, int routeLabel, int meterId, long rateKbps, LegStart start) {
        checkLabel(routeLabel);
        putMetered(
                new Rule.Key(Rule.Kind.HOP, boundaryPort, routeLabel),
                new Rule.Hop(boundaryPort, routeLabel, meterId, start),
                Meter.forHop(rateKbps));
    }

    public void removeHop(int boundaryPort, int routeLabel) {
        replaceMetered(new Rule.Key(Rule.Kind.HOP, boundaryPort, routeLabel), null);
    }

    public void putExitCounter(int boundaryPort, int routeLabel, int meterId) {
        checkLabel(routeLabel);
        putMetered(
                new Rule.Key(Rule.Kind.EXIT_COUNTER, boundaryPort, routeLabel),
                new Rule.ExitCounter(boundaryPort, routeLabel, meterId),
                Meter.COUNTER);
    }

    public void removeExitCounter(int boundaryPort, int routeLabel) {
        replaceMetered(new Rule.Key(Rule.Kind.EXIT_COUNTER, boundaryPort, routeLabel), null);
    }

    /** The active entry is written first, so that a new flow never starts on its standby. */
    public void putIngress(
            FlowMatch match, int meterId, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        putMetered(
                Rule.Key.ofIngress(Rule.Kind.ACTIVE_INGRESS, match),
                new Rule.Ingress(match, true, meterId, active),
                Meter.forIngress(rateKbps));
        rules.stage(
                Rule.Key.ofIngress(Rule.Kind.STANDBY_INGRESS, match),
                standby == null ? null : new Rule.Ingress(match, false, meterId, standby));
    }

    /** The standby entry is deleted first, so that the flow does not move to it. */
    public void removeIngress(FlowMatch match) {
        rules.stage(Rule.Key.ofIngress(Rule.Kind.STANDBY_INGRESS, match), null);
        replaceMetered(Rule.Key.ofIngress(Rule.Kind.ACTIVE_INGRESS, match), null);
    }

    /** Applies the staged changes, and returns what a switch with the previous state needs. */
    public ChangeSet commit() {
        ChangeSet changes = new ChangeSet();
        meters.commit((meterId, oldMeter, newMeter) -> {
            if (newMeter == null) {
                changes.meterDeletions.add(Meter.createDeleteMessage(meterId));
            } else {
                OFMeterModCommand command = oldMeter == null ? OFMeterModCommand.ADD : OFMeterModCommand.MODIFY;
                changes.meterWrites.add(newMeter.toMessage(command, meterId));
            }
        });
        rules.commit((key, oldRule, newRule) -> {
            updateCountedRules(oldRule, newRule);
            if (newRule != null) {
                changes.entryWrites.add(pipeline.compileEntry(newRule).toAddMessage());
            } else if (oldRule != null) {
                changes.entryDeletions.add(pipeline.compileSelector(oldRule).toDeleteMessage());
            }
        });
        return changes;
    }

    /** Compares the committed state with all the entries and meters that a switch reported. */
    public Difference compareWith(List<OFFlowStatsEntry> actualEntries, List<OFMeterConfig> actualMeters) {
        Difference difference = new Difference(actualEntries, actualMeters);
        pipeline.compileFixedMeters().forEach(difference::expectMeter);
        meters.getCommitted().forEach(difference::expectMeter);
        for (FlowEntry entry : pipeline.compileFixedEntries()) {
            difference.expectEntry(entry, false);
        }
        for (Rule rule : rules.getCommitted().values()) {
            boolean startsLeg = rule instanceof Rule.Hop || rule instanceof Rule.Ingress;
            difference.expectEntry(pipeline.compileEntry(rule), startsLeg);
        }
        return difference;
    }

    public boolean hasCounters() {
        return !countedRules.isEmpty();
    }

    public void countSentProbe(int boundaryPort, int routeLabel) {
        if (rules.getCommitted().get(new Rule.Key(Rule.Kind.EXIT_COUNTER, boundaryPort, routeLabel))
                instanceof Rule.ExitCounter counter) {
            sentProbeCounts.addTo(Pipeline.toSwitchMeterId(counter.meterId()), 1);
        }
    }

    /**
     * Adds to {@code counters} the packets that passed each hop's and exit counter's meter. A flow entry's counter
     * would include the packets that the meter dropped.
     */
    public void collectCounters(List<OFMeterStats> meterStats, List<HopCounter> counters) {
        for (OFMeterStats stats : meterStats) {
            Rule.Counted rule = countedRules.get(stats.getMeterId());
            if (rule != null) {
                long packetCount = stats.getPacketInCount().getValue() + sentProbeCounts.get(stats.getMeterId());
                for (OFMeterBandStats band : stats.getBandStats()) {
                    packetCount -= band.getPacketBandCount().getValue();
                }
                counters.add(new HopCounter(rule.boundaryPort(), rule.routeLabel(), packetCount));
            }
        }
    }

    private void putMetered(Rule.Key key, Rule.Metered rule, Meter meter) {
        checkArgument(rule.meterId() >= MIN_LABEL, "meterId %s is below %s", rule.meterId(), MIN_LABEL);
        replaceMetered(key, rule);
        meters.stage(Pipeline.toSwitchMeterId(rule.meterId()), meter);
    }

    private void replaceMetered(Rule.Key key, Rule.@Nullable Metered rule) {
        if (rules.stage(key, rule) instanceof Rule.Metered previous
                && (rule == null || rule.meterId() != previous.meterId())) {
            meters.stage(Pipeline.toSwitchMeterId(previous.meterId()), null);
        }
    }

    private void updateCountedRules(@Nullable Rule oldRule, @Nullable Rule newRule) {
        if (oldRule instanceof Rule.Counted counted) {
            long meterId = Pipeline.toSwitchMeterId(counted.meterId());
            // Another rule of the same commit may have taken the meter over already.
            countedRules.remove(meterId, counted);
            sentProbeCounts.remove(meterId);
        }
        if (newRule instanceof Rule.Counted counted) {
            countedRules.put(Pipeline.toSwitchMeterId(counted.meterId()), counted);
        }
    }

    private static void checkLabel(int label) {
        checkArgument(
                label >= MIN_LABEL && label <= MAX_LABEL, "label %s is outside %s to %s", label, MIN_LABEL, MAX_LABEL);
    }
}
