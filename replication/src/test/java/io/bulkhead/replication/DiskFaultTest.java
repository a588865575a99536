package io.bulkhead.replication;

import static io.bulkhead.replication.TestGroup.waitUntil;
import static io.bulkhead.replication.TestReplica.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Disks that stall or fill up. Opening a FIFO blocks as a stalled disk does, and every write to /dev/full fails. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class DiskFaultTest {
    private final List<Path> fifos = new ArrayList<>();

    @TempDir
    private Path directory;

    private TestGroup group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 3, TestGroup.TUNING);
        group.startAll();
        group.commitValues(5);
        for (TestReplica replica : group.getReplicas()) {
            group.awaitCaughtUp(replica);
        }
    }

    @AfterEach
    void closeGroup() throws Exception {
        for (Path fifo : fifos) {
            RandomAccessFile bothEnds = new RandomAccessFile(fifo.toFile(), "rw");
            Files.deleteIfExists(fifo);
            bothEnds.close();
        }
        group.close();
    }

    @Test
    void leaderThatCannotFlushItsLogIsReplacedAndIsNotReady() throws Exception {
        TestReplica leader = group.awaitLeader();
        TestReplica.Term term = group.awaitTermAfter(0);
        Path logDirectory = getLogDirectory(leader);
        Files.move(logDirectory, logDirectory.resolveSibling("moved"));
        createFifo(logDirectory);

        var write = term.append(List.of(put(0, "stalled")));

        group.awaitTermAfter(term.log().getTerm());
        group.commitValues(1);
        waitUntil(() -> leader.getTerm() == null && !leader.getStatus().isReady());
        assertThat(write).isNotDone();
    }

    /** The replica with the lowest ID stands first. */
    @Test
    void candidateThatCannotWriteItsVoteDoesNotBlockTheElection() throws Exception {
        long term = group.awaitTermAfter(0).log().getTerm();
        createFifo(getLogDirectory(group.get(0)).resolve("raft-meta.tmp"));

        group.awaitLeader().getReplica().stepDown();

        group.awaitTermAfter(term);
        waitUntil(() -> !group.get(0).getStatus().isReady());
    }

    @Test
    void followerWhoseFullDiskFailsARequestStops() throws Exception {
        TestReplica leader = group.awaitLeader();
        List<TestReplica> followers = group.getOthers(leader);
        TestReplica full = followers.get(0);
        Files.createSymbolicLink(getLogDirectory(full).resolve("raft-meta.tmp"), Path.of("/dev/full"));
        Files.createSymbolicLink(full.getDirectory().resolve("probe"), Path.of("/dev/full"));

        leader.getReplica().transferLeadership(followers.get(1).getConfig().replicaId());

        waitUntil(() -> full.getFailure() != null);
        assertThat(full.getFailure()).hasMessageContaining("No space left on device");
    }

    private void createFifo(Path path) throws Exception {
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                .isZero();
        fifos.add(path);
    }

    private static Path getLogDirectory(TestReplica replica) throws IOException {
        return replica.findFiles("raft-meta").get(0).resolveSibling("");
    }
}
