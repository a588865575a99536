package io.bulkhead.replication;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshot of a replica. A snapshot file is the format version (four bytes), the records of {@link Tables},
 * and a CRC-32C of both.
 */
final class SnapshotStore implements StateMachineStorage {
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final Path temporaryFile;
    private volatile @Nullable SingleFileSnapshotInfo latest;

    SnapshotStore(ReplicaDirectory replicaDirectory) {
        directory = replicaDirectory.getSnapshotDirectory();
        temporaryFile = replicaDirectory.getTemporaryFile();
    }

    @Override
    public void init(RaftStorage storage) throws IOException {
        refresh();
    }

    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void format() {}

    /** Does nothing, since {@link #publish} deletes the older snapshots. */
    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

    /** Finds the newest snapshot on disk and makes it durable, which Ratis omits for one that a leader sent. */
    synchronized void refresh() throws IOException {
        // A backup that was taken before the first snapshot lacks the directory.
        Files.createDirectories(directory);
        Optional<Path> file = listSnapshots().stream().max(Comparator.comparing(SnapshotStore::getPosition));
        if (file.isPresent()) {
            ReplicaDirectory.sync(file.get());
            ReplicaDirectory.sync(directory);
            ReplicaDirectory.sync(directory.resolve(".."));
            latest = describe(file.get());
        }
    }

    static boolean isSnapshot(Path file) {
        return SimpleStateMachineStorage.SNAPSHOT_REGEX
                .matcher(file.getFileName().toString())
                .matches();
    }

    static Tables read(Path file) throws IOException {
        byte[] bytes = readVerifiedBytes(file);
        Tables tables = new Tables();
        tables.applyRecords(CodedInputStream.newInstance(bytes, Integer.BYTES, bytes.length - 2 * Integer.BYTES));
        return tables;
    }

    static byte[] readVerifiedBytes(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int checksumOffset = bytes.length - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, Math.max(checksumOffset, 0));
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (checksumOffset < Integer.BYTES || buffer.getInt(checksumOffset) != (int) checksum.getValue()) {
            throw new IOException("snapshot " + file + " is corrupt: its checksum does not match");
        }
        UnsupportedFormatException.checkVersion(file, buffer.getInt(0), FORMAT_VERSION);
        return bytes;
    }

    /** Writes the file for the next {@link #publish}, and returns its size. */
    long write(Tables tables) throws IOException {
        try (FileOutputStream file = new FileOutputStream(temporaryFile.toFile())) {
            CRC32C checksum = new CRC32C();
            DataOutputStream output = new DataOutputStream(new CheckedOutputStream(file, checksum));
            output.writeInt(FORMAT_VERSION);
            CodedOutputStream records = CodedOutputStream.newInstance(output, 1 << 16);
            tables.writeRecords(records);
            records.flush();
            output.writeInt((int) checksum.getValue());
            file.getFD().sync();
        }
        return Files.size(temporaryFile);
    }

    /** Makes the written file the only snapshot, unless a leader has installed a newer one meanwhile. */
    synchronized void publish(TermIndex position) throws IOException {
        List<Path> olderFiles = listSnapshots();
        if (olderFiles.stream().anyMatch(file -> getPosition(file).compareTo(position) >= 0)) {
            Files.delete(temporaryFile);
            return;
        }
        Path file = directory.resolve(
                SimpleStateMachineStorage.getSnapshotFileName(position.getTerm(), position.getIndex()));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        ReplicaDirectory.sync(directory);
        latest = describe(file);
        for (Path olderFile : olderFiles) {
            Files.delete(olderFile);
            Files.deleteIfExists(Path.of(olderFile + ".md5"));
        }
    }

    private List<Path> listSnapshots() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(SnapshotStore::isSnapshot).toList();
        }
    }

    private static SingleFileSnapshotInfo describe(Path file) {
        return new SingleFileSnapshotInfo(new FileInfo(file, null), getPosition(file));
    }

    private static TermIndex getPosition(Path file) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
    }
}
