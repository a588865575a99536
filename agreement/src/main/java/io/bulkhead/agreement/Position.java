package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Certificate;

/** Orders locks, whose round is a view, and store tips, whose round is a generation. */
record Position(long round, long index) {
    static Position ofLock(Certificate lock) {
        return new Position(lock.getStatement().getView(), lock.getStatement().getIndex());
    }

    static Position ofTip(Certificate tip) {
        return new Position(
                tip.getStatement().getGeneration(), tip.getStatement().getIndex());
    }

    static Position ofPromise(Certificate promise) {
        return new Position(
                promise.getStatement().getPriorRound(), promise.getStatement().getIndex());
    }

    boolean isAfter(Position other) {
        return round != other.round ? round > other.round : index > other.index;
    }
}
