package io.bulkhead.controller.domain.allocation;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Ranks.Urgency;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The delegated flows that lack compliant paths. Each is queued for a search, holds legs until it may commit, or is refused. */
public final class RoutingQueue {
    private static final int RANK_SHIFT = 56;
    private static final int BANDWIDTH_CLASS_SHIFT = 48;

    private final Interior interior;
    private final RevocableHolds revocable;

    /** By rank, then the narrowest repair first, and then by arrival. */
    private final Long2ObjectRBTreeMap<IngressFlow> queuedFlows = new Long2ObjectRBTreeMap<>();

    private final Multimap<IngressFlow, Hold> holds =
            MultimapBuilder.linkedHashKeys().arrayListValues(2).build();

    private final Set<IngressFlow> refusedFlows = new LinkedHashSet<>();

    private long arrivalCount;

    public RoutingQueue(DomainContext context) {
        interior = context.interior;
        revocable = context.holds.revocable;
    }

    /** Ends the flow's hold or refusal, and queues it if it needs routing. */
    public void reviewFlow(IngressFlow flow) {
        if (flow.destination == null) {
            return;
        }
        queuedFlows.remove(flow.queueKey);
        flow.queueKey = IngressFlow.NOT_QUEUED;
        refusedFlows.remove(flow);
        holds.removeAll(flow).forEach(this::releaseLegs);
        if (flow.needsLocalRouting()) {
            queueFlow(flow);
        }
    }

    private void queueFlow(IngressFlow flow) {
        long bandwidthClass =
                isRepair(flow) ? Ranks.getBandwidthClass(flow.getSpec().getBandwidthKbps()) : 0;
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

    boolean hasQueuedFlows(int maxRank) {
        return !queuedFlows.isEmpty() && queuedFlows.firstLongKey() >> RANK_SHIFT <= maxRank;
    }

    /** Returns the next flow of at most {@code maxRank}. */
    @Nullable
    IngressFlow pollFlow(int maxRank) {
        if (!hasQueuedFlows(maxRank)) {
            return null;
        }
        IngressFlow flow = queuedFlows.remove(queuedFlows.firstLongKey());
        flow.queueKey = IngressFlow.NOT_QUEUED;
        return flow;
    }

    void addHold(IngressFlow flow, List<Leg> legs, int rank) {
        Hold hold = new Hold(flow.key, legs, flow.getSpec().getBandwidthKbps(), rank);
        hold.localFlow = flow;
        legs.forEach(leg -> interior.reserve(leg, hold.bandwidthKbps));
        revocable.addHold(hold);
        holds.put(flow, hold);
    }

    /** Queues the flows of the holds that satisfy {@code filter}. */
    void releaseHolds(Predicate<Hold> filter) {
        holds.values().stream().filter(filter).toList().forEach(this::releaseHold);
    }

    /** Queues the flow again. A standby is sought again only after its first path, or two flows could displace each other for ever. */
    void releaseHold(Hold hold) {
        IngressFlow flow = Objects.requireNonNull(hold.localFlow);
        if (!isStandbyHold(hold)) {
            reviewFlow(flow);
        } else if (holds.remove(flow, hold)) {
            releaseLegs(hold);
        }
    }

    /** Returns whether {@code hold} is for the standby of a flow that has yet to get its first path. */
    static boolean isStandbyHold(Hold hold) {
        return hold.rank > computeRank(Objects.requireNonNull(hold.localFlow));
    }

    private void releaseLegs(Hold hold) {
        revocable.removeHold(hold);
        hold.legs.forEach(leg -> interior.release(leg, hold.bandwidthKbps));
    }

    void addRefusedFlow(IngressFlow flow) {
        refusedFlows.add(flow);
    }

    /** After a change of the topology or of the switches' resources, no earlier search holds. */
    public void retryAllFlows() {
        List.copyOf(refusedFlows).forEach(this::reviewFlow);
        releaseHolds(hold -> true);
    }

    public int getRefusedCount() {
        return refusedFlows.size();
    }
}
