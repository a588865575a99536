package io.bulkhead.controller.domain;

import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import java.util.ArrayDeque;

/** The state of one session with a leader of the parent, from its Welcome until the connection closes. */
final class ParentSession {
    enum State {
        /** Waits for the switches. */
        WELCOMED,
        /** Waits until all earlier changes are logged and confirmed. */
        SYNCHRONIZING,
        /** Hello is due. */
        SYNCHRONIZED,
        OPEN
    }

    /** One Commands on its way to being applied. */
    static final class PendingCommands {
        final long sequence;
        final boolean isAwaited;
        boolean isConfirmed;

        PendingCommands(long sequence, boolean isAwaited) {
            this.isAwaited = isAwaited;
            this.sequence = sequence;
        }
    }

    final Connection<ChildMessage> connection;
    final long parentTerm;
    final ArrayDeque<Commands> queuedCommands = new ArrayDeque<>();
    State state = State.WELCOMED;

    /** The index of the next Reserve of the first queued Commands, or -1 if that has not been started. */
    int reserveIndex = -1;

    long reportedSequence;
    long reportedAtNs;

    /** An update at the parent waits for the applied sequence. */
    boolean isAcknowledgementAwaited;

    private final ArrayDeque<PendingCommands> unconfirmedCommands = new ArrayDeque<>();
    private long appliedSequence;

    ParentSession(Connection<ChildMessage> connection, long parentTerm) {
        this.connection = connection;
        this.parentTerm = parentTerm;
    }

    PendingCommands addPending(long sequence, boolean isAwaited) {
        PendingCommands pending = new PendingCommands(sequence, isAwaited);
        unconfirmedCommands.add(pending);
        return pending;
    }

    /** Commands with ingresses take one more round than those without, so confirmations come out of order. */
    void confirm(PendingCommands pending) {
        pending.isConfirmed = true;
        while (!unconfirmedCommands.isEmpty() && unconfirmedCommands.element().isConfirmed) {
            PendingCommands applied = unconfirmedCommands.remove();
            appliedSequence = applied.sequence;
            isAcknowledgementAwaited |= applied.isAwaited;
        }
    }

    long getAppliedSequence() {
        return appliedSequence;
    }

    int getBacklog() {
        return queuedCommands.size() + unconfirmedCommands.size();
    }
}
