package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Shortage;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PinnedPaths;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Step 1 of an update: decides what to negotiate for a flow, and what follows from the result. */
final class Planner implements Negotiator.Listener<Update> {
    /** Bounds the holds, and the work queued at each child. */
    private static final int MAX_ACTIVE_UPDATE_COUNT = 65_536;

    private final EngineContext context;
    private final TrustRegistry trust;
    private final ActiveUpdates updates;
    private final Installer installer;
    private final Refusals refusals;
    private final Negotiator<Update> negotiator;
    private final RegionRouteLimits routeLimits;

    /** The flows that have found no path during the warm-up, and may need a child that is late. Null after the warm-up. */
    private @Nullable Set<Flow> deferredFlows = new LinkedHashSet<>();

    Planner(EngineContext context, ActiveUpdates updates, Installer installer, Refusals refusals) {
        this.context = context;
        this.updates = updates;
        this.installer = installer;
        this.refusals = refusals;
        trust = context.parent.trust();
        negotiator = new Negotiator<>(context.parent, context.parent.ledger(), this);
        routeLimits = new RegionRouteLimits(context);
        if (context.parent.topology().hasRegions()) {
            context.parent.routes().addListener(routeLimits);
            context.parent.flows().addChangeListener(routeLimits::onFlowChanged);
        }
    }

    void endWarmUp() {
        if (deferredFlows != null) {
            deferredFlows.forEach(context.schedule::scheduleFlow);
            deferredFlows = null;
            context.queue.endWarmUp();
        }
    }

    /** Starts updates for the most urgent flows, and returns whether more could start. */
    boolean startUpdates(long nowNs) {
        context.queue.restoreDeferredFlows();
        for (int count = 0; count < context.settings.maxStartsPerStep(); count++) {
            Flow flow = updates.getCount() < MAX_ACTIVE_UPDATE_COUNT
                    ? context.queue.poll(updates.getRetryCount() < context.settings.maxRetryCount(), nowNs)
                    : null;
            if (flow == null) {
                return false;
            }
            if (deferredFlows != null && !hasAvailableEndDomains(flow)) {
                // A postponed flow would return to the queue after the less urgent ones have started.
                deferredFlows.add(flow);
            } else if (refusals.admitEndpoints(flow, nowNs) && refusals.admitToSource(flow, nowNs)) {
                beginNegotiation(updates.beginUpdate(flow, nowNs));
            }
        }
        return true;
    }

    private boolean hasAvailableEndDomains(Flow flow) {
        return context.parent.network().isAvailable(flow.source.getDomain())
                && context.parent.network().isAvailable(flow.destination.getDomain());
    }

    /** Returns whether searches remain for the next step. */
    boolean advanceUpdates(long nowNs) {
        negotiator.advanceAttempts(context.parent.network()::getView, nowNs);
        return negotiator.hasSearches();
    }

    void releaseHolds(Update update) {
        negotiator.releaseHolds(update);
    }

    private void beginNegotiation(Update update) {
        Flow flow = update.flow;
        // If there is no pair at all, the survivor has no partner either.
        update.survivor = update.isDryRun ? null : findSurvivor(update);
        Move move = FlowTask.of(flow).findMove();
        if (move != null) {
            move.configureUpdate(update);
        } else if (PinnedPaths.isPinned(flow)) {
            update.restoration = Restoration.configureUpdate(update, update.lostPathIndex);
            if (update.restoration == null) {
                refusals.postponeRestoration(update);
                return;
            }
        }
        List<PathRecord> heldPaths = new ArrayList<>(flow.getPaths().size());
        for (Path path : flow.getPaths()) {
            if (!path.isPlacedByChild()) {
                heldPaths.add(path.getRecord());
            }
        }
        Negotiation.Options options = new Negotiation.Options(
                heldPaths,
                update.survivor == null ? null : update.survivor.getRecord(),
                update.isSinglePath,
                update.avoidance.getAvoidedDomains(),
                update.restoration == null
                        ? update.avoidance.getAvoidedLinks()
                        : update.restoration.findOtherLinks(
                                context.parent.topology().getLinkCount()),
                update.restoration == null ? update.avoidance.getAvoidedCrossings() : List.of(),
                FlowRules.canKeepReservations(flow));
        Negotiation negotiation = new Negotiation(
                move == null ? update.spec : move.spec,
                options,
                update.restoration == null
                        ? FlowRules.getRelatedPaths(flow)
                        : PinnedPaths.getRelatedPaths(flow, update.restoration.lostPath()));
        if (update.isDryRun) {
            negotiation.replayRefusal(update.earlierShortage);
        }
        if (needsProof(update)) {
            negotiation.requestProof();
        }
        TopologyView outsideView = context.parent.network().findOutsideView();
        if (outsideView != null && move == null && update.restoration == null && mayEscalate(update)) {
            negotiation.permitEscalation(outsideView);
        }
        update.lastPathVersion = context.parent.counters().getLastVersion();
        update.excludesImpairedLinks = move == null && flow.isCompliant();
        negotiator.beginNegotiation(update, negotiation);
    }

