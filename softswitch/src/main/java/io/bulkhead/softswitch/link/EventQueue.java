package io.bulkhead.softswitch.link;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A min-heap by due time. The times have an array of their own, so that ordering the heap touches no event. */
final class EventQueue<E> {
    private static final int INITIAL_CAPACITY = 256;

    private long[] dueTimesNs = new long[INITIAL_CAPACITY];
    private @Nullable Object[] events = new Object[INITIAL_CAPACITY];
    private int size;

    /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
    long getFirstDueNs() {
        return size == 0 ? Long.MAX_VALUE : dueTimesNs[0];
    }

    void addEvent(long dueNs, E event) {
        if (size == events.length) {
            dueTimesNs = Arrays.copyOf(dueTimesNs, 2 * size);
            events = Arrays.copyOf(events, 2 * size);
        }
        siftUp(size++, dueNs, event);
    }

    @SuppressWarnings("unchecked") // Only addEvent stores events.
    E removeFirst() {
        E first = (E) Objects.requireNonNull(events[0]);
        size--;
        // The last event belongs near the leaves, so the gap goes all the way down, without comparisons with it.
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            child += (int) ((dueTimesNs[child + 1] - dueTimesNs[child]) >>> 63);
            moveEvent(child, index);
            index = child;
        }
        siftUp(index, dueTimesNs[size], events[size]);
        events[size] = null;
        return first;
    }

    private void siftUp(int startIndex, long dueNs, @Nullable Object event) {
        int index = startIndex;
        while (index > 0 && dueTimesNs[(index - 1) / 2] > dueNs) {
            moveEvent((index - 1) / 2, index);
            index = (index - 1) / 2;
        }
        dueTimesNs[index] = dueNs;
        events[index] = event;
    }

    private void moveEvent(int fromIndex, int toIndex) {
        dueTimesNs[toIndex] = dueTimesNs[fromIndex];
        events[toIndex] = events[fromIndex];
    }
}
