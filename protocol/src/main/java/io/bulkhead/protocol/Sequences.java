package io.bulkhead.protocol;

/** Positions in the parent's change feed, which the API calls event IDs. */
public final class Sequences {
    private Sequences() {}

    /** Returns whether the feed has skipped {@code sequence}, so that a reader at that position cannot resume. */
    public static boolean isSkipped(SequenceGaps gaps, long sequence) {
        return gaps.getGapsList().stream().anyMatch(gap -> gap.getStart() < sequence && sequence < gap.getEnd());
    }
}
