package io.bulkhead.openflow.pipeline;

/** A switch's error for a flow-mod or a meter-mod. {@code description} is its OpenFlow type and code. */
public record ChangeError(Cause cause, String description) {
    public enum Cause {
        TABLE_FULL,
        OUT_OF_METERS,
        /** A meter exists that should not, or the reverse. */
        METER_MISMATCH,
        UNSUPPORTED_METER,
        UNSUPPORTED_ENTRY
    }

    boolean isFull() {
        return cause == Cause.TABLE_FULL || cause == Cause.OUT_OF_METERS;
    }

    boolean concernsMeter() {
        return cause != Cause.TABLE_FULL && cause != Cause.UNSUPPORTED_ENTRY;
    }
}
