package io.bulkhead.controller.parent.update;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.ReserveReply;
import io.bulkhead.routing.Negotiation;
import io.bulkhead.routing.Step;
import io.bulkhead.routing.TopologyView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Step 1 of an update: negotiates a flow's paths with the domains, and holds their capacity. */
public final class Planner {
    /** Bounds the holds, and the work queued at each child. */
    private static final int MAX_ACTIVE_UPDATE_COUNT = 65_536;

    /** Keeps steps short, so that the first flows of a storm are being installed while the last still wait. */
    private static final int MAX_STARTS_PER_STEP = 4_096;

    /** Most retries fail again, so they must not delay first attempts, or block them with their holds. */
    private static final int MAX_ACTIVE_COUNT_FOR_RETRIES = 512;

    /** A task costs a wake-up and a completion, so tasks grow once there are enough to occupy the workers. */
    private static final int MIN_SEARCHES_PER_TASK = 16;

    private static final int MAX_SEARCHES_PER_TASK = 64;
    private static final int PREFERRED_TASK_COUNT = 32;
    private static final BitSet NONE = new BitSet();

    private final Environment environment;
    private final AbstractNetwork network;
    private final BoundaryLedger ledger;
    private final Children children;
    private final TrustRegistry trust;
    private final PlanningQueue queue;
    private final ActiveUpdates updates;
    private final Installer installer;
    private final Refusals refusals;
    private final List<Update> searchable = new ArrayList<>();
    private final List<Update> searched = new ArrayList<>();
    private final ReserveRounds rounds = new ReserveRounds();

    public Planner(
            Environment environment,
            AbstractNetwork network,
            BoundaryLedger ledger,
            Children children,
            TrustRegistry trust,
            PlanningQueue queue,
            ActiveUpdates updates,
            Installer installer,
            Refusals refusals) {
        this.environment = environment;
        this.network = network;
        this.ledger = ledger;
        this.children = children;
        this.trust = trust;
        this.queue = queue;
        this.updates = updates;
        this.installer = installer;
        this.refusals = refusals;
    }

    public long getRoundCount() {
        return rounds.getRoundCount();
    }

    public void onReply(Child child, ReserveReply reply) {
        Update update = rounds.addReply(child.number, reply);
        if (update != null) {
            queueSearch(update);
        }
    }

    /** Starts updates for the most urgent flows, and returns whether more could start. */
    public boolean startUpdates(long nowNs) {
        queue.restoreDeferredFlows();
        for (int count = 0; count < MAX_STARTS_PER_STEP; count++) {
            Flow flow = updates.getCount() < MAX_ACTIVE_UPDATE_COUNT
                    ? queue.poll(updates.getCount() < MAX_ACTIVE_COUNT_FOR_RETRIES)
                    : null;
            if (flow == null) {
                return false;
            }
            if (refusals.admitEndpoints(flow, nowNs)) {
                beginNegotiation(updates.begin(flow, nowNs), nowNs);
            }
        }
        return true;
    }

    /**
     * Acts on finished searches. This is the last part of a step that sends to children: they release holds before they
     * reserve, so a release queued after a Reserve in the same step would miss it.
     */
    public void advanceUpdates(long nowNs) {
        searched.forEach(update -> {
            Step step = Objects.requireNonNull(update.step);
            if (update.phase == Update.Phase.SEARCHING) {
                applyStep(update, step, nowNs);
            }
            update.withdrawProposal(ledger);
        });
        searched.clear();
        rounds.closeBatch(nowNs);
        installer.closeBatch();
    }

    public void dispatchSearches() {
        searchable.removeIf(update -> update.phase != Update.Phase.SEARCHING);
        if (searchable.isEmpty()) {
            return;
        }
        TopologyView view = network.getView();
        long[] residualsKbps = ledger.copyResidualsKbps();

        int taskSize = Ints.constrainToRange(
                searchable.size() / PREFERRED_TASK_COUNT, MIN_SEARCHES_PER_TASK, MAX_SEARCHES_PER_TASK);
        for (int index = 0; index < searchable.size(); index += taskSize) {
            SearchTask task = new SearchTask(
                    List.copyOf(searchable.subList(index, Math.min(searchable.size(), index + taskSize))),
                    view,
                    residualsKbps,
                    ledger);
            task.start(environment, searched::addAll);
        }
        searchable.clear();
    }

