package io.bulkhead.allocation;

import io.bulkhead.protocol.LegAnswer;

/** A search in rounds of requests to children. It may move between threads, but only one may use it at a time. */
public interface RoundSearch {
    /** Stores an untrusted answer to a request of the last {@link Step.Ask}. Any other answer is ignored. */
    void addAnswer(int domain, LegAnswer answer);

    /** Says that nothing of the last {@link Step.Ask} is held any more. */
    void discardHolds();

    /** Returns the next step, or {@link Step.Deferred} in place of a long search. {@code residualKbps} must not change afterwards. */
    Step advanceBriefly(TopologyView view, long[] residualKbps);

    /** Returns the final step of a search that cannot go on. It proves nothing about the paths that exist. */
    Step createInconclusiveResult();

    /** Returns a deterministic measure of the latest advance's CPU time. */
    int getLastNodeCount();

    /** Has the following searches avoid the full ones of {@code cuts} where they can. */
    default void setCuts(CutLedger.Snapshot cuts) {}

    /** Says that the links of the last {@link Step.Ask} no longer fitted in {@code residualKbps}. */
    default void recordContention(long[] residualKbps) {}

    /** After a refusal, raises the limits of the search, or returns false if it cannot. */
    default boolean extendLimits() {
        return false;
    }
}
