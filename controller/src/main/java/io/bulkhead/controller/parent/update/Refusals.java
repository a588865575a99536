package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;

/** Decides when an update has failed, what its client is told, and when the flow is tried again. */
final class Refusals {
    private static final long FAILOVER_POLL_NS = 40 * Timing.MS;
    private static final int MIN_OVERDUE_UPDATE_COUNT = 6;
    private static final int MAX_PENDING_DEADLINE_COUNT = 8;
    private static final long FLOW_LIMIT_POLL_NS = 5_000 * Timing.MS;
    private static final long RESTORATION_POLL_NS = 1_000 * Timing.MS;

    private static final Refusal PINNED_REFUSAL = Refusal.newBuilder()
            .setReason(RefusalReason.PINNED)
            .setDetail(
                    "the flow is pinned, and waits for the repair of a path; reoptimize it by name, or change it, to place it again")
            .build();

    private final EngineContext context;
    private final Children children;
    private final ActiveUpdates updates;
    private final RetryQueue retries;
    private final SourceFlowLimits sourceLimits;

    Refusals(EngineContext context, ActiveUpdates updates) {
        this.context = context;
        this.updates = updates;
        children = context.children;
        retries = context.retries;
        sourceLimits = new SourceFlowLimits(context);
    }

    /** Returns whether the heap of the flow's source holds it. If not, the flow is refused. */
    boolean admitToSource(Flow flow, long nowNs) {
        String fullId = sourceLimits.tryAdmitFlow(flow, nowNs);
        if (fullId != null) {
            recordRefusal(
                    flow,
                    Refusal.newBuilder()
                            .setReason(RefusalReason.NO_CAPACITY)
                            .setDetail("the heap of " + fullId + " holds no further flow")
                            .build());
            retries.postpone(flow, nowNs + FLOW_LIMIT_POLL_NS);
        }
        return fullId == null;
    }

    /** Returns whether the domains of both endpoints are available. If not, the flow waits or is refused. */
    boolean admitEndpoints(Flow flow, long nowNs) {
        return admitEndpoint(flow, children.getSource(flow), nowNs)
                && admitEndpoint(flow, children.getChild(flow.destination.getDomain()), nowNs);
    }

    private boolean admitEndpoint(Flow flow, Child child, long nowNs) {
        if (context.parent.network().isAvailable(child.number)) {
            return true;
        }
        if (child.isFailingOver(nowNs)) {
            retries.postpone(flow, nowNs + FAILOVER_POLL_NS);
        } else {
            publishUnavailable(flow, child, "is unreachable");
            // No search has failed, so the flow keeps its urgency for the domain's return.
            FlowTask.of(flow).failedUpdateCount = 0;
            retries.awaitChange(flow, Shortage.NONE, context.parent.changes().getVersion(), null, nowNs);
        }
        return false;
    }

    void publishUnavailable(Flow flow, Child child, String problem) {
        recordRefusal(
                flow,
                Refusal.newBuilder()
                        .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                        .setDetail("domain " + child.id + " " + problem)
                        .build());
    }

    /** Liars can take turns, or wait for their penalties to expire, so that no search ever fails. The retries go on. */
    void limitPendingTime(Flow flow, long nowNs) {
        FlowTask task = FlowTask.of(flow);
        boolean isFailing = flow.getState() == FlowState.PENDING
                && task.failedUpdateCount > 0
                && !flow.isDeleteRequested()
                && !flow.isCompliant()
                && flow.isRoutedHere();
        task.failingSinceNs = isFailing ? Math.min(task.failingSinceNs, nowNs) : Long.MAX_VALUE;
        if (isFailing
                && task.failedUpdateCount >= MIN_OVERDUE_UPDATE_COUNT
                && nowNs - task.failingSinceNs > MAX_PENDING_DEADLINE_COUNT * context.settings.deadlineNs()) {
            recordRefusal(
                    flow,
                    Refusal.newBuilder()
                            .setReason(RefusalReason.DOMAIN_UNAVAILABLE)
                            .setDetail("the domains on its paths complete no update")
                            .build());
        }
    }

    void publishPinned(Flow flow) {
        recordRefusal(flow, PINNED_REFUSAL);
    }

    /** The repair of a leg that is not the shortest changes no advertised cost, so a pinned flow polls. */
    void postponeRestoration(Update update) {
        updates.cancelUpdate(update);
        FlowTask.of(update.flow).failedUpdateCount++;
        retries.postpone(update.flow, context.parent.getTimeNs() + RESTORATION_POLL_NS);
    }

    /** A failed move, or a failed attempt to leave an impaired path, leaves its flow as it was. */
    private void recordRefusal(Flow flow, Refusal refusal) {
        Move move = FlowTask.of(flow).findMove();
        if (move != null) {
            move.refusal = refusal;
        } else if (!flow.isCompliant()) {
            context.log.publishState(flow, FlowState.REFUSED, PinnedPaths.isPinned(flow) ? PINNED_REFUSAL : refusal);
        }
    }

