package io.bulkhead.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Measures an encoded message without decoding it. Two bytes on the wire can become an object of 200. */
public final class FieldCounter {
    private static final int MAX_DEPTH = 32;

    /** A header, and the fields that every message or string has. */
    private static final int OBJECT_BYTES = 48;

    private final CodedInputStream input;
    private final int maxCount;
    private final long maxHeapBytes;
    private int count;
    private long heapBytes;

    private FieldCounter(ByteString message, int maxCount, long maxHeapBytes) {
        input = message.newCodedInput();
        this.maxCount = maxCount;
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Counts nested fields too. Throws as soon as there are more than {@code maxCount}. */
    public static int countFields(ByteString message, Descriptor type, int maxCount) throws IOException {
        FieldCounter counter = new FieldCounter(message, maxCount, Long.MAX_VALUE);
        counter.scanMessage(type, 0);
        return counter.count;
    }

    /** Throws if {@code message}, decoded without its unknown fields, may take more than {@code maxHeapBytes}. */
    static void checkDecodedSize(ByteString message, Descriptor type, long maxHeapBytes) throws IOException {
        new FieldCounter(message, Integer.MAX_VALUE, maxHeapBytes).scanMessage(type, 0);
    }

    private void scanMessage(Descriptor type, int depth) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (++count > maxCount) {
                throw new InvalidProtocolBufferException("it has more than " + maxCount + " fields");
            }
            if (depth > MAX_DEPTH || wireType == WireFormat.WIRETYPE_START_GROUP) {
                throw new InvalidProtocolBufferException("it has a group, or more than " + MAX_DEPTH + " levels");
            }
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                input.skipField(tag);
                addHeapBytes(field != null && field.isRepeated() ? Long.BYTES : 0);
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                Descriptor nested = field.getMessageType();
                addHeapBytes(
                        OBJECT_BYTES + (long) Long.BYTES * nested.getFields().size());
                int outerLimit = input.pushLimit(input.readRawVarint32());
                scanMessage(nested, depth + 1);
                input.popLimit(outerLimit);
            } else {
                int length = input.readRawVarint32();
                input.skipRawBytes(length);
                addHeapBytes(OBJECT_BYTES + (long) length * (field.isPackable() ? Long.BYTES : 1));
            }
        }
    }

    private void addHeapBytes(long byteCount) throws InvalidProtocolBufferException {
        heapBytes += byteCount;
        if (heapBytes > maxHeapBytes) {
            throw new InvalidProtocolBufferException("it would take more than " + maxHeapBytes + " bytes of heap");
        }
    }
}
