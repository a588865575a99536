package io.bulkhead.softswitch.link;

/** The physical state of a link or a switch. */
public enum Condition {
    UP,
    /** It carries nothing, and the attached ports lose their signal. */
    DOWN,
    /** It carries nothing, but the attached ports keep their signal. */
    SILENTLY_DOWN
}