    /** Ends an update whose search found no paths. */
    void refuseUpdate(Update update, Step.Refused refused, long nowNs) {
        publishRefusal(update, refused);
        updates.cancelUpdate(update);
        Flow flow = update.flow;
        if (flow.hasInvalidPath()) {
            FlowTask.of(flow).lacksReplacement = true;
            context.schedule.scheduleFlow(flow);
        }
        if (flow.getDirections().stream()
                .anyMatch(direction -> FlowTask.of(direction).unknownPathKind != UnknownPaths.Kind.NONE)) {
            context.schedule.scheduleFlow(flow);
        }
        // Only a retry searches with extended limits, and an unpublished refusal must not wait for a change.
        boolean isFinal = flow.getState() != FlowState.PENDING
                && (flow.getCause() == ChangeCause.RETRY || !refused.hasReachedLimit());
        // Its next attempt aligns the directions, which needs no change of the network.
        Flow reverse = flow.getReverse();
        boolean canAlign = reverse != null
                && !flow.isAligned()
                && !FlowRules.findCommonPaths(flow, reverse).isEmpty();
        if (update.avoidance.hasCulprit() && !canAlign && refused.capacityLimited()) {
            // The other flows that have waited for that domain are about to release their capacity.
            retries.awaitChangeBriefly(flow, refused.shortage(), update.seenVersion, nowNs);
        } else if (isFinal && !canAlign && !update.avoidance.isTemporary) {
            retries.awaitChange(flow, refused.shortage(), update.seenVersion, update.retry, nowNs);
        } else {
            retries.backOff(flow, nowNs);
        }
    }

    /** Leaves a flow to the group above. If that has not asked for legs within half a deadline, the region routes it after all. */
    void escalateUpdate(Update update, long nowNs) {
        updates.cancelUpdate(update);
        recordRefusal(
                update.flow,
                Refusal.newBuilder()
                        .setReason(RefusalReason.SEARCH_LIMIT)
                        .setDetail("shorter paths may exist through other regions")
                        .build());
        FlowTask.of(update.flow).failedUpdateCount++;
        retries.postpone(update.flow, nowNs + context.settings.deadlineNs() / 2);
    }

    void publishRefusal(Update update, Step.Refused refused) {
        Flow flow = update.flow;
        FlowTask task = FlowTask.of(flow);
        // A request that lost to the holds of concurrent updates gets another try before its client is told.
        boolean isPremature = flow.getState() != FlowState.INSTALLED
                && flow.getCause() == ChangeCause.REQUEST
                && task.failedUpdateCount == 0
                && (mayBeTransient(refused) || update.avoidance.isTemporary);
        if (!isPremature) {
            boolean isDegraded =
                    flow.isDiverse() && !flow.lacksUsablePath() && flow.getPathsRevision() == flow.getRevision();
            recordRefusal(
                    flow,
                    isDegraded && task.findMove() == null
                            ? FlowRules.toDiversityRefusal(refused.refusal())
                            : refused.refusal());
        }
    }

    /** Ends an update that {@code domain} has failed. The flow avoids a transit domain, and is refused for any other. */
    void blameDomain(Update update, int domain, String problem, long nowNs) {
        if (update.flow.hasEndpointIn(domain)) {
            publishUnavailable(update.flow, children.getChild(domain), problem);
        } else {
            FailureHistory.blameDomain(update.flow, domain, nowNs);
        }
        updates.restartUpdate(update, nowNs);
    }

    /** Charges a finished round to the domain that answered last. */
    void chargeRound(Update update, int lastDomain) {
        update.addPenalty(lastDomain, updates.computePenalty(context.parent.getTimeNs() - update.roundStartNs));
    }

    /** Ends the updates that have waited too long for a domain. */
    void expireUpdates(long nowNs) {
        long congestionNs = context.parent.deadlines().getCongestionNs();
        updates.releaseRetrySlots(nowNs - congestionNs - context.settings.deadlineNs() / 16);
        for (Update update : updates.findUpdates(candidate -> findLateDomain(candidate, congestionNs, nowNs) >= 0)) {
            int domain = findLateDomain(update, congestionNs, nowNs);
            if (nowNs - update.roundStartNs - congestionNs > context.settings.deadlineNs()) {
                context.parent.trust().markSlow(domain, nowNs);
            } else if (tryExtendDeadline(update, domain)) {
                continue;
            }
            if (domain == update.unavoidableRegion) {
                FailureHistory.blameDomain(update.flow, domain, nowNs);
            }
            blameDomain(update, domain, "does not answer in time", nowNs);
            if (!update.flow.hasEndpointIn(domain)) {
                // Without a backoff, since the next attempt avoids the domain.
                context.schedule.invalidateFlow(update.flow);
            }
        }
        updates.findUpdates(update -> repeatsFaultyDomain(update, nowNs))
                .forEach(update -> context.schedule.invalidateFlow(update.flow));
        for (Update update : updates.findUpdates(candidate -> hasUsedUpDeadline(candidate, nowNs))) {
            int domain = update.avoidance.findUnavoidableCulprit();
            publishUnavailable(update.flow, children.getChild(domain), "completes no update in time");
            FailureHistory.recordTimeout(
                    update.flow, domain, updates.computeFailurePenalty(domain, nowNs - update.startNs, nowNs), nowNs);
            updates.restartUpdate(update, nowNs);
            // Without a backoff, since a diverse flow can now get a single path.
            context.schedule.invalidateFlow(update.flow);
        }
    }

