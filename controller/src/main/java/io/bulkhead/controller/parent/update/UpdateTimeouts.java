package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.RouteLeaves;
import io.bulkhead.controller.parent.update.Update.Alternative;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Charges the time of an update to its domains, and seeks other paths when one has used up its deadline. */
final class UpdateTimeouts {
    final Alternatives alternatives;

    private final EngineContext context;
    private final BoundaryTopology topology;
    private final Children children;
    private final ActiveUpdates updates;
    private final RefusalPolicy refusals;

    UpdateTimeouts(EngineContext context, ActiveUpdates updates, RefusalPolicy refusals) {
        this.context = context;
        this.updates = updates;
        this.refusals = refusals;
        topology = context.parent.topology();
        children = context.children;
        alternatives = new Alternatives(context, updates, this::publishOverdueTransit);
    }

    /** Ends an update that {@code domain} has failed. The flow avoids a transit domain, and is refused for any other. */
    void penalizeDomain(Update update, int domain, String problem, long nowNs) {
        if (update.flow.hasEndpointIn(domain)) {
            refusals.publishUnavailable(update.flow, children.getChild(domain), problem);
        } else {
            FailureHistory.penalizeDomain(update.flow, domain, nowNs);
        }
        updates.restartUpdate(update, nowNs);
    }

    /**
     * Returns the few updates that a timeout could end. An update's penalties grow no faster than its age, and no timeout is
     * shorter than three quarters of a deadline. So one that has cost less than a quarter cannot be late for half a deadline.
     */
    private List<Update> findDelayedUpdates(long nowNs) {
        long deadlineNs = context.settings.deadlineNs();
        List<Update> watched = updates.findWatchedUpdates(
                context.parent.deadlines().findStartNs(deadlineNs / 2),
                update -> estimateMaxPenalty(update) >= FailureHistory.LAST_RESORT_PENALTY);
        // The delay of an activation counts from an update's start, so it can make an unwatched update late.
        long activationDelayNs = children.getAll().stream()
                .mapToLong(child -> child.getActivationDelayNs(nowNs - 2 * deadlineNs))
                .max()
                .orElse(0);
        int minPenalty = Alternatives.LATE_REGION_PENALTY - updates.convertToPenalty(activationDelayNs);
        Predicate<Update> isDelayed = update -> update.hasHistory() || estimateMaxPenalty(update) >= minPenalty;
        return activationDelayNs > 0 ? updates.findUpdates(isDelayed) : ActiveUpdates.filterUpdates(watched, isDelayed);
    }

    /** Returns an upper bound of what one domain has cost the flow, with the present wait and the earlier attempts. */
    private int estimateMaxPenalty(Update update) {
        FailureHistory history = update.task.history;
        return update.getMaxPenalty()
                + updates.convertToPenalty(update.demand.getMaxGrantWaitNs())
                + (update.isWaiting() ? updates.convertToPenalty(getRoundWaitNs(update)) : 0)
                + (history == null ? 0 : history.getMaxPenalty());
    }

