package io.bulkhead.agreement;

import com.google.protobuf.UnknownFieldSet;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Restores each session's order, since a leader may order inputs in any order and more than once. It depends only on
 * the committed batches, so every replica delivers the same.
 */
final class InputSequencer {
    /** A leader that omits an input is deposed long before an honest origin has sent this much after it. */
    private static final long MAX_EARLY_BYTES = 32 << 20;

    private static final int INPUT_OVERHEAD_BYTES = 256;

    private static final class Session {
        final long number;
        final Map<Long, SignedInput> earlyInputs = new HashMap<>();
        long nextSequence;
        long earlyBytes;

        Session(long number) {
            this.number = number;
        }
    }

    private final Map<String, Session> sessionsByOrigin = new HashMap<>();

    /** Returns whether {@link #addInput} would ignore {@code input}, now and later. */
    boolean isObsolete(SignedInput input) {
        Session session = sessionsByOrigin.get(input.getOrigin());
        return session != null
                && (input.getSession() < session.number
                        || (input.getSession() == session.number
                                && (input.getSequence() < session.nextSequence
                                        || session.earlyInputs.containsKey(input.getSequence()))));
    }

    /** Adds to {@code ready} the inputs that {@code copy} makes deliverable. */
    void addInput(SignedInput copy, List<SignedInput> ready) {
        if (isObsolete(copy)) {
            return;
        }
        // The digest covers neither of these, so a lying origin can give each replica different ones.
        SignedInput input = copy.toBuilder()
                .clearSignature()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build();
        Session session = sessionsByOrigin.get(input.getOrigin());
        if (session == null || input.getSession() > session.number) {
            session = new Session(input.getSession());
            sessionsByOrigin.put(input.getOrigin(), session);
        }

        boolean hasRoom = input.getSequence() == session.nextSequence || session.earlyBytes < MAX_EARLY_BYTES;
        if (hasRoom && session.earlyInputs.putIfAbsent(input.getSequence(), input) == null) {
            session.earlyBytes += INPUT_OVERHEAD_BYTES + input.getSerializedSize();
        }
        for (SignedInput next; (next = session.earlyInputs.remove(session.nextSequence)) != null; ) {
            session.earlyBytes -= INPUT_OVERHEAD_BYTES + next.getSerializedSize();
            session.nextSequence++;
            ready.add(next);
        }
    }
}
