package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.replication.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends GroupFixture {
    @Test
    void gateKeepsWritesThatAnOldDiskForgot() throws Exception {
        loseMajorityOfWrites();

        assertStaysLeaderless();
        group.startAll();

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }

    /** Forced recovery lifts the gate, which leaves plain Raft. */
    @Test
    void withoutTheGateAnOldDiskLosesAcknowledgedWrites() throws Exception {
        TestReplica forgetful = loseMajorityOfWrites();

        new RecoveryMarkers(forgetful.getDirectory()).forceRecovery(false);

        assertThat(group.getCommittedValues()).hasSize(25);
        assertThat(group.awaitTermAfter(0).getValues()).hasSize(5);
    }

    @Test
    void replicaThatForgotItsTermDoesNotFollowADeposedLeader() throws Exception {
        Tuning slowStepDown = TestGroup.createTuning(Duration.ofSeconds(1));
        group.close();
        group = new TestGroup(directory, 3, slowStepDown);
        group.startAll();
        TestReplica oldLeader = group.awaitLeader();
        TestReplica.Term oldTerm = group.awaitTermAfter(0);
        group.setIsolated(oldLeader, true);
        group.awaitTermAfter(oldTerm.log().getTerm());
        group.commitValues(3);
        TestReplica newLeader = group.awaitLeader();
        TestReplica forgetful = group.getOthers(oldLeader).stream()
                .filter(replica -> !replica.equals(newLeader))
                .findFirst()
                .orElseThrow();

        forgetful.stop();
        forgetful.eraseDisk();
        newLeader.stop();
        forgetful.start();
        group.setIsolated(oldLeader, false);
        var write = oldTerm.append(List.of(TestReplica.put(0, "stale")));
        waitUntil(() -> oldLeader.getTerm() == null);

        assertThat(write).isNotDone();
        group.startAll();
        group.assertHoldsAllValues(forgetful);
    }

    @Test
    void firstStartWaitsForAllReplicas() throws Exception {
        group.get(0).start();
        group.get(1).start();

        assertStaysLeaderless();
        assertThat(group.get(0).getStatus().role()).isEqualTo(Role.RECOVERING);

        group.startAll();
        group.commitValues(1);
    }

    @Test
    void wholeGroupRestarts() throws Exception {
        group.startAll();
        group.commitValues(200);
        long term = group.awaitTermAfter(0).log().getTerm();

        group.stopAll();
        group.startAll();

        assertThat(group.awaitTermAfter(term).getValues()).isEqualTo(group.getCommittedValues());
    }

    /** After 400 values the start of the log is purged, so the follower needs a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {5, 400})
    void idleLeaderRepairsAnEmptyDisk(int valueCount) throws Exception {
        TestReplica follower = startAndStopFollower(valueCount);

        follower.eraseDisk();
        follower.start();

        group.assertHoldsAllValues(follower);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 400})
    void idleLeaderRepairsAnOldDisk(int valueCount) throws Exception {
        TestReplica follower = startAndStopFollower(5);
        follower.copyDiskTo(directory.resolve("old"));
        follower.start();
        group.commitValues(valueCount);
        group.awaitCaughtUp(follower);
        follower.stop();

        follower.replaceDiskWith(directory.resolve("old"));
        follower.start();

        group.assertHoldsAllValues(follower);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_inprogress", "log_", "snapshot", "raft-meta", ""})
    void leaderRepairsACorruptDisk(String filePrefix) throws Exception {
        TestReplica follower = startAndStopFollower(200);

        corruptFiles(follower.findFiles(filePrefix));
        follower.start();
        group.commitValues(1);

        group.assertHoldsAllValues(follower);
    }

    /** A corrupt entry that the snapshot covers has the same effect, since the log ends before it. */
    @Test
    void leaderRepairsALogThatEndsBelowTheSnapshot() throws Exception {
        TestReplica follower = startAndStopFollower(3);
        Path segment = follower.findFiles("log_inprogress").get(0);
        byte[] earlyEntries = Files.readAllBytes(segment);
        follower.start();
        group.commitValues(400);
        group.assertHoldsAllValues(follower);
        follower.stop();
        assertThat(follower.findFiles("snapshot")).isNotEmpty();

        for (Path file : follower.findFiles("log_")) {
            Files.delete(file);
        }
        Files.write(segment, earlyEntries);
        follower.start();
        group.commitValues(1);

        group.assertHoldsAllValues(follower);
    }

    @Test
    void leaderRepairsAMissingSnapshot() throws Exception {
        TestReplica follower = startAndStopFollower(400);

        Files.delete(follower.findFiles("snapshot").get(0));
        follower.start();

        group.assertHoldsAllValues(follower);
    }

    @Test
    void groupWithOnlyCorruptDisksDoesNotStartEmpty() throws Exception {
        group.startAll();
        group.commitValues(200);
        group.stopAll();

        for (TestReplica replica : group.getReplicas()) {
            corruptFiles(replica.findFiles("snapshot"));
            replica.start();
        }

        assertStaysLeaderless();
        assertThat(group.get(0).getDirectory().resolve("corrupt")).isNotEmptyDirectory();
        assertThatThrownBy(() -> ReplicaStorage.backUp(group.get(0).getDirectory(), directory.resolve("backup"), ""))
                .hasMessageContaining("is damaged");
    }

    @Test
    void replicaWithACorruptListOfMembersStillElectsALeader() throws Exception {
        TestReplica follower = startAndStopFollower(400);
        TestReplica leader = group.awaitLeader();
        TestReplica other = group.getOthers(leader).get(1);
        long term = leader.getStatus().term();
        Path file = follower.findFiles("raft-meta.conf").get(0);
        String otherId = other.getConfig().replicaId();
        Files.writeString(
                file, Files.readString(file, ISO_8859_1).replace(otherId, "s" + otherId.substring(1)), ISO_8859_1);
        follower.start();
        group.awaitCaughtUp(follower);

        leader.stop();

        assertThat(group.awaitTermAfter(term).getValues()).isEqualTo(group.getCommittedValues());
    }

    /** The link passes at most 64 KiB in each delay, so the value takes twice the timeout of a call. */
    @Test
    void leaderRepairsAnEmptyDiskOverASlowLink() throws Exception {
        TestReplica follower = startAndStopFollower(1);
        group.awaitTermAfter(0).commit(List.of(TestReplica.put(1, "x".repeat(1_000_000))));
        group.setDelay(group.awaitLeader(), follower, Duration.ofMillis(160));

        follower.eraseDisk();
        follower.start();

        waitUntil(() -> follower.getReplica().findAppliedValue(0, 1) != null);
    }

    private TestReplica startAndStopFollower(int valueCount) throws Exception {
        group.startAll();
        group.commitValues(valueCount);
        TestReplica follower = group.getOthers(group.awaitLeader()).get(0);
        group.awaitCaughtUp(follower);
        follower.stop();
        return follower;
    }

    /** Commits 20 values on two replicas only, then stops one and restarts the other, which it returns, without them. */
    private TestReplica loseMajorityOfWrites() throws Exception {
        TestReplica forgetful = startAndStopFollower(5);
        TestReplica leader = group.awaitLeader();
        TestReplica lagging = group.getOthers(leader).get(1);
        forgetful.copyDiskTo(directory.resolve("old"));
        group.startAll();
        group.awaitCaughtUp(lagging);
        group.setIsolated(lagging, true);
        group.commitValues(20);

        leader.stop();
        forgetful.stop();
        forgetful.replaceDiskWith(directory.resolve("old"));
        forgetful.start();
        group.setIsolated(lagging, false);
        return forgetful;
    }

    private static void corruptFiles(List<Path> files) throws IOException {
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 0x5a);
            Files.write(file, bytes);
        }
    }
}
