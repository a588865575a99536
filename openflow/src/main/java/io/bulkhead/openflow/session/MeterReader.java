package io.bulkhead.openflow.session;

import io.bulkhead.openflow.pipeline.ChangeSet;
import io.bulkhead.openflow.pipeline.ChangeSet.MeteredRule;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;

/** Reads the counters of the meters that a change set measures, before and after its messages. */
final class MeterReader {
    /** Bounds the memory for a switch that ignores these requests. */
    private static final int MAX_READ_COUNT = 16_384;

    private final Long2ObjectMap<Consumer<MeterStatistics>> receiversByXid = new Long2ObjectOpenHashMap<>();

    /** {@code messages} are those of {@code changes}. */
    void sendChanges(SwitchSession session, ChangeSet changes, List<byte[]> messages) {
        List<MeteredRule> measuredRules = changes.selectMeasuredRules();
        measuredRules.forEach(rule -> requestReading(session, rule, true));
        session.sendAll(messages);
        measuredRules.forEach(rule -> requestReading(session, rule, false));
    }

    void requestReading(SwitchSession session, MeteredRule rule, boolean precedesChange) {
        if (receiversByXid.size() < MAX_READ_COUNT) {
            receiversByXid.put(
                    session.sendRequest(Requests.createCounterRead(rule.getMeterId())),
                    rule.startReading(precedesChange));
        }
    }

    /** Returns whether {@code message} answers one of this object's requests. A failed read is only a missing one. */
    boolean handleReply(byte[] message) {
        int type = Wire.getType(message);
        Consumer<MeterStatistics> receiver =
                type == Wire.MULTIPART_REPLY || type == Wire.ERROR ? receiversByXid.remove(Wire.getXid(message)) : null;
        if (receiver != null && type == Wire.MULTIPART_REPLY) {
            MeterStatistics statistics = new MeterStatistics(message);
            if (statistics.moveToNext()) {
                receiver.accept(statistics);
            }
        }
        return receiver != null;
    }

    void cancelRequests() {
        receiversByXid.clear();
    }
}
