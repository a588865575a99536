package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while one replica of three is lost. */
class OrderlyRestartTest extends GroupFixture {
    @BeforeEach
    void startGroupAndLoseOneReplica() throws Exception {
        group.startAll();
        group.commitValues(5);
        group.crash(group.get(2));
    }

    @Test
    void eachSurvivorRestartsWithoutAnOperator() throws Exception {
        for (int round = 0; round < 4; round++) {
            TestReplica replica = group.get(round % 2);

            replica.stop();
            replica.start();

            group.awaitCaughtUp(replica);
            group.commitValues(5);
        }
        long term = group.awaitTermAfter(0).log().getTerm();
        group.awaitLeader().getReplica().stepDown();
        assertThat(group.awaitTermAfter(term).getValues()).isEqualTo(group.getCommittedValues());
    }

    @Test
    void replicaThatStoppedInOrderAndLostItsDiskIsRepairedByTheSurvivor() throws Exception {
        group.awaitCaughtUp(group.get(0));
        group.awaitCaughtUp(group.get(1));
        TestReplica replica = group.get(0);

        replica.stop();
        replica.eraseDisk();
        replica.start();

        group.assertHoldsAllValues(replica);
    }

    /** An empty disk keeps the second process from recovering until the survivor has been elected and has copied its log. */
    @Test
    void orderlyStopDuringARecoveryNeedsNoOperator() throws Exception {
        group.awaitCaughtUp(group.get(0));
        group.awaitCaughtUp(group.get(1));
        TestReplica replica = group.get(0);
        replica.stop();
        replica.eraseDisk();
        replica.start();
        waitUntil(() -> replica.getStatus().term() > 0);

        replica.stop();
        replica.start();

        group.assertHoldsAllValues(replica);
    }

    @Test
    void recordOfAStopServesOnlyTheNextStart() throws Exception {
        TestReplica replica = group.get(0);
        replica.stop();
        replica.copyDiskTo(directory.resolve("old"));
        replica.start();
        group.awaitCaughtUp(replica);

        group.crash(replica);
        replica.replaceDiskWith(directory.resolve("old"));
        replica.start();

        TestGroup.waitUntil(() -> group.get(1).getTerm() == null);
        assertStaysLeaderless();
        assertThat(replica.getStatus().role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
    }

    /** If both peers held the record, the one that missed the second run would vouch for the third. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void peerThatMissedAWholeRunDoesNotVouchForAnOldDisk(int isolatedIndex) throws Exception {
        group.startAll();
        TestReplica replica = group.get(0);
        replica.stop();
        replica.copyDiskTo(directory.resolve("old"));
        group.setIsolated(group.get(isolatedIndex), true);
        TestGroup.waitUntil(() -> group.getReplicas().stream().allMatch(member -> member.getTerm() == null));
        replica.start();
        Thread.sleep(TestGroup.TUNING.electionTimeout().multipliedBy(4).toMillis());
        boolean hasSecondRunVoted = replica.getStatus().role() != ReplicaStatus.Role.RECOVERING;

        group.crash(replica);
        group.crash(group.get(3 - isolatedIndex));
        replica.replaceDiskWith(directory.resolve("old"));
        group.setIsolated(group.get(isolatedIndex), false);
        replica.start();

        if (hasSecondRunVoted) {
            assertStaysLeaderless();
        } else {
            assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
        }
    }

    /** To the survivor this looks like {@link #peerThatMissedAWholeRunDoesNotVouchForAnOldDisk}, in which it must wait. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupWaitsForThePeerThatRecordedAStopUntilItReturnsOrRecoveryIsForced(boolean isForced) throws Exception {
        group.startAll();
        group.commitValues(5);
        TestReplica replica = group.get(0);
        group.setIsolated(group.get(2), true);
        replica.stop();
        group.setIsolated(group.get(2), false);
        group.crash(group.get(1));

        replica.start();

        waitUntil(() -> group.get(2).getTerm() == null);
        assertStaysLeaderless();
        assertThat(replica.getStatus().role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
        if (isForced) {
            new RecoveryMarkers(replica.getDirectory()).forceRecovery(false);
        } else {
            group.get(1).start();
        }
        waitUntil(() -> replica.getStatus().isReady());
        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }

    @Test
    void leaderReportsEachLostReplicaAndIsNotReadyWithoutAQuorum() {
        TestReplica leader = group.awaitLeader();
        TestGroup.waitUntil(() ->
                leader.getStatus().liveReplicaCount() == 2 && leader.getStatus().isReady());

        group.setIsolated(leader, true);

        ReplicaStatus status =
                TestGroup.awaitCondition().until(leader::getStatus, latest -> latest.liveReplicaCount() < 2);
        assertThat(status.isReady()).isFalse();
    }
}
