package io.bulkhead.controller.region;

import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/** What a region's next report to its parent will say. Repeats are merged, so that no child can make it grow. */
final class UpwardReport {
    private static final int MAX_PROBE_COUNT = 1 << 16;

    private Report.Builder report = Report.newBuilder();
    private IntSet failedRoutes = new IntLinkedOpenHashSet();
    private IntSet unconfirmedRoutes = new IntLinkedOpenHashSet();
    private Int2ObjectMap<PortStatus> ports = new Int2ObjectLinkedOpenHashMap<>();
    private Long2ObjectMap<IngressStatus> statuses = new Long2ObjectLinkedOpenHashMap<>();

    /** By route label (high 32 bits) and port. */
    private Long2LongMap packetCounts = new Long2LongLinkedOpenHashMap();

    private long counterRound;
    private boolean isEmpty = true;
    private boolean isAwaited;

    boolean isEmpty() {
        return isEmpty;
    }

    /** Returns whether an update at the parent may be waiting for the report. */
    boolean isAwaited() {
        return isAwaited;
    }

    /** Returns the report, to add something that the parent is waiting for. */
    Report.Builder editAwaited() {
        isAwaited = true;
        return editBackground();
    }

    Report.Builder editBackground() {
        isEmpty = false;
        return report;
    }

    void addFailedRoute(int label) {
        editAwaited();
        failedRoutes.add(label);
    }

    void addUnconfirmedRoute(int label) {
        editAwaited();
        unconfirmedRoutes.add(label);
    }

    void addPort(PortStatus status) {
        editAwaited();
        ports.put(status.getPort(), status);
    }

    void addStatus(IngressStatus status) {
        editAwaited();
        statuses.put(status.getFlowKey(), status);
    }

    void addUnblockedBandwidths(int bandwidthClasses) {
        if (bandwidthClasses != 0) {
            editBackground().setUnblockedBandwidths(report.getUnblockedBandwidths() | bandwidthClasses);
        }
    }

    void addProbe(long nonce, long nowNs) {
        if (report.getReceivedProbesCount() < MAX_PROBE_COUNT) {
            editAwaited().addReceivedProbes(nonce).addProbeTimesNs(nowNs);
        }
    }

    /** Unsent counters of an earlier round are obsolete. */
    void addCounter(long round, int label, int port, long packetCount) {
        editBackground();
        if (round != counterRound) {
            counterRound = round;
            packetCounts.clear();
        }
        packetCounts.put((long) label << Integer.SIZE | port, packetCount);
    }

    /** Returns the report and starts the next. */
    Report.Builder takeReport() {
        Report.Builder taken = report.addAllFailedRoutes(failedRoutes)
                .addAllUnconfirmedRoutes(unconfirmedRoutes)
                .addAllPorts(ports.values())
                .addAllIngresses(statuses.values());
        if (!packetCounts.isEmpty()) {
            RouteCounters.Builder counters = taken.addCountersBuilder().setRound(counterRound);
            for (Long2LongMap.Entry entry : packetCounts.long2LongEntrySet()) {
                counters.addRouteLabels((int) (entry.getLongKey() >>> Integer.SIZE))
                        .addPorts((int) entry.getLongKey())
                        .addPacketCounts(entry.getLongValue());
            }
        }
        clear();
        return taken;
    }

    void clear() {
        if (isEmpty) {
            return;
        }
        // Clearing a hash table costs its peak size, which a storm would leave large.
        report = Report.newBuilder();
        failedRoutes = new IntLinkedOpenHashSet();
        unconfirmedRoutes = new IntLinkedOpenHashSet();
        ports = new Int2ObjectLinkedOpenHashMap<>();
        statuses = new Long2ObjectLinkedOpenHashMap<>();
        packetCounts = new Long2LongLinkedOpenHashMap();
        isEmpty = true;
        isAwaited = false;
    }
}
