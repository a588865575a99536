package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.IngressUsage;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;

/** Reads the meters of one switch's flows periodically, with one request at a time. */
final class IngressMeterReader {
    private static final int INTERVAL_TICKS = SwitchDriver.toTicks(3_000);

    private final DesiredTables tables;
    private final DataPlane.Listener listener;
    private Long2ObjectMap<IngressUsage> totalsByMeterId = Long2ObjectMaps.emptyMap();
    private long xid = SwitchSession.NO_XID;
    private long serialNumberLimit;
    private long tickCount;

    IngressMeterReader(int switchNumber, DesiredTables tables, DataPlane.Listener listener) {
        this.tables = tables;
        this.listener = listener;
        // Spreads a domain's reads over the interval.
        tickCount = switchNumber;
    }

    void onTick(SwitchSession session) {
        if (++tickCount % INTERVAL_TICKS == 0 && xid == SwitchSession.NO_XID && tables.hasIngressRules()) {
            totalsByMeterId = new Long2ObjectOpenHashMap<>();
            serialNumberLimit = tables.getNextSerialNumber();
            xid = session.sendRequest(Requests.COUNTER_READ);
        }
    }

    /** Returns whether {@code message} answers this object's request. A failed read is only a missing one. */
    boolean handleReply(byte[] message) {
        int type = Wire.getType(message);
        if ((type != Wire.MULTIPART_REPLY && type != Wire.ERROR) || Wire.getXid(message) != xid) {
            return false;
        }
        collectTotals(message, totalsByMeterId);
        if (Wire.isLastPart(message)) {
            tables.getRateMeters().addIngressReadings(totalsByMeterId, serialNumberLimit, listener);
            cancelRequest();
        }
        return true;
    }

    /** Reads all meters once, apart from the periodic requests. */
    void readRuleCounts(SwitchSession session, Consumer<List<DataPlane.RuleCount>> onRead) {
        Long2ObjectMap<IngressUsage> totals = new Long2ObjectOpenHashMap<>();
        long limit = tables.getNextSerialNumber();
        session.sendQuery(Requests.COUNTER_READ, reply -> {
            collectTotals(reply, totals);
            if (Wire.isLastPart(reply)) {
                onRead.accept(tables.listRuleCounts(totals, limit));
            }
        });
    }

    private static void collectTotals(byte[] reply, Long2ObjectMap<IngressUsage> totals) {
        if (Wire.getType(reply) == Wire.MULTIPART_REPLY && totals.size() <= TableRead.MAX_ITEM_COUNT) {
            for (MeterStatistics statistics = new MeterStatistics(reply); statistics.moveToNext(); ) {
                totals.put(statistics.getMeterId(), IngressUsage.readTotal(statistics));
            }
        }
    }

    void cancelRequest() {
        xid = SwitchSession.NO_XID;
        totalsByMeterId = Long2ObjectMaps.emptyMap();
    }
}