    /** Ends the updates that have waited too long for a domain, or seeks alternatives to them. */
    void expireUpdates(long nowNs) {
        List<Update> delayed = findDelayedUpdates(nowNs);
        alternatives.expireRounds(nowNs);
        refusals.publishDeferredRefusals();
        ActiveUpdates.filterUpdates(delayed, this::hasOverdueMember)
                .forEach(update -> alternatives.beginExhaustiveSearch(update, update.takeUnsearchedMember(), nowNs));
        ActiveUpdates.filterUpdates(delayed, update -> update.alternative == Alternative.NOT_SOUGHT)
                .forEach(update -> seekAlternative(update, nowNs));
        for (Update update : ActiveUpdates.filterUpdates(delayed, candidate -> findLateDomain(candidate, nowNs) >= 0)) {
            int domain = findLateDomain(update, nowNs);
            if (update.getPhase() != Update.Phase.VERIFYING && !update.awaitsLateMember(children.getChild(domain))) {
                updates.markIfIdle(update, domain, FailureHistory.DEADLINE_PENALTY, nowNs);
            }
            if (update.flow.hasEndpointIn(domain)) {
                penalizeDomain(update, domain, "does not answer in time", nowNs);
            } else {
                handleOverdueTransit(update, domain, nowNs);
            }
        }
        ActiveUpdates.filterUpdates(delayed, update -> getRoundWaitNs(update) > refusals.getSilenceLimitNs())
                .forEach(this::publishSilentEndDomain);
        for (Update update :
                ActiveUpdates.filterUpdates(delayed, candidate -> listLossSuspects(candidate, nowNs).length > 0)) {
            FailureHistory.penalizeDomains(update.flow, listLossSuspects(update, nowNs), nowNs);
            context.schedule.invalidateFlow(update.flow);
        }
        ActiveUpdates.filterUpdates(delayed, update -> repeatsFaultyDomain(update, nowNs))
                .forEach(update -> context.schedule.invalidateFlow(update.flow));
        for (Update update : ActiveUpdates.filterUpdates(delayed, candidate -> hasUsedUpDeadline(candidate, nowNs))) {
            int domain = update.exclusions.findUnavoidableSuspect();
            refusals.publishUnavailable(
                    update.flow, children.getChild(topology.getOwner(domain)), "completes no update in time");
            FailureHistory.recordTimeout(
                    update.flow, domain, updates.computeFailurePenalty(domain, nowNs - update.startNs, nowNs), nowNs);
            updates.restartUpdate(update, nowNs);
            // Without a pause, since a diverse flow can now get a single path.
            context.schedule.invalidateFlow(update.flow);
        }
    }

    /** A region's domain is treated as an overdue transit child is, once the region has named it as late. */
    private boolean hasOverdueMember(Update update) {
        return update.hasUnsearchedMember()
                && update.alternative != Alternative.SOUGHT
                && update.getMaxPenalty() + updates.convertToPenalty(getRoundWaitNs(update))
                        >= Alternatives.LATE_REGION_PENALTY;
    }

    /**
     * The update goes on until paths without {@code domain} are found, and those are sought once in each deadline. While there are none,
     * the flow shows as refused, and the domain has the timeout of an endpoint's.
     */
    private void handleOverdueTransit(Update update, int domain, long nowNs) {
        boolean isNeeded = (update.neededDomain >= 0 && topology.getOwner(update.neededDomain) == domain)
                || update.exclusions.needsChild(domain);
        boolean isSearched = update.overdueDomain == domain;
        boolean hasExpired = update.revision != update.flow.getRevision()
                || getEndpointWaitNs(update, domain) > context.settings.endpointTimeoutNs()
                || (!isNeeded && isSearched && update.alternative == Alternative.UNKNOWN);
        if (hasExpired || (isNeeded && mayBlockOtherFlow(update, domain))) {
            if (hasExpired) {
                if (hasSecondDeadline(update, domain)
                        && update.getPenalty(domain) >= FailureHistory.LAST_RESORT_PENALTY) {
                    FailureHistory.penalizeDomain(update.flow, domain, nowNs);
                }
                FailureHistory.penalizeDomain(update.flow, domain, nowNs);
            } else {
                // The domain may have been about to answer, so no number of these excludes it.
                FailureHistory.exhaustAllowance(update.flow, domain, topology.isRegion(domain), nowNs);
            }
            updates.restartUpdate(update, nowNs);
            // Without a pause, since the next attempt avoids the domain.
            context.schedule.invalidateFlow(update.flow);
            return;
        }
        if (isNeeded) {
            publishOverdueTransit(update, domain);
        }
        if (update.alternative != Alternative.SOUGHT
                && (!isSearched
                        || context.parent.deadlines().getWaitNs(update.overdueSearchNs)
                                > context.settings.deadlineNs())) {
            alternatives.beginExhaustiveSearch(update, domain, nowNs);
        }
    }

    private void publishOverdueTransit(Update update, int domain) {
        if (update.revision == update.flow.getRevision()) {
            Child child = children.getChild(domain);
            Refusal refusal = RefusalPolicy.createUnavailable(child, "does not answer in time");
            if (child.isRegion) {
                refusals.deferRefusal(update.flow, refusal);
            } else {
                refusals.publishRefusal(update.flow, refusal);
            }
            context.window.releaseSlot(update.task);
        }
    }

