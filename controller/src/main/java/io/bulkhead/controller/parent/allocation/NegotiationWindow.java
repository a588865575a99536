package io.bulkhead.controller.parent.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.routing.Ranks;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.LongUnaryOperator;

/**
 * Bounds the demands that are being searched or wait for answers. When capacity is short, the urgent ones then finish
 * their rounds before the others take holds that they would displace, and the others borrow what they have learned. A
 * disconnected flow never waits for it, and counts only once it has lost capacity. See journal/shortages.md.
 *
 * <p>The window grows by one with each agreement, and shrinks with each other round. The disconnected flows show a shortage a round sooner,
 * by the share of their first candidates whose capacity is taken. The demands in the domain that has
 * the most do not count, so no single liar can fill it. Against several, a demand leaves it after a delay of an eighth of
 * a deadline, and widens it until its round ends. A stalled window thus doubles in each such interval.
 */
final class NegotiationWindow {
    private static final int INITIAL_SIZE = 2_048;
    private static final int MIN_SIZE = 1_024;

    /** One candidate in 50 is stale after a fiber cut, and one in 8 after the loss of a carrier. */
    private static final int STALE_CANDIDATE_WEIGHT = 16;

    /** The demands that entered at one time. */
    static final class Batch {
        private final long startNs;
        private final int[] countsByDomain;
        private int demandCount;
        private boolean isLate;

        private Batch(long startNs, int domainCount) {
            this.startNs = startNs;
            countsByDomain = new int[domainCount];
        }
    }

    private final LongUnaryOperator getExcessWaitNs;
    private final long maxDelayNs;

    /** Those that are not late, oldest first. */
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    // The sums of those batches.
    private final int[] countsByDomain;
    private int usedCount;

    private int lateCount;
    private int size = INITIAL_SIZE;

    /** Widens the window while it is positive. */
    private long candidateBalance;

    /** @param getExcessWaitNs returns, for a start time, the wait since then that congestion does not explain */
    NegotiationWindow(int domainCount, long deadlineNs, LongUnaryOperator getExcessWaitNs) {
        this.getExcessWaitNs = getExcessWaitNs;
        countsByDomain = new int[domainCount];
        maxDelayNs = deadlineNs / 8;
    }

    int getUsedCount() {
        return usedCount;
    }

    boolean admitsRank(int rank) {
        return Ranks.isDisconnected(rank)
                || usedCount - Ints.max(countsByDomain) < size + lateCount + Math.max(0, candidateBalance);
    }

    /** {@code hasRoom} is false if capacity is short, or other demands have taken the candidate's since its search. */
    void recordCandidate(Demand demand, boolean hasRoom) {
        if (Ranks.isDisconnected(demand.rank) && demand.domains.isEmpty() && !demand.hasLostCapacity()) {
            candidateBalance += hasRoom ? 1 : -STALE_CANDIDATE_WEIGHT;
        }
    }

    /** Precedes the change of the demand's state to {@code state}. */
    void recordState(Demand demand, State state, long nowNs) {
        if (demand.windowBatch != null) {
            changeCounts(demand.windowBatch, demand.windowDomains, -1);
            demand.windowBatch = null;
        }
        boolean isDisconnected = Ranks.isDisconnected(demand.rank);
        if (isDisconnected && !demand.hasLostCapacity()) {
            return;
        }
        if (state == State.AGREED && !isDisconnected) {
            // The end of its last round has subtracted one.
            size += 2;
        } else if (demand.state == State.ASKED || (isDisconnected && state == State.ASKED)) {
            size = Math.max(MIN_SIZE, size - 1);
        }
        if ((state == State.SEARCHING || state == State.ASKED) && demand.getMaxChargeNs() < maxDelayNs) {
            if (batches.isEmpty() || batches.getLast().startNs != nowNs) {
                batches.add(new Batch(nowNs, countsByDomain.length));
            }
            demand.windowBatch = batches.getLast();
            demand.windowDomains = demand.domains;
            changeCounts(demand.windowBatch, demand.windowDomains, 1);
        }
    }

    private void changeCounts(Batch batch, BitSet domains, int change) {
        if (batch.isLate) {
            lateCount += change;
            return;
        }
        batch.demandCount += change;
        usedCount += change;
        for (int domain = domains.nextSetBit(0); domain >= 0; domain = domains.nextSetBit(domain + 1)) {
            batch.countsByDomain[domain] += change;
            countsByDomain[domain] += change;
        }
    }

    /** Removes the demands that are late. Without {@code hasQueuedDemands}, an empty window returns to its initial size. */
    void expireDemands(boolean hasQueuedDemands) {
        while (!batches.isEmpty()
                && (batches.element().demandCount == 0
                        || getExcessWaitNs.applyAsLong(batches.element().startNs) >= maxDelayNs)) {
            Batch batch = batches.remove();
            batch.isLate = true;
            usedCount -= batch.demandCount;
            lateCount += batch.demandCount;
            for (int domain = 0; domain < countsByDomain.length; domain++) {
                countsByDomain[domain] -= batch.countsByDomain[domain];
            }
        }
        if (usedCount == 0 && !hasQueuedDemands) {
            size = INITIAL_SIZE;
            candidateBalance = 0;
        }
    }
}
