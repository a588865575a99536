package io.bulkhead.controller.parent.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.SequenceGaps;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
    private static final class Subscriber implements Connection<LeaderMessage> {
        final List<FlowFeed> feeds = new ArrayList<>();
        int remainingMessageCount = Integer.MAX_VALUE;

        @Override
        public void send(LeaderMessage message) {
            feeds.add(message.getFeed());
            remainingMessageCount--;
        }

        @Override
        public boolean isWritable() {
            return remainingMessageCount > 0;
        }

        @Override
        public void close(String reason) {
            throw new AssertionError(reason);
        }

        List<Long> getSequences() {
            return feeds.stream()
                    .flatMap(feed -> feed.getFlowsList().stream())
                    .map(FlowRecord::getSequence)
                    .toList();
        }
    }

    private final ChangeFeed feed = new ChangeFeed(0, SequenceGaps.getDefaultInstance(), ChangeFeedTest::runAtOnce);
    private final Subscriber subscriber = new Subscriber();

    private static FlowRecord createRecord(String id, long sequence, FlowState state) {
        return FlowRecord.newBuilder()
                .setSpec(FlowSpec.newBuilder().setId(id))
                .setSequence(sequence)
                .setState(state)
                .build();
    }

    private static void runAtOnce(Runnable task, Runnable onDone) {
        task.run();
        onDone.run();
    }

    @Test
    void subscriptionResumesAfterItsSequence() {
        feed.append(List.of(createRecord("a", 1, FlowState.PENDING), createRecord("b", 2, FlowState.PENDING)), 0);
        feed.subscribe(subscriber, 1);
        feed.sendChanges();
        assertThat(subscriber.getSequences()).containsExactly(2L);
        assertThat(subscriber.feeds.get(0).getReset()).isFalse();
    }

    @Test
    void subscriberAtASequenceOfALostLogIsReset() {
        SequenceGaps gaps = SequenceGaps.newBuilder()
                .addGaps(SequenceGaps.Gap.newBuilder().setStart(1).setEnd(100))
                .build();
        ChangeFeed continued = new ChangeFeed(100, gaps, ChangeFeedTest::runAtOnce);
        continued.append(
                List.of(createRecord("a", 1, FlowState.PENDING), createRecord("b", 101, FlowState.PENDING)), 0);
        for (long sequence : List.of(1L, 2L, 99L, 100L)) {
            continued.subscribe(subscriber, sequence);
            continued.sendChanges();
        }
        assertThat(subscriber.feeds).map(FlowFeed::getReset).containsExactly(false, true, true, false);
        assertThat(subscriber.feeds).map(FlowFeed::getGaps).containsOnly(gaps);
    }

    @Test
    void subscriberThatMissedAPurgedDeleteIsReset() {
        feed.append(List.of(createRecord("a", 1, FlowState.INSTALLED), createRecord("b", 3, FlowState.INSTALLED)), 2);
        feed.subscribe(subscriber, 1);
        feed.sendChanges();
        assertThat(subscriber.feeds.get(0).getReset()).isTrue();
        assertThat(subscriber.getSequences()).containsExactly(1L, 3L);
    }

    @Test
    void purgeWithoutAnotherChangeIsSentOnce() {
        feed.append(List.of(createRecord("a", 1, FlowState.DELETED)), 0);
        feed.subscribe(subscriber, 0);
        feed.sendChanges();

        feed.append(List.of(), 1);
        feed.sendChanges();
        feed.sendChanges();

        assertThat(subscriber.feeds).map(FlowFeed::getPurgedSequence).containsExactly(0L, 1L);
        assertThat(subscriber.feeds).map(FlowFeed::getReset).containsExactly(true, false);
    }

    @Test
    void firstCopyHasNoRecordOfPurgedFlow() {
        feed.append(List.of(createRecord("purged", 1, FlowState.INSTALLED)), 0);
        feed.append(createRecords(2, 5_000), 0);
        feed.append(List.of(createRecord("purged", 5_001, FlowState.DELETED)), 5_001);
        feed.subscribe(subscriber, 0);
        sendOneMessage();

        feed.append(createRecords(5_002, 40_000), 5_001);
        for (int count = 0; count < 25; count++) {
            sendOneMessage();
        }

        assertThat(subscriber.getSequences().stream()
                        .filter(sequence -> sequence == 1 || sequence == 5_001)
                        .toList())
                .isNotEqualTo(List.of(1L));
    }

    @Test
    void firstCopyIsResetOnlyByPurgeOfLaterDelete() {
        feed.append(createRecords(1, 9_000), 0);
        feed.append(List.of(createRecord("earlier", 9_001, FlowState.DELETED)), 0);
        feed.subscribe(subscriber, 0);
        sendOneMessage();

        feed.append(List.of(createRecord("flow-1", 9_002, FlowState.DELETED)), 9_001);
        sendOneMessage();
        feed.append(List.of(), 9_002);
        sendOneMessage();

        assertThat(subscriber.feeds).map(FlowFeed::getReset).containsExactly(true, false, true);
    }

    @Test
    void oneStepFillsTheWindowOfASubscriberThatIsFarBehind() {
        feed.append(createRecords(1, 30_000), 0);
        feed.subscribe(subscriber, 1);
        subscriber.remainingMessageCount = 8;

        assertThat(feed.sendChanges()).isFalse();

        assertThat(subscriber.getSequences()).hasSize(16_000);
    }

    private void sendOneMessage() {
        subscriber.remainingMessageCount = 1;
        feed.sendChanges();
    }

    private static List<FlowRecord> createRecords(long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> createRecord("flow-" + sequence, sequence, FlowState.INSTALLED))
                .toList();
    }

    @Test
    void changesDuringACompactionAreKept() {
        List<Runnable> tasks = new ArrayList<>();
        ChangeFeed compacting = new ChangeFeed(
                1, SequenceGaps.getDefaultInstance(), (task, onDone) -> tasks.addAll(List.of(task, onDone)));
        compacting.append(
                LongStream.rangeClosed(2, 50_000)
                        .mapToObj(sequence -> createRecord("flow-" + sequence % 2, sequence, FlowState.PENDING))
                        .toList(),
                0);
        compacting.sendChanges();
        compacting.append(List.of(createRecord("flow-2", 50_001, FlowState.PENDING)), 0);
        compacting.sendChanges();
        assertThat(tasks).hasSize(2);

        tasks.forEach(Runnable::run);
        compacting.subscribe(subscriber, 1);
        compacting.sendChanges();

        assertThat(subscriber.getSequences()).containsExactly(49_999L, 50_000L, 50_001L);
    }

    @Test
    void slowSubscriberGetsOnlyTheLatestRecordOfEachFlow() {
        feed.subscribe(subscriber, 0);
        subscriber.remainingMessageCount = 0;
        feed.append(
                LongStream.rangeClosed(1, 50_000)
                        .mapToObj(sequence -> createRecord("flow-" + sequence % 2, sequence, FlowState.PENDING))
                        .toList(),
                0);
        feed.sendChanges();
        assertThat(subscriber.feeds).isEmpty();
        subscriber.remainingMessageCount = Integer.MAX_VALUE;
        feed.sendChanges();
        assertThat(subscriber.getSequences()).containsExactly(49_999L, 50_000L);
    }
}
