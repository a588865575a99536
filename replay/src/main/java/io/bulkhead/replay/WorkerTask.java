package io.bulkhead.replay;

import com.google.common.util.concurrent.Futures;
import java.util.concurrent.FutureTask;

/** One of the controller's worker tasks. Its body runs exactly once, on whichever thread gets to it first. */
final class WorkerTask {

    final long number;
    final long startedNs;

    private final Runnable onDone;
    private final FutureTask<?> body;
    private long lastRunningNs;

    WorkerTask(long number, long startedNs, Runnable task, Runnable onDone) {
        this.number = number;
        this.startedNs = startedNs;
        lastRunningNs = startedNs;
        this.onDone = onDone;
        body = new FutureTask<>(task, null);
    }

    /** Returns whether the body has finished here, and the other replicas have had as long again to finish theirs. */
    boolean isDoneEverywhere(long nowNs) {
        if (!body.isDone()) {
            lastRunningNs = nowNs;
            return false;
        }
        return nowNs - lastRunningNs >= lastRunningNs - startedNs;
    }

    /** Returns at once if another thread has started the body. */
    void runBody() {
        body.run();
    }

    /** Runs on the controller's thread, and throws if the body has thrown. */
    void complete() {
        body.run();
        Futures.getUnchecked(body);
        onDone.run();
    }
}
