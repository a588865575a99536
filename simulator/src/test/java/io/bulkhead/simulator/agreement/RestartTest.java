package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.AgreementStatus.Role;
import io.bulkhead.agreement.PeerFault;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.bulkhead.simulator.agreement.ReplicaGroup.DiskFault;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes and lost disks. The group's checker verifies that no committed append is lost. */
class RestartTest {
    private final TestGroup group = new TestGroup(new Scheduler(1, null), ReplicaGroup.NO_LIAR);

    @BeforeEach
    void writeHistory() {
        group.runWithLoad(SECOND_NS);
        group.replicas.copyDisks();
        group.runWithLoad(SECOND_NS);
    }

    @ParameterizedTest
    @EnumSource(DiskFault.class)
    void restartedLeaderBecomesAWitnessThatCountsTowardQuorums(DiskFault disk) {
        group.getProcess(1).getHost().kill();
        assertThat(group.commitInput(1_000)).isLessThan(100);
        group.replicas.restartReplica(1, disk);
        waitForRole(1, Role.WITNESS);

        group.getProcess(2).getHost().kill();
        assertThat(group.commitInput(1_000)).isLessThan(200);
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(1);
    }

    @Test
    void secondRestartStartsAGenerationThatAllExecute() {
        group.replicas.restartReplica(0, DiskFault.EMPTY);
        waitForRole(0, Role.WITNESS);
        group.replicas.restartReplica(3, DiskFault.OLD);
        waitForRole(0, Role.FOLLOWER);
        waitForRole(3, Role.FOLLOWER);

        group.commitInput(200);
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(2);
    }

    @Test
    void pausedReplicaReplaysWhatItMissed() {
        group.getProcess(0).getHost().setPaused(true);
        group.runWithLoad(8 * SECOND_NS);
        group.getProcess(0).getHost().setPaused(false);
        group.getProcess(2).getHost().kill();
        group.commitInput(1_000);

        assertThat(group.getProcess(0).getStatus().role()).isEqualTo(Role.FOLLOWER);
    }

    @Test
    void commitWaitsForOnlyTwoExecutions() {
        group.setLagging(Set.of(0, 3));
        for (int count = 0; count < 50; count++) {
            assertThat(group.commitInput(1_000)).isLessThan(150);
        }

        group.setLagging(Set.of(1, 2));
        group.commitInput(200);
    }

    @Test
    void restartedGroupWaitsForAllReplicas() {
        group.getProcess(3).getHost().kill();
        List.of(0, 1, 2)
                .forEach(index -> group.replicas.restartReplica(index, index == 0 ? DiskFault.OLD : DiskFault.KEPT));
        group.scheduler.runFor(5 * SECOND_NS);
        assertThat(group.getProcess(1).getStatus().role()).isEqualTo(Role.RECOVERING);

        group.replicas.restartReplica(3, DiskFault.KEPT);
        group.retryInputs(2_000);
        assertThat(group.replicas.getProcesses())
                .noneMatch(process -> process.getStatus().role() == Role.WITNESS);
    }

