package io.bulkhead.controller.parent;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Hands back each item after one fixed delay, in order. */
final class DelayQueue<T> {
    private final long delayNs;
    private final ArrayDeque<T> items = new ArrayDeque<>();
    private final LongArrayFIFOQueue dueTimesNs = new LongArrayFIFOQueue();

    DelayQueue(long delayNs) {
        this.delayNs = delayNs;
    }

    void add(T item, long nowNs) {
        items.add(item);
        dueTimesNs.enqueue(nowNs + delayNs);
    }

    int getSize() {
        return items.size();
    }

    /** Hands back up to {@code maxCount} items, due or not. */
    void drainOldest(int maxCount, Consumer<T> consumer) {
        for (int count = 0; count < maxCount && !items.isEmpty(); count++) {
            dueTimesNs.dequeueLong();
            consumer.accept(items.remove());
        }
    }

    void drainDue(long nowNs, Consumer<T> consumer) {
        while (!items.isEmpty() && dueTimesNs.firstLong() <= nowNs) {
            dueTimesNs.dequeueLong();
            consumer.accept(items.remove());
        }
    }
}
