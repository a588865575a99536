package io.bulkhead.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages of any size over a connection that limits their size, rate and backlog. A large message travels in parts,
 * of which a few are unacknowledged at a time, and is delivered whole and in order. Not thread-safe.
 *
 * @param <I> the type of the messages received
 * @param <O> the type of the messages sent
 */
public final class MultipartConnection<I extends Message, O extends Message> implements Connection<O> {
    /** Half the smallest limit of a connection, and more than the messages of a reroute need. */
    public static final int MAX_WHOLE_BYTES = 4 << 20;

    /** A child's allowance reads a part in half a second. */
    private static final int PART_BYTES = 512 << 10;

    private static final int MAX_UNACKNOWLEDGED_PART_COUNT = 4;

    /** The decoded form of an honest message is at least this many times as large as the encoded one. */
    private static final int MIN_DECODING_FACTOR = 2;

    private final Connection<O> connection;
    private final Envelope<I> inputs;
    private final Envelope<O> outputs;
    private final BiConsumer<Runnable, Runnable> worker;
    private final Consumer<I> receiver;

    /** The messages behind one that is being sent in parts. */
    private final Queue<O> waitingMessages = new ArrayDeque<>();

    private ByteString unsentBytes = ByteString.EMPTY;
    private int unacknowledgedPartCount;
    private ByteString receivedBytes = ByteString.EMPTY;
    private boolean isDecoding;
    private boolean isClosed;

    /** @param worker runs a task on another thread, and then its callback on this one */
    public MultipartConnection(
            Connection<O> connection,
            Envelope<I> inputs,
            Envelope<O> outputs,
            BiConsumer<Runnable, Runnable> worker,
            Consumer<I> receiver) {
        this.connection = connection;
        this.inputs = inputs;
        this.outputs = outputs;
        this.worker = worker;
        this.receiver = receiver;
    }

    @Override
    public void send(O message) {
        if (!isClosed) {
            waitingMessages.add(message);
            sendWaitingMessages();
        }
    }

    @Override
    public boolean isWritable() {
        return unacknowledgedPartCount == 0 && connection.isWritable();
    }

    @Override
    public void close(String reason) {
        markClosed();
        connection.close(reason);
    }

    /** Discards the incomplete messages of both directions. */
    public void markClosed() {
        isClosed = true;
        waitingMessages.clear();
        unsentBytes = ByteString.EMPTY;
        receivedBytes = ByteString.EMPTY;
    }

    /** Returns whether this holds parts of a message that it has not delivered. */
    public boolean isReceiving() {
        return !receivedBytes.isEmpty();
    }

    /** Closes the connection if {@code input} is a part of a message that would take more than {@code maxHeapBytes}. */
    public void receiveMessage(I input, long maxHeapBytes) {
        if (!inputs.hasPart().test(input)) {
            receiver.accept(input);
            return;
        }
        if (isClosed) {
            return;
        }
        MessagePart part = inputs.getPart().apply(input);
        if (part.getData().isEmpty()) {
            unacknowledgedPartCount = Math.max(0, unacknowledgedPartCount - 1);
            sendWaitingMessages();
        } else {
            addPart(part, maxHeapBytes);
        }
    }

    private void sendWaitingMessages() {
        while (unacknowledgedPartCount == 0 && unsentBytes.isEmpty() && !waitingMessages.isEmpty()) {
            O message = waitingMessages.remove();
            if (message.getSerializedSize() <= MAX_WHOLE_BYTES) {
                connection.send(message);
            } else {
                unsentBytes = message.toByteString();
            }
        }
        while (unacknowledgedPartCount < MAX_UNACKNOWLEDGED_PART_COUNT && !unsentBytes.isEmpty()) {
            ByteString data = unsentBytes.substring(0, Math.min(PART_BYTES, unsentBytes.size()));
            unsentBytes = unsentBytes.substring(data.size());
            unacknowledgedPartCount++;
            sendPart(MessagePart.newBuilder()
                    .setData(data)
                    .setIsLast(unsentBytes.isEmpty())
                    .build());
        }
    }

    private void sendPart(MessagePart part) {
        connection.send(outputs.wrapPart().apply(part));
    }

    private void addPart(MessagePart part, long maxHeapBytes) {
        long maxByteCount = Math.min(Integer.MAX_VALUE, maxHeapBytes / MIN_DECODING_FACTOR);
        if (isDecoding || (!part.getIsLast() && part.getData().size() != PART_BYTES)) {
            close("a part of " + part.getData().size() + " bytes is out of sequence");
        } else if (part.getData().size() > maxByteCount - receivedBytes.size()) {
            close("a message in parts has more than " + maxByteCount + " bytes");
        } else {
            receivedBytes = receivedBytes.concat(part.getData());
            if (part.getIsLast()) {
                isDecoding = true;
                Decoding decoding = new Decoding(receivedBytes, maxHeapBytes);
                worker.accept(decoding::decodeMessage, decoding::deliverMessage);
            } else {
                sendPart(MessagePart.getDefaultInstance());
            }
        }
    }

    /** The last part is acknowledged only with the delivery, so that no later message overtakes this one. */
    private final class Decoding {
        private final ByteString bytes;
        private final long maxHeapBytes;
        private @Nullable I message;
        private String error = "";

        Decoding(ByteString bytes, long maxHeapBytes) {
            this.bytes = bytes;
            this.maxHeapBytes = maxHeapBytes;
        }

        @SuppressWarnings("unchecked") // The parser of a message returns its type.
        void decodeMessage() {
            try {
                FieldCounter.checkDecodedSize(bytes, inputs.prototype().getDescriptorForType(), maxHeapBytes);
                message = (I) DiscardUnknownFieldsParser.wrap(inputs.prototype().getParserForType())
                        .parseFrom(bytes);
            } catch (IOException e) {
                error = Objects.toString(e.getMessage());
            }
        }

        void deliverMessage() {
            if (isClosed) {
                return;
            }
            isDecoding = false;
            receivedBytes = ByteString.EMPTY;
            if (message == null) {
                close("a message of " + bytes.size() + " bytes is rejected: " + error);
            } else {
                sendPart(MessagePart.getDefaultInstance());
                receiver.accept(message);
            }
        }
    }
}
