package io.bulkhead.controller;

import io.bulkhead.protocol.Alarm;
import io.bulkhead.replication.LeaderLog;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * All that a controller takes from outside, apart from messages. A process implements it with clocks, threads and
 * Raft, the parent's replay with agreed batches, and the simulator with virtual time. Every callback runs on the controller's thread, in a later event.
 */
public interface Environment {
    /** Returns monotonic time. */
    long getTimeNs();

    /** Returns Unix time, for display and for identifiers that must exceed those of a lost log. No timeout may use it. */
    long getWallTimeMs();

    /** Returns a generator whose output peers cannot predict. */
    RandomGenerator getRandom();

    LeaderLog getLog();

    default Settings getSettings() {
        return Settings.DEFAULTS;
    }

    default DomainSettings getDomainSettings() {
        return DomainSettings.DEFAULTS;
    }

    /** Returns this replica's heap limit, or 0 where decisions must not depend on it. */
    default long getMaxHeapBytes() {
        return 0;
    }

    /** Returns the present alarms about the group's own replicas, without their times. */
    default List<Alarm> listReplicaAlarms() {
        return List.of();
    }

    /** Runs {@code task} on a worker thread, and then {@code onDone} on the controller's thread. */
    void runOnWorker(Runnable task, Runnable onDone);

    /** Like {@link #runOnWorker}, for a short task that a reroute waits for. */
    default void runUrgently(Runnable task, Runnable onDone) {
        runOnWorker(task, onDone);
    }

    /**
     * Lets another thread start {@code task}, and returns its join, which the controller must run once, in this step or a later
     * one. The task has finished when the join returns. Until then it may read nothing that the controller changes.
     */
    default Runnable forkTask(Runnable task) {
        return task;
    }
}