    /** To replica 0, a liar that does not answer looks like a slow honest peer with the only other copy of a commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedReplicaWaitsForAWithheldAnswerUntilTheOperatorActs(boolean replacesPeer) {
        group.replicas.setDropping(3, 0, true);
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.runWithLoad(30 * SECOND_NS);
        assertThat(group.getProcess(0).getStatus().role()).isEqualTo(Role.RECOVERING);
        assertThat(group.getProcess(0).getStatus().peerFaults()).isEqualTo(Map.of(3, PeerFault.UNREACHABLE));
        group.commitInput(1_000);

        if (replacesPeer) {
            group.replicas.setDropping(3, 0, false);
            group.replicas.replaceReplica(3);
        } else {
            group.replicas.forceRecovery(0, Permission.FORCED);
            group.getProcess(3).getHost().kill();
        }

        group.waitUntil(
                "replica 0 is ready",
                15_000,
                () -> group.getProcess(0).getStatus().isReady());
        group.retryInputs(3_000);
    }

    @Test
    void forcedRecoveryDoesWithoutTheLostReplica() {
        group.getProcess(3).getHost().kill();
        group.replicas.restartReplica(0, DiskFault.EMPTY);
        group.scheduler.runFor(5 * SECOND_NS);
        assertThat(group.getProcess(0).getStatus().role()).isEqualTo(Role.RECOVERING);

        group.replicas.forceRecovery(0, Permission.FORCED);
        group.retryInputs(15_000);
    }

    /** Nothing is appended meanwhile, so the signatures on every disk are revoked. */
    @Test
    void everyReplicaCanBeReplacedInTurn() {
        for (int index = 0; index < Quorums.REPLICA_COUNT; index++) {
            group.replicas.replaceReplica(index);
            group.waitUntil("the replacement is ready", 3_000, group.replicas::isReady);
            group.scheduler.runFor(SECOND_NS);
        }
        group.replicas.replaceReplica(0);
        List.of(1, 2, 3).forEach(index -> group.replicas.restartReplica(index, DiskFault.KEPT));
        group.retryInputs(3_000);
    }

    @Test
    void groupThatRestartedWithExpiredKeysResumesAfterTheirRenewal() {
        List<Integer> indexes = List.of(0, 1, 2, 3);
        indexes.forEach(index -> group.getProcess(index).getHost().kill());
        indexes.forEach(group.replicas::revokeKey);
        indexes.forEach(index -> group.replicas.restartReplica(index, DiskFault.KEPT));
        group.scheduler.runFor(15 * SECOND_NS);
        assertThat(group.replicas.isReady()).isFalse();

        indexes.forEach(group.replicas::installNewKey);

        group.retryInputs(15_000);
    }

    /** One tip may be ahead of the others, and have the revoked key's endorsement. */
    @Test
    void groupRecoversAfterPowerLossAndOneReplacement() {
        for (int seed = 1; seed <= 100; seed++) {
            TestGroup seeded = new TestGroup(new Scheduler(seed, null), ReplicaGroup.NO_LIAR);
            seeded.scheduler.runFor(SECOND_NS);
            for (int count = 0; count < 100; count++) {
                seeded.sendInput();
                seeded.scheduler.runFor(seeded.scheduler.getRandom().nextLong(20 * MILLISECOND_NS));
            }
            seeded.replicas.getProcesses().forEach(process -> process.getHost().kill());

            seeded.replicas.replaceReplica(3);
            List.of(0, 1, 2).forEach(index -> seeded.replicas.restartReplica(index, DiskFault.KEPT));

            seeded.retryInputs(5_000);
        }
    }

    @Test
    void replicaWithoutAQuorumIsNeitherLeaderNorReady() {
        List.of(2, 3).forEach(index -> group.getProcess(index).getHost().setIsolated(true));
        group.scheduler.runFor(5 * SECOND_NS);
        assertThat(group.replicas.getProcesses())
                .map(ReplicaProcess::getStatus)
                .noneMatch(status -> status.isReady() || status.role() == Role.LEADER);

        List.of(2, 3).forEach(index -> group.getProcess(index).getHost().setIsolated(false));
        group.waitUntil("the group is ready", 5_000, group.replicas::isReady);
    }

    @Test
    void leaderWithAStalledDiskIsNotReadyWhileItsGroupCommits() {
        ReplicaProcess leader = group.getProcess(group.replicas.getLeader());
        leader.getInstances().get(0).setWriteDelay(10 * SECOND_NS);
        group.runWithLoad(5 * SECOND_NS);
        assertThat(leader.getStatus().isReady()).isFalse();
        group.commitInput(1_000);

        leader.getInstances().get(0).setWriteDelay(0);
        group.waitUntil("the group is ready", 10_000, group.replicas::isReady);
    }

