package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStorageTest extends GroupFixture {
    /** With 5 values the backup has no snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {5, 200})
    void restoresAGroupFromABackupOfARunningReplica(int valueCount) throws Exception {
        group.startAll();
        group.commitValues(valueCount);
        Path backup = directory.resolve("backup.zip");
        ReplicaStorage.backUp(group.awaitLeader().getDirectory(), backup);
        TestReplica.Term term = group.awaitTermAfter(0);
        term.commit(List.of(TestReplica.put(0, "after the backup")));
        group.awaitLeader().getReplica().stepDown();
        long lastTerm = group.awaitTermAfter(term.log().getTerm()).log().getTerm();
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.eraseDisk();
        }

        ReplicaStorage.restore(backup, group.get(2).getDirectory());
        group.startAll();

        assertThat(group.awaitTermAfter(lastTerm).getValues()).isEqualTo(group.getCommittedValues());
    }

    @Test
    void refusesToOverwriteOrToReadOtherFiles() throws Exception {
        group.startAll();
        Path replicaDirectory = group.get(0).getDirectory();
        Path backup = directory.resolve("backup.zip");
        ReplicaStorage.backUp(replicaDirectory, backup);
        Path textFile = Files.writeString(directory.resolve("notes.txt"), "not a backup");

        assertThatThrownBy(() -> ReplicaStorage.backUp(replicaDirectory, backup))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> ReplicaStorage.backUp(directory, directory.resolve("other.zip")))
                .hasMessageContaining("does not belong to a replica");
        assertThatThrownBy(() -> ReplicaStorage.restore(backup, replicaDirectory))
                .hasMessageContaining("is not empty");
        assertThatThrownBy(() -> ReplicaStorage.restore(textFile, directory.resolve("new")))
                .hasMessageContaining("is not a backup");
        assertThatThrownBy(() -> ReplicaStorage.forceRecovery(replicaDirectory))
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

        ReplicaStorage.forceRecovery(group.get(0).getDirectory());
        ReplicaStorage.forceRecovery(group.get(1).getDirectory());

        assertThat(group.awaitTermAfter(0).getValues()).isEqualTo(group.getCommittedValues());
    }
}
