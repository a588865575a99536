package io.bulkhead.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;

/** An operator's actions on the directory of a replica, from another process. */
public final class ReplicaStorage {
    private static final int MAX_OPEN_ATTEMPTS = 10;

    /** Release 0.5.0 used the archive's comment, which holds only 64 KiB. */
    private static final String LABEL_ENTRY = "label";

    private ReplicaStorage() {}

    /** Returns whether release 0.2.0 or 0.3.0 was the last to run in {@code directory}, which is false after a restore. */
    public static boolean wasOpenedByEarlierRelease(Path directory) throws IOException {
        return ReplicaDirectory.hasOldestFormat(directory)
                && !Files.exists(directory.resolve(ReplicaDirectory.RESTORED_MARKER));
    }

    /** Copies the log and snapshot of a running or stopped replica to the new ZIP file {@code backupFile}. */
    public static void backUp(Path directory, Path backupFile, String label) throws IOException {
        if (!Files.exists(directory.resolve(ReplicaDirectory.IDENTITY_FILE))) {
            throw new IOException("directory " + directory + " does not belong to a replica");
        }
        if (Files.exists(directory.resolve(ReplicaDirectory.DAMAGED_MARKER))) {
            throw new IOException("the store in directory " + directory + " is damaged, and not yet repaired");
        }
        if (Files.exists(backupFile)) {
            throw new IOException("backup file " + backupFile + " already exists");
        }
        Path partialFile = Path.of(backupFile + ".partial");
        Path staging = Files.createTempDirectory(backupFile.toAbsolutePath().resolveSibling(""), ".backup");
        try {
            copyVerifiedFiles(directory, staging);
            Files.deleteIfExists(partialFile);
            Files.createFile(
                    partialFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(partialFile))) {
                zip.putNextEntry(new ZipEntry(LABEL_ENTRY));
                zip.write(label.getBytes(StandardCharsets.UTF_8));
                for (Path file : listFiles(staging)) {
                    zip.putNextEntry(new ZipEntry(staging.relativize(file).toString()));
                    Files.copy(file, zip);
                }
            }
            ReplicaDirectory.sync(partialFile);
            Files.move(partialFile, backupFile, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            FileUtils.deleteFully(staging);
            Files.deleteIfExists(partialFile);
        }
    }

    /** Returns the label that {@link #backUp} stored, or the empty string. {@link #restore} rejects a file that is no backup. */
    public static String readBackupLabel(Path backupFile) throws IOException {
        try (ZipFile zip = new ZipFile(backupFile.toFile())) {
            ZipEntry entry = zip.getEntry(LABEL_ENTRY);
            return entry == null
                    ? Objects.requireNonNullElse(zip.getComment(), "")
                    : new String(zip.getInputStream(entry).readAllBytes(), StandardCharsets.UTF_8);
        } catch (ZipException e) {
            return "";
        }
    }

