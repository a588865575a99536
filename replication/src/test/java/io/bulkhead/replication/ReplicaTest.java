package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.replication.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLContext;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTest extends GroupFixture {
    @Test
    void admitsOnlyTheCertificatesOfItsPeers() throws Exception {
        group.get(0).start();
        TestAuthority authority = group.getAuthority();

        assertThat(requestState(authority.createContext("replica-1"), "replica-0")
                        .term())
                .isZero();
        assertThatThrownBy(() -> requestState(authority.createContext("other-group-1"), "replica-0"))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> requestState(new TestAuthority().createContext("replica-1"), "replica-0"))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> requestState(authority.createContext("replica-1"), "replica-2"))
                .hasMessageContaining("CN=replica-0 is not one of [replica-2]");
    }

    @Test
    void closedConnectionEndsATermWithoutATimeout() throws Exception {
        group.close();
        group = new TestGroup(directory, 3, TestGroup.createTuning(Duration.ofHours(1)));
        group.startAll();
        long term = group.awaitTermAfter(0).log().getTerm();

        group.awaitLeader().stop();

        assertThat(group.awaitTermAfter(term).log().getTerm()).isEqualTo(term + 1);
    }

    /** The leader records its stop over a second connection, which replaces the first and closes before the append ends. */
    @Test
    void followerLosesAStoppedLeaderWhenItsLastAppendEnds() throws Exception {
        group.close();
        group = new TestGroup(directory, 3, TestGroup.createTuning(Duration.ofHours(1)));
        group.startAll();
        group.commitValues(1);
        TestReplica leader = group.awaitLeader();
        TestReplica follower = group.getOthers(leader).get(0);
        group.awaitCaughtUp(follower);
        group.getOthers(leader).get(1).stop();
        CompletableFuture<Void> appendStarted = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        String injectionPoint = "RaftServerImpl.appendEntries";
        CodeInjectionForTesting.put(injectionPoint, (localId, remoteId, arguments) -> {
            appendStarted.complete(null);
            release.join();
            return true;
        });
        try {
            var unused = group.awaitTermAfter(0).append(List.of(put(1, "slow")));
            appendStarted.get();
            leader.stop();
            TestGroup.awaitCondition()
                    .during(Duration.ofSeconds(1))
                    .until(() -> follower.getStatus().leaderId() != null);
        } finally {
            CodeInjectionForTesting.remove(injectionPoint);
            release.complete(null);
        }

        waitUntil(() -> follower.getStatus().leaderId() == null);
    }

    @Test
    void answerOfAStoppedPeerDoesNotCountInAnElection() throws Exception {
        group.get(0).start();
        PeerClient client = createClient(group.getAuthority().createContext("replica-1"), "replica-0");
        PeerPoller poller = new PeerPoller(List.of(client), Runnable::run, () -> {});
        long startNs = System.nanoTime();
        poller.poll();
        assertThat(poller.getReachableStates(startNs)).containsOnlyKeys("replica-0");

        group.get(0).stop();
        poller.poll();

        assertThat(poller.getReachableStates(startNs)).isEmpty();
        assertThat(poller.getStates(startNs))
                .as("recovery still uses the answer")
                .containsOnlyKeys("replica-0");
    }

    @Test
    void endedTermsLeaveNoThreads() throws Exception {
        group.startAll();
        long threadCount = countLeaderThreads();
        for (int i = 0; i < 5; i++) {
            long term = group.awaitTermAfter(0).log().getTerm();
            group.awaitLeader().getReplica().stepDown();
            group.awaitTermAfter(term);
        }

        waitUntil(() -> countLeaderThreads() <= threadCount);
    }

    @Test
    void newCertificateOfEitherSideRenewsAConnectionWithinTheTerm() throws Exception {
        group.startAll();
        TestReplica leader = group.awaitLeader();
        TestReplica follower = group.getOthers(leader).get(0);
        TestReplica.Term term = group.awaitTermAfter(0);

        for (TestReplica rotated : List.of(leader, follower)) {
            int connectionCount = group.countConnections(leader, follower);
            group.rotateCertificate(rotated);
            waitUntil(() -> group.countConnections(leader, follower) > connectionCount);
            group.commitValues(20);
        }

        assertThat(leader.getTerm()).isSameAs(term);
    }

    @Test
    void singleReplicaKeepsItsWrites() throws Exception {
        group.close();
        group = new TestGroup(directory, 1, TestGroup.TUNING);
        group.startAll();
        group.commitValues(100);

        group.assertHoldsAllValues(group.get(0));
    }

    @Test
    void refusesADirectoryThatIsInUseOrOfAnotherGroup() throws Exception {
        group.get(0).start();
        ReplicaConfig config = group.get(0).getConfig();
        TestReplica other = new TestReplica(
                new ReplicaConfig(
                        "other",
                        config.replicaId(),
                        config.listenAddress(),
                        config.peers(),
                        config.directory(),
                        config.sslContext(),
                        config.certificate(),
                        config.startsAtClockTerm()),
                TestGroup.TUNING);

        assertThatThrownBy(other::start).hasMessageContaining("is in use");
        group.get(0).stop();
        assertThatThrownBy(other::start).hasMessageContainingAll("group=group", "group=other");
    }

    /** Each release refuses the identity of a later format. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "3"})
    void marksTheDirectoryOfAnEarlierReleaseWithItsVersion(String format) throws Exception {
        group.startAll();
        group.commitValues(10);
        group.stopAll();
        Path identity = group.get(0).getDirectory().resolve(ReplicaDirectory.IDENTITY_FILE);
        String description = Files.readAllLines(identity).get(0);
        Files.writeString(identity, ReplicaDirectory.addChecksum(description.replaceFirst("\\d+", format)));

        group.startAll();

        group.assertHoldsAllValues(group.get(0));
        assertThat(identity).content().startsWith("format=4 ");
    }

    /** Heartbeats bypass Ratis, whose own timers would otherwise end the term. */
    @Test
    void idleGroupKeepsItsLeaderBeyondTheTimeoutOfRatis() throws Exception {
        Duration timeout = Duration.ofSeconds(3);
        group.close();
        group = new TestGroup(
                directory, 3, new Tuning(Duration.ofMillis(40), timeout, timeout, Duration.ZERO, 1 << 20, 0, 1 << 20));
        group.startAll();
        group.commitValues(1);
        TestReplica leader = group.awaitLeader();
        long term = leader.getStatus().term();

        TestGroup.awaitCondition()
                .during(timeout.multipliedBy(3))
                .failFast(() -> leader.getTerm() == null || leader.getStatus().term() != term)
                .until(() -> true);
    }

    @Test
    void refusesASnapshotOfAnotherFormatVersion() throws Exception {
        group.startAll();
        group.commitValues(100);
        TestReplica replica = group.awaitLeader();
        group.stopAll();
        Path snapshot = replica.findFiles("snapshot").get(0);
        ByteBuffer bytes = ByteBuffer.allocate(8).putInt(2);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array(), 0, 4);
        Files.write(snapshot, bytes.putInt((int) checksum.getValue()).array());

        assertThatThrownBy(replica::start).hasMessageContaining("format version 2, but this release reads version 1");
        assertThat(snapshot).exists();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void fullDisksStopTheReplicasWithoutAnAcknowledgement() throws Exception {
        TestGroup fullGroup = new TestGroup(directory.resolve("full"), 1, TestGroup.TUNING);
        try {
            fullGroup.startAll();
            TestReplica replica = fullGroup.awaitLeader();
            TestReplica.Term term = fullGroup.awaitTermAfter(0);
            // Every write to /dev/full fails with ENOSPC. The next snapshot is written through this link.
            Files.createSymbolicLink(replica.getDirectory().resolve("temporary"), Path.of("/dev/full"));

            term.log().append(List.of(put(0, "x".repeat(100_000))), () -> {});
            waitUntil(() -> replica.getFailure() != null);
            CompletableFuture<Boolean> write = term.append(List.of(put(1, "y")));

            assertThat(replica.getFailure()).hasMessageContainingAll("replica-0", "No space left on device");
            assertThat(replica.getStatus().role()).isEqualTo(Role.STOPPED);
            assertThat(replica.getTerm()).isNull();
            replica.stop();
            assertThat(write).isNotDone();
            assertThatThrownBy(replica::start).hasMessageContainingAll("cannot write", "No space left on device");
        } finally {
            fullGroup.close();
        }
    }

    @Test
    void logThatCannotBeWrittenAcknowledgesNothing() throws Exception {
        TestGroup brokenGroup = new TestGroup(directory.resolve("broken"), 3, TestGroup.TUNING);
        try {
            brokenGroup.startAll();
            brokenGroup.commitValues(1);
            TestReplica.Term term = brokenGroup.awaitTermAfter(0);
            List<TestReplica> followers = brokenGroup.getOthers(brokenGroup.awaitLeader());
            term.commit(List.of(put(1, "x".repeat(20_000))));
            for (TestReplica follower : followers) {
                brokenGroup.awaitCaughtUp(follower);
                // The open segment is full, and the next one cannot be created.
                Path segment = follower.findFiles("log_inprogress").get(0);
                Files.createSymbolicLink(
                        segment.resolveSibling(
                                "log_inprogress_" + (follower.getStatus().appliedIndex() + 1)),
                        directory.resolve("absent/segment"));
            }

            CompletableFuture<Boolean> write = term.append(List.of(put(2, "y")));
            waitUntil(() -> followers.stream().allMatch(follower -> follower.getFailure() != null));
            waitUntil(() -> brokenGroup.getReplicas().stream().allMatch(replica -> replica.getTerm() == null));

            assertThat(write).isNotDone();
        } finally {
            brokenGroup.close();
        }
    }

    private static long countLeaderThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(".*(LeaderState|Appender).*"))
                .count();
    }

    private PeerClient createClient(SSLContext context, String expectedId) {
        Member server = new Member(expectedId, group.get(0).getConfig().listenAddress());
        FailureDetector detector = new FailureDetector(TestGroup.TUNING);
        return new PeerClient(
                server, 1, context, () -> context, detector, new DiskWatchdog(detector, TestGroup.TUNING));
    }

    private PeerState requestState(SSLContext context, String expectedId) throws IOException {
        PeerClient client = createClient(context, expectedId);
        try {
            return client.getState();
        } finally {
            client.close();
        }
    }
}
