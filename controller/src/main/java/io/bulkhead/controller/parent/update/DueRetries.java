package io.bulkhead.controller.parent.update;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The retries of refused flows that are due. Thousands that wait behind one full domain must not delay the flows that fit
 * elsewhere, so each joins the longer of its two end domains' queues, and the queues take turns.
 */
final class DueRetries {
    /** The queues that are not empty, by domain, in the order of their turns. */
    private final Int2ObjectLinkedOpenHashMap<Queue<Retry>> queues = new Int2ObjectLinkedOpenHashMap<>();

    private int size;

    int getSize() {
        return size;
    }

    void add(Retry retry) {
        int source = retry.flow.source.getDomain();
        int destination = retry.flow.destination.getDomain();
        int domain = countRetries(source) > countRetries(destination) ? source : destination;
        queues.computeIfAbsent(domain, key -> new ArrayDeque<>()).add(retry);
        size++;
    }

    private int countRetries(int domain) {
        Queue<Retry> queue = queues.get(domain);
        return queue == null ? 0 : queue.size();
    }

    Retry removeNext() {
        Queue<Retry> queue = queues.getAndMoveToLast(queues.firstIntKey());
        Retry retry = queue.remove();
        if (queue.isEmpty()) {
            queues.removeLast();
        }
        size--;
        return retry;
    }
}