    private void beginNegotiation(Update update, long nowNs) {
        Flow flow = update.flow;
        BitSet avoidedDomains = network.addDrainedDomains(trust.getBarred());
        BitSet lastResorts = trust.getLastResorts();
        BitSet avoidedLinks = NONE;
        if (flow.getStrikes() != null) {
            flow.getStrikes().removeExpired(nowNs);
            flow.getStrikes().removeExplained(trust::isSuspect);
            flow.setStrikes(flow.getStrikes().isEmpty() ? null : flow.getStrikes());
        }
        if (flow.getStrikes() != null || !lastResorts.isEmpty()) {
            avoidedDomains = (BitSet) avoidedDomains.clone();
            lastResorts = (BitSet) lastResorts.clone();
            avoidedLinks = new BitSet();
            if (flow.getStrikes() != null) {
                flow.getStrikes()
                        .addAvoided(
                                domain -> children.getChild(domain).isRegion,
                                avoidedDomains,
                                lastResorts,
                                avoidedLinks);
            }
            lastResorts.andNot(avoidedDomains);
            if (!update.usesLastResorts) {
                avoidedDomains.or(lastResorts);
            }
        }
        update.usesLastResorts |= lastResorts.isEmpty();
        update.isRestricted = flow.getStrikes() != null;
        // If there is no pair at all, the survivor has no partner either.
        update.survivor = update.isTrial ? null : findSurvivor(flow);
        Move move = flow.findMove();
        if (move != null) {
            move.configureUpdate(update);
        }
        List<PathRecord> heldPaths = new ArrayList<>(flow.getPaths().size());
        for (Path path : flow.getPaths()) {
            if (!path.isPlacedByChild()) {
                heldPaths.add(path.record);
            }
        }
        PathRecord survivor = update.survivor == null ? null : update.survivor.record;
        update.negotiation = new Negotiation(
                move == null ? flow.getSpec() : move.spec,
                new Negotiation.Options(heldPaths, survivor, update.isSinglePath, avoidedDomains, avoidedLinks),
                FlowRules.getRelatedPaths(flow));
        if (update.isTrial) {
            update.negotiation.replayRefusal(update.earlierShortage);
        }
        queueSearch(update);
    }

    /** Returns the one path that a diverse flow has left, if it is worth finding a partner for. */
    private static @Nullable Path findSurvivor(Flow flow) {
        if (!flow.isDiverse()
                || flow.getPaths().size() != 1
                || flow.getPathsRevision() != flow.getRevision()
                || !flow.isAligned()) {
            return null;
        }
        Path path = flow.getPaths().get(0);
        if (path.route != null && flow.getStrikes() != null) {
            for (int domain : path.route.domains) {
                if (flow.getStrikes().hasStrike(domain) && !flow.hasEndpointIn(domain)) {
                    return null;
                }
            }
        }

        return path.isPlacedHere() ? path : null;
    }

    private void queueSearch(Update update) {
        update.phase = Update.Phase.SEARCHING;
        searchable.add(update);
    }

