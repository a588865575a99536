package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.ReserveRounds;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.RepairRanks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Runs {@link Attempt}s over one ledger: searches, holds boundary links, and asks the domains for legs.
 *
 * <p>Short searches run in parallel within the step. Each task has a copy of the residuals, and the results are admitted in
 * the order of the tasks, so they are the same on every replica and for any number of threads.
 */
public final class Negotiator<T extends Attempt> {
    /** Its methods run on the controller's thread. */
    public interface Listener<T> {
        /** {@code step} is no Ask. The attempt keeps its holds. */
        void onFinished(T attempt, Step step, long nowNs);

        /** A domain of the candidate has no session. The attempt keeps its holds. */
        void onDomainAbsent(T attempt, int domain, long nowNs);

        default void onRoundAnswered(T attempt, int lastDomain) {}
    }

    private static final int SEARCHES_PER_TASK = 32;

    /** More tasks would search older residuals, and choose more links that have become full. */
    private static final int MAX_RUNNING_TASK_COUNT = 16;

    /** Keeps a step short, whatever the domains answer. Each search counts as at least one node. */
    private static final int MAX_NODES_PER_STEP = 16_384;

    private static final int DEFERRED_SEARCHES_PER_TASK = 8;

    private record SearchTask<T>(List<T> attempts, Runnable join) {}

    private final ParentContext parent;
    private final BoundaryLedger ledger;
    private final Listener<T> listener;
    private final ArrayDeque<T> searchable = new ArrayDeque<>();

    /** Their links were full at their admission. They search again before {@link #searchable}, and keep their order of urgency. */
    private final ArrayDeque<T> contended = new ArrayDeque<>();

    private final List<T> deferred = new ArrayList<>();

    /** Their deferred searches have finished. */
    private final List<T> searched = new ArrayList<>();

    public Negotiator(ParentContext parent, BoundaryLedger ledger, Listener<T> listener) {
        this.parent = parent;
        this.ledger = ledger;
        this.listener = listener;
    }

    /** {@code attempt} must be new, or have finished. */
    public void beginNegotiation(T attempt, Negotiation negotiation) {
        releaseHolds(attempt);
        attempt.negotiation = negotiation;
        searchable.add(attempt);
    }

    /** After a refusal, searches again with higher limits, or returns false if the negotiation has them already. */
    public boolean extendLimits(T attempt) {
        return Objects.requireNonNull(attempt.negotiation).extendLimits() && searchable.add(attempt);
    }

    public void releaseHolds(Attempt attempt) {
        attempt.releaseLinks(ledger);
        setDomains(attempt, new BitSet(0));
    }

    private void setDomains(Attempt attempt, BitSet domains) {
        BitSet previous = attempt.domains;
        attempt.domains = domains;
        for (int domain = previous.nextSetBit(0);
                domain >= 0 && !attempt.isDryRun;
                domain = previous.nextSetBit(domain + 1)) {
            Session session = domains.get(domain) ? null : parent.children().findSession(domain);
            if (session != null) {
                session.getOutbox().addReleasedHolds(attempt.flowKey);
                if (attempt.reverseKey != 0) {
                    session.getOutbox().addReleasedHolds(attempt.reverseKey);
                }
            }
        }
    }

    /** Searches, and acts on the results. No hold may be released later in this step: see {@link ReserveRounds#beginRound}. */
    public void advanceAttempts(Supplier<TopologyView> view, long nowNs) {
        searched.forEach(attempt -> applyStep(attempt, nowNs));
        searched.clear();
        if (hasSearches()) {
            runSearches(view, nowNs);
            startDeferredSearches();
        }
    }

    /** Returns whether the next step has searches to run. */
    public boolean hasSearches() {
        return !contended.isEmpty() || !searchable.isEmpty();
    }

    private void runSearches(Supplier<TopologyView> view, long nowNs) {
        ArrayDeque<SearchTask<T>> tasks = new ArrayDeque<>();
        int nodeCount = 0;
        do {
            while (tasks.size() < MAX_RUNNING_TASK_COUNT && nodeCount < MAX_NODES_PER_STEP && hasSearches()) {
                tasks.add(startTask(view.get(), tasks.isEmpty()));
            }
            SearchTask<T> oldest = tasks.remove();
            oldest.join().run();
            for (T attempt : oldest.attempts()) {
                nodeCount += Math.max(1, attempt.nodeCount);
                applyStep(attempt, nowNs);
            }
        } while (!tasks.isEmpty() || (nodeCount < MAX_NODES_PER_STEP && hasSearches()));
    }

