package io.bulkhead.softswitch.link;

import io.bulkhead.softswitch.pipeline.Prefetcher;
import java.util.ArrayDeque;
import java.util.Queue;

/** The frames in flight towards a partition's switches, by arrival time. It prefetches their lookups in batches. */
final class ArrivalQueue {
    private final EventQueue<Arrival> arrivals = new EventQueue<>();
    private final Queue<Arrival> immediateArrivals = new ArrayDeque<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private final Arrival[] batch = new Arrival[Prefetcher.MAX_FRAME_COUNT];

    /** The arrivals that have not been prefetched, oldest first. */
    private final Queue<Arrival> candidates = new ArrayDeque<>();

    /** Depends on every read, or the compiler would remove them. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Returns {@link Long#MAX_VALUE} if no frame is in flight. */
    long getFirstDueNs() {
        return immediateArrivals.isEmpty() ? arrivals.getFirstDueNs() : Long.MIN_VALUE;
    }

    void addArrival(long dueNs, Arrival arrival) {
        arrivals.addEvent(dueNs, arrival);
        candidates.add(arrival);
    }

    /** Such arrivals keep their order, and precede all others. */
    void addImmediateArrival(Arrival arrival) {
        immediateArrivals.add(arrival);
        candidates.add(arrival);
    }

    Arrival removeFirst() {
        Arrival first = immediateArrivals.isEmpty() ? arrivals.removeFirst() : immediateArrivals.remove();
        while (!first.isPrefetched) {
            prefetchBatch();
        }
        return first;
    }

    private void prefetchBatch() {
        int count = Math.min(candidates.size(), batch.length);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Arrival arrival = candidates.remove();
            arrival.isPrefetched = true;
            batch[index] = arrival;
            sum += arrival.node.openFlowSwitch.sumFields() + arrival.port.getNumber() + arrival.frame.getLength();
        }
        checksum += sum;
        for (int index = 0; index < count; index++) {
            Arrival arrival = batch[index];
            prefetcher.addFrame(arrival.node.openFlowSwitch.getTables(), arrival.frame, arrival.port.getNumber());
        }
        prefetcher.loadEntries();
    }
}
