package io.bulkhead.replay;

import io.bulkhead.replay.wire.Completion;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The controller's unfinished worker tasks. A task completes in the batch in which the leader says so, or at a deadline,
 * and so at the same point on every replica.
 */
final class TaskTable {

    /** Bounds the delay that a leader adds to a reroute by completing nothing. */
    private static final long SEARCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The controller must wait for a task that is still running at its deadline, and no reroute waits for these. */
    private static final long BACKGROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** The tasks that a reroute waits for. */
    private final Long2ObjectLinkedOpenHashMap<WorkerTask> searches = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectLinkedOpenHashMap<WorkerTask> backgroundTasks = new Long2ObjectLinkedOpenHashMap<>();
    private final ReplayExecutors executors;
    private final Consumer<Completion> onFinished;
    private long lastNumber;
    private boolean isLeader;

    /** @param onFinished receives the leader's completions, on any thread */
    TaskTable(ReplayExecutors executors, Consumer<Completion> onFinished) {
        this.executors = executors;
        this.onFinished = onFinished;
    }

    void startSearch(long nowNs, Runnable body, Runnable onDone) {
        WorkerTask task = new WorkerTask(++lastNumber, nowNs, body, onDone);
        searches.put(task.number, task);
        if (isLeader) {
            runAndAnnounce(task);
        } else {
            executors.workers().execute(task::runBody);
        }
    }

    void startBackgroundTask(long nowNs, Runnable body, Runnable onDone) {
        WorkerTask task = new WorkerTask(++lastNumber, nowNs, body, onDone);
        backgroundTasks.put(task.number, task);
        executors.workers().execute(task::runBody);
    }

    /** The last leader's completions may have been lost with its view. */
    void setLeader(boolean leader) {
        isLeader = leader;
        if (isLeader) {
            searches.values().forEach(this::runAndAnnounce);
        }
    }

    /** Removes the tasks that complete in this batch, and starts their bodies. {@code completions} is untrusted. */
    List<WorkerTask> takeDueTasks(List<Completion> completions, long nowNs) {
        List<WorkerTask> due = new ArrayList<>();
        for (Completion completion : completions) {
            long number = completion.getTask();
            WorkerTask task = (searches.containsKey(number) ? searches : backgroundTasks).remove(number);
            if (task != null) {
                due.add(task);
            }
        }
        takeOlderTasks(searches, nowNs - SEARCH_TIMEOUT_NS, due);
        takeOlderTasks(backgroundTasks, nowNs - BACKGROUND_TIMEOUT_NS, due);
        due.forEach(task -> executors.helpers().execute(task::runBody));
        if (isLeader) {
            backgroundTasks.values().stream()
                    .filter(task -> task.isDoneEverywhere(nowNs))
                    .forEach(this::announceCompletion);
        }
        return due;
    }

    private static void takeOlderTasks(
            Long2ObjectLinkedOpenHashMap<WorkerTask> tasks, long startedNs, List<WorkerTask> due) {
        while (!tasks.isEmpty() && tasks.get(tasks.firstLongKey()).startedNs - startedNs <= 0) {
            due.add(tasks.removeFirst());
        }
    }

    private void runAndAnnounce(WorkerTask task) {
        executors.workers().execute(() -> {
            task.runBody();
            announceCompletion(task);
        });
    }

    private void announceCompletion(WorkerTask task) {
        onFinished.accept(Completion.newBuilder().setTask(task.number).build());
    }
}
