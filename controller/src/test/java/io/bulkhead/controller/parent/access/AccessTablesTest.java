package io.bulkhead.controller.parent.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.FlowHistoryChanges;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.StoredReply;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table stays within its limit, and a new leader continues from what the previous one wrote. */
class AccessTablesTest {
    private static final long MIN_REPLY_BYTES = 8 << 20;

    private static final String LONG_TEXT = "x".repeat(100_000);

    private final Map<Integer, Long2ObjectMap<ByteString>> tables = new HashMap<>();
    private final StoreContents store =
            table -> tables.computeIfAbsent(table, unused -> new Long2ObjectOpenHashMap<>());

    private long timeNs;

    @Test
    void revocationSurvivesFailover() {
        TokenRecord token = TokenRecord.newBuilder().setName("alice").build();
        TokenTable first = new TokenTable(store, this::applyWrite);
        first.putToken(token);
        first.putToken(token.toBuilder().setRevoked(true).build());

        TokenTable second = new TokenTable(store, this::applyWrite);
        second.putToken(token.toBuilder().setName("bob").build());

        assertThat(second.putToken(token).getCode()).isEqualTo(Outcome.Code.ALREADY_EXISTS);
        assertThat(new TokenTable(store, this::applyWrite).isRevokedOrSuspended("alice"))
                .isTrue();
    }

    @Test
    void keepsEveryReplyForRetentionTimeAndRefusesBatchesFirst() {
        LeaderMessage reply = LeaderMessage.newBuilder()
                .setOutcome(Outcome.newBuilder().setDetail(LONG_TEXT))
                .build();
        GatewayMessage.Builder request = GatewayMessage.newBuilder();
        request.getSubmitBuilder().addChangesBuilder();
        GatewayMessage single = request.build();
        request.getSubmitBuilder().addChangesBuilder();
        GatewayMessage batch = request.build();
        ReplyCache first = createReplyCache();
        long lastKey = 0;
        while (first.hasCapacityFor(batch)) {
            first.addReply(createCaller(--lastKey), reply);
            first.evictExpiredReplies();
        }
        assertThat(first.hasCapacityFor(single)).isTrue();
        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(ReplyCache.MAX_BATCH_BYTES + LONG_TEXT.length());

        timeNs += Duration.ofDays(1).toNanos();
        ReplyCache second = createReplyCache();
        timeNs += ReplyCache.RETENTION_MS * 1_000_000;
        second.evictExpiredReplies();
        assertThat(second.findReply(createCaller(-1))).isEqualTo(reply);
        assertThat(second.hasCapacityFor(batch)).isFalse();

        timeNs += 1_000_000;
        second.evictExpiredReplies();
        assertThat(second.hasCapacityFor(batch)).isTrue();
        assertThat(second.findReply(createCaller(-1))).isNull();
        assertThat(second.findReply(createCaller(lastKey + 80))).isEqualTo(reply);
        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(MIN_REPLY_BYTES);
    }

    @Test
    void tokenThatFillsItsShareOfTheRepliesBlocksNoOther() {
        LeaderMessage reply = LeaderMessage.newBuilder()
                .setOutcome(Outcome.newBuilder().setDetail(LONG_TEXT))
                .build();
        GatewayMessage.Builder request = GatewayMessage.newBuilder();
        request.getCallerBuilder().setName("flooding");
        ReplyCache first = createReplyCache();
        for (long key = 1; first.hasCapacityFor(request.build()); key++) {
            first.addReply(request.getCallerBuilder().setIdempotencyKey(key).build(), reply);
        }

        ReplyCache second = createReplyCache();

        request.getSubmitBuilder().addChangesBuilder();
        request.getSubmitBuilder().addChangesBuilder();
        assertThat(second.hasCapacityFor(request.build())).isFalse();
        request.getCallerBuilder().setName("other");
        assertThat(second.hasCapacityFor(request.build())).isTrue();
        assertThat(second.listConditions()).extracting(Alarm::getSubject).containsExactly("flooding");
    }

