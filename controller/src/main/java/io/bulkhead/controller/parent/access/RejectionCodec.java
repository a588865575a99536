package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bulkhead.protocol.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Encodes the rejections of one batch, which mostly differ in a few characters. Of each text it stores what lies between
 * the prefix and the suffix that it shares with the one before. A compression library would not give every replica the same bytes.
 */
final class RejectionCodec {
    /** In place of the code, which is never 0 in a rejection: all fields but the detail are those of the rejection before. */
    private static final int REPEATED_FIELDS = 0;

    private RejectionCodec() {}

    static ByteString encodeRejections(Collection<Outcome> rejections) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        Outcome previous = Outcome.getDefaultInstance();
        try {
            for (Outcome rejection : rejections) {
                if (rejection.equals(previous.toBuilder()
                        .setDetailBytes(rejection.getDetailBytes())
                        .build())) {
                    output.writeUInt32NoTag(REPEATED_FIELDS);
                } else {
                    output.writeUInt32NoTag(rejection.getCodeValue());
                    output.writeUInt64NoTag(rejection.getRevision());
                    writeText(output, previous.getFieldBytes(), rejection.getFieldBytes());
                    writeText(output, previous.getValueBytes(), rejection.getValueBytes());
                }
                writeText(output, previous.getDetailBytes(), rejection.getDetailBytes());
                previous = rejection;
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    static List<Outcome> decodeRejections(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        List<Outcome> rejections = new ArrayList<>();
        Outcome previous = Outcome.getDefaultInstance();
        try {
            while (!input.isAtEnd()) {
                Outcome.Builder rejection = previous.toBuilder();
                int code = input.readUInt32();
                if (code != REPEATED_FIELDS) {
                    rejection
                            .setCodeValue(code)
                            .setRevision(input.readUInt64())
                            .setFieldBytes(readText(input, previous.getFieldBytes()))
                            .setValueBytes(readText(input, previous.getValueBytes()));
                }
                previous = rejection
                        .setDetailBytes(readText(input, previous.getDetailBytes()))
                        .build();
                rejections.add(previous);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rejections;
    }

    /** Writes 0 for an equal text, and otherwise the prefix's length plus 1, the suffix's length, and the rest. */
    private static void writeText(CodedOutputStream output, ByteString previous, ByteString text) throws IOException {
        if (text.equals(previous)) {
            output.writeUInt32NoTag(0);
            return;
        }
        int maxLength = Math.min(previous.size(), text.size());
        int prefixLength = 0;
        while (prefixLength < maxLength && previous.byteAt(prefixLength) == text.byteAt(prefixLength)) {
            prefixLength++;
        }
        int suffixLength = 0;
        while (prefixLength + suffixLength < maxLength
                && previous.byteAt(previous.size() - 1 - suffixLength) == text.byteAt(text.size() - 1 - suffixLength)) {
            suffixLength++;
        }
        output.writeUInt32NoTag(prefixLength + 1);
        output.writeUInt32NoTag(suffixLength);
        output.writeBytesNoTag(text.substring(prefixLength, text.size() - suffixLength));
    }

    private static ByteString readText(CodedInputStream input, ByteString previous) throws IOException {
        int prefixLength = input.readUInt32() - 1;
        if (prefixLength < 0) {
            return previous;
        }
        ByteString suffix = previous.substring(previous.size() - input.readUInt32());
        return previous.substring(0, prefixLength).concat(input.readBytes()).concat(suffix);
    }
}
