package io.bulkhead.openflow.session;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs the callbacks of flushes in order, each in a later event once no switch holds it back. */
final class FlushQueue {
    private final Executor executor;
    private final Queue<Flush> flushes = new ArrayDeque<>();
    private boolean isScheduled;

    FlushQueue(Executor executor) {
        this.executor = executor;
    }

    /** Appends a flush that the caller holds once. */
    Flush addFlush(Runnable onConfirmed) {
        Flush flush = new Flush(onConfirmed);
        flushes.add(flush);
        return flush;
    }

    void clear() {
        flushes.clear();
    }

    private void runConfirmed() {
        isScheduled = false;
        while (!flushes.isEmpty() && flushes.element().holdCount == 0) {
            flushes.remove().onConfirmed.run();
        }
    }

    final class Flush {
        private final Runnable onConfirmed;
        private int holdCount = 1;

        private Flush(Runnable onConfirmed) {
            this.onConfirmed = onConfirmed;
        }

        void hold() {
            holdCount++;
        }

        void release() {
            holdCount--;
            if (holdCount == 0 && !isScheduled) {
                isScheduled = true;
                executor.execute(FlushQueue.this::runConfirmed);
            }
        }
    }
}
