package io.bulkhead.controller.parent.state;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Hands back each item after one fixed delay, in order. */
public final class DelayQueue<T> {
    private final long delayNs;
    private final ArrayDeque<T> items = new ArrayDeque<>();
    private final LongArrayFIFOQueue dueTimesNs = new LongArrayFIFOQueue();

    public DelayQueue(long delayNs) {
        this.delayNs = delayNs;
    }

    public void add(T item, long nowNs) {
        items.add(item);
        dueTimesNs.enqueue(nowNs + delayNs);
    }

    public int getSize() {
        return items.size();
    }

    /** Hands back up to {@code maxCount} items, due or not. */
    public void drainOldest(int maxCount, Consumer<T> consumer) {
        for (int count = 0; count < maxCount && !items.isEmpty(); count++) {
            dueTimesNs.dequeueLong();
            consumer.accept(items.remove());
        }
    }

    public void drainDue(long nowNs, Consumer<T> consumer) {
        while (!items.isEmpty() && dueTimesNs.firstLong() <= nowNs) {
            dueTimesNs.dequeueLong();
            consumer.accept(items.remove());
        }
    }
}
