package io.bulkhead.cli.deployment;

import io.bulkhead.agreement.DiskStore;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.replication.ReplicaStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Copies the state of a running or stopped replica to a new file.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The replica's directory.")
    private Path directory;

    @Parameters(index = "1", paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        ProcessDirectory replica = new ProcessDirectory(directory);
        if (replica.readConfig(ControllerConfig.class).isParent()) {
            DiskStore.backUp(
                    replica.getDataDirectory(),
                    file,
                    BackupLabel.create(replica).format());
        } else {
            ReplicaStorage.backUp(
                    replica.getDataDirectory(),
                    file,
                    BackupLabel.create(replica).format());
        }
        return 0;
    }
}