    /** A storm has no time for proofs, and many of its refusals end with its holds. Only an update's last search needs one. */
    private boolean needsProof(Update update) {
        return FlowTask.of(update.flow).failedUpdateCount > 0
                && (update.checksPlannedRefusal
                        || updates.getCount() - updates.getRetryCount() <= context.settings.maxRetryCount())
                && update.avoidance.admitsLastResorts()
                && !maySeekSinglePath(update);
    }

    private static boolean maySeekSinglePath(Update update) {
        return !update.isSinglePath && update.flow.isDiverse() && update.flow.lacksUsablePath();
    }

    /** Only a first attempt is escalated, and only if the group above can see that the flow lacks paths. */
    private static boolean mayEscalate(Update update) {
        Flow flow = update.flow;
        return FlowTask.of(flow).failedUpdateCount == 0
                && !update.isSinglePath
                && !flow.isCompliant()
                && !flow.hasInvalidPath();
    }

    /** Returns the one good path that a diverse flow has left, if it is worth finding a partner for. */
    private static @Nullable Path findSurvivor(Update update) {
        Flow flow = update.flow;
        if (update.spec.getDiversityCount() == 0 || flow.getPathsRevision() != update.revision || !flow.isAligned()) {
            return null;
        }
        List<Path> candidates = FlowRules.listUnimpairedPaths(flow);
        if (candidates.size() != 1 || !candidates.get(0).isPlacedHere()) {
            return null;
        }
        Path path = candidates.get(0);
        boolean crossesBlamedDomain = path.route != null
                && FlowTask.of(flow).history != null
                && Arrays.stream(path.route.domains)
                        .anyMatch(domain -> FailureHistory.getPenalty(flow, domain) >= FailureHistory.DEADLINE_PENALTY);
        return crossesBlamedDomain ? null : path;
    }

    @Override
    public void onRoundAnswered(Update update, int lastDomain) {
        refusals.chargeRound(update, lastDomain);
    }

    @Override
    public void onDomainAbsent(Update update, int domain, long nowNs) {
        updates.interruptUpdate(update, domain, nowNs);
    }

    @Override
    public void onFinished(Update update, Step step, long nowNs) {
        if (step instanceof Step.Agreed agreed) {
            applyAgreement(update, agreed, nowNs);
        } else if (step instanceof Step.Invalid invalid) {
            trust.quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            refusals.blameDomain(update, invalid.domain(), "gave an invalid answer", nowNs);
        } else if (update.revision != update.flow.getRevision()) {
            updates.cancelUpdate(update);
            context.schedule.scheduleFlow(update.flow);
        } else if (deferredFlows != null) {
            updates.cancelUpdate(update);
            deferredFlows.add(update.flow);
        } else if (step instanceof Step.Escalated) {
            refusals.escalateUpdate(update, nowNs);
        } else if (step instanceof Step.Refused refused) {
            context.timeline.recordPhase(update.flow, RerouteTimeline.Phase.REFUSED, nowNs);
            widenOrRefuse(
                    update,
                    update.fullRegion == null
                            ? refused
                            : routeLimits.refuseFlow(update.flow, update.fullRegion, refused.shortage()),
                    nowNs);
        }
    }