    /** A region has a deadline for each of two attempts. If it answers, and is on every path, a second would only repeat the first. */
    private boolean tryExtendDeadline(Update update, int domain) {
        boolean isExtended = update.unavoidableRegion < 0
                && children.getChild(domain).isRegion
                && update.getPenalty(domain) >= FailureHistory.LAST_RESORT_PENALTY
                && FailureHistory.getPenalty(update.flow, domain) == 0
                && Negotiation.needsTransit(
                        context.parent.network().getView(),
                        update.spec,
                        link -> update.hasCapacity(context.parent.ledger(), link),
                        domain);
        if (isExtended) {
            update.unavoidableRegion = domain;
        }
        return isExtended;
    }

    /** Returns whether a domain of the update, which has failed the flow before, has since been found at fault. */
    private boolean repeatsFaultyDomain(Update update, long nowNs) {
        return FlowTask.of(update.flow).history != null
                && update.domains.stream().anyMatch(domain -> {
                    int penalty = FailureHistory.getPenalty(update.flow, domain);
                    return penalty >= FailureHistory.LAST_RESORT_PENALTY
                            && penalty < FailureHistory.DEADLINE_PENALTY
                            && context.implications.isFaulty(domain, nowNs);
                });
    }

    /** A domain at which earlier attempts lost their probes, and that the flow cannot avoid, has only the rest of its deadline. */
    private boolean hasUsedUpDeadline(Update update, long nowNs) {
        int domain = update.avoidance.findUnavoidableCulprit();
        if (domain < 0
                || !context.implications.isImplicated(domain, nowNs)
                || !hasTotalLimit(update, domain)
                || !update.hasDomain(domain)
                || update.revision != update.flow.getRevision()) {
            return false;
        }
        int remainingPenalty = FailureHistory.getAllowedPenalty(children.getChild(domain).isRegion)
                - FailureHistory.getPenalty(update.flow, domain);
        return remainingPenalty > 0
                && updates.computeFailurePenalty(domain, nowNs - update.startNs, nowNs) >= remainingPenalty;
    }

    /** A transit domain has one deadline for all its rounds, so answering just before each timeout gains it nothing. */
    private int findLateDomain(Update update, long congestionNs, long nowNs) {
        long waitNs = nowNs - update.roundStartNs;
        int penalty = updates.computePenalty(waitNs);
        if (penalty == 0) {
            return -1;
        }
        if (update.getPhase() == Update.Phase.VERIFYING) {
            // Any domain may have lost the probe. The verifier's own timeout deals with those that were prompt so far.
            return waitNs > context.settings.deadlineNs()
                    ? -1
                    : update.domains.stream()
                            .filter(domain -> !update.flow.hasEndpointIn(domain)
                                    && hasTotalLimit(update, domain)
                                    && sumPenalties(update, domain) >= FailureHistory.LAST_RESORT_PENALTY
                                    && exceedsTotalLimit(update, domain, penalty))
                            .findFirst()
                            .orElse(-1);
        }
        return update.findOutstandingDomain(domain -> update.flow.hasEndpointIn(domain)
                ? waitNs - congestionNs > context.settings.endpointTimeoutNs()
                : waitNs - congestionNs > context.settings.deadlineNs()
                        || (exceedsTotalLimit(update, domain, penalty) && hasTotalLimit(update, domain)));
    }

    private boolean exceedsTotalLimit(Update update, int domain, int roundPenalty) {
        return sumPenalties(update, domain) + roundPenalty
                > FailureHistory.getAllowedPenalty(domain == update.unavoidableRegion);
    }

    /**
     * Includes the wait for the domain in the activation of a plan, which the flow's first update had to follow, and the flow's
     * earlier attempts. Their failures may have been a neighbour's, so they leave the domain a quarter of its deadline.
     */
    private int sumPenalties(Update update, int domain) {
        long delayNs =
                children.getChild(domain).getActivationDelayNs(update.startNs - context.settings.deadlineNs() / 2);
        int earlierPenalty = update.flow.getState() == FlowState.REFUSED
                        || children.getChild(domain).isRegion
                        || !context.implications.isImplicated(domain, context.parent.getTimeNs())
                ? 0
                : Math.min(
                        FailureHistory.getPenalty(update.flow, domain),
                        FailureHistory.DEADLINE_PENALTY - FailureHistory.LAST_RESORT_PENALTY);
        return earlierPenalty + update.getPenalty(domain) + updates.computePenalty(delayNs, 0);
    }

    /** A refused flow gains nothing by giving up a domain that it needs, and a long negotiation would never finish. */
    private static boolean hasTotalLimit(Update update, int domain) {
        return update.flow.getState() != FlowState.REFUSED || update.avoidance.findUnavoidableCulprit() != domain;
    }

    private static boolean mayBeTransient(Step.Refused refused) {
        return refused.capacityLimited() || refused.refusal().getReason() == RefusalReason.SEARCH_LIMIT;
    }
}