    @Test
    void storesSimilarRejectionsInFewBytes() {
        LeaderMessage.Builder builder = LeaderMessage.newBuilder();
        for (long revision = 1_800_000_000_000_000L; revision < 1_800_000_000_002_000L; revision++) {
            builder.getSubmitReplyBuilder()
                    .addOutcomesBuilder()
                    .setCode(Outcome.Code.REVISION_MISMATCH)
                    .setField("revision")
                    .setValue(Long.toString(revision - 5_000))
                    .setDetail("the flow is at revision " + revision);
        }
        for (String text : List.of("aa", "aaa", "a", "", "\u00e4", "\u00f6", "a\u00f6a")) {
            builder.getSubmitReplyBuilder()
                    .addOutcomesBuilder()
                    .setCode(Outcome.Code.INVALID)
                    .setValue(text);
        }

        createReplyCache().addReply(createCaller(1), builder.build());

        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(2_000 * 14);
        assertThat(createReplyCache().findReply(createCaller(1))).isEqualTo(builder.build());
    }

    @Test
    void storesOnlyTheDetailOfARejectionThatRepeatsTheOtherFields() {
        LeaderMessage.Builder builder = LeaderMessage.newBuilder();
        for (int index = 0; index < 2_000; index++) {
            builder.getSubmitReplyBuilder()
                    .addOutcomesBuilder()
                    .setCode(Outcome.Code.REVISION_MISMATCH)
                    .setField("revision")
                    .setValue(index < 1_000 ? "1" : "2")
                    .setDetail("the flow is at revision " + (1_800_000_000_000_000L + index));
        }

        createReplyCache().addReply(createCaller(1), builder.build());

        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(2_000 * 8);
        assertThat(createReplyCache().findReply(createCaller(1))).isEqualTo(builder.build());
    }

    @Test
    void readsTheRejectionsThatAnEarlierReleaseStored() {
        LeaderMessage.Builder reply = LeaderMessage.newBuilder();
        reply.getSubmitReplyBuilder().addOutcomesBuilder().setCode(Outcome.Code.NOT_FOUND);
        applyWrite(AccessTable.REPLIES.createWrite(
                1,
                StoredReply.newBuilder()
                        .setReply(reply.build().toByteString())
                        .addOutcomeCodes(1)
                        .build()));

        assertThat(createReplyCache().findReply(createCaller(1))).isEqualTo(reply.build());
    }

    @Test
    void storesBatchReplyInOneBytePerChangeAndReadsUnencodedOne() {
        LeaderMessage.Builder builder = LeaderMessage.newBuilder();
        for (int index = 0; index < 2_500; index++) {
            builder.getSubmitReplyBuilder().addOutcomesBuilder().setRevision(1_000_000 + index - 3 * (index % 2));
            builder.getSubmitReplyBuilder()
                    .addOutcomesBuilder()
                    .setCode(Outcome.Code.FLOW_LIMIT)
                    .setDetail("domain " + index % 3);
        }
        LeaderMessage reply = builder.build();
        createReplyCache().addReply(createCaller(1), reply);
        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(5_100);
        applyWrite(AccessTable.REPLIES.createWrite(
                2, StoredReply.newBuilder().setReply(reply.toByteString()).build()));

        assertThat(createReplyCache().findReply(createCaller(1))).isEqualTo(reply);
        assertThat(createReplyCache().findReply(createCaller(2))).isEqualTo(reply);
    }

    @Test
    void auditLogRaisesAnAlarmBeforeItDropsAnUnarchivedEntry() {
        AuditRecord change = AuditRecord.newBuilder()
                .addItems(AuditItem.newBuilder().setDetail(LONG_TEXT))
                .build();
        AuditLog first = new AuditLog(store, this::applyWrite, 1 << 20);
        long count = 0;
        for (; first.listConditions().isEmpty(); count++) {
            first.appendChange(change);
        }
        assertThat(AccessTable.AUDIT_CHANGES.getEntries(store)).hasSize((int) count);

        AuditLog second = new AuditLog(store, this::applyWrite, 1 << 20);
        assertThat(second.markArchived(count + 1).getCode()).isEqualTo(Outcome.Code.INVALID);
        assertThat(second.listConditions()).hasSize(1);
        second.markArchived(count);

        assertThat(second.listConditions()).isEmpty();
        assertThat(new AuditLog(store, this::applyWrite, 1 << 20).listConditions())
                .isEmpty();
    }

