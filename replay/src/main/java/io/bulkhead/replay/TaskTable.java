package io.bulkhead.replay;

import io.bulkhead.replay.wire.Completion;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's unfinished worker tasks. A task completes in the batch in which the leader says so, or at a deadline,
 * and so at the same point on every replica.
 */
final class TaskTable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskTable.class);

    /** Bounds the delay that a leader causes by completing nothing. */
    private static final long COMPLETION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final Long2ObjectLinkedOpenHashMap<WorkerTask> tasks = new Long2ObjectLinkedOpenHashMap<>();
    private final ReplayExecutors executors;
    private final Consumer<Completion> onProposed;
    private long lastNumber;
    private boolean isLeader;

    /** @param onProposed receives the leader's completions, on a worker */
    TaskTable(ReplayExecutors executors, Consumer<Completion> onProposed) {
        this.executors = executors;
        this.onProposed = onProposed;
    }

    void startTask(long nowNs, @Nullable Supplier<int[]> proposer, Consumer<int[]> body, Runnable onDone) {
        WorkerTask task = new WorkerTask(++lastNumber, nowNs, proposer, body, onDone);
        tasks.put(task.number, task);
        if (isLeader) {
            proposeCompletion(task);
        } else if (!task.takesProposal()) {
            executors.workers().execute(task::runBody);
        }
    }

    /** The last leader's completions may have been lost with its view. */
    void setLeader(boolean leader) {
        isLeader = leader;
        if (isLeader) {
            tasks.values().forEach(this::proposeCompletion);
        }
    }

    /** Removes the tasks that complete in this batch, and starts their bodies. {@code completions} is untrusted. */
    List<WorkerTask> takeDueTasks(List<Completion> completions, long nowNs) {
        List<WorkerTask> due = new ArrayList<>();
        for (Completion completion : completions) {
            WorkerTask task = tasks.remove(completion.getTask());
            if (task != null) {
                int[] proposal = new int[completion.getProposalCount()];
                Arrays.setAll(proposal, completion::getProposal);
                task.setAgreedProposal(proposal);
                due.add(task);
            }
        }
        while (!tasks.isEmpty() && nowNs - tasks.get(tasks.firstLongKey()).startedNs >= COMPLETION_TIMEOUT_NS) {
            WorkerTask task = tasks.removeFirst();
            task.setAgreedProposal(WorkerTask.NO_PROPOSAL);
            due.add(task);
        }
        due.forEach(task -> executors.helpers().execute(task::runBody));
        return due;
    }

    int getCount() {
        return tasks.size();
    }

    private void proposeCompletion(WorkerTask task) {
        executors.workers().execute(() -> {
            Completion.Builder completion = Completion.newBuilder().setTask(task.number);
            try {
                Arrays.stream(task.computeProposal()).forEach(completion::addProposal);
            } catch (RuntimeException e) {
                LOG.error("Task {} has no proposal", task.number, e);
            }
            onProposed.accept(completion.build());
        });
    }
}
