package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStorageTest extends GroupFixture {
    /** With 5 values the backup has no snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {5, 200})
    void restoresAGroupFromABackupOfARunningReplica(int valueCount) throws Exception {
        group.startAll();
        group.commitValues(valueCount);
        Path backup = directory.resolve("backup.zip");
        ReplicaStorage.backUp(group.awaitLeader().getDirectory(), backup, "");
        TestReplica.Term term = group.awaitTermAfter(0);
        term.commit(List.of(TestReplica.put(0, "after the backup")));
        group.awaitLeader().getReplica().stepDown();
        long lastTerm = group.awaitTermAfter(term.log().getTerm()).log().getTerm();
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.eraseDisk();
        }

        ReplicaStorage.restore(backup, "group", group.get(2).getDirectory());
        group.startAll();

        assertThat(group.awaitTermAfter(lastTerm).getValues()).isEqualTo(group.getCommittedValues());
    }

    /** Byte 8 of a segment starts the length of its first entry. */
    @ParameterizedTest
    @CsvSource({"5, log_inprogress, 500", "5, log_inprogress, 8", "200, log_, 500", "200, snapshot, 500"})
    void refusesToBackUpADamagedFile(int valueCount, String filePrefix, int offset) throws Exception {
        group.startAll();
        group.commitValues(valueCount);
        TestReplica replica = group.awaitLeader();
        group.stopAll();
        Path file = replica.findFiles(filePrefix).get(0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= (byte) 0x80;
        Files.write(file, bytes);
        Path backup = directory.resolve("backup.zip");

        assertThatThrownBy(() -> ReplicaStorage.backUp(replica.getDirectory(), backup, ""))
                .hasMessageContaining("is damaged");
        assertThat(backup).doesNotExist();
    }

    @Test
    void backsUpAReplicaThatIsWriting() throws Exception {
        group.startAll();
        Path replicaDirectory = group.awaitLeader().getDirectory();
        FutureTask<Boolean> writer = new FutureTask<>(() -> {
            group.commitValues(600);
            return true;
        });
        new Thread(writer).start();

        for (int count = 0; !writer.isDone(); count++) {
            ReplicaStorage.backUp(replicaDirectory, directory.resolve("backup-" + count), "");
        }

        assertThat(writer.get()).isTrue();
    }

    @Test
    void refusesToOverwriteOrToReadOtherFiles() throws Exception {
        group.startAll();
        Path replicaDirectory = group.get(0).getDirectory();
        Path backup = directory.resolve("backup.zip");
        ReplicaStorage.backUp(replicaDirectory, backup, "");
        Path textFile = Files.writeString(directory.resolve("notes.txt"), "not a backup");

        assertThatThrownBy(() -> ReplicaStorage.backUp(replicaDirectory, backup, ""))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> ReplicaStorage.backUp(directory, directory.resolve("other.zip"), ""))
                .hasMessageContaining("does not belong to a replica");
        assertThatThrownBy(() -> ReplicaStorage.restore(backup, "group", replicaDirectory))
                .hasMessageContaining("is not empty");
        assertThatThrownBy(() -> ReplicaStorage.restore(textFile, "group", directory.resolve("new")))
                .hasMessageContaining("is not a backup");
        assertThatThrownBy(() -> ReplicaStorage.restore(backup, "other", directory.resolve("new")))
                .hasMessageContaining("is a backup of group group, not of other");
        assertThat(directory.resolve("new")).isEmptyDirectory();
        assertThatThrownBy(() -> new RecoveryMarkers(replicaDirectory).forceRecovery(false))
                .hasMessageContaining("no replica is recovering");
    }

    @Test
    void forcedRecoveryRestartsAGroupWithADeadReplica() throws Exception {
        group.startAll();
        group.commitValues(5);
        group.getReplicas().forEach(group::awaitCaughtUp);
        group.stopAll();
        group.get(0).start();
        group.get(1).start();
        assertStaysLeaderless();

        new RecoveryMarkers(group.get(0).getDirectory()).forceRecovery(false);
        new RecoveryMarkers(group.get(1).getDirectory()).forceRecovery(false);

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }
}
