package io.bulkhead.cli.deployment;

import io.bulkhead.agreement.DiskStore;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.replication.ReplicaStorage;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.zip.ZipInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Fills one empty replica from a backup of its group. Stop the whole group and move its data aside first."
                        + " In the parent, restore the same backup to every replica.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The replica's directory.")
    private Path directory;

    @Parameters(index = "1", paramLabel = "FILE", description = "The output of 'bulkhead backup'.")
    private Path file;

    @Option(
            names = "--other-deployment",
            description = "Accept a backup from before the deployment was initialized again.")
    private boolean acceptsOtherDeployment;

    @Override
    public Integer call() throws IOException {
        ProcessDirectory replica = new ProcessDirectory(directory);
        ControllerConfig config = replica.readConfig(ControllerConfig.class);
        if (config.isParent()) {
            rejectRaftBackup();
            checkLabel(DiskStore.readBackupLabel(file), replica);
            DiskStore.restore(file, replica.getDataDirectory());
        } else {
            checkLabel(ReplicaStorage.readBackupLabel(file), replica);
            ReplicaStorage.restore(file, config.group(), replica.getDataDirectory());
        }
        PrivateFiles.inheritOwner(replica.getDataDirectory());
        return 0;
    }

    private void checkLabel(String text, ProcessDirectory replica) throws IOException {
        BackupLabel backup = BackupLabel.parse(text);
        if (backup == null) {
            return;
        }
        BackupLabel own = BackupLabel.create(replica);
        if (!backup.deploymentId().equals(own.deploymentId()) && !acceptsOtherDeployment) {
            throw new IOException("file " + file + " is a backup of deployment " + backup.deploymentId() + ", and "
                    + directory + " belongs to " + own.deploymentId()
                    + ". If that one was initialized again from the same network.json, pass --other-deployment");
        }
        // The group continues its terms and revisions from the time.
        if (own.time().isBefore(backup.time())) {
            throw new IOException("this machine's time " + own.time() + " is before the backup's, " + backup.time()
                    + "; set the clock, or the group would repeat revisions");
        }
    }

    /** The Raft groups write ZIP files, as the parent did in version 0.1.0. */
    private void rejectRaftBackup() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(file))) {
            if (zip.getNextEntry() != null) {
                throw new IOException(
                        "file " + file
                                + " is a backup of a domain or region, or of a parent before version 0.2.0, which this version cannot restore to a parent replica");
            }
        }
    }
}
