package io.bulkhead.replay;

import com.google.common.util.concurrent.Futures;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of the controller's worker tasks. Its body runs exactly once, on whichever thread gets to it first. */
final class WorkerTask {
    static final int[] NO_PROPOSAL = new int[0];

    final long number;
    final long startedNs;

    private final @Nullable Supplier<int[]> proposer;
    private final Runnable onDone;
    private final FutureTask<?> body;
    private volatile int @Nullable [] agreedProposal;
    private long lastRunningNs;

    WorkerTask(long number, long startedNs, @Nullable Supplier<int[]> proposer, Consumer<int[]> task, Runnable onDone) {
        this.number = number;
        this.startedNs = startedNs;
        lastRunningNs = startedNs;
        this.proposer = proposer;
        this.onDone = onDone;
        body = new FutureTask<>(() -> runExclusively(task), null);
    }

    boolean takesProposal() {
        return proposer != null;
    }

    /** The leader's part of a search, on a worker. */
    int[] computeProposal() {
        if (proposer == null) {
            runBody();
            return NO_PROPOSAL;
        }
        synchronized (this) {
            return agreedProposal == null ? proposer.get() : NO_PROPOSAL;
        }
    }

    /** Returns whether the body has finished here, and the other replicas have had as long again to finish theirs. */
    boolean isDoneEverywhere(long nowNs) {
        if (!body.isDone()) {
            lastRunningNs = nowNs;
            return false;
        }
        return nowNs - lastRunningNs >= lastRunningNs - startedNs;
    }

    void setAgreedProposal(int[] proposal) {
        agreedProposal = proposal;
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

    private synchronized void runExclusively(Consumer<int[]> task) {
        task.accept(Objects.requireNonNullElse(agreedProposal, NO_PROPOSAL));
    }
}
