package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One search for a flow's paths, and the capacity that is held for it. A {@link Negotiator} runs it. */
public abstract class Attempt {
    private static final int[] NO_LINKS = IntArrays.EMPTY_ARRAY;

    final long flowKey;

    /** 0 unless the flow is bidirectional. */
    final long reverseKey;

    final int bandwidthKbps;

    /** The domains answer, and nothing is held. */
    protected boolean isDryRun;

    /** The contingency plan in whose overlay the domains search, or 0. */
    protected long planId;

    /** The domains offer no leg over a link that they have found lossy or slow. */
    protected boolean excludesImpairedLinks;

    boolean isPinned;

    /** Empty unless it repairs a failure. */
    OptionalInt repairRank = OptionalInt.empty();

    /** The only legs that the domains should offer, if there are any. */
    List<Long> pinnedLegIds = List.of();

    @Nullable
    Negotiation negotiation;

    /** Written by a search on any thread, and read after its task has finished. */
    @Nullable
    Step step;

    /** Of the search that set {@link #step}. */
    int nodeCount;

    /** The round whose answers are awaited, or null. */
    @Nullable
    Round round;

    long roundStartNs;

    /** A complete round whose answers the next search reads. */
    @Nullable
    Round answeredRound;

    int[] heldLinks = NO_LINKS;

    /** The domains of the candidate paths. Each has a hold until the prepare, and the source until the commit. */
    BitSet domains = new BitSet(0);

    protected Attempt(long flowKey, long reverseKey, int bandwidthKbps) {
        this.flowKey = flowKey;
        this.reverseKey = reverseKey;
        this.bandwidthKbps = bandwidthKbps;
    }

    /** Returns false once the results of its searches and rounds no longer matter. */
    protected abstract boolean isNegotiating();

    /** Returns whether one direction's {@code links} have room. */
    protected boolean canAdmit(BoundaryLedger ledger, int[] links, boolean isReverse) {
        return ledger.canAdmit(null, links, bandwidthKbps);
    }

    /** Returns whether it leaves {@code links} to more urgent flows for now. If so, {@code resumer} runs later. */
    boolean tryYield(int[] links, Runnable resumer) {
        return false;
    }

    /** Returns a domain that has not answered in the present round and satisfies {@code predicate}, or -1. */
    public int findOutstandingDomain(IntPredicate predicate) {
        return round == null ? -1 : round.findOutstanding(predicate);
    }

    public long getRoundStartNs() {
        return roundStartNs;
    }

    public boolean hasDomain(int domain) {
        return domains.get(domain);
    }

    void releaseLinks(BoundaryLedger ledger) {
        ledger.release(heldLinks, bandwidthKbps);
        heldLinks = NO_LINKS;
    }

    /** Runs on any thread. */
    void search(TopologyView view, long[] residualsKbps) {
        Negotiation running = Objects.requireNonNull(negotiation);
        if (answeredRound != null) {
            answeredRound.passAnswers((answer, domain) -> running.addAnswer(domain, answer));
            answeredRound = null;
        }
        step = running.advanceBriefly(view, residualsKbps);
        nodeCount = running.getLastNodeCount();
    }

    /** Runs on a worker. */
    void runDeferredSearch() {
        step = ((Step.Deferred) Objects.requireNonNull(step)).search().get();
    }
}