    @Test
    void orderlyRestartsNeedNoOperatorWhileAReplicaIsLost() {
        group.getProcess(3).getHost().kill();
        group.runWithLoad(SECOND_NS);

        for (int index : List.of(0, 1, 2, 0)) {
            group.replicas.shutDownReplica(index);
            group.replicas.restartReplica(index, DiskFault.KEPT);
            group.retryInputs(3_000);
        }

        List.of(0, 1, 2).forEach(group.replicas::shutDownReplica);
        List.of(0, 1, 2).forEach(index -> group.replicas.restartReplica(index, DiskFault.KEPT));
        group.retryInputs(3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 10, 20, 50})
    void orderlyStopsDuringAStartNeedNoOperatorWhileAReplicaIsLost(int delayMs) {
        group.getProcess(3).getHost().kill();
        group.runWithLoad(SECOND_NS);
        group.replicas.shutDownReplica(0);

        for (int count = 0; count < 3; count++) {
            group.replicas.restartReplica(0, DiskFault.KEPT);
            group.scheduler.runFor(delayMs * SECOND_NS / 1_000);
            group.replicas.shutDownReplica(0);
        }
        group.replicas.restartReplica(0, DiskFault.KEPT);

        group.retryInputs(3_000);
    }

    @Test
    void orderlyStopOfAnUnrecoveredProcessDoesNotVouchForItsOldDisk() {
        group.getProcess(3).getHost().kill();
        group.runWithLoad(SECOND_NS);
        group.replicas.shutDownReplica(0);
        group.replicas.copyDisks();
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.retryInputs(3_000);
        group.replicas.restartReplica(0, DiskFault.OLD);
        group.scheduler.runFor(SECOND_NS);

        group.replicas.shutDownReplica(0);
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.scheduler.runFor(5 * SECOND_NS);

        assertThat(group.getProcess(0).getStatus().role()).isEqualTo(Role.RECOVERING);
    }

    @Test
    void oldDiskOfAnOrderlyStopIsNotVouchedFor() {
        group.getProcess(3).getHost().kill();
        group.runWithLoad(SECOND_NS);
        group.replicas.shutDownReplica(0);
        group.replicas.copyDisks();
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.retryInputs(3_000);

        group.replicas.restartReplica(0, DiskFault.OLD);
        group.scheduler.runFor(5 * SECOND_NS);

        assertThat(group.getProcess(0).getStatus().role()).isEqualTo(Role.RECOVERING);
        assertThat(group.getProcess(1).getStatus().peerFaults())
                .isEqualTo(Map.of(0, PeerFault.RECOVERING, 3, PeerFault.UNREACHABLE));
    }

    @Test
    void eachRestoreOfOneBackupStartsAHigherGeneration() {
        group.scheduler.runFor(SECOND_NS);
        group.replicas.copyDisks();
        for (int count = 0; count < 2; count++) {
            long generation = group.getProcess(0).getStatus().generation();
            group.replicas.getProcesses().forEach(process -> process.getHost().kill());

            for (int index = 0; index < Quorums.REPLICA_COUNT; index++) {
                group.scheduler.runFor(SECOND_NS);
                group.replicas.restoreReplica(index);
            }

            group.waitUntil("the group is ready", 3_000, group.replicas::isReady);
            assertThat(group.getProcess(0).getStatus().generation()).isGreaterThan(generation);

            // Each restart of the whole group starts another generation, which the next restore must exceed.
            for (int restartCount = 0; restartCount < 3; restartCount++) {
                group.replicas
                        .getProcesses()
                        .forEach(process -> process.getHost().kill());
                List.of(0, 1, 2, 3).forEach(index -> group.replicas.restartReplica(index, DiskFault.KEPT));
                group.waitUntil("the group is ready", 3_000, group.replicas::isReady);
            }
        }
        group.retryInputs(1_000);
    }

    private void waitForRole(int index, Role role) {
        group.waitUntil(
                "replica " + index + " is a " + role,
                2_000,
                () -> group.getProcess(index).getStatus().role() == role);
    }
}
