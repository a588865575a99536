package io.bulkhead.routing;

import java.util.Arrays;

/** A binary heap. The general-purpose ones test for a comparator in their loops, which the C1 compiler keeps. */
public final class LongMinHeap {
    private long[] values = new long[256];
    private int size;

    public boolean isEmpty() {
        return size == 0;
    }

    public void clear() {
        size = 0;
    }

    public void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        long[] heap = values;
        int index = size++;
        for (int parent = (index - 1) >> 1; index > 0 && heap[parent] > value; parent = (index - 1) >> 1) {
            heap[index] = heap[parent];
            index = parent;
        }
        heap[index] = value;
    }

    public long removeMin() {
        long[] heap = values;
        long min = heap[0];
        int count = --size;
        long last = heap[count];
        int index = 0;
        for (int child = 1; child < count; child = 2 * index + 1) {
            // The slot after the heap still holds the last value, so the second child needs no range test.
            child += (int) ((heap[child + 1] - heap[child]) >>> 63);
            if (heap[child] >= last) {
                break;
            }
            heap[index] = heap[child];
            index = child;
        }
        heap[index] = last;
        return min;
    }
}
