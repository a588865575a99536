package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.MAX_LABEL;
import static io.bulkhead.openflow.DataPlane.MIN_LABEL;

import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flow entries and meters that one switch should have. Changes are staged until {@link #commit}. */
public final class DesiredTables {
    // The key of an entry has its kind in the top bits. Ingress keys need all bits but the first.
    private static final long SEGMENT_KEYS = 0;
    private static final long HOP_KEYS = 1L << 61;
    private static final long EXIT_COUNTER_KEYS = 2L << 61;
    private static final long BLOCKED_PORT_KEYS = 3L << 61;
    private static final long INGRESS_KEYS = 1L << 63;
    private static final long STANDBY_BIT = 1;

    private final SwitchLayout layout;
    private final Pipeline pipeline;
    private final StagedRules entries = new StagedRules();

    /** By their IDs in the switch. */
    private final StagedRules meters = new StagedRules();

    private final Long2ObjectOpenHashMap<Rule> countedEntriesByMeter = new Long2ObjectOpenHashMap<>();

    public DesiredTables(SwitchLayout layout) {
        this.layout = layout;
        pipeline = new Pipeline(layout);
    }

    public void putSegment(int label, int nextLabel, int outPort) {
        entries.stage(
                getLabelKey(SEGMENT_KEYS, 0, label),
                new Rule(pipeline.compileSegment(label, nextLabel, outPort), Rule.NO_METER));
    }

    public void removeSegment(int label) {
        entries.stage(getLabelKey(SEGMENT_KEYS, 0, label), null);
    }

    public void putHop(int boundaryPort, int routeLabel, int meterId, long rateKbps, LegStart start) {
        long id = Meters.toSwitchMeterId(meterId);
        putMetered(
                getLabelKey(HOP_KEYS, boundaryPort, routeLabel),
                new Rule(pipeline.compileHop(boundaryPort, routeLabel, id, start), id, boundaryPort, routeLabel),
                Meters.createHopMeter(id, rateKbps));
    }

    public void removeHop(int boundaryPort, int routeLabel) {
        replaceMetered(getLabelKey(HOP_KEYS, boundaryPort, routeLabel), null);
    }

    public void putExitCounter(int boundaryPort, int routeLabel, int meterId) {
        long id = Meters.toSwitchMeterId(meterId);
        putMetered(
                getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel),
                new Rule(pipeline.compileExitCounter(boundaryPort, routeLabel, id), id, boundaryPort, routeLabel),
                Meters.createCounter(id));
    }

    public void removeExitCounter(int boundaryPort, int routeLabel) {
        replaceMetered(getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel), null);
    }

    /** The active entry is written first, so that a new flow never starts on its standby. */
    public void putIngress(
            FlowMatch match, int meterId, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        long id = Meters.toSwitchMeterId(meterId);
        long key = getIngressKey(match);
        putMetered(
                key,
                new Rule(pipeline.compileIngress(match, true, id, active), id),
                Meters.createIngressMeter(id, rateKbps));
        entries.stage(
                key | STANDBY_BIT,
                standby == null ? null : new Rule(pipeline.compileIngress(match, false, id, standby), id));
    }

    /** The standby entry is deleted first, so that the flow does not move to it. */
    public void removeIngress(FlowMatch match) {
        long key = getIngressKey(match);
        entries.stage(key | STANDBY_BIT, null);
        replaceMetered(key, null);
    }

    public void setPortBlocked(int switchPort, boolean isBlocked) {
        entries.stage(
                BLOCKED_PORT_KEYS | Integer.toUnsignedLong(switchPort),
                isBlocked ? new Rule(Pipeline.compileBlockedPort(switchPort), Rule.NO_METER) : null);
    }

    /** Applies the staged changes, and returns what a switch with the previous state needs. */
    public ChangeSet commit() {
        ChangeSet changes = new ChangeSet();
        meters.commit((oldMeter, newMeter) -> {
            if (newMeter != null) {
                changes.meterWrites.add(
                        oldMeter == null ? newMeter.message : MeterMods.createModification(newMeter.message));
            } else if (oldMeter != null) {
                changes.meterDeletions.add(MeterMods.createDeletion(oldMeter.meterId));
            }
        });
        entries.commit((oldEntry, newEntry) -> {
            updateCountedEntries(oldEntry, newEntry);
            if (newEntry != null) {
                changes.entryWrites.add(newEntry.message);
            } else if (oldEntry != null) {
                changes.entryDeletions.add(FlowMods.createDeletion(oldEntry.message));
            }
        });
        return changes;
    }

    /** Compares the committed state with all the entries and meters that a switch reported. */
    public Difference compareWith(List<byte[]> actualEntries, List<byte[]> actualMeters) {
        Difference difference = new Difference(actualEntries, actualMeters);
        pipeline.compileFixedState(entry -> difference.expectEntry(entry, false), difference::expectMeter);
        for (Rule meter : meters.getCommitted()) {
            difference.expectMeter(meter.message);
        }
        for (Rule entry : entries.getCommitted()) {
            difference.expectEntry(entry.message, entry.meterId != Rule.NO_METER);
        }
        return difference;
    }

    /** Returns the cookies of the active ingress entries among {@code actualEntries}. */
    public static LongSet collectActiveVersions(List<byte[]> actualEntries) {
        LongSet versions = new LongOpenHashSet();
        for (byte[] entry : actualEntries) {
            if (Pipeline.isActiveIngress(entry)) {
                versions.add(FlowMods.getCookie(entry));
            }
        }
        return versions;
    }

    public boolean hasCounters() {
        return !countedEntriesByMeter.isEmpty();
    }

    /** Returns an action that adds one probe to the route's present exit counter, or null if it has none. */
    public @Nullable Runnable findProbeCounter(int boundaryPort, int routeLabel) {
        Rule exitCounter = entries.findCommitted(getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel));
        return exitCounter == null ? null : () -> exitCounter.sentProbeCount++;
    }

    public long getAgeMeterId() {
        return Meters.getAgeMeterId(layout.getBoundaryPorts().size());
    }

    /** Returns the IDs of the meters that count the packets of {@code routeLabels}. */
    public LongList findCounterMeters(IntSet routeLabels) {
        LongList meterIds = new LongArrayList();
        for (BoundaryPort port : layout.getBoundaryPorts()) {
            routeLabels.forEach((int label) -> {
                if (label >= MIN_LABEL && label <= MAX_LABEL) {
                    addMeterId(getLabelKey(HOP_KEYS, port.getNumber(), label), meterIds);
                    addMeterId(getLabelKey(EXIT_COUNTER_KEYS, port.getNumber(), label), meterIds);
                }
            });
        }
        return meterIds;
    }

    private void addMeterId(long entryKey, LongList meterIds) {
        Rule entry = entries.findCommitted(entryKey);
        if (entry != null) {
            meterIds.add(entry.meterId);
        }
    }

    /**
     * Returns the packets that passed the cursor's meter, if it belongs to a hop or an exit counter. A flow entry's
     * counter would include the packets that the meter dropped.
     */
    public @Nullable HopCounter findCounter(MeterStatistics statistics) {
        Rule entry = countedEntriesByMeter.get(statistics.getMeterId());
        return entry == null
                ? null
                : new HopCounter(
                        entry.boundaryPort, entry.routeLabel, statistics.getPassedPacketCount() + entry.sentProbeCount);
    }

    private void putMetered(long key, Rule entry, byte[] meter) {
        replaceMetered(key, entry);
        meters.stage(entry.meterId, new Rule(meter, entry.meterId));
    }

    private void replaceMetered(long key, @Nullable Rule entry) {
        Rule previous = entries.stage(key, entry);
        if (previous != null && (entry == null || entry.meterId != previous.meterId)) {
            meters.stage(previous.meterId, null);
        }
    }

    private void updateCountedEntries(@Nullable Rule oldEntry, @Nullable Rule newEntry) {
        if (oldEntry != null && oldEntry.isCounted()) {
            // Another entry of the same commit may have taken the meter over already.
            countedEntriesByMeter.remove(oldEntry.meterId, oldEntry);
        }
        if (newEntry != null && newEntry.isCounted()) {
            countedEntriesByMeter.put(newEntry.meterId, newEntry);
        }
    }

    /** From the top: isSourcePort, 12 bits of source, 32 of IP, 16 of port, the protocol, and the standby bit. */
    private long getIngressKey(FlowMatch match) {
        return INGRESS_KEYS
                | (match.isSourcePort() ? 1L << 62 : 0)
                | (long) layout.getEndpointIndex(match.sourceEndpoint()) << 50
                | Integer.toUnsignedLong(match.destinationIp()) << 18
                | (long) match.port() << 2
                | (match.protocol() == IpProtocol.UDP ? 0 : 2);
    }

    private static long getLabelKey(long kind, int boundaryPort, int label) {
        if (label < MIN_LABEL || label > MAX_LABEL) {
            throw new IllegalArgumentException("label " + label + " is outside " + MIN_LABEL + " to " + MAX_LABEL);
        }
        return kind | (long) boundaryPort << 20 | label;
    }
}
