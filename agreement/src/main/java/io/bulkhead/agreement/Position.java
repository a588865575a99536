package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Statement;

/** Orders locks, whose round is a view, and store tips, whose round is a generation. */
record Position(long round, long index) {
    static final Position START = new Position(0, 0);

    static Position ofLock(Certificate lock) {
        return new Position(lock.getStatement().getView(), lock.getStatement().getIndex());
    }

    static Position ofTip(Certificate tip) {
        return ofTip(tip.getStatement());
    }

    static Position ofTip(Statement tip) {
        return new Position(tip.getGeneration(), tip.getIndex());
    }

    static Position ofPromise(Certificate promise) {
        return new Position(
                promise.getStatement().getPriorRound(), promise.getStatement().getIndex());
    }

    boolean isAfter(Position other) {
        return round != other.round ? round > other.round : index > other.index;
    }
}
