package io.bulkhead.simulator.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.simulator.runtime.MessageMutator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The lying replica's connection to one child or gateway. It drops, changes and invents outputs. */
final class OutputForger implements Connection<ReplicaOutput> {
    private final Scheduler scheduler;
    private final Connection<ReplicaOutput> connection;
    private final Parser<? extends Message> parser;
    private final BooleanSupplier isLying;
    private final MessageMutator mutator;
    private final double forgeProbability;
    private final double dropProbability;
    private final List<ByteString> earlierMessages = new ArrayList<>();

    OutputForger(
            Scheduler scheduler,
            Connection<ReplicaOutput> connection,
            Parser<? extends Message> parser,
            BooleanSupplier isLying) {
        this.scheduler = scheduler;
        this.connection = connection;
        this.parser = parser;
        this.isLying = isLying;
        mutator = new MessageMutator(scheduler);
        forgeProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.3, 1.0));
        dropProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.1, 1.0));
    }

    @Override
    public void send(ReplicaOutput message) {
        if (message.getOutput().hasMessage()) {
            earlierMessages.add(message.getOutput().getMessage());
        }
        if (!isLying.getAsBoolean()) {
            connection.send(message);
        } else if (!scheduler.drawChance(dropProbability)) {
            connection.send(scheduler.drawChance(forgeProbability) ? forgeOutput(message) : message);
        }
    }

    @Override
    public boolean isWritable() {
        return connection.isWritable();
    }

    @Override
    public void close(String reason) {
        connection.close(reason);
    }

    private ReplicaOutput forgeOutput(ReplicaOutput message) {
        if (!message.hasOutput() || earlierMessages.isEmpty() || scheduler.drawChance(0.1)) {
            return (ReplicaOutput) mutator.mutateMessage(message);
        }
        ByteString original = message.getOutput().hasMessage() && scheduler.drawChance(0.8)
                ? message.getOutput().getMessage()
                : scheduler.drawElement(earlierMessages);
        try {
            Message forged = mutator.mutateMessage(parser.parseFrom(original));
            return message.toBuilder()
                    .setOutput(message.getOutput().toBuilder().setMessage(forged.toByteString()))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
