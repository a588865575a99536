package io.bulkhead.replication;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * Cuts a batch of writes into log entries, and applies the batch when its last entry arrives.
 *
 * <p>An entry is the format version (one byte), 1 if it ends its batch or else 0 (one byte), and the next part of the
 * batch's records. A batch whose leader was deposed before its last entry has no effect.
 */
final class EntryCodec {
    static final int MAX_PAYLOAD_BYTES = 1 << 20;

    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2;

    private ByteString incompleteBatch = ByteString.EMPTY;
    private long term;

    /** Returns at least one entry. {@code byteCount} is the sum of the writes' record sizes. */
    static List<ByteString> encode(List<Write> writes, int byteCount) throws IOException {
        byte[] records = new byte[byteCount];
        CodedOutputStream output = CodedOutputStream.newInstance(records);
        for (Write write : writes) {
            Tables.writeRecord(output, write);
        }
        output.checkNoSpaceLeft();

        List<ByteString> entries = new ArrayList<>();
        int offset = 0;
        do {
            int length = Math.min(MAX_PAYLOAD_BYTES, byteCount - offset);
            byte[] entry = new byte[HEADER_BYTES + length];
            System.arraycopy(records, offset, entry, HEADER_BYTES, length);
            offset += length;
            entry[0] = FORMAT_VERSION;
            entry[1] = (byte) (offset == byteCount ? 1 : 0);
            entries.add(UnsafeByteOperations.unsafeWrap(entry));
        } while (offset < byteCount);
        return entries;
    }

    /** Consumes the next entry of the log, and returns whether it completed a batch. */
    boolean apply(long entryTerm, ByteString entry, Tables tables) throws IOException {
        UnsupportedFormatException.checkVersion("a log entry of term " + entryTerm, entry.byteAt(0), FORMAT_VERSION);
        if (entryTerm != term) {
            term = entryTerm;
            incompleteBatch = ByteString.EMPTY;
        }
        incompleteBatch = incompleteBatch.concat(entry.substring(HEADER_BYTES));
        if (entry.byteAt(1) == 0) {
            return false;
        }
        tables.applyRecords(CodedInputStream.newInstance(incompleteBatch.toByteArray()));
        incompleteBatch = ByteString.EMPTY;
        return true;
    }
}
