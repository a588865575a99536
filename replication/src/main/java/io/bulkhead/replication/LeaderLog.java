package io.bulkhead.replication;

import java.util.List;

/** The right of one leader, for one term, to write to its group's replicated store. */
public interface LeaderLog {
    /** A restore or a forced recovery, either of which may lose writes, raises the term by at least this much. */
    long RESTORE_TERM_INCREMENT = 1_000_000;

    /** Returns a number that is higher for every later leader of the group. */
    long getTerm();

    /**
     * Applies {@code writes} atomically, however many they are, after all earlier appends. Does not block.
     *
     * <p>{@code onCommit} runs, in the order of the appends, once a majority has the writes on disk. It never
     * runs if the term ends first. An empty list confirms with a majority that this replica still leads.
     */
    void append(List<Write> writes, Runnable onCommit);
}
