package io.bulkhead.protocol;

import com.google.protobuf.Message;
import java.util.function.Function;
import java.util.function.Predicate;

/** A type of message that can carry a {@link MessagePart} of a larger message of its type. */
public record Envelope<M extends Message>(
        M prototype, Predicate<M> hasPart, Function<M, MessagePart> getPart, Function<MessagePart, M> wrapPart) {
    public static final Envelope<ChildMessage> CHILD = new Envelope<>(
            ChildMessage.getDefaultInstance(),
            ChildMessage::hasPart,
            ChildMessage::getPart,
            part -> ChildMessage.newBuilder().setPart(part).build());
    public static final Envelope<ParentMessage> PARENT = new Envelope<>(
            ParentMessage.getDefaultInstance(),
            ParentMessage::hasPart,
            ParentMessage::getPart,
            part -> ParentMessage.newBuilder().setPart(part).build());
    public static final Envelope<GatewayMessage> GATEWAY = new Envelope<>(
            GatewayMessage.getDefaultInstance(),
            GatewayMessage::hasPart,
            GatewayMessage::getPart,
            part -> GatewayMessage.newBuilder().setPart(part).build());
    public static final Envelope<LeaderMessage> LEADER = new Envelope<>(
            LeaderMessage.getDefaultInstance(),
            LeaderMessage::hasPart,
            LeaderMessage::getPart,
            part -> LeaderMessage.newBuilder().setPart(part).build());
}
