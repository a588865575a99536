package io.bulkhead.controller.region;

import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import java.util.ArrayDeque;

/** A region's session with one leader of its parent, from the Welcome until the connection closes. */
final class UpwardSession {
    enum State {
        /** Waits for the region's children. */
        WELCOMED,
        /** Waits until the parent's term, and all that earlier sessions changed, is in the log. */
        LOGGING,
        /** Hello is due. */
        LOGGED,
        OPEN
    }

    final Connection<ChildMessage> connection;
    final long parentTerm;
    final ArrayDeque<Commands> queuedCommands = new ArrayDeque<>();
    final Acknowledgements acknowledgements;
    State state = State.WELCOMED;
    long reportedAtNs;

    UpwardSession(Connection<ChildMessage> connection, long parentTerm, Acknowledgements acknowledgements) {
        this.connection = connection;
        this.parentTerm = parentTerm;
        this.acknowledgements = acknowledgements;
    }
}
