package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.Shortage;
import io.bulkhead.routing.Step;
import java.util.Objects;

/** Decides what a client is told when an update fails, and when the flow is tried again. */
public final class Refusals {
    private static final long FAILOVER_POLL_NS = 40 * Timing.MS;

    /** A transit domain that corrects its costs just before each timeout would otherwise delay a flow for seconds. */
    private static final long SLOW_ROUND_NS = Timing.STEP_TIMEOUT_NS / 4;

    /** A round of a region has rounds of its own. */
    private static final long SLOW_REGION_ROUND_NS = 3 * SLOW_ROUND_NS;

    private static final int MAX_SLOW_ROUND_COUNT = 2;

    private final FlowTable flows;
    private final Children children;
    private final AbstractNetwork network;
    private final TrustRegistry trust;
    private final ActiveUpdates updates;
    private final RetryQueue retries;

    public Refusals(
            FlowTable flows,
            Children children,
            AbstractNetwork network,
            TrustRegistry trust,
            ActiveUpdates updates,
            RetryQueue retries) {
        this.flows = flows;
        this.children = children;
        this.network = network;
        this.trust = trust;
        this.updates = updates;
        this.retries = retries;
    }

    /** Returns whether the domains of both endpoints are available. If not, the flow waits or is refused. */
    boolean admitEndpoints(Flow flow, long nowNs) {
        return admitEndpoint(flow, children.getSource(flow), nowNs)
                && admitEndpoint(flow, children.getChild(flow.destination.getDomain()), nowNs);
    }

    private boolean admitEndpoint(Flow flow, Child child, long nowNs) {
        if (network.isAvailable(child.number)) {
            return true;
        }
        if (child.isFailingOver(nowNs)) {
            retries.postpone(flow, nowNs + FAILOVER_POLL_NS);
        } else {
            publishUnavailable(flow, child, "is unreachable");
            // No search has failed, so the flow keeps its urgency for the domain's return.
            flow.setFailedUpdateCount(0);
            retries.awaitChange(flow, Shortage.NONE, retries.getVersion(), 0, nowNs);
        }
        return false;
    }

    void publishUnavailable(Flow flow, Child child, String problem) {
        Refusal refusal = Refusal.newBuilder()
                .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                .setDetail("domain " + child.id + " " + problem)
                .build();
        recordRefusal(flow, refusal);
    }

    void publishPinned(Flow flow) {
        Refusal refusal = Refusal.newBuilder()
                .setReason(RefusalReason.PINNED)
                .setDetail(
                        "the flow is pinned and lacks a path; reoptimize it by name, or change it, to place it again")
                .build();
        recordRefusal(flow, refusal);
    }

    /** A move that fails leaves its flow as it was. */
    private void recordRefusal(Flow flow, Refusal refusal) {
        Move move = flow.findMove();
        if (move == null) {
            flows.publishState(flow, FlowState.REFUSED, refusal);
        } else {
            move.refusal = refusal;
        }
    }

    /** Ends an update whose search found no paths. */
    void refuse(Update update, Step.Refused refused, long nowNs) {
        publishRefusal(update, refused);
        updates.cancel(update);
        Flow flow = update.flow;
        // Only a retry searches with extended limits, and an unpublished refusal must not wait for a change.
        boolean isFinal = flow.getState() == FlowState.REFUSED
                && (flow.getCause() == ChangeCause.RETRY || !refused.hasReachedLimit());
        if (isFinal && !update.isRestricted) {
            retries.awaitChange(
                    flow,
                    refused.shortage(),
                    update.seenVersion,
                    Objects.requireNonNull(update.negotiation).getRoundCount(),
                    nowNs);
        } else {
            retries.backOff(flow, nowNs);
        }
    }

    void publishRefusal(Update update, Step.Refused refused) {
        Flow flow = update.flow;
        // A request that lost to the holds of concurrent updates gets another try before its client is told.
        boolean isPremature = flow.getCause() == ChangeCause.REQUEST
                && flow.getFailedUpdateCount() == 0
                && (mayBeTransient(refused) || update.isRestricted);
        if (isPremature) {
            return;
        }
        boolean isDegraded = !flow.isDisconnected() && flow.getPathsRevision() == flow.getRevision();
        recordRefusal(
                flow,
                isDegraded && flow.findMove() == null ? toDiversityRefusal(refused.refusal()) : refused.refusal());
    }

    /** A flow that still forwards on one path lacks only its diversity, whatever kept the second path from it. */
    static Refusal toDiversityRefusal(Refusal refusal) {
        return switch (refusal.getReason()) {
            case SEARCH_LIMIT, DOMAIN_UNAVAILABLE -> refusal;
            default ->
                refusal.toBuilder().setReason(RefusalReason.NO_DIVERSE_PATH).build();
        };
    }

    /** Ends an update that {@code domain} has failed. The flow avoids a transit domain, and is refused for any other. */
    void blameDomain(Update update, int domain, String problem, long nowNs) {
        Flow flow = update.flow;
        if (flow.hasEndpointIn(domain)) {
            publishUnavailable(flow, children.getChild(domain), problem);
        } else {
            flow.getOrCreateStrikes().strikeDomain(domain, nowNs);
        }
        updates.restart(update, nowNs);
    }

    /** Ends the updates that have waited too long for a domain. */
    public void expireUpdates(Deadlines deadlines, long nowNs) {
        for (Update update : updates.findUpdates(candidate -> findLateDomain(candidate, deadlines, nowNs) >= 0)) {
            int domain = findLateDomain(update, deadlines, nowNs);
            trust.markSlow(domain, nowNs);
            blameDomain(update, domain, "does not answer in time", nowNs);
        }
    }

    private int findLateDomain(Update update, Deadlines deadlines, long nowNs) {
        long waitNs = nowNs - update.phaseStartNs - deadlines.getCongestionNs();
        if (waitNs > SLOW_ROUND_NS && update.phase == Update.Phase.RESERVING) {
            int domain = update.findOutstandingDomain(candidate -> !update.flow.hasEndpointIn(candidate)
                    && (waitNs > SLOW_REGION_ROUND_NS || !children.getChild(candidate).isRegion));
            if (domain >= 0 && update.recordSlowRound() > MAX_SLOW_ROUND_COUNT) {
                return domain;
            }
        }
        if (waitNs <= Timing.STEP_TIMEOUT_NS || update.phase == Update.Phase.SEARCHING) {
            return -1;
        }
        return update.findOutstandingDomain(
                domain -> waitNs > Timing.ENDPOINT_TIMEOUT_NS || !update.flow.hasEndpointIn(domain));
    }

    private static boolean mayBeTransient(Step.Refused refused) {
        return refused.capacityLimited() || refused.refusal().getReason() == RefusalReason.SEARCH_LIMIT;
    }
}
