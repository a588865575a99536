package io.bulkhead.replay;

import com.google.common.collect.EvictingQueue;
import io.bulkhead.agreement.OrderedBatch;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Finds a leader that holds back one kind of event for almost as long as its deadline allows. A storm or a pause also
 * delays an honest leader, so most events must be late in several successive windows.
 */
final class SlowLeaderDetector {
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_LATE_WINDOW_COUNT = 3;

    /** An event takes this many batches to be ordered and delivered, however slow the group is. */
    private static final int PIPELINE_BATCH_COUNT = 4;

    private final Queue<Long> batchTimesNs = EvictingQueue.create(PIPELINE_BATCH_COUNT + 1);
    private final String events;
    private final Ordering ordering;
    private int leader = -1;
    private long windowStartNs;
    private int eventCount;
    private int lateEventCount;
    private int lateWindowCount;
    private long executionLagNs;
    private long priorExecutionLagNs;

    /** @param events names the events in the evidence */
    SlowLeaderDetector(String events, Ordering ordering) {
        this.events = events;
        this.ordering = ordering;
    }

    /** Must be called for every batch, before its events are recorded. */
    void recordBatch(OrderedBatch batch) {
        batchTimesNs.add(batch.timeNs());
        if (batch.leader() != leader) {
            leader = batch.leader();
            lateWindowCount = 0;
            startWindow(batch.timeNs());
        } else if (batch.timeNs() - windowStartNs >= WINDOW_NS && eventCount > 0) {
            lateWindowCount = 2 * lateEventCount > eventCount ? lateWindowCount + 1 : 0;
            if (lateWindowCount == MAX_LATE_WINDOW_COUNT) {
                lateWindowCount = 0;
                ordering.suspectLeader(
                        leader,
                        "it delayed most " + events + " by more than " + TimeUnit.NANOSECONDS.toMillis(MAX_DELAY_NS)
                                + " ms, in " + MAX_LATE_WINDOW_COUNT + " successive windows");
            }
            startWindow(batch.timeNs());
        }
    }

    /** Records how far this replica's execution is behind the order. The leader's is probably as far behind. */
    void recordExecutionLag(long lagNs) {
        executionLagNs = Math.max(executionLagNs, lagNs);
    }

    /** Records an event of the present batch that the leader could have known of from {@code dueNs} on. */
    void recordEvent(long dueNs) {
        eventCount++;
        long toleranceNs = MAX_DELAY_NS + 2 * Math.max(executionLagNs, priorExecutionLagNs);
        lateEventCount += batchTimesNs.element() - dueNs > toleranceNs ? 1 : 0;
    }

    private void startWindow(long nowNs) {
        windowStartNs = nowNs;
        priorExecutionLagNs = executionLagNs;
        executionLagNs = 0;
        eventCount = 0;
        lateEventCount = 0;
    }
}
