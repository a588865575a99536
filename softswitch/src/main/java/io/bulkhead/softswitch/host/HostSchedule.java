package io.bulkhead.softswitch.host;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that every partition of a host runs at the same time of its fabric, however long any thread is paused. A partition
 * reads the clock, then the schedule, and advances no further than that reading. A task's time is chosen only once the task
 * is visible, so no partition has passed it.
 */
final class HostSchedule {
    private static final long NO_TIME = Long.MIN_VALUE;

    private final LongSupplier clock;
    private final Task head = new Task(0, partition -> {});
    private Task tail = head;

    private final class Task {
        final long notBeforeNs;
        final Consumer<Partition> action;
        final AtomicLong timeNs = new AtomicLong(NO_TIME);
        volatile @Nullable Task next;

        Task(long notBeforeNs, Consumer<Partition> action) {
            this.notBeforeNs = notBeforeNs;
            this.action = action;
        }

        long chooseTimeNs() {
            timeNs.compareAndSet(NO_TIME, Math.max(notBeforeNs, clock.getAsLong()));
            return timeNs.get();
        }
    }

    /** The position of one partition in the schedule. */
    final class Reader {
        private Task last = head;

        void scheduleNewTasks(Partition partition) {
            for (Task task = last.next; task != null; task = task.next) {
                Consumer<Partition> action = task.action;
                partition.getFabric().schedule(task.chooseTimeNs(), () -> action.accept(partition));
                last = task;
            }
        }
    }

    HostSchedule(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns the time of the task, which is later than {@code notBeforeNs} only if that has passed. */
    synchronized long addTask(long notBeforeNs, Consumer<Partition> action) {
        Task task = new Task(notBeforeNs, action);
        tail.next = task;
        tail = task;
        return task.chooseTimeNs();
    }
}
