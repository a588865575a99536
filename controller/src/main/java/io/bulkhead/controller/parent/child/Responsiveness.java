package io.bulkhead.controller.parent.child;

/** What follows from the time for which a child with a session has owed an answer, and has sent nothing. Its next message ends that. */
public enum Responsiveness {
    PROMPT,
    /** It is a last resort, and the updates that wait for it go around it. A child that works reports twice in this time. */
    LATE,
    /** No failover explains the silence. It cannot report a cut, so its routes are probed. */
    SUSPECTED,
    /** It has missed a deadline, and gets no transit. */
    SILENT;

    public static Responsiveness classify(long silenceNs, long deadlineNs) {
        if (silenceNs >= deadlineNs) {
            return SILENT;
        } else if (silenceNs >= deadlineNs * 6 / 10) {
            return SUSPECTED;
        }
        return silenceNs >= deadlineNs * 3 / 10 ? LATE : PROMPT;
    }

    public boolean isAtLeast(Responsiveness other) {
        return compareTo(other) >= 0;
    }
}
