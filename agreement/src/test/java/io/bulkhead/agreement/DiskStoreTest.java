package io.bulkhead.agreement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.StoreEntry;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import io.bulkhead.replication.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskStoreTest {
    private static final String IDENTITY = "group=parent";

    @TempDir
    Path root;

    private final EntryChain chain = new EntryChain();
    private EntryBuilder builder = new EntryBuilder(1, chain, 64 << 10);
    private Path directory;

    @BeforeEach
    void setDirectory() {
        directory = root.resolve("data");
    }

    @Test
    void keepsTheChainAndDeletesOldSegments() throws IOException {
        writeEntries(60, 100_000);

        assertThat(readContents().entries()).isEqualTo(listEntries());
        assertThat(listSegments()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void laterGenerationReplacesUncommittedEntries() throws IOException {
        writeEntries(5, 10);
        chain.moveTo(3, List.of());
        builder = new EntryBuilder(2, chain, 64 << 10);
        writeEntries(1, 10);

        assertThat(readContents().entries()).hasSize(4).isEqualTo(listEntries());
    }

    @Test
    void tornWriteIsIgnoredAndLaterWritesAreKept() throws IOException {
        writeEntries(3, 10);
        try (FileChannel file = FileChannel.open(listSegments().get(0), StandardOpenOption.WRITE)) {
            file.truncate(file.size() - 1);
        }
        assertThat(readContents().entries()).hasSize(2);
        assertThat(readContents().isDamaged()).isFalse();

        writeEntries(1, 10);
        assertThat(readContents().entries()).isEqualTo(listEntries());
    }

    @Test
    void corruptStoreIsMovedAsideAndReportedUntilRecovery() throws IOException {
        writeEntries(3, 10);
        writeEntries(3, 10);
        changeByte(listSegments().get(0), 20);

        assertThat(readContents()).isEqualTo(new DiskContents(DiskState.getDefaultInstance(), List.of(), true));
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            assertThat(store.getContents().isDamaged()).isTrue();
            store.finishRecovery();
        }
        assertThat(readContents().isDamaged()).isFalse();
    }

    @Test
    void refusesAnotherFormatVersionAndKeepsTheData() throws IOException {
        writeEntries(1, 10);
        CRC32C checksum = new CRC32C();
        checksum.update(6);
        Path segment = listSegments().get(0);
        Files.write(
                segment,
                ByteBuffer.allocate(9)
                        .putInt(1)
                        .put((byte) 6)
                        .putInt((int) checksum.getValue())
                        .array());

        assertThatThrownBy(this::readContents).hasMessageContaining("format version 6");
        assertThat(segment).exists();
    }

    /** Releases 0.2.0 and 0.3.0 wrote no version. Each release refuses an identity or a frame of a later one. */
    @ParameterizedTest
    @ValueSource(strings = {"", "format=3 ", "format=4 "})
    void marksTheDirectoryOfAnEarlierReleaseWithItsVersion(String prefix) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update((prefix + IDENTITY).getBytes(StandardCharsets.UTF_8));
        Path identity = Files.writeString(
                Files.createDirectories(directory).resolve("identity"),
                prefix + IDENTITY + "\n" + Long.toHexString(checksum.getValue()) + "\n");

        writeEntries(1, 10);

        assertThat(identity).content().startsWith("format=5 " + IDENTITY);
        assertThat(Files.readAllBytes(listSegments().get(0))[Integer.BYTES]).isEqualTo((byte) 5);
        assertThat(readContents().entries()).hasSize(1);
    }

    @Test
    void refusesAnotherGroupAndASecondProcess() throws IOException {
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            assertThatThrownBy(this::readContents).hasMessageContaining("in use");
        }
        assertThatThrownBy(() -> DiskStore.open(directory, "group=other")).hasMessageContaining(IDENTITY);
    }

    @Test
    void forcedRecoveryAppliesOnlyToTheRunningProcess() throws IOException {
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            store.getMarkers().forceRecovery(false);
            assertThat(store.getMarkers().readPermission()).isEqualTo(Permission.FORCED);
        }
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            assertThat(store.getMarkers().readPermission()).isEqualTo(Permission.NONE);
            store.finishRecovery();
            assertThatThrownBy(() -> store.getMarkers().forceRecovery(false))
                    .hasMessageContaining("no replica is recovering");
        }
    }

    @Test
    void restoredBackupHasTheStoreAndAHigherGeneration() throws IOException {
        writeEntries(20, 100_000);
        Path backup = root.resolve("backup");
        DiskStore.backUp(directory, backup, "");
        assertThatThrownBy(() -> DiskStore.restore(backup, directory)).hasMessageContaining("is not empty");

        directory = root.resolve("restored");
        DiskStore.restore(backup, directory);
        assertThat(readContents().entries()).isEqualTo(listEntries());
        assertThat(readContents().state().getGeneration()).isGreaterThan(1_000_000);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                .isEqualTo("rw-------");

        changeByte(backup, 1_000);
        assertThatThrownBy(() -> DiskStore.restore(backup, root.resolve("other")))
                .hasMessageContaining("not an intact backup");
    }

    @Test
    void refusesToBackUpAStoreWhoseLaterWritesAreUnreadable() throws IOException {
        writeEntries(6, 1_000);
        changeByte(listSegments().get(0), 3_000);
        Path backup = root.resolve("backup");

        assertThatThrownBy(() -> DiskStore.backUp(directory, backup, "")).hasMessageContaining("is damaged");
        assertThat(backup).doesNotExist();

        writeEntries(1, 1_000);
        DiskStore.backUp(directory, backup, "");
        assertThat(backup).exists();
    }

    @Test
    void secondRestoreOfOneBackupExceedsTheGenerationsOfTheFirst() throws Exception {
        writeEntries(1, 10);
        Path backup = root.resolve("backup");
        DiskStore.backUp(directory, backup, "");
        directory = root.resolve("first");
        DiskStore.restore(backup, directory);
        long firstGeneration = readContents().state().getGeneration();
        int generationCount = 5;
        Thread.sleep(generationCount + 1);

        directory = root.resolve("second");
        DiskStore.restore(backup, directory);

        assertThat(readContents().state().getGeneration()).isGreaterThan(firstGeneration + generationCount);
    }

    @Test
    void opensAndRestoresTheFilesOfRelease020() throws IOException {
        Path file = Path.of("src/test/resources/segment-0.2.0");
        Files.copy(file, Files.createDirectories(directory.resolve("segments")).resolve("000000000001"));
        List<StoreEntry> entries = readContents().entries();
        assertThat(entries)
                .singleElement()
                .satisfies(
                        entry -> assertThat(entry.getRecords().toStringUtf8()).endsWith("stored by 0.2.0"));

        directory = root.resolve("restored");
        DiskStore.restore(file, directory);

        assertThat(readContents().entries()).isEqualTo(entries);
    }

    /** Like a replica, writes every entry of its chain that the disk lacks. */
    private void writeEntries(int count, int valueBytes) throws IOException {
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            List<StoreEntry> written = store.getContents().entries();
            for (int index = 0; index < count; index++) {
                Entry entry = builder.buildEntries(new EncodedWrites(
                                List.of(new Write(0, index % 2, StringValue.of("x".repeat(valueBytes))))))
                        .get(0);
                chain.moveTo(entry.getIndex(), List.of(entry));
                List<StoreEntry> added = new ArrayList<>(listEntries());
                added.removeAll(written);
                written = listEntries();
                DiskState state = DiskState.newBuilder()
                        .setGeneration(entry.content().getGeneration())
                        .setTip(Certificate.newBuilder().setStatement(Statements.createEndorsement(entry)))
                        .build();
                store.write(new DiskWrite(added, state, chain.getFirstIndex()));
            }
        }
    }

    private List<StoreEntry> listEntries() {
        return chain.getEntries().stream().map(Entry::content).toList();
    }

    private DiskContents readContents() throws IOException {
        try (DiskStore store = DiskStore.open(directory, IDENTITY)) {
            return store.getContents();
        }
    }

    private List<Path> listSegments() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("segments"))) {
            return files.sorted().toList();
        }
    }

    private static void changeByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
