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

    public void drainDue(long nowNs, Consumer<T> consumer) {
        drainDue(nowNs, Integer.MAX_VALUE, consumer);
    }

    /** Hands back at most {@code maxCount} items. */
    public void drainDue(long nowNs, int maxCount, Consumer<T> consumer) {
        for (int count = 0; count < maxCount && !items.isEmpty() && dueTimesNs.firstLong() <= nowNs; count++) {
            dueTimesNs.dequeueLong();
            consumer.accept(items.remove());
        }
    }
}
