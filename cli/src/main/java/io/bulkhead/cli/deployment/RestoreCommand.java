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

@Command(
        name = "restore",
        description =
                "Fills one empty replica from a backup of its group. Stop the whole group and remove its data first."
                        + " In the parent, restore the same backup to every replica.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The replica's directory.")
    private Path directory;

    @Parameters(index = "1", paramLabel = "FILE", description = "The output of 'bulkhead backup'.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        ProcessDirectory replica = new ProcessDirectory(directory);
        if (replica.readConfig(ControllerConfig.class).isParent()) {
            DiskStore.restore(file, replica.getDataDirectory());
        } else {
            ReplicaStorage.restore(file, replica.getDataDirectory());
        }
        return 0;
    }
}
