package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.AgreementStatus.Role;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.bulkhead.simulator.agreement.ReplicaGroup.DiskFault;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas 2 and 3 are lost while replica 1 is behind. The group's checker verifies that no committed append is lost. */
class SiteLossTest {
    /** How replica 1 has fallen behind. */
    enum Lag {
        CRASHED,
        PAUSED,
        CRASHED_BEFORE_A_GENERATION
    }

    @ParameterizedTest
    @EnumSource(Lag.class)
    void forcedRecoveryKeepsWhatOnlyOneReplicaHas(Lag lag) {
        for (int seed = 1; seed <= 20; seed++) {
            TestGroup group = loseSite(seed, lag);
            Permission permission = seed % 2 == 0 ? Permission.FORCED : Permission.CONFIRMED;

            List.of(1, 2, 3).forEach(index -> group.replicas.forceRecovery(index, permission));

            group.retryInputs(30_000);
            group.waitUntil("the group is ready", 5_000, group.replicas::isReady);
        }
    }

    /** Replica 0 could be a liar that has the revoked keys. */
    @Test
    void tipOfRevokedKeysIsNotCopiedWithoutAnOperator() {
        TestGroup group = loseSite(1, Lag.CRASHED);

        group.scheduler.runFor(20 * SECOND_NS);

        assertThat(group.getProcess(2).getStatus().role()).isEqualTo(Role.RECOVERING);
        assertThat(group.getProcess(2).getStatus().durableIndex())
                .isLessThan(group.getProcess(0).getStatus().durableIndex());
    }

    @Test
    void forcedRecoveryWaitsForAnAbsentReplicaThatMayHaveTheOnlyCopy() {
        TestGroup group = loseSite(1, Lag.CRASHED);
        group.getProcess(0).getHost().kill();
        group.scheduler.runFor(SECOND_NS);
        // The replacements have copied from replica 1 by now, so their disks are no longer empty.
        List.of(1, 2, 3).forEach(index -> group.replicas.restartReplica(index, DiskFault.KEPT));

        List.of(1, 2, 3).forEach(index -> group.replicas.forceRecovery(index, Permission.FORCED));
        group.scheduler.runFor(20 * SECOND_NS);

        assertThat(List.of(1, 2, 3))
                .allMatch(index -> group.getProcess(index).getStatus().role() == Role.RECOVERING);
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.retryInputs(30_000);
    }

    @Test
    void restoreOfThreeReplicasDiscardsNothingOfTheFourth() {
        TestGroup group = new TestGroup(new Scheduler(1, null), ReplicaGroup.NO_LIAR);
        group.runWithLoad(SECOND_NS);
        group.replicas.copyDisks();
        group.runWithLoad(SECOND_NS);
        group.replicas.getProcesses().forEach(process -> process.getHost().kill());

        for (int index : List.of(1, 2, 3)) {
            group.replicas.restoreReplica(index);
            group.replicas.forceRecovery(index, Permission.FORCED);
        }
        group.scheduler.runFor(20 * SECOND_NS);

        assertThat(group.getProcess(1).getStatus().role()).isEqualTo(Role.RECOVERING);
        group.replicas.restartReplica(0, DiskFault.KEPT);
        group.retryInputs(30_000);
    }

    private static TestGroup loseSite(int seed, Lag lag) {
        TestGroup group = new TestGroup(new Scheduler(seed, null), ReplicaGroup.NO_LIAR);
        group.runWithLoad(SECOND_NS);
        if (lag == Lag.PAUSED) {
            group.getProcess(1).getHost().setPaused(true);
        } else {
            group.getProcess(1).getHost().kill();
        }
        group.runWithLoad(SECOND_NS);
        if (lag == Lag.CRASHED_BEFORE_A_GENERATION) {
            group.replicas.shutDownReplica(2);
            group.replicas.restartReplica(2, DiskFault.KEPT);
        }
        group.retryInputs(15_000);
        group.runWithLoad(3 * SECOND_NS);
        List.of(2, 3).forEach(index -> group.getProcess(index).getHost().kill());
        List.of(2, 3).forEach(group.replicas::replaceReplica);
        if (lag == Lag.PAUSED) {
            group.getProcess(1).getHost().setPaused(false);
        } else {
            group.replicas.restartReplica(1, DiskFault.KEPT);
        }
        group.scheduler.runFor(SECOND_NS);
        return group;
    }
}
