package io.bulkhead.openflow.server;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes the tasks that one thread produces in one event to another thread together. Waking a thread costs more than
 * most of these tasks, and a flush or a round of replies involves many switches.
 */
final class Handoff implements Executor {
    private final Executor producer;
    private final Executor consumer;
    private List<Runnable> tasks = new ArrayList<>();

    /** Only the thread of {@code producer} may call {@link #execute}. */
    Handoff(Executor producer, Executor consumer) {
        this.producer = producer;
        this.consumer = consumer;
    }

    @Override
    public void execute(Runnable task) {
        if (tasks.isEmpty()) {
            producer.execute(this::transferTasks);
        }
        tasks.add(task);
    }

    private void transferTasks() {
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        consumer.execute(() -> batch.forEach(Runnable::run));
    }
}
