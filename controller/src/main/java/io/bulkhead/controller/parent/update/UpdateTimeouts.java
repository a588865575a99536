package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.model.FlowState;
import java.util.List;

/** Charges the time of an update to its domains, and ends it when one has used up its deadline. */
final class UpdateTimeouts {
    private final EngineContext context;
    private final Children children;
    private final ActiveUpdates updates;
    private final Refusals refusals;

    UpdateTimeouts(EngineContext context, ActiveUpdates updates, Refusals refusals) {
        this.context = context;
        this.updates = updates;
        this.refusals = refusals;
        children = context.children;
    }

    /** Ends an update that {@code domain} has failed. The flow avoids a transit domain, and is refused for any other. */
    void blameDomain(Update update, int domain, String problem, long nowNs) {
        if (update.flow.hasEndpointIn(domain)) {
            refusals.publishUnavailable(update.flow, children.getChild(domain), problem);
        } else {
            FailureHistory.blameDomain(update.flow, domain, nowNs);
        }
        updates.restartUpdate(update, nowNs);
    }

    /** Charges a finished round to the domain that answered last. */
    void chargeRound(Update update, int lastDomain) {
        update.addPenalty(lastDomain, updates.computePenalty(context.parent.getTimeNs() - update.getRoundStartNs()));
    }

    /**
     * Returns the few updates that a timeout could end. An update's penalties grow no faster than its age, so one without a
     * history cannot be late in its first deadline. The last quarter covers the rounding of the clock.
     */
    List<Update> findDelayedUpdates(long nowNs) {
        long deadlineNs = context.settings.deadlineNs();
        boolean hasActivationDelay =
                children.getAll().stream().anyMatch(child -> child.getActivationDelayNs(nowNs - 2 * deadlineNs) > 0);
        long maxRoundStartNs = hasActivationDelay ? nowNs : nowNs - deadlineNs;
        return updates.findOldOrPenalizedUpdates(
                hasActivationDelay ? nowNs : context.parent.deadlines().findStartNs(deadlineNs * 3 / 4),
                update -> update.hasPenalties() || update.getRoundStartNs() <= maxRoundStartNs);
    }

    /** Ends those of {@code delayed} that have waited too long for a domain. */
    void expireUpdates(List<Update> delayed, long nowNs) {
        for (Update update : ActiveUpdates.filterUpdates(delayed, candidate -> findLateDomain(candidate, nowNs) >= 0)) {
            int domain = findLateDomain(update, nowNs);
            if (getRoundWaitNs(update) > context.settings.deadlineNs()) {
                context.parent.trust().markSlow(domain, nowNs);
            } else if (tryExtendDeadline(update, domain)) {
                continue;
            }
            if (domain == update.unavoidableRegion) {
                FailureHistory.blameDomain(update.flow, domain, nowNs);
            }
            blameDomain(update, domain, "does not answer in time", nowNs);
            if (!update.flow.hasEndpointIn(domain)) {
                // Without a pause, since the next attempt avoids the domain.
                context.schedule.invalidateFlow(update.flow);
            }
        }
        ActiveUpdates.filterUpdates(delayed, this::isOverdue).forEach(this::publishSilentEndDomain);
        ActiveUpdates.filterUpdates(delayed, update -> repeatsFaultyDomain(update, nowNs))
                .forEach(update -> context.schedule.invalidateFlow(update.flow));
        for (Update update : ActiveUpdates.filterUpdates(delayed, candidate -> hasUsedUpDeadline(candidate, nowNs))) {
            int domain = update.avoidance.findUnavoidableCulprit();
            refusals.publishUnavailable(update.flow, children.getChild(domain), "completes no update in time");
            FailureHistory.recordTimeout(
                    update.flow, domain, updates.computeFailurePenalty(domain, nowNs - update.startNs, nowNs), nowNs);
            updates.restartUpdate(update, nowNs);
            // Without a pause, since a diverse flow can now get a single path.
            context.schedule.invalidateFlow(update.flow);
        }
    }

    private boolean isOverdue(Update update) {
        return getRoundWaitNs(update) > context.settings.deadlineNs() * 3 / 2;
    }

    /** The client is told within two deadlines, and the update goes on waiting for the domain. */
    private void publishSilentEndDomain(Update update) {
        int domain = update.findOutstandingDomain(update.flow::hasEndpointIn);
        if (domain >= 0) {
            refusals.publishUnavailable(update.flow, children.getChild(domain), "does not answer in time");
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
                && update.getDomains().stream().anyMatch(domain -> {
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
    private int findLateDomain(Update update, long nowNs) {
        int penalty = updates.computePenalty(nowNs - update.getRoundStartNs());
        if (penalty == 0) {
            return -1;
        }
        long waitNs = getRoundWaitNs(update);
        if (update.getPhase() == Update.Phase.VERIFYING) {
            // Any domain may have lost the probe. The verifier's own timeout deals with those that were prompt so far.
            return waitNs > context.settings.deadlineNs()
                    ? -1
                    : update.getDomains().stream()
                            .filter(domain -> !update.flow.hasEndpointIn(domain)
                                    && hasTotalLimit(update, domain)
                                    && sumPenalties(update, domain) >= FailureHistory.LAST_RESORT_PENALTY
                                    && exceedsTotalLimit(update, domain, penalty))
                            .findFirst()
                            .orElse(-1);
        }
        return update.findOutstandingDomain(domain -> update.flow.hasEndpointIn(domain)
                ? waitNs > context.settings.endpointTimeoutNs()
                : waitNs > context.settings.deadlineNs()
                        || (exceedsTotalLimit(update, domain, penalty) && hasTotalLimit(update, domain)));
    }

    private long getRoundWaitNs(Update update) {
        return context.parent.deadlines().getWaitNs(update.getRoundStartNs());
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
        return earlierPenalty + update.getPenalty(domain) + updates.convertToPenalty(delayNs);
    }

    /** A refused flow gains nothing by giving up a domain that it needs, and a long negotiation would never finish. */
    private static boolean hasTotalLimit(Update update, int domain) {
        return update.flow.getState() != FlowState.REFUSED || update.avoidance.findUnavoidableCulprit() != domain;
    }
}
