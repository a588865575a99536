package io.bulkhead.controller.parent.allocation;

import io.bulkhead.controller.parent.allocation.Demand.State;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The disconnected flows that a region is repairing, and may yet hand up. Less urgent demands leave capacity for them, for
 * one deadline at most. A liar can name only its own flows, which it could refuse to the same effect.
 */
public final class AnnouncedRepairs {
    /** A flow counts once in this many deadlines. */
    private static final int INTERVAL_DEADLINE_COUNT = 5;

    private static final class Repair extends Demand {
        final long announcedNs;

        Repair(Flow flow, int region, long announcedNs) {
            super(
                    flow.key,
                    0,
                    flow.getSpec().getBandwidthKbps(),
                    Ranks.computeRank(Ranks.Urgency.DISCONNECTED, flow.getPriority()),
                    region,
                    region);
            this.announcedNs = announcedNs;
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            throw new IllegalStateException("an announced repair is never negotiated");
        }
    }

    private final ParentContext parent;
    private final Allocator<?> allocator;

    /** By flow key, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Repair> repairs = new Long2ObjectLinkedOpenHashMap<>();

    public AnnouncedRepairs(ParentContext parent, Allocator<?> allocator) {
        this.parent = parent;
        this.allocator = allocator;
    }

    public void onReport(Child child, Report report) {
        if (!child.isRegion) {
            return;
        }
        long nowNs = parent.getTimeNs();
        long deadlineNs = parent.getSettings().deadlineNs();
        while (!repairs.isEmpty()
                && nowNs - repairs.get(repairs.firstLongKey()).announcedNs >= INTERVAL_DEADLINE_COUNT * deadlineNs) {
            repairs.removeFirst();
        }
        for (long key : report.getDisconnectedFlowsList()) {
            Flow flow = parent.flows().findByKey(key);
            if (flow != null
                    && flow.isDelegated()
                    && flow.source.getDomain() == child.number
                    && !repairs.containsKey(key)) {
                Repair repair = new Repair(flow, child.number, nowNs);
                repairs.put(key, repair);
                allocator.beginContention(repair, nowNs);
                allocator.setState(repair, State.PARKED);
            }
        }
        if (!repairs.isEmpty()) {
            report.getReconnectedFlowsList().forEach(key -> endRepair(child, key));
            report.getIngressesList().forEach(status -> endRepair(child, status.getFlowKey()));
        }
    }

    private void endRepair(Child child, long key) {
        Repair repair = repairs.get(key);
        if (repair != null && repair.sourceDomain == child.number) {
            allocator.setState(repair, State.IDLE);
        }
    }
}
