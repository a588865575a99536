package io.bulkhead.openflow.session;

import io.bulkhead.openflow.session.FlushQueue.Flush;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The flushes that wait for one switch, and the barriers whose replies will confirm them. */
final class BarrierQueue {
    private record Barrier(long xid, List<Flush> flushes) {}

    private final Queue<Barrier> barriers = new ArrayDeque<>();
    private List<Flush> flushesWithoutBarrier = new ArrayList<>();

    /** Holds {@code flush} until the reply to the next barrier. */
    void holdFlush(Flush flush) {
        flush.hold();
        flushesWithoutBarrier.add(flush);
    }

    void sendBarrier(SwitchSession session) {
        barriers.add(new Barrier(session.sendRequest(Requests.BARRIER), flushesWithoutBarrier));
        flushesWithoutBarrier = new ArrayList<>();
    }

    /** Returns whether {@code xid} was that of the oldest barrier, which is then confirmed. */
    boolean confirmBarrier(long xid) {
        if (barriers.isEmpty() || barriers.element().xid() != xid) {
            return false;
        }
        releaseFlushes(barriers.remove().flushes());
        return true;
    }

    /** Forgets the barriers that were sent. Their flushes wait for the next one. */
    void cancelBarriers() {
        while (!barriers.isEmpty()) {
            flushesWithoutBarrier.addAll(barriers.remove().flushes());
        }
    }

    void releaseAllFlushes() {
        barriers.forEach(barrier -> releaseFlushes(barrier.flushes()));
        releaseFlushes(flushesWithoutBarrier);
    }

    boolean hasBarriers() {
        return !barriers.isEmpty();
    }

    private static void releaseFlushes(List<Flush> flushes) {
        flushes.forEach(Flush::release);
        flushes.clear();
    }
}
