package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.softswitch.pipeline.FlowEntry;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.Meter;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.projectfloodlight.openflow.protocol.OFPortStatsEntry;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.TableId;

/** Imitates a hardware switch, which reports the flow, meter and port counters that it last polled from its ASIC. */
final class CounterCache {
    private static final long ALL_METERS = 0xFFFF_FFFFL;
    private static final byte[] ALL_ENTRIES = Messages.encode(FACTORY.buildFlowStatsRequest()
            .setTableId(TableId.ALL)
            .setOutGroup(OFGroup.ANY)
            .build());

    /** The packet and byte counts in an ofp_flow_stats. */
    private static final int[] ENTRY_COUNTER_OFFSETS = {32, 40};

    /** Those in an ofp_meter_stats, and those of its band. */
    private static final int[] METER_COUNTER_OFFSETS = {16, 24, 40, 48};

    private final long intervalNs;

    /** Different switches poll at different times. */
    private final long phaseNs;

    private final IdentityHashMap<Object, long[]> countersByOwner = new IdentityHashMap<>();
    private final List<Port> ports;
    private final IdentityHashMap<Port, OFPortStatsEntry> statisticsByPort = new IdentityHashMap<>();
    private long nextRefreshNs;

    /** The ports' durations count from their first read. */
    private long startNs = Long.MAX_VALUE;

    /** With an {@code intervalMs} of 0, the live counters are reported. */
    CounterCache(long datapathId, List<Port> ports, int intervalMs) {
        this.ports = ports;
        intervalNs = intervalMs * 1_000_000L;
        phaseNs = intervalNs == 0 ? 0 : new SplittableRandom(datapathId).nextLong(intervalNs);
        nextRefreshNs = intervalNs == 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** Must precede each packet and each read, so that it sees the counters as they were when the poll was due. */
    void refreshIfDue(SwitchTables tables, long nowNs) {
        if (nowNs >= nextRefreshNs) {
            nextRefreshNs = nowNs - Math.floorMod(nowNs - phaseNs, intervalNs) + intervalNs;
            copyCounters(tables, nowNs);
        }
    }

    void writeStatistics(FlowEntry entry, ByteBuffer output, long nowNs) {
        int startOffset = output.position();
        entry.writeStatistics(output, nowNs);
        replaceCounters(entry, output, startOffset, ENTRY_COUNTER_OFFSETS);
    }

    void writeStatistics(Meter meter, ByteBuffer output, long nowNs) {
        int startOffset = output.position();
        meter.writeStatistics(output, nowNs);
        replaceCounters(meter, output, startOffset, METER_COUNTER_OFFSETS);
    }

    OFPortStatsEntry getStatistics(Port port, long nowNs) {
        startNs = Math.min(startNs, nowNs);
        Duration age = Duration.ofNanos(nowNs - startNs);
        return statisticsByPort
                .getOrDefault(port, port.getStatistics())
                .createBuilder()
                .setDurationSec(age.toSeconds())
                .setDurationNsec(age.toNanosPart())
                .build();
    }

    private void copyCounters(SwitchTables tables, long nowNs) {
        countersByOwner.clear();
        ports.forEach(port -> statisticsByPort.put(port, port.getStatistics()));
        try {
            for (FlowEntry entry : tables.selectEntries(ALL_ENTRIES)) {
                countersByOwner.put(entry, new long[] {entry.getPacketCount(), entry.getByteCount()});
            }
        } catch (OpenFlowException e) {
            throw new IllegalStateException("the request for all entries was rejected", e);
        }
        ByteBuffer statistics = ByteBuffer.allocate(Meter.STATISTICS_LENGTH);
        for (Meter meter : tables.getMeters().selectMeters(ALL_METERS)) {
            meter.writeStatistics(statistics.clear(), nowNs);
            countersByOwner.put(
                    meter,
                    Arrays.stream(METER_COUNTER_OFFSETS)
                            .mapToLong(statistics::getLong)
                            .toArray());
        }
    }

    /** An entry or meter that was added since the last poll reports 0. */
    private void replaceCounters(Object owner, ByteBuffer output, int startOffset, int[] counterOffsets) {
        if (intervalNs == 0) {
            return;
        }
        long[] counters = countersByOwner.get(owner);
        for (int index = 0; index < counterOffsets.length; index++) {
            output.putLong(startOffset + counterOffsets[index], counters == null ? 0 : counters[index]);
        }
    }
}
