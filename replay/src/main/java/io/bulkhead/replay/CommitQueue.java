package io.bulkhead.replay;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The controller's commit callbacks. Each runs when the leader announces its commit, or at a deadline, or at once for a small append
 * to a store that keeps up. None of those proves the commit, so every later output waits until this replica knows of it: see
 * {@link #getAssumedCount}.
 */
final class CommitQueue {
    /** Bounds the delay that a leader causes by announcing nothing. */
    static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Later outputs wait for such a commit for less time than its announcement would take. */
    private static final int MAX_ASSUMED_WRITE_COUNT = 64;

    /** With more appends than this beyond the announced ones, the store is slow, and the controller must notice. */
    private static final int MAX_ASSUMED_APPEND_COUNT = 3;

    private record Waiter(long appendCount, int writeCount, long appendedNs, Runnable onCommit) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long appendCount;
    private long assumedCount;

    /** An append without writes only waits for the earlier ones. The batch's own quorum shows that the group is current. */
    void addWaiter(int writeCount, long nowNs, Runnable onCommit) {
        appendCount += writeCount > 0 ? 1 : 0;
        waiters.add(new Waiter(appendCount, writeCount, nowNs, onCommit));
    }

    /** Returns whether a callback ran. {@code announcedCount} is untrusted. */
    boolean runCallbacks(long announcedCount, long nowNs) {
        boolean hasRun = false;
        while (!waiters.isEmpty() && isDue(waiters.element(), announcedCount, nowNs)) {
            Waiter waiter = waiters.remove();
            assumedCount = waiter.appendCount;
            waiter.onCommit.run();
            hasRun = true;
        }
        return hasRun;
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** Returns the number of appends that the controller believes to be committed. */
    long getAssumedCount() {
        return assumedCount;
    }

    private boolean isDue(Waiter waiter, long announcedCount, long nowNs) {
        return waiter.appendCount <= Math.max(announcedCount, assumedCount)
                || (waiter.writeCount <= MAX_ASSUMED_WRITE_COUNT
                        && waiter.appendCount - MAX_ASSUMED_APPEND_COUNT <= announcedCount)
                || nowNs - waiter.appendedNs >= ANNOUNCEMENT_TIMEOUT_NS;
    }
}