    /**
     * Creates {@code directory}, which must be absent or empty, from a backup of any replica of {@code groupId}. The
     * other replicas start with empty directories and copy the data from this one.
     */
    public static void restore(Path backupFile, String groupId, Path directory) throws IOException {
        Path destination = directory.toAbsolutePath().normalize();
        Files.createDirectories(destination);
        if (!listFiles(destination).isEmpty()) {
            throw createNotEmptyException(directory);
        }
        Path staging = destination.resolve("restoring");
        try (ZipFile zip = new ZipFile(backupFile.toFile())) {
            if (zip.getEntry(ReplicaDirectory.IDENTITY_FILE) == null) {
                throw new IOException("file " + backupFile + " is not a backup of a replica");
            }
            for (ZipEntry entry : Collections.list(zip.entries())) {
                extract(zip, entry, staging);
            }
            String backupGroupId = ReplicaDirectory.findGroupId(staging);
            if (backupGroupId != null && !backupGroupId.equals(groupId)) {
                throw new IOException(
                        "file " + backupFile + " is a backup of group " + backupGroupId + ", not of " + groupId);
            }
            Files.write(destination.resolve(ReplicaDirectory.RESTORED_MARKER), new byte[0]);
            for (String name : List.of(ReplicaDirectory.IDENTITY_FILE, ReplicaDirectory.RAFT_DIRECTORY)) {
                Files.move(staging.resolve(name), destination.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
            ReplicaDirectory.sync(destination);
        } catch (ZipException e) {
            throw new IOException("file " + backupFile + " is not a backup of a replica: " + e.getMessage(), e);
        } finally {
            FileUtils.deleteFully(staging);
        }
    }

    /** A restore overwrites nothing, since {@code directory} may have later requests than the backup. */
    public static IOException createNotEmptyException(Path directory) {
        return new IOException("directory " + directory + " is not empty, and may have requests that the backup lacks."
                + " Stop the group, and move the directory aside until the restore has succeeded");
    }

    private static void extract(ZipFile zip, ZipEntry entry, Path directory) throws IOException {
        Path file = directory.resolve(entry.getName()).normalize();
        if (!file.startsWith(directory)) {
            throw new IOException("backup entry " + entry.getName() + " is outside the replica's directory");
        }
        Files.createDirectories(file.resolve("..").normalize());
        try (CheckedInputStream input = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
            Files.copy(input, file);
            if (input.getChecksum().getValue() != entry.getCrc()) {
                throw new IOException("backup entry " + entry.getName() + " is corrupt: its checksum does not match");
            }
        }
        ReplicaDirectory.sync(file);
    }

    /** A write in progress looks like damage, but only in one attempt. */
    private static void copyVerifiedFiles(Path directory, Path staging) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Map<Path, InputStream> files = openFiles(directory);
            try {
                for (Map.Entry<Path, InputStream> file : files.entrySet()) {
                    Path copy = staging.resolve(directory.relativize(file.getKey()));
                    Files.createDirectories(copy.resolveSibling(""));
                    Files.copy(file.getValue(), copy);
                }
            } finally {
                closeAll(files);
            }
            try {
                BackupVerifier.verifyFiles(listFiles(staging));
                return;
            } catch (IOException | RuntimeException e) {
                if (attempt == MAX_OPEN_ATTEMPTS) {
                    throw new IOException(
                            "the store in directory " + directory + " is damaged: " + e.getMessage()
                                    + ". Back up another replica, and restart this one so that its peers repair it",
                            e);
                }
                for (Path copy : listFiles(staging)) {
                    Files.delete(copy);
                }
            }
        }
    }

    /** Opens a set of files that existed together. An open file stays readable when the replica purges it. */
    private static Map<Path, InputStream> openFiles(Path directory) throws IOException {
        for (int attempt = 0; attempt < MAX_OPEN_ATTEMPTS; attempt++) {
            Map<Path, InputStream> files = new LinkedHashMap<>();
            boolean complete = false;
            try {
                List<Path> paths = listBackupFiles(directory);
                for (Path path : paths) {
                    files.put(path, Files.newInputStream(path));
                }
                complete = paths.equals(listBackupFiles(directory));
            } catch (NoSuchFileException | UncheckedIOException e) {
                continue; // The replica renamed or purged a file meanwhile.
            } finally {
                if (!complete) {
                    closeAll(files);
                }
            }
            if (complete) {
                return files;
            }
        }
        throw new IOException("the files in directory " + directory + " changed during each of " + MAX_OPEN_ATTEMPTS
                + " attempts to open them");
    }

    private static List<Path> listBackupFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>(listFiles(directory.resolve(ReplicaDirectory.RAFT_DIRECTORY)));
        files.removeIf(file -> file.endsWith("in_use.lock"));
        files.add(directory.resolve(ReplicaDirectory.IDENTITY_FILE));
        return files;
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void closeAll(Map<Path, InputStream> files) {
        files.values().forEach(input -> IOUtils.cleanup(null, input));
    }
}
