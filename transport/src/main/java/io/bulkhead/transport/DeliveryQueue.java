package io.bulkhead.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The undelivered events of one connection. It keeps at most one task in the executor, and that task yields after a
 * quantum, so a peer with a backlog delays the others by one quantum and no more.
 */
final class DeliveryQueue {
    /** Charged for each event, so that small messages are bounded too. */
    private static final int EVENT_OVERHEAD_BYTES = 1 << 10;

    private static final int QUANTUM_BYTES = 64 << 10;
    private static final int CAPACITY_BYTES = 1 << 20;

    private record Event(int cost, Runnable action) {}

    private final Executor executor;
    private final Runnable onSpaceAvailable;
    private final Queue<Event> events = new ArrayDeque<>();
    private long queuedBytes;
    private boolean isScheduled;

    DeliveryQueue(Executor executor, Runnable onSpaceAvailable) {
        this.executor = executor;
        this.onSpaceAvailable = onSpaceAvailable;
    }

    void add(int byteCount, Runnable action) {
        synchronized (this) {
            Event event = new Event(byteCount + EVENT_OVERHEAD_BYTES, action);
            events.add(event);
            queuedBytes += event.cost;
            if (isScheduled) {
                return;
            }
            isScheduled = true;
        }
        executor.execute(this::deliverQuantum);
    }

    synchronized boolean isFull() {
        return queuedBytes >= CAPACITY_BYTES;
    }

    private void deliverQuantum() {
        long deliveredBytes = 0;
        while (deliveredBytes < QUANTUM_BYTES) {
            Event event = pollEvent();
            if (event == null) {
                return;
            }
            deliveredBytes += event.cost;
            try {
                event.action.run();
            } catch (RuntimeException e) {
                // The later events, among them the disconnection, are still due.
                executor.execute(this::deliverQuantum);
                throw e;
            }
        }
        executor.execute(this::deliverQuantum);
    }

    private synchronized @Nullable Event pollEvent() {
        Event event = events.poll();
        if (event == null) {
            isScheduled = false;
            return null;
        }
        boolean wasFull = isFull();
        queuedBytes -= event.cost;
        if (wasFull && !isFull()) {
            onSpaceAvailable.run();
        }
        return event;
    }
}
