package io.bulkhead.lab.behavior;

import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import java.util.Collections;
import java.util.List;

/** A parent replica's {@code input_flood}: new and repeated signed inputs, and the messages that cost most to decode. */
final class ReplicaInputFlood extends InputFlood<ReplicaMessage, ReplicaMessage> {
    private static final int NEW_INPUT_COUNT = 200;
    private static final int REPEATED_INPUT_COUNT = 1_000;
    /** Just below what a connection may have unsent. */
    private static final int LARGEST_MESSAGE_BYTES = 60 << 20;

    private static final int EMPTY_INPUT_BYTES = 2;

    private volatile long generation;

    ReplicaInputFlood(ConnectionListener<ReplicaMessage, ReplicaMessage> listener, InputSigner signer) {
        super(listener, signer);
    }

    @Override
    void observeMessage(ReplicaMessage message) {
        if (message.hasStatus()) {
            generation = message.getGeneration();
        }
    }

    @Override
    void sendMessages(long tick, List<Connection<ReplicaMessage>> replicas) {
        ReplicaMessage.Builder message = ReplicaMessage.newBuilder().setGeneration(generation);
        long phase = tick % (6 * TICKS_PER_SECOND);
        if (phase == 2 * TICKS_PER_SECOND) {
            message.addAllInputs(
                    Collections.nCopies(LARGEST_MESSAGE_BYTES / EMPTY_INPUT_BYTES, SignedInput.getDefaultInstance()));
        } else if (phase == 5 * TICKS_PER_SECOND) {
            addInputs(message, createInput(generation, 1, LARGEST_MESSAGE_BYTES), 1);
        } else {
            for (int index = 0; index < NEW_INPUT_COUNT; index++) {
                addInputs(message, createInput(generation, 1, 0), 1);
            }
            addInputs(message, createInput(generation - 1, 1, 0), REPEATED_INPUT_COUNT);
        }
        ReplicaMessage built = message.build();
        replicas.stream().filter(Connection::isWritable).forEach(replica -> replica.send(built));
    }

    private static void addInputs(ReplicaMessage.Builder message, SignedInput input, int count) {
        message.addAllInputs(Collections.nCopies(count, input))
                .addAllInputDigests(Collections.nCopies(count, HashedInput.computeDigest(input)));
    }
}
