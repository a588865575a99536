package io.bulkhead.protocol;

import static io.bulkhead.protocol.MultipartConnection.MAX_WHOLE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class MultipartConnectionTest {
    private static final long MAX_HEAP_BYTES = 64 << 20;

    private static final class Wire<M extends Message> implements Connection<M> {
        final Queue<M> messages = new ArrayDeque<>();
        String closeReason = "";
        long maxBacklogBytes;

        @Override
        public void send(M message) {
            messages.add(message);
            maxBacklogBytes = Math.max(
                    maxBacklogBytes,
                    messages.stream().mapToLong(Message::getSerializedSize).sum());
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {
            closeReason = reason;
        }
    }

    private final Wire<ChildMessage> upward = new Wire<>();
    private final Wire<ParentMessage> downward = new Wire<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<ChildMessage> parentInputs = new ArrayList<>();
    private final List<ParentMessage> childInputs = new ArrayList<>();
    private final MultipartConnection<ParentMessage, ChildMessage> child =
            new MultipartConnection<>(upward, Envelope.PARENT, Envelope.CHILD, this::queueTask, childInputs::add);
    private final MultipartConnection<ChildMessage, ParentMessage> parent =
            new MultipartConnection<>(downward, Envelope.CHILD, Envelope.PARENT, this::queueTask, parentInputs::add);

    @Test
    void largeMessagesCrossInOrderWithABoundedBacklog() {
        List<ChildMessage> reports =
                List.of(createReport(1), createReport(20 << 20), createReport(2), createReport(5 << 20));
        ParentMessage.Builder commands = ParentMessage.newBuilder();
        commands.getCommandsBuilder().addAccusationsBuilder().setDomain("x".repeat(9 << 20));
        reports.forEach(child::send);
        parent.send(commands.build());
        assertThat(child.isWritable()).isFalse();

        exchangeMessages();

        assertThat(parentInputs.equals(reports)).isTrue();
        assertThat(childInputs.equals(List.of(commands.build()))).isTrue();
        assertThat(List.of(upward, downward)).allMatch(wire -> wire.maxBacklogBytes <= MAX_WHOLE_BYTES);
        assertThat(child.isWritable()).isTrue();
    }

    @Test
    void endlessMessageClosesTheConnection() {
        child.send(createReport(MAX_WHOLE_BYTES));
        ChildMessage part = upward.messages.element();
        for (long byteCount = 0; byteCount < MAX_HEAP_BYTES; byteCount += part.getSerializedSize()) {
            parent.receiveMessage(part, MAX_HEAP_BYTES);
        }

        assertThat(downward.closeReason).contains("more than " + MAX_HEAP_BYTES / 2 + " bytes");
        assertThat(parent.isReceiving()).isFalse();
    }

    @Test
    void messageThatWouldGrowBeyondTheLimitIsNotDecoded() {
        child.send(ChildMessage.newBuilder()
                .setHello(Hello.newBuilder().addAllHops(Collections.nCopies(MAX_WHOLE_BYTES, Hop.getDefaultInstance())))
                .build());

        exchangeMessages();

        assertThat(downward.closeReason).contains("more than " + MAX_HEAP_BYTES + " bytes of heap");
        assertThat(parentInputs).isEmpty();
    }

    @Test
    void secondMessageMustWaitForTheDecodingOfTheFirst() {
        ChildMessage lastPart = Envelope.CHILD
                .wrapPart()
                .apply(MessagePart.newBuilder()
                        .setData(ByteString.copyFromUtf8("x"))
                        .setIsLast(true)
                        .build());
        parent.receiveMessage(lastPart, MAX_HEAP_BYTES);
        parent.receiveMessage(lastPart, MAX_HEAP_BYTES);

        assertThat(downward.closeReason).contains("out of sequence");
        assertThat(tasks).hasSize(1);
    }

    private void queueTask(Runnable task, Runnable onDone) {
        tasks.add(() -> {
            task.run();
            onDone.run();
        });
    }

    /** A task runs only when no message is in flight, so that a message could overtake it. */
    private void exchangeMessages() {
        while (!upward.messages.isEmpty() || !downward.messages.isEmpty() || !tasks.isEmpty()) {
            if (!upward.messages.isEmpty()) {
                parent.receiveMessage(upward.messages.remove(), MAX_HEAP_BYTES);
            } else if (!downward.messages.isEmpty()) {
                child.receiveMessage(downward.messages.remove(), MAX_HEAP_BYTES);
            } else {
                tasks.remove().run();
            }
        }
    }

    private static ChildMessage createReport(int textLength) {
        ChildMessage.Builder message = ChildMessage.newBuilder();
        message.getReportBuilder().addIngressesBuilder().getRefusalBuilder().setDetail("x".repeat(textLength));
        return message.build();
    }
}
