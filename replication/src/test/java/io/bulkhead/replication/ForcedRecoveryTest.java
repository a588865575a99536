package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries that give up writes, and the return of the replica that has those. */
class ForcedRecoveryTest extends GroupFixture {
    private static final long FIRST_LOST_KEY = 1_000;

    /** 400 writes are in a snapshot. A replica that was only cut off has applied the writes in its memory. */
    @ParameterizedTest
    @CsvSource({"1, true", "400, true", "1, false", "400, false"})
    void absentReplicaReturnsWithoutItsLostWrites(int lostCount, boolean restarts) throws Exception {
        group.startAll();
        group.commitValues(5);
        TestReplica lagging = group.awaitLeader();
        long firstTerm = lagging.getStatus().term();
        group.crash(lagging);
        TestReplica.Term lostTerm = group.awaitTermAfter(firstTerm);
        TestReplica absent = group.awaitLeader();
        TestReplica emptied = group.getOthers(absent).stream()
                .filter(replica -> !replica.equals(lagging))
                .findFirst()
                .orElseThrow();
        for (long key : LongStream.range(0, lostCount).toArray()) {
            lostTerm.commit(List.of(put(FIRST_LOST_KEY + key, "x".repeat(1000))));
        }
        group.setIsolated(absent, true);
        group.crash(emptied);
        waitUntil(() -> absent.getTerm() == null);
        if (restarts) {
            absent.stop();
        }
        emptied.eraseDisk();

        startForced(lagging, emptied);
        assertThat(group.awaitTermAfter(0).log().getTerm())
                .isGreaterThan(lostTerm.log().getTerm());
        group.commitValues(5);
        group.setIsolated(absent, false);
        group.startAll();

        waitUntil(() -> absent.getReplica().findAppliedValue(0, 9) != null);
        assertThat(absent.getReplica().findAppliedValue(0, FIRST_LOST_KEY)).isNull();
        group.assertHoldsAllValues(absent);
    }

    @Test
    void answerOfAPeerThatIsLostSinceDoesNotBlockTheRecovery() throws Exception {
        group.startAll();
        group.commitValues(5);
        TestReplica leader = group.awaitLeader();
        TestReplica.Term term = group.awaitTermAfter(0);
        TestReplica first = group.getOthers(leader).get(0);
        TestReplica second = group.getOthers(leader).get(1);
        group.crash(first);
        group.setIsolated(second, true);
        term.log().append(List.of(put(FIRST_LOST_KEY, "never committed")), () -> {});
        group.crash(second);
        first.start();
        waitUntil(() -> leader.getTerm() == null);
        assertStaysLeaderless();
        group.crash(leader);

        second.start();
        new RecoveryMarkers(first.getDirectory()).forceRecovery(false);
        new RecoveryMarkers(second.getDirectory()).forceRecovery(false);

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
        waitUntil(() -> first.getStatus().isReady() && second.getStatus().isReady());
    }

    @Test
    void secondRestoreOfABackupRepeatsNoTerm() throws Exception {
        group.startAll();
        Path backup = directory.resolve("backup");
        ReplicaStorage.backUp(group.awaitLeader().getDirectory(), backup, "");
        restoreGroup(backup);
        long firstTerm = group.awaitTermAfter(0).log().getTerm();
        group.awaitLeader().getReplica().stepDown();
        long lastTerm = group.awaitTermAfter(firstTerm).log().getTerm();

        restoreGroup(backup);

        assertThat(group.awaitTermAfter(0).log().getTerm()).isGreaterThan(lastTerm);
    }

    @Test
    void forcedRecoveryWaitsForTheAnswerOfASlowPeer() throws Exception {
        group.startAll();
        group.commitValues(5);
        TestReplica holder = group.awaitLeader();
        List<TestReplica> emptied = group.getOthers(holder);
        for (TestReplica replica : emptied) {
            group.crash(replica);
            replica.eraseDisk();
            group.setDelay(replica, holder, Duration.ofMillis(100));
            group.setDelay(holder, replica, Duration.ofMillis(100));
        }
        waitUntil(() -> holder.getTerm() == null);

        startForced(emptied.toArray(TestReplica[]::new));

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }

    @Test
    void restoreDiscardsNothingOfAPeerThatKeptItsDisk() throws Exception {
        group.startAll();
        group.commitValues(5);
        Path backup = directory.resolve("backup");
        ReplicaStorage.backUp(group.awaitLeader().getDirectory(), backup, "");
        group.commitValues(5);
        List<TestReplica> emptied = group.getOthers(group.awaitLeader());
        group.stopAll();
        for (TestReplica replica : emptied) {
            replica.eraseDisk();
            ReplicaStorage.restore(backup, "group", replica.getDirectory());
        }

        group.startAll();

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyDisksProceedWithoutTheOnlyCopyOnlyIfConfirmed(boolean isConfirmed) throws Exception {
        group.startAll();
        group.commitValues(5);
        List<TestReplica> emptied = group.getOthers(group.awaitLeader());
        group.stopAll();
        for (TestReplica replica : emptied) {
            replica.eraseDisk();
        }

        startForced(emptied.toArray(TestReplica[]::new));

        for (TestReplica replica : emptied) {
            RecoveryMarkers markers = new RecoveryMarkers(replica.getDirectory());
            waitUntil(() -> markers.readPermission() == RecoveryMarkers.Permission.NONE);
            assertThat(markers.readReport()).contains("does not answer");
        }
        if (isConfirmed) {
            for (TestReplica replica : emptied) {
                new RecoveryMarkers(replica.getDirectory()).forceRecovery(true);
            }
        } else {
            group.startAll();
        }
        assertThat(group.awaitTermAfter(0).getValues()).hasSize(isConfirmed ? 0 : 5);
    }

    private void startForced(TestReplica... replicas) throws Exception {
        for (TestReplica replica : replicas) {
            replica.start();
            new RecoveryMarkers(replica.getDirectory()).forceRecovery(false);
        }
    }

    private void restoreGroup(Path backup) throws Exception {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.eraseDisk();
        }
        ReplicaStorage.restore(backup, "group", group.get(0).getDirectory());
        group.startAll();
    }
}
