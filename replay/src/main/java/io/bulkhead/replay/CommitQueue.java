package io.bulkhead.replay;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The controller's commit callbacks. Each runs when the leader announces its commit, or at a deadline. Neither proves the
 * commit, so every later output waits until this replica knows of it: see {@link #getAssumedCount}.
 */
final class CommitQueue {
    /** Bounds the delay that a leader causes by announcing nothing. */
    static final long ANNOUNCEMENT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private record Waiter(long appendCount, long appendedNs, Runnable onCommit) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long appendCount;
    private long assumedCount;

    /** An append without writes only waits for the earlier ones. The batch's own quorum shows that the group is current. */
    void addWaiter(boolean hasWrites, long nowNs, Runnable onCommit) {
        appendCount += hasWrites ? 1 : 0;
        waiters.add(new Waiter(appendCount, nowNs, onCommit));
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

    /** Returns the number of appends that the controller believes to be committed. */
    long getAssumedCount() {
        return assumedCount;
    }

    private boolean isDue(Waiter waiter, long announcedCount, long nowNs) {
        return waiter.appendCount <= Math.max(announcedCount, assumedCount)
                || nowNs - waiter.appendedNs >= ANNOUNCEMENT_TIMEOUT_NS;
    }
}
