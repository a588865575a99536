package io.bulkhead.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The files of one running replica, which it locks against other processes. The package's Javadoc has the layout. */
final class ReplicaDirectory implements Closeable {
    static final String IDENTITY_FILE = "identity";
    static final String RAFT_DIRECTORY = "raft";
    static final String RESTORED_MARKER = "restored";
    static final String DAMAGED_MARKER = "damaged";

    /** Raise it whenever an older release would misread the files, or the controller's records in them. */
    private static final int FORMAT_VERSION = 4;

    /** Of releases 0.2.0 and 0.3.0. */
    private static final int OLDEST_FORMAT_VERSION = 1;

    /** More than Ratis writes while it starts, so that a full disk is never mistaken for a corrupt one. */
    private static final int WRITE_PROBE_BYTES = 64 << 10;

    private final Path root;
    private final UUID groupUuid;
    private final FileChannel lockFile;
    private volatile boolean damaged;
    private volatile List<String> syncedLogFiles = List.of();

    ReplicaDirectory(ReplicaConfig config) throws IOException {
        root = config.directory().toAbsolutePath().normalize();
        groupUuid = UUID.nameUUIDFromBytes(config.groupId().getBytes(UTF_8));
        Files.createDirectories(root);
        lockFile = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            lock();
            deletePartialSnapshots();
            checkWritable(getTemporaryFile());
            checkIdentity(config);
            getMarkers().beginRecovery();
            // Ratis prefers these copies of the members, which have no checksum, to the configured ones.
            Files.deleteIfExists(getLogDirectory().resolve("raft-meta.conf"));
            Files.deleteIfExists(getLogDirectory().resolve("raft-meta.bootstrap"));
            damaged = Files.exists(root.resolve(DAMAGED_MARKER));
        } catch (IOException e) {
            lockFile.close();
            throw e;
        }
    }

    UUID getGroupUuid() {
        return groupUuid;
    }

    Path getRaftDirectory() {
        return root.resolve(RAFT_DIRECTORY);
    }

    Path getSnapshotDirectory() {
        return getGroupDirectory().resolve("sm");
    }

    Path getTemporaryFile() {
        return root.resolve("temporary");
    }

    boolean isDamaged() {
        return damaged;
    }

    RecoveryMarkers getMarkers() {
        return new RecoveryMarkers(root);
    }

    boolean isRestored() {
        return Files.exists(root.resolve(RESTORED_MARKER));
    }

    void finishRecovery() throws IOException {
        getMarkers().finishRecovery();
        for (String marker : List.of(RESTORED_MARKER, DAMAGED_MARKER)) {
            Files.deleteIfExists(root.resolve(marker));
        }
        sync(root);
        damaged = false;
    }

    /** Ratis never removes the part of a snapshot that it was receiving. */
    void deletePartialSnapshots() throws IOException {
        FileUtils.deleteFully(getGroupDirectory().resolve("tmp"));
    }

    /** Moves the unusable log and snapshot aside, and returns where they are. */
    Path quarantine() throws IOException {
        Path destination = root.resolve("corrupt");
        if (damaged && Files.exists(destination)) {
            // The replica has not caught up since the last time, so the older files are the more complete ones.
            FileUtils.deleteFully(getRaftDirectory());
            return destination;
        }
        Files.write(root.resolve(DAMAGED_MARKER), new byte[0]);
        sync(root);
        damaged = true;
        FileUtils.deleteFully(destination);
        return Files.move(getRaftDirectory(), destination);
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    /** Flushes the directories that Ratis creates at its start, and their entries in their parents. */
    void syncDirectories() throws IOException {
        for (Path path : List.of(getLogDirectory(), getGroupDirectory(), getRaftDirectory(), root)) {
            sync(path);
        }
        Path parent = root.resolve("..");
        if (Files.isReadable(parent)) {
            sync(parent);
        }
    }

    /** Ratis flushes the contents of its segments and of the file with its term and vote, but not their names. */
    void syncLogDirectory() throws IOException {
        sync(getLogDirectory());
    }

    /** Spares a commit the second fsync, unless a segment was created, renamed or deleted. */
    void syncNewSegments() throws IOException {
        // One native call, where Files.list makes one for each name.
        String[] names = getLogDirectory().toFile().list();
        if (names == null) {
            throw new IOException("cannot list " + getLogDirectory());
        }
        List<String> files = List.of(names);
        if (!files.equals(syncedLogFiles)) {
            syncLogDirectory();
            syncedLogFiles = files;
        }
    }

    /** A truncation may delete a segment, and the next append create another of the same name. */
    void recordTruncation() {
        syncedLogFiles = List.of();
    }

    /** Flushes a file or a directory to the disk. */
    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private Path getLogDirectory() {
        return getGroupDirectory().resolve("current");
    }

    private Path getGroupDirectory() {
        return getRaftDirectory().resolve(groupUuid.toString());
    }

    private void lock() throws IOException {
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException("directory " + root + " is in use by another process");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException("directory " + root + " is in use by another replica", e);
        }
    }

    /** Leaves the temporary file to the thread that writes snapshots. */
    synchronized void checkWritable() throws IOException {
        checkWritable(root.resolve("probe"));
    }

    private void checkWritable(Path file) throws IOException {
        try {
            Files.write(file, new byte[WRITE_PROBE_BYTES]);
        } catch (IOException e) {
            throw new IOException("cannot write to directory " + root + ": " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** A file that is not an identity at all is corrupt, and is rewritten. The log then shows its own condition. */
    private void checkIdentity(ReplicaConfig config) throws IOException {
        String memberIds = Stream.concat(
                        Stream.of(config.replicaId()), config.peers().stream().map(Member::id))
                .sorted()
                .collect(Collectors.joining(","));
        String members = " group=" + config.groupId() + " replicas=" + memberIds;
        String expected = "format=" + FORMAT_VERSION + members;
        Path file = root.resolve(IDENTITY_FILE);
        String actual = readIdentity(root);
        if (actual.equals(addChecksum(expected))) {
            return;
        }
        String description = actual.lines().findFirst().orElse("");
        if (actual.equals(addChecksum(description))
                && IntStream.range(OLDEST_FORMAT_VERSION, FORMAT_VERSION)
                        .noneMatch(version -> description.equals("format=" + version + members))) {
            throw new IOException("directory " + root + " holds \"" + description + "\", not \"" + expected + "\"");
        }
        sync(Files.writeString(getTemporaryFile(), addChecksum(expected)));
        Files.move(getTemporaryFile(), file, StandardCopyOption.ATOMIC_MOVE);
        sync(root);
    }

    static boolean hasOldestFormat(Path directory) throws IOException {
        String identity = readIdentity(directory);
        String description = identity.lines().findFirst().orElse("");
        return identity.equals(addChecksum(description))
                && description.startsWith("format=" + OLDEST_FORMAT_VERSION + " ");
    }

    /** Returns null if the identity is corrupt. */
    static @Nullable String findGroupId(Path directory) throws IOException {
        String identity = readIdentity(directory);
        Matcher group = Pattern.compile(" group=(\\S+) ").matcher(identity);
        return identity.equals(addChecksum(identity.lines().findFirst().orElse(""))) && group.find()
                ? group.group(1)
                : null;
    }

    private static String readIdentity(Path directory) throws IOException {
        Path file = directory.resolve(IDENTITY_FILE);
        return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    }

    static String addChecksum(String line) {
        CRC32C checksum = new CRC32C();
        checksum.update(line.getBytes(UTF_8));
        return line + "\n" + Long.toHexString(checksum.getValue()) + "\n";
    }
}
