package io.bulkhead.controller.parent.access;

import com.google.protobuf.AbstractMessageLite;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.function.Supplier;

/** The bytes of a message, for a write to the log. Its fields are unknown, like those of a parsed {@link Empty}. */
final class EncodedMessage extends AbstractMessageLite<EncodedMessage, EncodedMessage.NoBuilder> {
    /** The base class requires a builder type. */
    abstract static class NoBuilder extends AbstractMessageLite.Builder<EncodedMessage, NoBuilder> {}

    private final Supplier<ByteString> bytes;

    /** @param bytes returns the same value at each call, on any thread */
    EncodedMessage(Supplier<ByteString> bytes) {
        this.bytes = bytes;
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
        output.writeRawBytes(bytes.get());
    }

    @Override
    public int getSerializedSize() {
        return bytes.get().size();
    }

    @Override
    public ByteString toByteString() {
        return bytes.get();
    }

    @Override
    public boolean isInitialized() {
        return true;
    }

    @Override
    public Parser<Empty> getParserForType() {
        return Empty.parser();
    }

    @Override
    public MessageLite getDefaultInstanceForType() {
        return Empty.getDefaultInstance();
    }

    @Override
    public MessageLite.Builder newBuilderForType() {
        return Empty.newBuilder();
    }

    @Override
    public MessageLite.Builder toBuilder() {
        throw new UnsupportedOperationException("an encoded message cannot be edited");
    }
}
