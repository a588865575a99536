package io.bulkhead.node;

import io.bulkhead.controller.Controller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The controller's thread. It runs the inputs that are waiting, steps the controller once, and repeats, so batches
 * grow with the load and an input never waits for a timer. Without a controller it sleeps until the next input.
 */
final class ControllerLoop implements Executor {
    private final BlockingQueue<Runnable> inputs = new LinkedBlockingQueue<>();
    private final List<Runnable> batch = new ArrayList<>();
    private final Thread thread = new Thread(this::runLoop, "controller");
    private final Consumer<RuntimeException> onException;
    private @Nullable Controller controller;
    private long maxIdleWaitNs = Controller.MAX_STEP_INTERVAL_NS;
    private long idleWaitNs = Controller.MAX_STEP_INTERVAL_NS;
    private volatile boolean isStopped;
    private volatile boolean isBusy;
    private volatile long batchStartNs;

    /**
     * @param onException runs on this thread when an input or a step throws
     * @param onDeath runs when the thread ends for any reason but {@link #stop}
     */
    ControllerLoop(Consumer<RuntimeException> onException, Consumer<Throwable> onDeath) {
        this.onException = onException;
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((unused, cause) -> onDeath.accept(cause));
    }

    /** Sets the thread's niceness to -4, if the process may. */
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it: every flow waits for this thread.
    void raisePriority() {
        thread.setPriority(Thread.MAX_PRIORITY);
    }

    /** While no input arrives, the time between steps doubles up to {@code maxIdleWaitNs}. */
    void start(long maxIdleWaitNs) {
        this.maxIdleWaitNs = maxIdleWaitNs;
        thread.start();
    }

    /** Ends the thread after the inputs that are already queued. */
    void stop() {
        execute(() -> isStopped = true);
    }

    @Override
    public void execute(Runnable input) {
        if (!isStopped) {
            inputs.add(input);
        }
    }

    /** Must be called on this thread. */
    void setController(@Nullable Controller controller) {
        this.controller = controller;
    }

    /** Returns for how long the present batch has run, or 0 if the thread is idle. */
    long getBatchAgeNs() {
        return isBusy ? System.nanoTime() - batchStartNs : 0;
    }

    private void runLoop() {
        boolean hasWork = false;
        while (!isStopped) {
            if (!hasWork) {
                waitForInput();
            }
            batchStartNs = System.nanoTime();
            isBusy = true;
            inputs.drainTo(batch);
            for (int index = 0; index < batch.size(); index++) {
                runInput(batch.get(index));
            }
            batch.clear();
            hasWork = stepController();
            isBusy = false;
        }
    }

    private void waitForInput() {
        try {
            Runnable input = controller == null ? inputs.take() : inputs.poll(idleWaitNs, TimeUnit.NANOSECONDS);
            if (input != null) {
                batch.add(input);
            }
            idleWaitNs = input != null ? Controller.MAX_STEP_INTERVAL_NS : Math.min(2 * idleWaitNs, maxIdleWaitNs);
        } catch (InterruptedException e) {
            throw new IllegalStateException("the controller thread was interrupted", e);
        }
    }

    private void runInput(Runnable input) {
        try {
            input.run();
        } catch (RuntimeException e) {
            onException.accept(e);
        }
    }

    private boolean stepController() {
        try {
            return controller != null && controller.step();
        } catch (RuntimeException e) {
            onException.accept(e);
            return false;
        }
    }
}
