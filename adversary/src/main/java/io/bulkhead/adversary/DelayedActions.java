package io.bulkhead.adversary;

import java.util.ArrayDeque;

/** Runs actions in order, each a fixed time after it was added. */
final class DelayedActions {
    private record Entry(long dueNs, Runnable action) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final long delayNs;

    DelayedActions(long delayNs) {
        this.delayNs = delayNs;
    }

    void addAction(long nowNs, Runnable action) {
        entries.add(new Entry(nowNs + delayNs, action));
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Runs the actions that are due, or all of them unless {@code isDelaying}. */
    void runActions(long nowNs, boolean isDelaying) {
        while (!entries.isEmpty() && (entries.element().dueNs() <= nowNs || !isDelaying)) {
            entries.remove().action().run();
        }
    }
}
