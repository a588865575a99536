package io.bulkhead.cli.deployment;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import io.bulkhead.agreement.DiskStore;
import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.inventory.LaterElements;
import io.bulkhead.deployment.inventory.NumberConflicts;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.replication.ReplicaStorage;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Fills one empty replica from a backup of its group. Stop the whole group and move its data aside first."
                        + " In the parent, restore the same backup to every replica.")
public final class RestoreCommand implements Callable<Integer> {
    private static final int MAX_LISTED_CONFLICT_COUNT = 5;

    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The replica's directory.")
    private Path directory;

    @Parameters(index = "1", paramLabel = "FILE", description = "The output of 'bulkhead backup'.")
    private Path file;

    @Option(
            names = "--other-deployment",
            description = "Accept a backup from before the deployment was initialized again.")
    private boolean acceptsOtherDeployment;

    @Option(
            names = "--skip-number-check",
            description = "With --other-deployment: accept a backup that numbers the network's elements differently."
                    + " Unless you restore every group's backup before any process starts, packets reach wrong hosts.")
    private boolean skipsNumberCheck;

    @Override
    public Integer call() throws IOException {
        ProcessDirectory replica = new ProcessDirectory(directory);
        ControllerConfig config = replica.readConfig(ControllerConfig.class);
        if (config.isParent()) {
            rejectRaftBackup();
        }
        BackupLabel backup = BackupLabel.parse(
                config.isParent() ? DiskStore.readBackupLabel(file) : ReplicaStorage.readBackupLabel(file));
        MessageLite inventory =
                backup != null && checkOrigin(backup, replica) ? prepareInventory(backup, replica, config) : null;
        if (config.isParent()) {
            DiskStore.restore(file, replica.getDataDirectory());
        } else {
            ReplicaStorage.restore(file, config.group(), replica.getDataDirectory());
        }
        if (inventory != null) {
            replica.writeInventory(inventory);
        }
        PrivateFiles.inheritOwner(replica.getDataDirectory());
        return 0;
    }

    /** Returns whether {@code backup} is of another deployment. */
    private boolean checkOrigin(BackupLabel backup, ProcessDirectory replica) throws IOException {
        BackupLabel own = BackupLabel.create(replica);
        boolean isOther = !backup.deploymentId().equals(own.deploymentId());
        if (isOther && !acceptsOtherDeployment) {
            throw new IOException("file " + file + " is a backup of deployment " + backup.deploymentId() + ", and "
                    + directory + " belongs to " + own.deploymentId()
                    + ". If that one was initialized again from the same network.json, pass --other-deployment");
        }
        // The group continues its terms and revisions from the time.
        if (own.time().isBefore(backup.time())) {
            throw new IOException("this machine's time " + own.time() + " is before the backup's, " + backup.time()
                    + "; set the clock, or the group would repeat revisions");
        }
        return isOther;
    }

    /**
     * Returns the inventory of another deployment's backup with its {@link LaterElements}, or null if it has none. Its revision outranks that of {@code init}, so the
     * group stores it, and the replicas that start empty take it over.
     */
    private @Nullable MessageLite prepareInventory(
            BackupLabel backup, ProcessDirectory replica, ControllerConfig config) throws IOException {
        if (backup.inventory().isEmpty()) {
            checkNumbers(List.of("a backup of release 0.5.0 does not list them"));
            return null;
        }
        if (config.isDomain()) {
            DomainInventory former = DomainInventory.parseFrom(backup.inventory());
            DomainInventory initialized = replica.readDomainInventory();
            checkNumbers(NumberConflicts.listConflicts(former, initialized));
            DomainInventory merged = skipsNumberCheck ? former : LaterElements.addLaterElements(former, initialized);
            return merged.toBuilder()
                    .setRevision(selectRevision(former.getRevision(), merged.equals(former)))
                    .build();
        }
        ParentInventory former = ParentInventory.parseFrom(backup.inventory());
        ParentInventory initialized = replica.readParentInventory();
        checkNumbers(NumberConflicts.listConflicts(former, initialized));
        ParentInventory merged = skipsNumberCheck ? former : LaterElements.addLaterElements(former, initialized);
        return merged.toBuilder()
                .setRevision(selectRevision(former.getRevision(), merged.equals(former)))
                .build();
    }

    /** A replica's file replaces the inventory in its store only with a higher revision. */
    private static long selectRevision(long backupRevision, boolean isUnchanged) {
        return isUnchanged ? Math.max(backupRevision, 1) : backupRevision + 1;
    }

    private void checkNumbers(List<String> conflicts) throws IOException {
        if (!conflicts.isEmpty() && !skipsNumberCheck) {
            throw new IOException("file " + file + " and the switches' rules may number the network differently from "
                    + directory + " (" + String.join(", ", Iterables.limit(conflicts, MAX_LISTED_CONFLICT_COUNT))
                    + "), so a group that starts without its backup would deliver packets to wrong hosts. Start no process."
                    + " Restore every group's backup with --skip-number-check, or initialize again from a network.json"
                    + " that lists the elements, removed ones included, in the order in which they were added");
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