    /** Returns whether a flow that avoids {@code lateDomain} may lack the capacity or the disjoint path that the update holds. */
    private boolean mayBlockOtherFlow(Update update, int lateDomain) {
        Flow flow = update.flow;
        return update.getDomains().stream()
                        .filter(domain -> domain != lateDomain)
                        .mapToObj(children::getChild)
                        .anyMatch(child -> child.hasShortageSince(update.startNs, update.demand.getRank())
                                || child.hasShortageSince(update.grantedNs, 0))
                || (flow.getGroup() != null
                        && flow.getGroup().getMembers().stream()
                                .anyMatch(member -> !member.equals(flow) && !member.isCompliant()));
    }

    /** The client is told within two deadlines, and the update goes on waiting for the domain. */
    private void publishSilentEndDomain(Update update) {
        int domain = update.findOutstandingDomain(other ->
                update.flow.hasEndpointIn(other) && getEndpointWaitNs(update, other) > refusals.getSilenceLimitNs());
        if (domain >= 0) {
            refusals.publishUnavailable(update.flow, children.getChild(domain), "does not answer in time");
        }
    }

    /**
     * A flow has one deadline for all domains that it has not tried. Once it has lost that, each further one has a quarter
     * before the search for an alternative starts, so several liars cost it little more than one.
     */
    private void seekAlternative(Update update, long nowNs) {
        FailureHistory history = update.task.history;
        int allowedPenalty = Math.max(
                FailureHistory.LAST_RESORT_PENALTY,
                FailureHistory.DEADLINE_PENALTY - (history == null ? 0 : history.getMaxPenalty()));
        BitSet lateDomains = new BitSet();
        update.getDomains().stream()
                .filter(domain -> !update.flow.hasEndpointIn(domain) && !update.exclusions.isLastResort(domain))
                .filter(domain -> update.getPenalty(domain) + computeWaitPenalty(update, domain, nowNs)
                                >= Math.min(allowedPenalty, getFirstPenalty(update, domain))
                        || isLateAfterGrantWait(update, domain, nowNs))
                .forEach(lateDomains::set);
        if (!lateDomains.isEmpty()) {
            alternatives.beginSearch(update, lateDomains);
        }
    }

    /** A liar can have the grant wait on its word, and then stall. An honest domain is charged nothing unless other paths exist. */
    private boolean isLateAfterGrantWait(Update update, int domain, long nowNs) {
        long grantWaitNs = update.demand.getGrantWaitNs(domain);
        boolean isAwaited = update.findOutstandingDomain(other -> other == domain) >= 0
                || update.getPhase() == Update.Phase.VERIFYING;
        return grantWaitNs > 0
                && updates.convertToPenalty(grantWaitNs)
                                + update.getPenalty(domain)
                                + (isAwaited ? updates.computePenalty(nowNs - update.getRoundStartNs()) : 0)
                        >= FailureHistory.DEADLINE_PENALTY;
    }

    /** A region has dropped its own late domains by then, and in return for the early search it may get a second deadline. */
    private int getFirstPenalty(Update update, int domain) {
        return children.getChild(domain).isRegion && update.getPhase() != Update.Phase.VERIFYING
                ? Alternatives.LATE_REGION_PENALTY
                : FailureHistory.DEADLINE_PENALTY;
    }

    /** Returns what the present wait has cost, if {@code domain} may be its cause. Any domain of a route may have lost its probe. */
    private int computeWaitPenalty(Update update, int domain, long nowNs) {
        long waitNs = nowNs - update.getRoundStartNs();
        if (update.getPhase() != Update.Phase.VERIFYING) {
            // A search penalizes nobody, so it need not wait for the allowance, which one slow acknowledgement can
            // double.
            return update.findOutstandingDomain(other -> other == domain) < 0
                    ? 0
                    : updates.convertToPenalty(getRoundWaitNs(update));
        }
        return update.newPaths.stream()
                .map(path -> path.route)
                .filter(route -> route != null && route.isProbeAwaited() && route.findDomainIndex(domain) >= 0)
                .mapToInt(route -> updates.computePenalty(waitNs - route.getLatencyNs()))
                .max()
                .orElse(0);
    }

