package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class LeadershipTransferTest extends GroupFixture {
    @Test
    void surveyReturnsTheAnswerOfEachFollower() throws Exception {
        group.startAll();
        TestReplica leader = group.awaitLeader();
        Map<String, Integer> scores = new ConcurrentHashMap<>();

        TestGroup.waitUntil(() -> {
            leader.getReplica()
                    .sendSurvey(
                            new Survey(leader.getStatus().term(), 1, 41),
                            (id, score) -> scores.merge(id, score, Math::max));
            return List.copyOf(scores.values()).equals(List.of(42, 42));
        });

        assertThat(scores).doesNotContainKey(leader.getConfig().replicaId());
    }

    @Test
    void theNamedFollowerLeadsNextWithAllValues() throws Exception {
        group.close();
        group = new TestGroup(directory, 3, Tuning.DEFAULT);
        group.startAll();
        for (int round = 0; round < 6; round++) {
            group.commitValues(5);
            TestReplica leader = group.awaitLeader();
            long term = leader.getStatus().term();
            // An ordinary election would prefer the lowest ID.
            TestReplica successor = group.getOthers(leader).get(1);

            leader.getReplica().transferLeadership(successor.getConfig().replicaId());

            assertThat(group.awaitTermAfter(term).getValues()).isEqualTo(group.getCommittedValues());
            assertThat(group.awaitLeader()).isSameAs(successor);
        }
    }

    @Test
    void formerLeaderDoesNotStandAgainstADistantSuccessor() throws Exception {
        group.close();
        group = new TestGroup(directory, 3, TestGroup.createTuning(Duration.ofSeconds(5)));
        group.startAll();
        // An ordinary election would prefer the lowest ID.
        TestReplica leader = group.get(0);
        TestReplica successor = group.get(2);
        if (!group.awaitLeader().equals(leader)) {
            group.awaitLeader()
                    .getReplica()
                    .transferLeadership(leader.getConfig().replicaId());
            TestGroup.waitUntil(() -> leader.getTerm() != null);
        }
        long term = leader.getStatus().term();
        group.getOthers(leader).forEach(group::awaitCaughtUp);
        group.setDelay(leader, successor, Duration.ofMillis(20));
        group.getOthers(successor).forEach(voter -> group.setDelay(successor, voter, Duration.ofMillis(400)));

        leader.getReplica().transferLeadership(successor.getConfig().replicaId());

        assertThat(group.awaitTermAfter(term).log().getTerm()).isEqualTo(term + 1);
        assertThat(group.awaitLeader()).isSameAs(successor);
    }

    @Test
    void transferToAStoppedFollowerEndsInAnOrdinaryElection() throws Exception {
        group.startAll();
        group.commitValues(5);
        TestReplica leader = group.awaitLeader();
        long term = leader.getStatus().term();
        TestReplica successor = group.getOthers(leader).get(0);
        successor.stop();

        leader.getReplica().transferLeadership(successor.getConfig().replicaId());

        assertThat(group.awaitTermAfter(term).getValues()).isEqualTo(group.getCommittedValues());
    }
}
