package io.bulkhead.agreement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.DiskRecord;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.replication.RecoveryMarkers;
import io.bulkhead.replication.ReplicaStorage;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one running replica, which it locks against other processes. Writes go to the end of numbered
 * segment files. The package's Javadoc has the layout.
 */
public final class DiskStore implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskStore.class);
    private static final String IDENTITY_FILE = "identity";
    private static final String SEGMENT_DIRECTORY = "segments";
    private static final String DAMAGED_MARKER = "damaged";
    private static final long SEGMENT_BYTES = 1 << 20;
    private static final int MAX_BACKUP_ATTEMPTS = 10;

    private final Path root;
    private final FileChannel lockFile;

    /** The highest entry index in each segment, by the segment's number. */
    private final NavigableMap<Long, Long> lastIndexes = new TreeMap<>();

    private DiskContents contents = DiskContents.EMPTY;
    private @Nullable FileChannel segment;

    private DiskStore(Path root) throws IOException {
        this.root = root;
        Files.createDirectories(root);
        lockFile = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Creates {@code directory} if it is absent. {@code identity} is one line that names the group and its members. */
    public static DiskStore open(Path directory, String identity) throws IOException {
        DiskStore store = new DiskStore(directory.toAbsolutePath().normalize());
        try {
            store.lockDirectory();
            store.checkIdentity(identity);
            store.getMarkers().beginRecovery();
            store.loadSegments();
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Returns what was on the disk at the start. Later calls return nothing, so that it can be freed. */
    public DiskContents getContents() {
        DiskContents result = contents;
        contents = DiskContents.EMPTY;
        return result;
    }

    /** Returns once {@code write} is durable. After an exception the store must be closed. */
    public void write(DiskWrite write) throws IOException {
        FileChannel file = segment == null || segment.position() >= SEGMENT_BYTES ? startSegment() : segment;
        writeFully(file, SegmentFile.encode(write.entries(), write.state()));
        long number = lastIndexes.lastKey();
        write.entries().forEach(entry -> lastIndexes.merge(number, entry.getIndex(), Math::max));
        Iterator<Map.Entry<Long, Long>> older =
                lastIndexes.headMap(number).entrySet().iterator();
        while (older.hasNext()) {
            Map.Entry<Long, Long> candidate = older.next();
            if (candidate.getValue() < write.firstIndex()) {
                Files.delete(getSegmentFile(root, candidate.getKey()));
                older.remove();
            }
        }
    }

    public RecoveryMarkers getMarkers() {
        return new RecoveryMarkers(root);
    }

    public void finishRecovery() throws IOException {
        getMarkers().finishRecovery();
        Files.deleteIfExists(root.resolve(DAMAGED_MARKER));
    }

    @Override
    public void close() throws IOException {
        try (lockFile) {
            if (segment != null) {
                segment.close();
            }
        }
    }

    /** Copies the store of a running or stopped replica to the new file {@code backupFile}. */
    public static void backUp(Path directory, Path backupFile, String label) throws IOException {
        if (!Files.isDirectory(directory.resolve(SEGMENT_DIRECTORY))) {
            throw new IOException("directory " + directory + " does not belong to a replica");
        }
        if (Files.exists(directory.resolve(DAMAGED_MARKER))) {
            throw new IOException("the store in directory " + directory + " is damaged, and not yet repaired");
        }
        if (Files.exists(backupFile)) {
            throw new IOException("backup file " + backupFile + " already exists");
        }
        for (int attempt = 0; attempt < MAX_BACKUP_ATTEMPTS; attempt++) {
            DiskContents stored = readRunningStore(directory);
            if (stored != null && stored.state().getRefilling()) {
                throw new IOException(
                        "the replica in directory " + directory + " started without data, and has not caught up");
            }
            if (stored != null) {
                writeAtomically(
                        backupFile,
                        SegmentFile.encode(
                                stored.entries(),
                                stored.state().toBuilder().setBackupLabel(label).build()));
                return;
            }
        }
        throw new IOException("the store in directory " + directory + " is damaged: it was incomplete in each of "
                + MAX_BACKUP_ATTEMPTS
                + " attempts to read it. Back up another replica, and restart this one so that its peers repair it");
    }

    /** Returns the label that {@link #backUp} stored, or the empty string. */
    public static String readBackupLabel(Path backupFile) throws IOException {
        List<DiskRecord> records = SegmentFile.read(backupFile).records();
        return records.isEmpty()
                ? ""
                : records.get(records.size() - 1).getState().getBackupLabel();
    }

    /** Creates {@code directory}, which must be absent or empty, from a backup. Every replica needs the same backup. */
    public static void restore(Path backupFile, Path directory) throws IOException {
        SegmentFile.Frames frames = SegmentFile.read(backupFile);
        List<DiskRecord> records = frames.records();
        boolean isWhole = frames.isComplete()
                && !records.isEmpty()
                && records.get(records.size() - 1).hasState();
        DiskContents stored = isWhole ? SegmentFile.assemble(records) : null;
        if (stored == null) {
            throw new IOException(
                    "file " + backupFile + " is not an intact backup of a parent replica from release 0.2.0 or later");
        }
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.walk(directory)) {
            if (files.anyMatch(Files::isRegularFile)) {
                throw ReplicaStorage.createNotEmptyException(directory);
            }
        }
        DiskState state = createRestoredState(stored.state(), System.currentTimeMillis());
        Files.createDirectories(directory.resolve(SEGMENT_DIRECTORY));
        writeAtomically(getSegmentFile(directory, 1), SegmentFile.encode(stored.entries(), state));
        syncFile(directory);
    }

    /** Returns whether release 0.2.0 or 0.3.0 was the last to run in {@code directory}. */
    public static boolean wasOpenedByEarlierRelease(Path directory) throws IOException {
        String identity = readIdentity(directory);
        String description = identity.lines().findFirst().orElse("");
        return identity.equals(addChecksum(description)) && !description.startsWith("format=");
    }

    /** Children refuse a generation below the last that they saw. No group has one in each microsecond, so the time exceeds all. */
    public static DiskState createRestoredState(DiskState backup, long wallTimeMs) {
        return DiskState.newBuilder()
                .setGeneration(Math.max(backup.getGeneration(), MILLISECONDS.toMicros(wallTimeMs)))
                .setTip(backup.getTip())
                .setRestored(true)
                .build();
    }

    /** Returns null if the replica deleted a segment meanwhile, or if an unreadable frame may hide a later state. A write in
     * progress looks like damage, but only in one attempt. */
    private static @Nullable DiskContents readRunningStore(Path directory) throws IOException {
        List<DiskRecord> records = new ArrayList<>();
        boolean isComplete = true;
        try {
            for (long number : listSegments(directory)) {
                SegmentFile.Frames frames = SegmentFile.read(getSegmentFile(directory, number));
                records.addAll(frames.records());
                isComplete = frames.isComplete()
                        && (isComplete || frames.records().stream().anyMatch(DiskRecord::hasState));
            }
        } catch (NoSuchFileException e) {
            return null;
        }
        return isComplete ? SegmentFile.assemble(records) : null;
    }

    private void loadSegments() throws IOException {
        Files.createDirectories(root.resolve(SEGMENT_DIRECTORY));
        syncFile(root);
        List<DiskRecord> records = new ArrayList<>();
        boolean hasBadFrame = false;
        List<Long> numbers = listSegments(root);
        List<SegmentFile.Frames> segments;
        try {
            segments = numbers.parallelStream().map(this::loadSegment).toList();
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        for (int index = 0; index < numbers.size(); index++) {
            long number = numbers.get(index);
            SegmentFile.Frames frames = segments.get(index);
            records.addAll(frames.records());
            hasBadFrame |= !frames.isComplete();
            lastIndexes.put(
                    number,
                    frames.records().stream()
                            .mapToLong(record -> record.getEntry().getIndex())
                            .max()
                            .orElse(0));
        }
        DiskContents stored = SegmentFile.assemble(records);
        if (stored == null || (hasBadFrame && records.isEmpty())) {
            quarantineSegments();
            stored = DiskContents.EMPTY;
        }
        contents = new DiskContents(stored.state(), stored.entries(), Files.exists(root.resolve(DAMAGED_MARKER)));
    }

    private SegmentFile.Frames loadSegment(long number) {
        try {
            SegmentFile.Frames frames = SegmentFile.read(getSegmentFile(root, number));
            // What a killed process wrote may be only in the page cache, and is about to count as durable.
            syncFile(getSegmentFile(root, number));
            return frames;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void quarantineSegments() throws IOException {
        Path destination = root.resolve("corrupt-" + System.currentTimeMillis());
        LOG.error("The store is corrupt. Moving it to {}; the peers will supply another", destination);
        Files.write(root.resolve(DAMAGED_MARKER), new byte[0]);
        syncFile(root);
        Files.move(root.resolve(SEGMENT_DIRECTORY), destination);
        Files.createDirectory(root.resolve(SEGMENT_DIRECTORY));
        syncFile(root);
        lastIndexes.clear();
    }

    /** Every process starts a new segment, so nothing is ever written after a torn frame. */
    private FileChannel startSegment() throws IOException {
        if (segment != null) {
            segment.close();
        }
        long number = lastIndexes.isEmpty() ? 1 : lastIndexes.lastKey() + 1;
        FileChannel file =
                FileChannel.open(getSegmentFile(root, number), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        segment = file;
        lastIndexes.put(number, 0L);
        syncFile(root.resolve(SEGMENT_DIRECTORY));
        return file;
    }

    private void lockDirectory() throws IOException {
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException("directory " + root + " is in use by another process");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException("directory " + root + " is in use by another replica", e);
        }
    }

    /** A file without its checksum is corrupt, and is rewritten. The segments then show their own condition. */
    private void checkIdentity(String identity) throws IOException {
        String expected = "format=" + SegmentFile.FORMAT_VERSION + " " + identity;
        Path file = root.resolve(IDENTITY_FILE);
        String actual = readIdentity(root);
        String description = actual.lines().findFirst().orElse("");
        // Releases 0.2.0 and 0.3.0 wrote no version. Each release refuses the directory once it has a later one.
        boolean isEarlier = description.equals(identity)
                || IntStream.range(1, SegmentFile.FORMAT_VERSION)
                        .anyMatch(version -> description.equals("format=" + version + " " + identity));
        if (!actual.equals(addChecksum(description)) || isEarlier) {
            writeAtomically(file, ByteBuffer.wrap(addChecksum(expected).getBytes(UTF_8)));
        } else if (!description.equals(expected)) {
            throw new IOException("directory " + root + " holds \"" + description + "\", not \"" + expected + "\"");
        }
    }

    private static String readIdentity(Path directory) throws IOException {
        Path file = directory.resolve(IDENTITY_FILE);
        return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    }

    private static String addChecksum(String line) {
        CRC32C checksum = new CRC32C();
        checksum.update(line.getBytes(UTF_8));
        return line + "\n" + Long.toHexString(checksum.getValue()) + "\n";
    }

    private static List<Long> listSegments(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(SEGMENT_DIRECTORY))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("\\d{12}"))
                    .map(Long::valueOf)
                    .sorted()
                    .toList();
        }
    }

    private static Path getSegmentFile(Path directory, long number) {
        return directory.resolve(SEGMENT_DIRECTORY).resolve(String.format(Locale.ROOT, "%012d", number));
    }

    private static void writeAtomically(Path file, ByteBuffer bytes) throws IOException {
        Path partialFile = Path.of(file + ".partial");
        try {
            Files.deleteIfExists(partialFile);
            try (FileChannel output = FileChannel.open(
                    partialFile,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
                writeFully(output, bytes);
            }
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncFile(file.toAbsolutePath().resolve("..").normalize());
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    private static void writeFully(FileChannel file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
        file.force(false);
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
