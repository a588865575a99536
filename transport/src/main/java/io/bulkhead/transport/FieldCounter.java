package io.bulkhead.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Counts the fields of an encoded message without decoding it. Two bytes on the wire can become an object of 60. */
final class FieldCounter {
    private static final int MAX_DEPTH = 32;

    private final CodedInputStream input;
    private final int maxCount;
    private int count;

    private FieldCounter(CodedInputStream input, int maxCount) {
        this.input = input;
        this.maxCount = maxCount;
    }

    /** Counts nested fields too. Throws as soon as there are more than {@code maxCount}. */
    static int countFields(ByteString message, Descriptor type, int maxCount) throws IOException {
        FieldCounter counter = new FieldCounter(message.newCodedInput(), maxCount);
        counter.scanMessage(type, 0);
        return counter.count;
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
            if (field != null
                    && field.getType() == FieldDescriptor.Type.MESSAGE
                    && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                scanMessage(field.getMessageType(), depth + 1);
                input.popLimit(outerLimit);
            } else {
                input.skipField(tag);
            }
        }
    }
}
