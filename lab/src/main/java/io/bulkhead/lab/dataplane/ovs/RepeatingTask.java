package io.bulkhead.lab.dataplane.ovs;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Repeats a step, which must not block for long, on a thread of its own until it is stopped or fails. */
final class RepeatingTask {
    interface Step {
        void run() throws IOException;
    }

    private final Thread thread;
    private volatile boolean isStopped;
    private volatile @Nullable Exception failure;

    private RepeatingTask(String name, Step step) {
        thread = new Thread(() -> repeatStep(step), name);
        thread.setDaemon(true);
    }

    static RepeatingTask start(String name, Step step) {
        RepeatingTask task = new RepeatingTask(name, step);
        task.thread.start();
        return task;
    }

    void checkFailure() throws IOException {
        Exception cause = failure;
        if (cause != null) {
            throw new IOException(thread.getName() + " failed: " + cause, cause);
        }
    }

    /** Waits for the current step to end. */
    void stop() {
        isStopped = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void repeatStep(Step step) {
        try {
            while (!isStopped) {
                step.run();
            }
        } catch (IOException | RuntimeException e) {
            failure = e;
        }
    }
}