    private void applyStep(Update update, Step step, long nowNs) {
        if (step instanceof Step.Ask ask) {
            sendRequests(update, ask, nowNs);
        } else if (step instanceof Step.Agreed && update.isTrial) {
            updates.releaseHolds(update);
            update.isTrial = false;
            update.isSinglePath = false;
            update.usesLastResorts = false;
            beginNegotiation(update, nowNs);
        } else if (step instanceof Step.Agreed && hasBarredTransit(update)) {
            updates.restart(update, nowNs);
        } else if (step instanceof Step.Agreed agreed) {
            updates.recordPhase(update, RerouteTimeline.Phase.RESERVED, nowNs);
            Move move = update.flow.findMove();
            if (move == null || move.acceptPaths(agreed.newPaths())) {
                installer.prepare(update, agreed, nowNs);
            } else {
                updates.cancel(update);
            }
        } else if (step instanceof Step.Refused refused) {
            updates.recordPhase(update, RerouteTimeline.Phase.REFUSED, nowNs);
            widenOrRefuse(update, refused, nowNs);
        } else if (step instanceof Step.Invalid invalid) {
            trust.quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            refusals.blameDomain(update, invalid.domain(), "gave an invalid answer", nowNs);
        }
    }

    /** A domain may have been barred since the negotiation began. */
    private boolean hasBarredTransit(Update update) {
        BitSet barred = trust.getBarred();
        return barred.intersects(update.domains)
                && barred.stream().anyMatch(domain -> update.domains.get(domain) && !update.flow.hasEndpointIn(domain));
    }

    /** Returns false, and keeps the earlier hold, if the links no longer have room. */
    private boolean holdLinks(Update update, int[] links) {
        ledger.release(update.heldLinks, update.bandwidthKbps);
        Flow reverse = update.flow.getReverse();
        boolean isAdmitted = ledger.canAdmit(update.flow, links, update.bandwidthKbps)
                && (reverse == null || ledger.canAdmit(reverse, FlowRules.reverseLinks(links), update.bandwidthKbps));
        if (isAdmitted) {
            update.heldLinks = reverse == null ? links : Ints.concat(links, FlowRules.reverseLinks(links));
        }
        ledger.reserve(update.heldLinks, update.bandwidthKbps);
        return isAdmitted;
    }

    private void sendRequests(Update update, Step.Ask ask, long nowNs) {
        if (!update.isTrial && !holdLinks(update, ask.directedLinks())) {
            Objects.requireNonNull(update.negotiation).recordContention(ledger.getResidualsKbps());
            queueSearch(update);
            return;
        }
        Flow reverse = update.flow.getReverse();
        BitSet abandoned = update.domains;
        abandoned.andNot(ask.domains());
        for (int domain = abandoned.nextSetBit(0); domain >= 0; domain = abandoned.nextSetBit(domain + 1)) {
            updates.releaseHold(update, domain);
        }
        update.domains = (BitSet) ask.domains().clone();
        for (Step.DomainRequest request : ask.requests()) {
            if (children.findSession(request.domain()) == null) {
                updates.restart(update, nowNs);
                return;
            }
        }
        rounds.beginRound(update, ask.requests(), nowNs);

        update.enterPhase(Update.Phase.RESERVING, nowNs);

        for (Step.DomainRequest request : ask.requests()) {
            Objects.requireNonNull(children.findSession(request.domain()))
                    .getOutbox()
                    .addReserves(Reserve.newBuilder()
                            .setFlowKey(update.flow.key)
                            .setReverseFlowKey(reverse == null ? 0 : reverse.key)
                            .setRequestId(update.requestId)
                            .setDryRun(update.isTrial)
                            .setRequest(request.request()));
        }
    }

    /** Tries again with the last resorts, and then for one path if the flow would otherwise stay disconnected. */
    private void widenOrRefuse(Update update, Step.Refused refused, long nowNs) {
        Flow flow = update.flow;
        if (refused.hasReachedLimit()
                && flow.getCause() == ChangeCause.RETRY
                && Objects.requireNonNull(update.negotiation).extendLimits()) {
            queueSearch(update);
            return;
        }
        if (!update.usesLastResorts) {
            update.usesLastResorts = true;
        } else if (!update.isSinglePath && flow.isDiverse() && flow.isDisconnected()) {
            refusals.publishRefusal(update, refused);

            update.isSinglePath = true;
            update.usesLastResorts = false;
        } else {
            refusals.refuse(update, refused, nowNs);
            return;
        }
        updates.releaseHolds(update);
        beginNegotiation(update, nowNs);
    }
}