    /** A task that {@code isJoinedNext} would gain nothing from another thread. */
    private SearchTask<T> startTask(TopologyView view, boolean isJoinedNext) {
        List<T> attempts = new ArrayList<>(SEARCHES_PER_TASK);
        while (attempts.size() < SEARCHES_PER_TASK && hasSearches()) {
            T attempt = (contended.isEmpty() ? searchable : contended).remove();
            if (attempt.isNegotiating()) {
                attempts.add(attempt);
            }
        }
        long[] residualsKbps = ledger.copyResidualsKbps();
        Runnable searches = () -> attempts.forEach(attempt -> attempt.search(view, residualsKbps));
        return new SearchTask<>(
                attempts, isJoinedNext ? searches : parent.environment().forkTask(searches));
    }

    private void startDeferredSearches() {
        for (List<T> attempts : Lists.partition(List.copyOf(deferred), DEFERRED_SEARCHES_PER_TASK)) {
            parent.environment()
                    .runUrgently(() -> attempts.forEach(Attempt::runDeferredSearch), () -> searched.addAll(attempts));
        }
        deferred.clear();
    }

    private void applyStep(T attempt, long nowNs) {
        if (!attempt.isNegotiating()) {
            return;
        }
        Step step = Objects.requireNonNull(attempt.step);
        if (step instanceof Step.Ask ask) {
            sendRequests(attempt, ask, nowNs);
        } else if (step instanceof Step.Deferred) {
            deferred.add(attempt);
        } else {
            listener.onFinished(attempt, step, nowNs);
        }
    }

    private void sendRequests(T attempt, Step.Ask ask, long nowNs) {
        if (attempt.tryYield(ask.directedLinks(), () -> searchable.add(attempt))) {
            return;
        }
        if (!attempt.isDryRun && !holdLinks(attempt, ask.directedLinks())) {
            Objects.requireNonNull(attempt.negotiation).recordContention(ledger.getResidualsKbps());
            contended.add(attempt);
            return;
        }
        setDomains(attempt, ask.domains());
        for (Step.DomainRequest request : ask.requests()) {
            if (parent.children().findSession(request.domain()) == null) {
                listener.onDomainAbsent(attempt, request.domain(), nowNs);
                return;
            }
        }
        Reserve.Builder template = Reserve.newBuilder()
                .setFlowKey(attempt.flowKey)
                .setReverseFlowKey(attempt.reverseKey)
                .setDryRun(attempt.isDryRun)
                .setPlan(attempt.planId)
                .setIsPinned(attempt.isPinned)
                .setExcludesImpairedLinks(attempt.excludesImpairedLinks)
                .setRank(attempt.repairRank.orElse(RepairRanks.COUNT));
        attempt.pinnedLegIds.forEach(template::addPinnedLegIds);
        attempt.roundStartNs = nowNs;
        attempt.round = parent.rounds()
                .beginRound(
                        template, ask.requests(), (round, lastDomain) -> onAnswered(attempt, round, lastDomain), nowNs);
    }

    private void onAnswered(T attempt, Round round, int lastDomain) {
        if (attempt.isNegotiating() && round.equals(attempt.round)) {
            attempt.round = null;
            attempt.answeredRound = round;
            searchable.add(attempt);
            listener.onRoundAnswered(attempt, lastDomain);
        }
    }

    /** Returns false, and keeps the earlier hold, if the links no longer have room. */
    private boolean holdLinks(T attempt, int[] links) {
        ledger.release(attempt.heldLinks, attempt.bandwidthKbps);
        int[] reverseLinks = attempt.reverseKey == 0 ? IntArrays.EMPTY_ARRAY : FlowRules.reverseLinks(links);
        boolean isAdmitted = attempt.canAdmit(ledger, links, false) && attempt.canAdmit(ledger, reverseLinks, true);
        if (isAdmitted) {
            attempt.heldLinks = reverseLinks.length == 0 ? links : Ints.concat(links, reverseLinks);
        }
        ledger.reserve(attempt.heldLinks, attempt.bandwidthKbps);
        return isAdmitted;
    }
}
