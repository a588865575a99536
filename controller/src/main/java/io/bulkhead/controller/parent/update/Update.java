package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.routing.Negotiation;
import io.bulkhead.routing.Shortage;
import io.bulkhead.routing.Step;
import io.bulkhead.routing.TopologyView;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One attempt to give a flow new paths, from the first search until they are offered to the ingress. */
public final class Update {
    public static final int[] NO_LINKS = new int[0];

    enum Phase {
        /** Waits for a worker, or runs on one. */
        SEARCHING,
        /** Waits for domains to hold legs. */
        RESERVING,
        /** Waits for domains to install hops. */
        PREPARING,
        /** Waits for probes. */
        VERIFYING,
        ENDED
    }

    public final Flow flow;
    final int generation;
    final int bandwidthKbps;

    /** What {@link RetryQueue} had seen when the update began. */
    final long seenVersion;

    final Shortage earlierShortage;

    Phase phase = Phase.SEARCHING;
    long phaseStartNs;

    /** A probe must have crossed each new route since this time. */
    long minProofNs;

    /** Seeks one path for a disconnected flow that has no diverse pair. */
    boolean isSinglePath;

    /**
     * Holds nothing, and only finds out whether a real attempt is worthwhile. Most retries fail, and their holds would
     * keep the last capacity from the few flows that can use it.
     */
    boolean isTrial;

    /** Admits the domains that are a last resort. */
    boolean usesLastResorts;

    /** The search leaves out a domain or link on evidence that will expire. */
    boolean isRestricted;

    @Nullable
    Negotiation negotiation;

    @Nullable
    Path survivor;

    /** Written by a worker, and read after its completion has been handed back. */
    @Nullable
    Step step;

    long requestId;

    private int slowRoundCount;
    private long slowRequestId;

    int[] heldLinks = NO_LINKS;

    /** What this replica's proposal took from its outlook. Replicas differ in it, so nothing else may read it. */
    private int[] announcedLinks = NO_LINKS;

    /** The domains of the candidate paths. Each has a hold until the prepare, and the source until the commit. */
    public BitSet domains = new BitSet();

    /** Null while no round is open, or its answers have been passed on. */
    @Nullable
    AwaitedDomains awaited;

    public List<Path> newPaths = List.of();

    Update(Flow flow, long seenVersion) {
        this.flow = flow;
        this.seenVersion = seenVersion;
        generation = flow.getGeneration();
        earlierShortage = flow.getShortage();
        flow.setShortage(Shortage.NONE);
        isTrial = flow.getCause() == ChangeCause.RETRY
                && flow.getState() == FlowState.REFUSED
                && flow.getFailedUpdateCount() > 0;
        usesLastResorts = isTrial;
        isSinglePath = isTrial && flow.isDisconnected();
        bandwidthKbps = flow.getSpec().getBandwidthKbps();
    }

    /** Runs on a worker. Returns null if the search will be a full one, as a trial's is. */
    int @Nullable [] proposeLinks(TopologyView view, long[] residualsKbps, BoundaryLedger ledger) {
        withdrawProposal(ledger);
        int[] links = isTrial ? null : passAnswers().proposeLinks(view, residualsKbps, ledger.getOutlookKbps());
        if (links != null) {
            announcedLinks = links;
            ledger.announce(links, bandwidthKbps);
        }
        return links;
    }

    void withdrawProposal(BoundaryLedger ledger) {
        ledger.announce(announcedLinks, -bandwidthKbps);
        announcedLinks = NO_LINKS;
    }

    /** Runs on a worker. */
    void search(TopologyView view, long[] residualsKbps, int @Nullable [] proposedLinks) {
        Negotiation running = passAnswers();
        step = isTrial || proposedLinks == null
                ? running.advance(view, residualsKbps)
                : running.advance(view, residualsKbps, proposedLinks);
    }

    private Negotiation passAnswers() {
        Negotiation running = Objects.requireNonNull(negotiation);
        if (awaited != null) {
            awaited.passAnswers(running);
            awaited = null;
        }
        return running;
    }

    /** Returns a domain that has not answered in the present round and satisfies {@code predicate}, or -1. */
    int findOutstandingDomain(IntPredicate predicate) {
        return awaited == null ? -1 : awaited.findOutstanding(predicate);
    }

    /** Counts the present round as slow, once, and returns the number of slow rounds. */
    int recordSlowRound() {
        if (slowRequestId != requestId) {
            slowRequestId = requestId;
            slowRoundCount++;
        }
        return slowRoundCount;
    }

    void enterPhase(Phase newPhase, long nowNs) {
        phase = newPhase;
        phaseStartNs = nowNs;
    }
}