    /** Each round of a region includes one of its own. A second attempt would only repeat the first, unless other paths exist. */
    private boolean hasSecondDeadline(Update update, int domain) {
        return (update.alternative == Alternative.SOUGHT || update.alternative == Alternative.NONE)
                && children.getChild(domain).isRegion
                && FailureHistory.getPenalty(update.flow, domain) == 0;
    }

    /** Returns whether a domain of the update, which has failed the flow before, has since been found at fault. */
    private boolean repeatsFaultyDomain(Update update, long nowNs) {
        return update.task.history != null
                && update.getDomains().stream().anyMatch(domain -> {
                    int penalty = FailureHistory.getPenalty(update.flow, domain);
                    return penalty >= FailureHistory.LAST_RESORT_PENALTY
                            && penalty < FailureHistory.DEADLINE_PENALTY
                            && context.faultScores.isFaulty(domain, nowNs);
                });
    }

    /** A domain at which earlier attempts lost their probes, and that the flow cannot avoid, has only the rest of its deadline. */
    private boolean hasUsedUpDeadline(Update update, long nowNs) {
        int domain = update.exclusions.findUnavoidableSuspect();
        if (domain < 0
                || !context.faultScores.isImplicated(domain, nowNs)
                || update.flow.getState() == FlowState.REFUSED
                || !update.hasDomain(topology.getOwner(domain))
                || update.revision != update.flow.getRevision()) {
            return false;
        }
        int remainingPenalty = FailureHistory.getAllowedPenalty(topology.isRegion(domain))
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
                                    && sumPenalties(update, domain) >= FailureHistory.LAST_RESORT_PENALTY
                                    && exceedsTotalLimit(update, domain, penalty))
                            .findFirst()
                            .orElse(-1);
        }
        return update.findOutstandingDomain(domain -> {
            if (update.flow.hasEndpointIn(domain)) {
                return getEndpointWaitNs(update, domain) > context.settings.endpointTimeoutNs();
            }
            return waitNs > context.settings.deadlineNs() || exceedsTotalLimit(update, domain, penalty);
        });
    }

    /**
     * Returns the domains in regions that were next to the loss of an earlier attempt's probes, and whose route has now been
     * probed for half a deadline. The next attempt then avoids them, and admits the other suspects of that loss.
     */
    private int[] listLossSuspects(Update update, long nowNs) {
        if (!topology.hasRegions()
                || update.getPhase() != Update.Phase.VERIFYING
                || !update.exclusions.hasSuspect()
                || update.exclusions.findUnavoidableSuspect() >= 0
                || updates.computePenalty(nowNs - update.getRoundStartNs()) < FailureHistory.DEADLINE_PENALTY / 2) {
            return IntArrays.EMPTY_ARRAY;
        }
        return update.newPaths.stream()
                .map(path -> path.route)
                .filter(route -> route != null && route.isProbeAwaited())
                .flatMapToInt(route ->
                        new RouteLeaves(topology, route, nowNs).getLeaves().intStream())
                .filter(domain -> topology.isMember(domain)
                        && FailureHistory.getPenalty(update.flow, domain) >= FailureHistory.DEADLINE_PENALTY
                        && context.faultScores.isImplicated(domain, nowNs))
                .distinct()
                .toArray();
    }

    private long getRoundWaitNs(Update update) {
        return context.parent.deadlines().getWaitNs(update.getRoundStartNs());
    }

    private long getEndpointWaitNs(Update update, int domain) {
        return context.parent.deadlines().getEndpointWaitNs(children.getChild(domain), update.getRoundStartNs());
    }

    private boolean exceedsTotalLimit(Update update, int domain, int roundPenalty) {
        return sumPenalties(update, domain) + roundPenalty
                > FailureHistory.getAllowedPenalty(hasSecondDeadline(update, domain));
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
                        || !context.faultScores.isImplicated(domain, context.parent.getTimeNs())
                ? 0
                : Math.min(
                        FailureHistory.getPenalty(update.flow, domain),
                        FailureHistory.DEADLINE_PENALTY - FailureHistory.LAST_RESORT_PENALTY);
        return earlierPenalty + update.getPenalty(domain) + updates.convertToPenalty(delayNs);
    }
}