    @Test
    void failedLoginsEvictNoChangeFromAuditLog() {
        AuditItem item = AuditItem.newBuilder().setDetail(LONG_TEXT).build();
        AuditRecord change =
                AuditRecord.newBuilder().addItems(item).addItems(item).build();
        new AuditLog(store, this::applyWrite, 32 << 20).appendChange(change);
        AuditLog second = new AuditLog(store, this::applyWrite, 32 << 20);
        for (int count = 0; count < 400; count++) {
            second.appendFailure(AuditRecord.newBuilder().addItems(item).build());
        }

        AuditLog third = new AuditLog(store, this::applyWrite, 32 << 20);

        assertThat(third.readPage(Long.MAX_VALUE).getEntriesList())
                .extracting(AuditPage.Entry::getSequence)
                .startsWith(402L, 401L);
        assertThat(third.readPage(300).getEntriesList())
                .extracting(AuditPage.Entry::getRecord)
                .containsExactly(change.toByteString());
        assertThat(countBytes(AccessTable.AUDIT_FAILURES)).isLessThan(AuditLog.MAX_FAILURE_BYTES);
    }

    @Test
    void acknowledgedAlarmOutlivesFailoverAndEvictionOfClearedOnes() {
        Alarm lasting = Alarm.newBuilder().setKind("link_down").setSubject("l1").build();
        Alarm flapping = lasting.toBuilder().setSubject("l2").build();
        AlarmLog first = new AlarmLog(store, this::applyWrite);
        first.raiseAlarms(List.of(lasting), 1);
        first.acknowledgeAlarm(1, "alice", 5);
        AlarmLog second = new AlarmLog(store, this::applyWrite);
        for (int count = 0; count < 2 * AlarmLog.MAX_CLEARED_COUNT; count++) {
            second.raiseAlarms(List.of(lasting, flapping), 9);
            second.clearAlarms(List.of(lasting), 10);
        }

        List<AlarmRecord> alarms =
                new AlarmLog(store, this::applyWrite).getAlarms().getAlarmsList();

        assertThat(alarms).hasSize(AlarmLog.MAX_CLEARED_COUNT + 1);
        assertThat(alarms)
                .filteredOn(alarm -> alarm.getClearedAtMs() == 0)
                .extracting(AlarmRecord::getAcknowledgedBy)
                .containsExactly("alice");
    }

    @Test
    void acknowledgementCoversNoOtherElementAfterFailover() {
        Alarm.Builder cuts = Alarm.newBuilder().setKind("interior_link_down").setElementCount(2);
        AlarmLog first = new AlarmLog(store, this::applyWrite);
        first.raiseAlarms(List.of(cuts.build()), 1);
        first.acknowledgeAlarm(1, "alice", 2);
        first.raiseAlarms(List.of(cuts.addElementKeys(7).addElementKeys(8).build()), 3);
        assertThat(first.getAlarms().getAlarmsCount())
                .as("after a record without keys gets them")
                .isOne();

        AlarmLog second = new AlarmLog(store, this::applyWrite);
        second.raiseAlarms(
                List.of(cuts.setElementCount(1)
                        .clearElementKeys()
                        .addElementKeys(9)
                        .build()),
                4);

        assertThat(second.getAlarms().getAlarmsList())
                .map(AlarmRecord::getAcknowledgedBy)
                .containsExactly("", "alice");
    }

