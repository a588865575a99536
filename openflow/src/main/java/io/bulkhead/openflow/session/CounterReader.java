package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.types.OFPort;

/** Reads one switch's route counters together with their age, and pings the switch. */
final class CounterReader {
    /** Allows a read every 25 ms over a round trip of 200 ms. */
    private static final int MAX_READ_COUNT = 8;

    private static final int MAX_PING_COUNT = 256;

    /** More meters are cheaper to read with one request for all. */
    private static final int MAX_SINGLE_METER_COUNT = 64;

    private static final class Read {
        final long round;
        final @Nullable IntSet routeLabels;
        final List<Runnable> precedingProbes;
        final List<HopCounter> counters = new ArrayList<>();
        final Long2LongMap otherCountsByMeterId = new Long2LongOpenHashMap(0);
        long asOfRound = DataPlane.UNKNOWN_ROUND;
        long serialNumberLimit;
        int requestCount;

        Read(long round, @Nullable IntSet routeLabels, List<Runnable> precedingProbes) {
            this.round = round;
            this.routeLabels = routeLabels;
            this.precedingProbes = precedingProbes;
        }
    }

    private final DesiredTables tables;
    private final DataPlane.Listener listener;
    private final Runnable onDormantFlood;
    private final Long2ObjectMap<Read> readsByXid = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Runnable> pingsByXid = new Long2ObjectOpenHashMap<>();
    private final AgeMarkers markers = new AgeMarkers();
    private int readCount;
    private boolean isReadingAllRoutes;
    private boolean hasLiveCounters;

    /**
     * A probe counts once the switch has answered a later request. One that a broken connection lost would otherwise look
     * like a loss on its route.
     */
    private List<Runnable> unconfirmedProbes = new ArrayList<>();

    CounterReader(DesiredTables tables, DataPlane.Listener listener, Runnable onDormantFlood) {
        this.tables = tables;
        this.listener = listener;
        this.onDormantFlood = onDormantFlood;
    }

    /** Returns whether the latest counters included their own age marker. */
    boolean hasLiveCounters() {
        return hasLiveCounters;
    }

    void recordProbe(int boundaryPort, int routeLabel) {
        Runnable counter = tables.findProbeCounter(boundaryPort, routeLabel);
        if (counter != null) {
            unconfirmedProbes.add(counter);
        }
    }

    /** {@code routeLabels} is null for all routes. */
    void requestCounters(SwitchSession session, long round, @Nullable IntSet routeLabels) {
        boolean hasMeters = tables.hasCounters() || !tables.getDormantHops().isEmpty();
        if (!hasMeters || (routeLabels == null ? isReadingAllRoutes : readCount >= MAX_READ_COUNT)) {
            return;
        }
        LongList meterIds = routeLabels == null ? null : tables.findCounterMeters(routeLabels);
        if (meterIds != null && meterIds.isEmpty()) {
            return;
        }
        Read read = new Read(round, routeLabels, unconfirmedProbes);
        read.serialNumberLimit = tables.getNextSerialNumber();
        unconfirmedProbes = new ArrayList<>();
        readCount++;
        isReadingAllRoutes |= routeLabels == null;
        session.send(Requests.createPacketOut(OFPort.TABLE.getPortNumber(), markers.createMarker(round)));
        if (meterIds == null || meterIds.size() > MAX_SINGLE_METER_COUNT) {
            sendRequest(session, Requests.COUNTER_READ, read);
        } else {
            // The markers' meter is read first, so that no other counter is older.
            sendRequest(session, Requests.createCounterRead(tables.getAgeMeterId()), read);
            meterIds.forEach((long meterId) -> sendRequest(session, Requests.createCounterRead(meterId), read));
        }
    }

    private void sendRequest(SwitchSession session, byte[] request, Read read) {
        readsByXid.put(session.sendRequest(request), read);
        read.requestCount++;
    }

    /** Unlike an echo, a barrier is answered only after the earlier packet-outs. */
    void sendPing(SwitchSession session, Runnable onReply) {
        if (pingsByXid.size() < MAX_PING_COUNT) {
            pingsByXid.put(session.sendRequest(Requests.BARRIER), onReply);
        }
    }

    /** Returns whether {@code message} answers one of this object's requests. A failed read only lacks its counters. */
    boolean handleReply(byte[] message) {
        int type = Wire.getType(message);
        long xid = Wire.getXid(message);
        if (type == Wire.BARRIER_REPLY && pingsByXid.containsKey(xid)) {
            pingsByXid.remove(xid).run();
            return true;
        }
        Read read = type == Wire.MULTIPART_REPLY || type == Wire.ERROR ? readsByXid.get(xid) : null;
        if (read == null) {
            return false;
        }
        if (type == Wire.MULTIPART_REPLY && read.counters.size() <= TableRead.MAX_ITEM_COUNT) {
            collectCounters(new MeterStatistics(message), read);
        }
        if (type == Wire.ERROR || Wire.isLastPart(message)) {
            readsByXid.remove(xid);
            if (--read.requestCount == 0) {
                readCount--;
                isReadingAllRoutes &= read.routeLabels != null;
                if (!read.otherCountsByMeterId.isEmpty()) {
                    tables.addInlineExits(read.counters, read.otherCountsByMeterId, read.serialNumberLimit);
                }
                listener.onHopCounters(read.round, read.asOfRound, read.counters);
            }
        }
        return true;
    }

    private void collectCounters(MeterStatistics statistics, Read read) {
        read.precedingProbes.forEach(Runnable::run);
        read.precedingProbes.clear();
        long ageMeterId = tables.getAgeMeterId();
        while (statistics.moveToNext()) {
            HopCounter counter = tables.findCounter(statistics, read.serialNumberLimit);
            if (counter != null && (read.routeLabels == null || read.routeLabels.contains(counter.routeLabel()))) {
                read.counters.add(counter);
            } else if (statistics.getMeterId() == ageMeterId) {
                read.asOfRound = markers.findAsOfRound(statistics.getPassedPacketCount(), statistics.getByteCount());
                hasLiveCounters = read.asOfRound == read.round;
            } else if (tables.getDormantHops().recordMeter(statistics)) {
                onDormantFlood.run();
            } else if (tables.hasInlineExits() && read.otherCountsByMeterId.size() <= TableRead.MAX_ITEM_COUNT) {
                read.otherCountsByMeterId.put(statistics.getMeterId(), statistics.getPassedPacketCount());
            }
        }
    }

    /** Discards what the switch may never have received. */
    void cancelRequests() {
        readsByXid.clear();
        pingsByXid.clear();
        unconfirmedProbes.clear();
        readCount = 0;
        isReadingAllRoutes = false;
    }
}
