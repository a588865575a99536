package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.bulkhead.agreement.wire.DiskRecord;
import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.StoreEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of the files of a {@link DiskStore} and of backups. A file is a sequence of frames: a length (four bytes),
 * the format version (one), a {@link DiskRecord}, and a CRC-32C of the last two (four).
 */
final class SegmentFile {
    /** Raise it whenever an older release would misread the frames, or the controller's records in them. */
    static final byte FORMAT_VERSION = 5;
    /** Of release 0.2.0. */
    private static final byte OLDEST_FORMAT_VERSION = 1;

    private static final int OVERHEAD_BYTES = 2 * Integer.BYTES + 1;

    /** The frames that could be read, and whether they are the whole file. */
    record Frames(List<DiskRecord> records, boolean isComplete) {}

    private SegmentFile() {}

    static ByteBuffer encode(List<StoreEntry> entries, DiskState state) {
        List<DiskRecord> records = new ArrayList<>();
        entries.forEach(
                entry -> records.add(DiskRecord.newBuilder().setEntry(entry).build()));
        records.add(DiskRecord.newBuilder().setState(state).build());
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(records.stream()
                .mapToLong(record -> OVERHEAD_BYTES + record.getSerializedSize())
                .sum()));
        for (DiskRecord record : records) {
            int length = 1 + record.getSerializedSize();
            output.putInt(length).put(FORMAT_VERSION);
            StoreRecord.writeMessage(record, output);
            output.putInt(computeChecksum(output.array(), output.position() - length, length));
        }
        return output.flip();
    }

    /** Stops at the first frame that is torn or corrupt. Throws if an intact one has an unknown format version. */
    static Frames read(Path file) throws IOException {
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file));
        List<DiskRecord> records = new ArrayList<>();
        while (input.remaining() >= OVERHEAD_BYTES) {
            int length = input.getInt(input.position());
            int offset = input.position() + Integer.BYTES;
            if (length < 1
                    || length > input.remaining() - 2 * Integer.BYTES
                    || input.getInt(offset + length) != computeChecksum(input.array(), offset, length)) {
                break;
            }
            if (input.get(offset) < OLDEST_FORMAT_VERSION || input.get(offset) > FORMAT_VERSION) {
                throw new IOException("file " + file + " has format version " + input.get(offset)
                        + ", but this release reads only versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION
                        + "; use the release that wrote it");
            }
            CodedInputStream frame = UnsafeByteOperations.unsafeWrap(input.array(), offset + 1, length - 1)
                    .newCodedInput();
            frame.enableAliasing(true);
            records.add(DiskRecord.parser().parseFrom(frame));
            input.position(offset + length + Integer.BYTES);
        }
        return new Frames(records, !input.hasRemaining());
    }

    /** Returns the last state with its chain of entries, or null if one of those is missing. */
    static @Nullable DiskContents assemble(List<DiskRecord> records) {
        DiskState state = DiskState.getDefaultInstance();
        Map<ByteString, StoreEntry> entries = new HashMap<>();
        for (DiskRecord record : records) {
            if (record.hasState()) {
                state = record.getState();
            }
        }
        records.parallelStream()
                .filter(record -> !record.hasState())
                .map(record -> Entry.of(record.getEntry()))
                .forEachOrdered(entry -> entries.put(entry.digest(), entry.content()));
        List<StoreEntry> chain = new ArrayList<>();
        ByteString digest = state.getTip().getStatement().getDigest();
        long firstIndex = 1;
        for (long index = state.getTip().getStatement().getIndex(); index >= firstIndex; index--) {
            StoreEntry entry = entries.get(digest);
            if (entry == null) {
                return null;
            }
            chain.add(entry);
            firstIndex = Math.max(firstIndex, entry.getFirstIndex());
            digest = entry.getParentDigest();
        }
        Collections.reverse(chain);
        return new DiskContents(state, chain, false);
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
