package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.routing.FullLinks;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Ranks.Urgency;
import io.bulkhead.routing.ShortageWatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The delegated flows that lack compliant paths. Each is queued for a search, holds legs until it may commit, or is refused. */
public final class RoutingQueue {
    private static final int RANK_SHIFT = 56;
    private static final int BANDWIDTH_CLASS_SHIFT = 48;

    private final Interior interior;

    /** By rank, then the narrowest repair first, and then by arrival. */
    private final Long2ObjectRBTreeMap<IngressFlow> queuedFlows = new Long2ObjectRBTreeMap<>();

    private final Map<IngressFlow, Hold> holds = new LinkedHashMap<>();

    /** A flow that a release has queued again stays here until its search. */
    private final Map<IngressFlow, FullLinks> refusedFlows = new LinkedHashMap<>();

    private long arrivalCount;

    public RoutingQueue(Interior interior) {
        this.interior = interior;
    }

    /** Ends the flow's hold or refusal, and queues it if it needs routing. */
    public void reviewFlow(IngressFlow flow) {
        if (flow.destination == null) {
            return;
        }
        queuedFlows.remove(flow.queueKey);
        flow.queueKey = IngressFlow.NOT_QUEUED;
        refusedFlows.remove(flow);
        Hold hold = holds.remove(flow);
        if (hold != null) {
            hold.isRevocable = false;
            hold.legs.forEach(leg -> interior.release(leg, hold.bandwidthKbps));
        }
        if (flow.needsLocalRouting()) {
            queueFlow(flow);
        }
    }

    private void queueFlow(IngressFlow flow) {
        long bandwidthClass =
                isRepair(flow) ? ShortageWatch.getBandwidthClass(flow.getSpec().getBandwidthKbps()) : 0;
        flow.queueKey =
                (long) computeRank(flow) << RANK_SHIFT | bandwidthClass << BANDWIDTH_CLASS_SHIFT | arrivalCount++;
        queuedFlows.put(flow.queueKey, flow);
    }

    private static boolean isRepair(IngressFlow flow) {
        return flow.pathsRevision == flow.request.getRevision();
    }

    static int computeRank(IngressFlow flow) {
        Urgency urgency =
                flow.isDisconnected() ? Urgency.DISCONNECTED : isRepair(flow) ? Urgency.DEGRADED : Urgency.REQUESTED;
        return Ranks.computeRank(urgency, flow.getSpec().getPriority());
    }

    boolean hasQueuedFlows() {
        return !queuedFlows.isEmpty();
    }

    /** Returns the next flow of at most {@code maxRank}. A refused one is skipped if others have taken the room that woke it. */
    @Nullable
    IngressFlow pollFlow(int maxRank) {
        while (!queuedFlows.isEmpty() && queuedFlows.firstLongKey() >> RANK_SHIFT <= maxRank) {
            IngressFlow flow = queuedFlows.remove(queuedFlows.firstLongKey());
            flow.queueKey = IngressFlow.NOT_QUEUED;
            FullLinks fullLinks = refusedFlows.get(flow);
            if (fullLinks == null || fullLinks.hasRoom(interior.router.getLedger())) {
                refusedFlows.remove(flow);
                return flow;
            }
        }
        return null;
    }

    void addHold(IngressFlow flow, List<Leg> legs) {
        Hold hold = new Hold(flow.key, legs, flow.getSpec().getBandwidthKbps(), computeRank(flow));
        hold.localFlow = flow;
        hold.isRevocable = true;
        legs.forEach(leg -> interior.reserve(leg, hold.bandwidthKbps));
        holds.put(flow, hold);
    }

    Stream<Hold> streamHolds() {
        return holds.values().stream();
    }

    /** Queues the flows of the holds that satisfy {@code filter}, and returns whether there were any. */
    boolean releaseHolds(Predicate<Hold> filter) {
        List<Hold> released = streamHolds().filter(filter).toList();
        released.forEach(hold -> reviewFlow(Objects.requireNonNull(hold.localFlow)));
        return !released.isEmpty();
    }

    void addRefusedFlow(IngressFlow flow, FullLinks fullLinks) {
        refusedFlows.put(flow, fullLinks);
    }

    /** Queues the refused flows for which a full link has room. */
    void wakeRefusedFlows() {
        refusedFlows.forEach((flow, fullLinks) -> {
            if (flow.queueKey == IngressFlow.NOT_QUEUED && fullLinks.hasRoom(interior.router.getLedger())) {
                queueFlow(flow);
            }
        });
    }

    /** After a change of the topology or of the switches' resources, no earlier search holds. */
    public void retryAllFlows() {
        List.copyOf(refusedFlows.keySet()).forEach(this::reviewFlow);
        releaseHolds(hold -> true);
    }

    public int getRefusedCount() {
        return refusedFlows.size();
    }
}
