package io.bulkhead.openflow.session;

import io.bulkhead.openflow.pipeline.ChangeSet;
import io.bulkhead.openflow.pipeline.ChangeSet.MeteredRule;
import io.bulkhead.openflow.pipeline.CounterOffset.Reading;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads the counters of the meters that a change set measures, directly before and after their modifications. */
final class MeterReader {
    /** The reads and their barriers, in the order of sending. */
    private final Long2ObjectLinkedOpenHashMap<Consumer<MeterStatistics>> receiversByXid =
            new Long2ObjectLinkedOpenHashMap<>();

    private final BooleanSupplier hasLiveCounters;

    /** The switch has been seen to restart a counter. An unread restart can look like loss, so each modification is read. */
    private boolean restartsCounters;

    MeterReader(BooleanSupplier hasLiveCounters) {
        this.hasLiveCounters = hasLiveCounters;
    }

    /** {@code messages} are those of {@code changes}. */
    void sendChanges(SwitchSession session, ChangeSet changes, List<byte[]> messages) {
        if (changes.getModifiedRules().isEmpty()) {
            session.sendAll(messages);
            return;
        }
        Long2ObjectMap<MeteredRule> measuredRulesById = new Long2ObjectOpenHashMap<>();
        (restartsCounters ? changes.getModifiedRules() : changes.selectMeasuredRules())
                .forEach(rule -> measuredRulesById.put(rule.getMeterId(), rule));
        for (MeteredRule rule : changes.getModifiedRules()) {
            // A cached count lacks the latest packets before the modification.
            if (!measuredRulesById.containsKey(rule.getMeterId()) || !hasLiveCounters.getAsBoolean()) {
                rule.getCounterOffset().resetOffset();
            }
        }
        int sentCount = 0;
        for (int index = 0; index < messages.size() && !measuredRulesById.isEmpty(); index++) {
            byte[] message = messages.get(index);
            MeteredRule rule = Wire.getType(message) == Wire.METER_MOD
                    ? measuredRulesById.remove(MeterMods.getMeterId(message))
                    : null;
            if (rule != null) {
                session.sendAll(messages.subList(sentCount, index));
                sendModification(session, rule, message);
                sentCount = index + 1;
            }
        }
        session.sendAll(messages.subList(sentCount, messages.size()));
    }

    private void sendModification(SwitchSession session, MeteredRule rule, byte[] modification) {
        BiConsumer<Reading, Reading> offsetReceiver =
                hasLiveCounters.getAsBoolean() ? rule.getCounterOffset().startModification() : (before, after) -> {};
        List<Reading> readings = new ArrayList<>(2);
        Consumer<MeterStatistics> collector = statistics -> {
            readings.add(new Reading(statistics));
            if (readings.size() == 2) {
                restartsCounters |=
                        readings.get(1).packetCount() < readings.get(0).packetCount();
                offsetReceiver.accept(readings.get(0), readings.get(1));
            }
        };
        sendRead(session, rule, rule.startReading(true).andThen(collector));
        sendBarrier(session);
        session.sendAll(List.of(modification));
        sendBarrier(session);
        sendRead(session, rule, rule.startReading(false).andThen(collector));
    }

    void requestReading(SwitchSession session, MeteredRule rule) {
        sendRead(session, rule, rule.startReading(false));
        sendBarrier(session);
    }

    /** A switch may reorder the messages between two barriers. */
    private void sendBarrier(SwitchSession session) {
        receiversByXid.put(session.sendRequest(Requests.BARRIER), statistics -> {});
    }

    private void sendRead(SwitchSession session, MeteredRule rule, Consumer<MeterStatistics> receiver) {
        receiversByXid.put(session.sendRequest(Requests.createCounterRead(rule.getMeterId())), receiver);
    }

    /** Returns whether {@code message} answers one of this object's requests. A failed read is only a missing one. */
    boolean handleReply(byte[] message) {
        int type = Wire.getType(message);
        if (type == Wire.BARRIER_REPLY && receiversByXid.containsKey(Wire.getXid(message))) {
            // The switch has ignored the earlier reads that are still open.
            while (receiversByXid.containsKey(Wire.getXid(message))) {
                receiversByXid.removeFirst();
            }
            return true;
        }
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