    private void applyAgreement(Update update, Step.Agreed agreed, long nowNs) {
        Move move = FlowTask.of(update.flow).findMove();
        Child fullRegion = context.parent.topology().hasRegions() && !update.isDryRun
                ? routeLimits.findFullRegion(update.flow, agreed)
                : null;
        if (update.restoration != null && !update.restoration.acceptsPaths(agreed.newPaths())) {
            restoreNextPath(update);
        } else if (update.isDryRun) {
            negotiator.releaseHolds(update);
            Negotiation trial = Objects.requireNonNull(update.negotiation);
            update.setTrial(false);
            beginNegotiation(update);
            if (update.pinnedLegIds.isEmpty()) {
                Objects.requireNonNull(update.negotiation).adoptTrial(trial);
            }
        } else if (update.flow.getGroup() != null
                && update.flow.getGroup().hasNewPath(update.flow, update.lastPathVersion)) {
            // Another member has paths now that this negotiation did not avoid.
            beginNegotiation(update);
        } else if (hasExcludedTransit(update)) {
            updates.restartUpdate(update, nowNs);
        } else if (fullRegion != null) {
            avoidFullRegion(update, fullRegion, nowNs);
        } else if (repeatsImpairedPath(update.flow, agreed)) {
            updates.cancelUpdate(update);
            context.retries.awaitChange(update.flow, Shortage.NONE, update.seenVersion, update.retry, nowNs);
        } else if (move == null || move.acceptPaths(agreed.newPaths())) {
            context.timeline.recordPhase(update.flow, RerouteTimeline.Phase.RESERVED, nowNs);
            installer.prepareUpdate(update, agreed, nowNs);
        } else {
            updates.cancelUpdate(update);
        }
    }

    private void avoidFullRegion(Update update, Child region, long nowNs) {
        update.fullRegion = region;
        if (update.flow.hasEndpointIn(region.number)
                || update.avoidance.getAvoidedDomains().get(region.number)) {
            widenOrRefuse(update, routeLimits.refuseFlow(update.flow, region, Shortage.NONE), nowNs);
        } else {
            update.avoidance.excludeDomain(region.number);
            beginNegotiation(update);
        }
    }

    private void restoreNextPath(Update update) {
        update.lostPathIndex++;
        beginNegotiation(update);
    }

    private boolean repeatsImpairedPath(Flow flow, Step.Agreed agreed) {
        Flow reverse = flow.getReverse();
        return flow.isCompliant()
                && (hasImpairedPathIn(flow, agreed.newPaths())
                        || (reverse != null && hasImpairedPathIn(reverse, agreed.reversePaths())));
    }

    /** Flows that alternated between two routes with the same impairment would keep both from recovering. */
    private boolean hasImpairedPathIn(Flow direction, List<PathRecord> candidates) {
        int queueClass = QueueClasses.fromPriority(direction.getPriority());
        for (PathRecord candidate : candidates) {
            Route route = context.parent.routes().findEqualRoute(candidate.getRoute(), queueClass);
            Impairment next = route == null ? null : route.getImpairment();
            for (Path path : direction.getPaths()) {
                Impairment present = path.findImpairment();
                if (present != null
                        && (path.hasSameLegs(candidate)
                                || (next != null
                                        && next.health().equals(present.health())
                                        && next.affectsPath(
                                                candidate, direction.getSpec().getMaxLatencyUs())))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A domain may have been excluded since the negotiation began. */
    private boolean hasExcludedTransit(Update update) {
        BitSet excluded = trust.getExcludedDomains();
        return excluded.intersects(update.domains)
                && excluded.stream().anyMatch(domain -> update.hasDomain(domain) && !update.flow.hasEndpointIn(domain));
    }

    /** Tries again with the last resorts, and then for one path if the flow would otherwise stay disconnected. */
    private void widenOrRefuse(Update update, Step.Refused refused, long nowNs) {
        Flow flow = update.flow;
        if (refused.hasReachedLimit() && flow.getCause() == ChangeCause.RETRY && negotiator.extendLimits(update)) {
            return;
        }
        if (update.avoidance.widen()) {
            beginNegotiation(update);
        } else if (update.restoration != null) {
            restoreNextPath(update);
        } else if (maySeekSinglePath(update)) {
            refusals.publishRefusal(update, refused);
            update.isSinglePath = true;
            update.avoidance.setAdmitsLastResorts(false);
            beginNegotiation(update);
        } else {
            refusals.refuseUpdate(update, refused, nowNs);
        }
    }
}
