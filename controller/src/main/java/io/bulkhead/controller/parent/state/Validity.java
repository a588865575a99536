package io.bulkhead.controller.parent.state;

/** Whether what the children confirmed of a {@link Path} has held up. An invalid path still forwards, and never becomes valid. */
public enum Validity {
    VALID,
    /** It connects a flow that had no working path, and may overlap another member's of its diversity group. */
    PROVISIONAL,
    /** It exceeds its flow's latency bound, or shares an SRLG with its partner. It stays until it has a replacement. */
    NONCOMPLIANT,
    /** One of its links has no capacity for it. It is withdrawn if a search finds no replacement. */
    OVERBOOKED
}
