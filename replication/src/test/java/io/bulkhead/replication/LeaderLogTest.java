package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.bulkhead.replication.TestReplica.Term;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderLogTest extends GroupFixture {
    @Test
    void nextLeaderSeesPutsAndDeletes() throws Exception {
        group.startAll();
        Term term = group.awaitTermAfter(0);
        assertThat(term.getValues()).isEmpty();
        term.commit(List.of(put(1, "a"), put(2, "b"), put(-3, ""), new Write(255, 1, StringValue.of("other"))));
        term.commit(List.of(new Write(0, 2, null), put(1, "c")));
        term.commit(List.of());
        assertThat(term.getValues()).as("the contents are a copy").isEmpty();

        group.awaitLeader().stop();

        Term nextTerm = group.awaitTermAfter(term.log().getTerm());
        assertThat(nextTerm.getValues()).isEqualTo(Map.of(1L, "c", -3L, ""));
        assertThat(nextTerm.contents().getTable(255)).hasSize(1);
    }

    @Test
    void mergesAppendsAndCommitsThemInOrder() throws Exception {
        group.startAll();
        Term term = group.awaitTermAfter(0);
        List<Integer> order = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            int index = i;
            term.log().append(List.of(put(0, "value " + i)), () -> order.add(index));
        }
        term.commit(List.of());

        assertThat(order).isEqualTo(IntStream.range(0, 20_000).boxed().toList());
        assertThat(group.awaitLeader().getStatus().appliedIndex()).isLessThan(5_000);
        group.awaitLeader().getReplica().stepDown();
        assertThat(group.awaitTermAfter(term.log().getTerm()).getValues()).isEqualTo(Map.of(0L, "value 19999"));
    }

    @Test
    void contentsIncludeEveryAcknowledgedAppend() throws Exception {
        group.startAll();
        Replica leader = group.awaitLeader().getReplica();
        for (int count = 1; count <= 200; count++) {
            group.awaitTermAfter(0).commit(List.of(put(count, "")));
            assertThat(leader.readContents().getTable(0)).hasSize(count);
        }
    }

    @Test
    void commitsAnAppendLargerThanAnEntry() throws Exception {
        group.startAll();
        Term term = group.awaitTermAfter(0);
        String value = "v".repeat(3 * EntryCodec.MAX_PAYLOAD_BYTES);
        term.commit(LongStream.range(0, 3).mapToObj(key -> put(key, value)).toList());

        group.awaitLeader().stop();

        assertThat(group.awaitTermAfter(term.log().getTerm()).getValues().values())
                .hasSize(3)
                .allMatch(value::equals);
    }

    @Test
    void isolatedLeaderAcknowledgesNothingAndLosesItsAppends() throws Exception {
        group.startAll();
        group.commitValues(1);
        TestReplica oldLeader = group.awaitLeader();
        Term oldTerm = group.awaitTermAfter(0);

        group.setIsolated(oldLeader, true);
        CompletableFuture<Boolean> write = oldTerm.append(List.of(put(1000, "stale")));
        CompletableFuture<Boolean> confirmation = oldTerm.append(List.of());
        group.awaitTermAfter(oldTerm.log().getTerm());
        group.commitValues(5);
        waitUntil(() -> oldLeader.getTerm() == null);
        group.setIsolated(oldLeader, false);

        group.assertHoldsAllValues(oldLeader);
        assertThat(write).isNotDone();
        assertThat(confirmation).isNotDone();
    }

    @Test
    void logOfAnEndedTermWritesNothingInALaterTerm() throws Exception {
        group.startAll();
        Term oldTerm = group.awaitTermAfter(0);
        group.awaitLeader().getReplica().stepDown();
        group.awaitTermAfter(oldTerm.log().getTerm());

        CompletableFuture<Boolean> write = oldTerm.append(List.of(put(1000, "stale")));
        group.commitValues(1);

        group.assertHoldsAllValues(group.awaitLeader());
        assertThat(write).isNotDone();
    }

    @Test
    void commitsThroughEitherFollowerWithoutWaitingForAHeartbeat() throws Exception {
        Duration hour = Duration.ofHours(1);
        group.close();
        group = new TestGroup(
                directory, 3, new Tuning(hour, hour, Tuning.MAX_RATIS_TIMEOUT, Duration.ZERO, 1 << 20, 0, 1 << 20));
        group.startAll();
        group.commitValues(5);

        for (TestReplica follower : group.getOthers(group.awaitLeader())) {
            group.setIsolated(follower, true);
            group.commitValues(5);
            group.setIsolated(follower, false);
        }

        assertThat(group.awaitLeader().getReplica().readContents().getTable(0)).hasSize(15);
    }

    @Test
    void returningFollowerDoesNotDeposeTheLeader() throws Exception {
        group.startAll();
        long term = group.awaitTermAfter(0).log().getTerm();
        TestReplica follower = group.getOthers(group.awaitLeader()).get(0);

        group.setIsolated(follower, true);
        waitUntil(() -> follower.getStatus().leaderId() == null);
        group.commitValues(3);
        group.setIsolated(follower, false);
        group.awaitCaughtUp(follower);

        assertThat(follower.getStatus().term()).isEqualTo(term);
    }

    @Test
    void reportsABacklogWithoutAMajority() throws Exception {
        group.startAll();
        TestReplica leader = group.awaitLeader();
        assertThat(leader.getStatus().backlogged()).isFalse();
        List<Write> writes = Collections.nCopies(500_000, put(1, ""));

        group.setIsolated(leader, true);
        group.awaitTermAfter(0).log().append(writes, () -> {});

        assertThat(leader.getStatus().backlogged()).isTrue();
    }

    @Test
    void diskUseStaysBounded() throws Exception {
        group.startAll();
        Term term = group.awaitTermAfter(0);
        for (int i = 0; i < 500; i++) {
            term.commit(List.of(put(i % 4, "x".repeat(8_000))));
        }
        group.stopAll();

        for (TestReplica replica : group.getReplicas()) {
            long byteCount = 0;
            for (Path file : replica.findFiles("")) {
                byteCount += Files.size(file);
            }
            assertThat(byteCount).as("of 4 MB written").isLessThan(1_000_000);
            assertThat(replica.findFiles("snapshot")).hasSize(1);
        }
    }
}
