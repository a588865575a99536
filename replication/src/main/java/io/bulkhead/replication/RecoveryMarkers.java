package io.bulkhead.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.TreeMap;

/**
 * The files in a replica's data directory through which an operator forces its recovery, and learns what it waits for.
 * They have no contents that the replica reads, so any user who may write the directory can create them.
 */
public record RecoveryMarkers(Path directory) {
    /** What the operator has allowed. */
    public enum Permission {
        NONE,
        /** To proceed without a peer that does not answer. */
        FORCED,
        /** The same, although that peer may have the only copy of a write. */
        CONFIRMED
    }

    private static final String RECOVERING_FILE = "recovering";
    private static final String REPORT_FILE = "recovery-report";
    private static final String FORCED_FILE = "force-recovery";
    private static final String CONFIRMED_FILE = "force-recovery-confirmed";

    /** A permission applies only to the run that the operator saw. */
    public void beginRecovery() throws IOException {
        withdrawPermission();
        Files.deleteIfExists(directory.resolve(REPORT_FILE));
        Files.write(directory.resolve(RECOVERING_FILE), new byte[0]);
    }

    public void finishRecovery() throws IOException {
        Files.deleteIfExists(directory.resolve(RECOVERING_FILE));
        Files.deleteIfExists(directory.resolve(REPORT_FILE));
        withdrawPermission();
    }

    public boolean isRecovering() {
        return Files.exists(directory.resolve(RECOVERING_FILE));
    }

    public void forceRecovery(boolean isConfirmed) throws IOException {
        if (!isRecovering()) {
            throw new IOException("no replica is recovering in directory " + directory + "; start it first");
        }
        Files.write(directory.resolve(isConfirmed ? CONFIRMED_FILE : FORCED_FILE), new byte[0]);
    }

    public Permission readPermission() {
        if (Files.exists(directory.resolve(CONFIRMED_FILE))) {
            return Permission.CONFIRMED;
        }
        return Files.exists(directory.resolve(FORCED_FILE)) ? Permission.FORCED : Permission.NONE;
    }

    public void withdrawPermission() throws IOException {
        Files.deleteIfExists(directory.resolve(FORCED_FILE));
        Files.deleteIfExists(directory.resolve(CONFIRMED_FILE));
    }

    /** {@code disksByReplica} describes what each replica of the group has. */
    public void writeReport(Map<String, String> disksByReplica) throws IOException {
        StringBuilder report = new StringBuilder();
        new TreeMap<>(disksByReplica).forEach((name, disk) -> report.append(name + ": " + disk + "\n"));
        if (!readReport().contentEquals(report)) {
            Path partialFile = Files.writeString(directory.resolve(REPORT_FILE + ".partial"), report);
            Files.move(partialFile, directory.resolve(REPORT_FILE), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Returns a line for each replica, or the empty string unless a forced recovery has begun. */
    public String readReport() throws IOException {
        try {
            return Files.readString(directory.resolve(REPORT_FILE));
        } catch (NoSuchFileException e) {
            return "";
        }
    }
}