    @Test
    void acknowledgementCoversRepairsButNoNewFault() {
        Alarm.Builder cuts = Alarm.newBuilder().setKind("interior_link_down");
        AlarmLog first = new AlarmLog(store, this::applyWrite);
        first.raiseAlarms(List.of(cuts.setElementCount(2).build()), 1);
        first.acknowledgeAlarm(1, "alice", 2);
        first.raiseAlarms(List.of(cuts.setElementCount(1).build()), 3);
        AlarmLog second = new AlarmLog(store, this::applyWrite);
        second.raiseAlarms(List.of(cuts.setRaisedAtMs(4).build()), 4);
        assertThat(second.getAlarms().getAlarmsCount()).isOne();

        second.raiseAlarms(List.of(cuts.setElementCount(2).build()), 5);
        second.acknowledgeAlarm(2, "bob", 6);
        second.raiseAlarms(List.of(cuts.setRaisedAtMs(7).build()), 7);

        assertThat(second.getAlarms().getAlarmsList())
                .map(alarm -> alarm.getAcknowledgedBy() + " " + alarm.getClearedAtMs())
                .containsExactly(" 0", "bob 7", "alice 5");
    }

    @Test
    void historyOfABusyLeaderSurvivesItsFailure() {
        FlowRecord.Builder flow = FlowRecord.newBuilder();
        flow.getSpecBuilder().setId("f1");
        FlowHistories first = new FlowHistories(store, this::applyWrite);
        for (int revision = 1; revision <= 3; revision++) {
            first.addChange(flow.setRevision(revision).build(), 0);
            first.writeQueuedChanges(revision > 1);
        }

        FlowHistories second = new FlowHistories(store, this::applyWrite);
        second.addChange(flow.setRevision(4).build(), 0);
        second.writeQueuedChanges(true);
        new FlowHistories(store, this::applyWrite).writeQueuedChanges(false);

        assertThat(new FlowHistories(store, this::applyWrite).getHistory("f1").getEntriesList())
                .extracting(FlowHistory.Entry::getRevision)
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void historyIsWrittenOnlyWhenIdleAndKeepsLatestEntries() {
        FlowRecord.Builder flow =
                FlowRecord.newBuilder().setSpec(FlowSpec.newBuilder().setId("f1"));
        FlowHistories first = new FlowHistories(store, this::applyWrite);
        for (int revision = 1; revision <= 20; revision++) {
            first.addChange(flow.setRevision(revision).build(), 0);
        }
        first.writeQueuedChanges(true);
        FlowHistory queued = first.getHistory("f1");
        assertThat(countBytes(AccessTable.HISTORIES)).isZero();
        assertThat(queued.getEntriesList())
                .extracting(FlowHistory.Entry::getRevision)
                .hasSize(FlowHistories.MAX_ENTRY_COUNT)
                .endsWith(19L, 20L);

        first.writeQueuedChanges(false);
        FlowHistories second = new FlowHistories(store, this::applyWrite);
        assertThat(second.getHistory("f1")).isEqualTo(queued);

        second.removeHistory(flow.build());
        second.writeQueuedChanges(false);
        assertThat(AccessTable.HISTORIES.getEntries(store)).isEmpty();
    }

    @Test
    void historyOfAStreamOutlastsItsReceiversAndEndsWithItsLastDelete() {
        FlowHistories histories = new FlowHistories(store, this::applyWrite);
        FlowRecord omitted = createReceiver("e1", "e2", 2);
        FlowRecord deleted = createReceiver("e2", "e2", 3);
        FlowRecord successor = createReceiver("e3", "e3", 4);
        List.of(createReceiver("e1", "e1", 1), omitted, deleted, successor)
                .forEach(flow -> histories.addChange(flow, 0));

        histories.removeHistory(omitted);
        histories.removeHistory(deleted);
        histories.writeQueuedChanges(false);
        assertThat(histories.getHistory("s").getEntriesList())
                .extracting(entry -> entry.getDestination() + " " + entry.getRevision())
                .containsExactly("e1 1", "e1 2", "e2 3", "e3 4");

        histories.removeHistory(successor);
        histories.writeQueuedChanges(false);
        assertThat(AccessTable.HISTORIES.getEntries(store)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesOfPresentReceiversDisplaceNoEntryOfFormerOnes(boolean isBusy) {
        FlowHistories histories = new FlowHistories(store, this::applyWrite);
        for (int index = 0; index < 16; index++) {
            histories.addChange(createReceiver("e" + index, "e" + index, 1), 0);
            FlowRecord omitted = createReceiver("e" + index, "last", 2).toBuilder()
                    .setState(FlowState.DELETED)
                    .build();
            histories.addChange(omitted, 0);
            histories.removeHistory(omitted);
        }
        IntStream.range(2, 30).forEach(revision -> histories.addChange(createReceiver("last", "last", revision), 0));
        histories.writeQueuedChanges(isBusy);

        assertThat(histories.getHistory("s").getEntriesList())
                .hasSize(2 * 16 + FlowHistories.MAX_ENTRY_COUNT)
                .isSortedAccordingTo(Comparator.comparingLong(FlowHistory.Entry::getRevision));

        histories.removeHistory(createReceiver("last", "last", 29));
        histories.writeQueuedChanges(false);
        assertThat(AccessTable.HISTORIES.getEntries(store)).isEmpty();
    }

    private static FlowRecord createReceiver(String receiver, String requestedReceiver, long revision) {
        return FlowRecord.newBuilder()
                .setRevision(revision)
                .setSpec(FlowSpec.newBuilder()
                        .setId("s/" + receiver)
                        .setDestination(receiver)
                        .addDestinations(requestedReceiver))
                .build();
    }

    @Test
    void smallHeapMergesTheHistoryQueueEarlier() {
        FlowRecord flow = FlowRecord.newBuilder()
                .setSpec(FlowSpec.newBuilder().setId("f1"))
                .build();
        FlowHistories histories = new FlowHistories(store, this::applyWrite);
        histories.scaleLimit(FlowLimits.PARENT.computeMaxFlowCount(512 << 20));
        for (int step = 0; step < 100; step++) {
            IntStream.range(0, 1_000).forEach(unused -> histories.addChange(flow, 0));
            histories.writeQueuedChanges(true);
        }

        assertThat(AccessTable.HISTORY_CHANGES.getEntries(store).values().stream()
                        .mapToInt(bytes -> AccessTable.HISTORY_CHANGES
                                .parseValue(FlowHistoryChanges.parser(), bytes)
                                .getChangesCount())
                        .sum())
                .isBetween(70_000, 80_000);
    }

    /** The largest audit log asks to keep more replies than a batch may find stored. */
    @Test
    void fullReplyCacheOfASmallHeapEvictsWhateverItsMinimum() {
        ReplyCache replies = new ReplyCache(store, this::applyWrite, 64 << 20, () -> timeNs);
        replies.scaleLimit(FlowLimits.PARENT.computeMaxFlowCount(512 << 20));
        LeaderMessage reply = LeaderMessage.newBuilder()
                .setOutcome(Outcome.newBuilder().setDetail(LONG_TEXT))
                .build();
        GatewayMessage.Builder batch = GatewayMessage.newBuilder();
        batch.getSubmitBuilder().addAllChanges(Collections.nCopies(2, FlowChange.getDefaultInstance()));
        for (long key = 1; replies.hasCapacityFor(batch.build()); key++) {
            replies.addReply(createCaller(key), reply);
        }
        assertThat(countBytes(AccessTable.REPLIES)).isLessThan(ReplyCache.MAX_BATCH_BYTES / 3);

        timeNs += 2 * ReplyCache.RETENTION_MS * 1_000_000;
        replies.evictExpiredReplies();
        assertThat(replies.hasCapacityFor(batch.build())).isTrue();
    }

    private ReplyCache createReplyCache() {
        return new ReplyCache(store, this::applyWrite, MIN_REPLY_BYTES, () -> timeNs);
    }

    private void applyWrite(Write write) {
        MessageLite value = write.value();
        if (value == null) {
            store.getTable(write.table()).remove(write.key());
        } else {
            store.getTable(write.table()).put(write.key(), value.toByteString());
        }
    }

    private long countBytes(AccessTable table) {
        return table.getEntries(store).values().stream()
                .mapToLong(ByteString::size)
                .sum();
    }

    private static Caller createCaller(long idempotencyKey) {
        return Caller.newBuilder().setIdempotencyKey(idempotencyKey).build();
    }
}
