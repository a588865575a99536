package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.ReserveRounds;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Negotiation;
import io.bulkhead.routing.Step;
import io.bulkhead.routing.TopologyView;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Runs {@link Attempt}s over one ledger: searches on workers, holds boundary links, and asks the domains for legs. */
public final class Negotiator<T extends Attempt> {
    /** Its methods run on the controller's thread. */
    public interface Listener<T> {
        /** {@code step} is no Ask. The attempt keeps its holds. */
        void onFinished(T attempt, Step step, long nowNs);

        /** A domain of the candidate has no session. The attempt keeps its holds. */
        void onDomainAbsent(T attempt, int domain, long nowNs);

        default void onRoundAnswered(T attempt, int lastDomain) {}
    }

    /** A task costs a wake-up and a completion, so tasks grow once there are enough to occupy the workers. */
    private static final int MIN_SEARCHES_PER_TASK = 16;

    private static final int MAX_SEARCHES_PER_TASK = 64;
    private static final int PREFERRED_TASK_COUNT = 32;

    private final ParentContext parent;
    private final BoundaryLedger ledger;
    private final Listener<T> listener;
    private final List<T> searchable = new ArrayList<>();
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

    /** Acts on finished searches, and starts the next. No hold may be released later in this step: see {@link ReserveRounds#beginRound}. */
    public void advanceAttempts(Supplier<TopologyView> view, long nowNs) {
        for (T attempt : searched) {
            Step step = Objects.requireNonNull(attempt.step);
            if (attempt.isNegotiating() && step instanceof Step.Ask ask) {
                sendRequests(attempt, ask, nowNs);
            } else if (attempt.isNegotiating()) {
                listener.onFinished(attempt, step, nowNs);
            }
            attempt.withdrawProposal(ledger);
        }
        searched.clear();
        searchable.removeIf(attempt -> !attempt.isNegotiating());
        if (!searchable.isEmpty()) {
            dispatchSearches(view.get());
        }
    }

    private void dispatchSearches(TopologyView view) {
        long[] residualsKbps = ledger.copyResidualsKbps();
        int taskSize = Ints.constrainToRange(
                searchable.size() / PREFERRED_TASK_COUNT, MIN_SEARCHES_PER_TASK, MAX_SEARCHES_PER_TASK);
        for (List<T> attempts : Lists.partition(List.copyOf(searchable), taskSize)) {
            new SearchTask<>(attempts, view, residualsKbps, ledger).start(parent.environment(), searched::addAll);
        }
        searchable.clear();
    }

    private void sendRequests(T attempt, Step.Ask ask, long nowNs) {
        if (!attempt.isDryRun && !holdLinks(attempt, ask.directedLinks())) {
            Objects.requireNonNull(attempt.negotiation).recordContention(ledger.getResidualsKbps());
            searchable.add(attempt);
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
                .setExcludesImpairedLinks(attempt.excludesImpairedLinks);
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
