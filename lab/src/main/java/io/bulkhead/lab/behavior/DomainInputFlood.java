package io.bulkhead.lab.behavior;

import io.bulkhead.agreement.Quorums;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.attestation.wire.Offer;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.PeerLimits;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A domain's {@code input_flood}. Its leader keeps the real session, and its two followers use up nine tenths of the
 * domain's rate limits.
 */
final class DomainInputFlood extends InputFlood<ReplicaOutput, SignedInput> {
    private static final long BURST_COUNT = PeerLimits.CHILD.burstMessages() * 45 / 100;
    private static final long COUNT_PER_TICK = PeerLimits.CHILD.messagesPerSecond() * 45 / 100 / TICKS_PER_SECOND;
    private static final int LARGEST_BODY_BYTES = PeerLimits.CHILD.maxMessageBytes() - (4 << 10);
    /** A session has an output at least every two seconds. */
    private static final long SESSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private volatile Offer offer = Offer.getDefaultInstance();
    private volatile long lastOutputNs = System.nanoTime() - SESSION_TIMEOUT_NS;

    DomainInputFlood(ConnectionListener<ReplicaOutput, SignedInput> listener, InputSigner signer) {
        super(listener, signer);
    }

    @Override
    void observeMessage(ReplicaOutput message) {
        if (message.hasOutput()) {
            lastOutputNs = System.nanoTime();
        } else if (message.getOffer().getGeneration() != 0) {
            offer = message.getOffer();
        }
    }

    @Override
    void sendMessages(long tick, List<Connection<SignedInput>> replicas) {
        if (System.nanoTime() - lastOutputNs < SESSION_TIMEOUT_NS) {
            return;
        }
        Connection<SignedInput> leader = replicas.get(Quorums.getLeader(offer.getGeneration(), 0) % replicas.size());
        long second = tick / TICKS_PER_SECOND;
        boolean isFirstTick = tick % TICKS_PER_SECOND == 0;
        long count = isFirstTick && second < 2 ? BURST_COUNT : COUNT_PER_TICK;
        switch ((int) (second % 4)) {
            case 0 -> sendInputs(List.of(leader), count, 0);
            case 1 ->
                replicas.stream()
                        .filter(replica -> !replica.equals(leader))
                        .forEach(follower -> sendInputs(List.of(follower), count, 0));
            case 2 -> sendInputs(replicas, count, 0);
            default -> {
                List<SignedInput> repeated = Collections.nCopies((int) count, createInput(0));
                replicas.forEach(replica -> repeated.forEach(replica::send));
            }
        }
        if (isFirstTick && second % 16 == 6) {
            sendInputs(List.of(leader), 1, LARGEST_BODY_BYTES);
        }
    }

    private void sendInputs(List<Connection<SignedInput>> recipients, long count, int bodyBytes) {
        for (long index = 0; index < count; index++) {
            SignedInput input = createInput(bodyBytes);
            recipients.forEach(recipient -> recipient.send(input));
        }
    }

    private SignedInput createInput(int bodyBytes) {
        return createInput(offer.getGeneration(), offer.getLastSession(), bodyBytes);
    }
}
