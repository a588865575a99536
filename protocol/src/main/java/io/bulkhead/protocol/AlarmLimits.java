package io.bulkhead.protocol;

/** The bounds of a {@link ChildAlarm} that both its sender and its receiver apply. */
public final class AlarmLimits {
    public static final int MAX_ELEMENT_KEY_COUNT = 64;

    private AlarmLimits() {}
}
