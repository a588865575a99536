package io.bulkhead.controller.parent.allocation;

import io.bulkhead.allocation.CutLedger;
import io.bulkhead.allocation.RoundSearch;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One flow's need for paths, and the capacity that an {@link Allocator} holds for it. */
public abstract class Demand {
    enum State {
        /** New, granted or ended; or its listener is deciding what follows a negotiation. */
        IDLE,
        /** It cannot be searched yet, but less urgent demands leave capacity for it. */
        PARKED,
        QUEUED,
        SEARCHING,
        /** Waits for the answers of a round. */
        ASKED,
        /** Holds all its legs, and waits for its grant. */
        AGREED,
        /** A {@link RefusalWatch} has it. */
        REFUSED
    }

    static final BitSet NO_DOMAINS = new BitSet(0);

    final long flowKey;

    /** 0 unless the flow is bidirectional. */
    final long reverseKey;

    final int bandwidthKbps;
    final int sourceDomain;
    final int destinationDomain;

    /** See {@link Ranks}. */
    int rank;

    /** The rank of its holds and its grant: that of a standby while it {@link #seeksPairBeforeSinglePath}. */
    int holdRank;

    State state = State.IDLE;

    /** Less urgent demands leave capacity for it while it is unresolved, but only until {@link #contentionEndNs}. */
    boolean isContending;

    long contentionEndNs;

    /** It is refused only for the absence of a child that is expected soon, so it still counts as unresolved. */
    boolean isAwaitingChild;

    /** Null until the demand starts. */
    @Nullable
    RoundSearch negotiation;

    /** Set while {@link #negotiation} only tests whether this refusal still holds. */
    RefusalWatch.@Nullable Entry<?> refusal;

    /** Written by a search on any thread, and read after its task has finished. */
    @Nullable
    Step step;

    /** The round whose answers are awaited, or null. */
    @Nullable
    Round round;

    long roundStartNs;

    /** A complete round whose answers the next search reads. */
    @Nullable
    Round answeredRound;

    /** See {@link Allocator#deferHolds}. */
    boolean defersHolds;

    /** The next search must not rely on the holds of the last round. */
    boolean hasLostHolds;

    /** How often other demands have taken capacity that it had found. */
    int capacityLossCount;

    /** The duration of its last complete round, without the parent's congestion. */
    long lastRoundNs;

    /** By domain: what the holds that it has ended have cost. Null before the first. */
    private @Nullable Int2LongMap lostTimesNs;

    /** Its directed boundary links, and then those of the reverse direction. */
    int[] heldLinks = IntArrays.EMPTY_ARRAY;

    /** The domains of the candidate paths. Each has a hold until the prepare, and the source until the commit. */
    BitSet domains = NO_DOMAINS;

    /** The least free bandwidth that the source's domain has reported beside one of its holds. */
    long sourceFreeKbps = Long.MAX_VALUE;

    long destinationFreeKbps = Long.MAX_VALUE;

    /** The same for all other domains together, and the one that reported it. */
    long transitFreeKbps = Long.MAX_VALUE;

    int tightestTransitDomain = -1;

    private final Int2LongMap freeKbpsByTransitDomain = new Int2LongArrayMap();

    /** The last wait for its grant that {@link #transitFreeKbps} has caused ended at this time. */
    long transitWaitEndNs = Long.MIN_VALUE;

    /** The {@link #domains} under which {@link UnresolvedDemand} has counted it. */
    BitSet countedDomains = NO_DOMAINS;

    /** When it first waited for its grant. */
    long agreedNs = Long.MAX_VALUE;

    /** See {@link UnresolvedDemand#hadCompetitor}. */
    long departureCount;

    protected Demand(
            long flowKey, long reverseKey, int bandwidthKbps, int rank, int sourceDomain, int destinationDomain) {
        this.sourceDomain = sourceDomain;
        this.destinationDomain = destinationDomain;
        this.flowKey = flowKey;
        this.reverseKey = reverseKey;
        this.bandwidthKbps = bandwidthKbps;
        this.rank = rank;
        holdRank = rank;
    }

    /** Sets the fields of a round's requests that do not depend on the candidate. */
    protected abstract void configureReserve(Reserve.Builder reserve);

    /** Returns whether the domains only answer, and nothing is held. */
    protected boolean isDryRun() {
        return false;
    }

    /** Returns whether the negotiation that starts is for a pair, and one for a single path would follow its refusal. */
    protected boolean seeksPairBeforeSinglePath() {
        return false;
    }

    /** It must have no boundary holds. */
    void setNegotiation(@Nullable RoundSearch search) {
        negotiation = search;
        holdRank = search != null && seeksPairBeforeSinglePath() ? Ranks.toStandbyRank(rank) : rank;
    }

    boolean holdsNothing() {
        return defersHolds || isDryRun();
    }

    /** Returns the bandwidth of one direction's own reservations on {@code directedLink}, which its new paths may use. */
    protected long getCreditKbps(int directedLink, boolean isReverse) {
        return 0;
    }

    public boolean hasParameters(long otherReverseKey, int otherBandwidthKbps, int otherRank) {
        return reverseKey == otherReverseKey && bandwidthKbps == otherBandwidthKbps && rank == otherRank;
    }

    public int getRank() {
        return rank;
    }

    public long getInteriorFreeKbps() {
        return Math.min(transitFreeKbps, Math.min(sourceFreeKbps, destinationFreeKbps));
    }

    public boolean isRefused() {
        return refusal != null;
    }

    /** Returns a domain that has not answered in the present round and satisfies {@code predicate}, or -1. */
    public int findOutstandingDomain(IntPredicate predicate) {
        return round == null ? -1 : round.findOutstanding(predicate);
    }

    public long getRoundStartNs() {
        return roundStartNs;
    }

    /** Returns the domains in which it has holds. The caller must not change the result. */
    public BitSet getDomains() {
        return domains;
    }

    public boolean hasDomain(int domain) {
        return domains.get(domain);
    }

    /** Returns the new total of {@code domain}. */
    long addLostTime(int domain, long durationNs) {
        if (lostTimesNs == null) {
            lostTimesNs = new Int2LongArrayMap();
        }
        return lostTimesNs.mergeLong(domain, durationNs, Long::sum);
    }

    void clearFreeBandwidths() {
        sourceFreeKbps = Long.MAX_VALUE;
        destinationFreeKbps = Long.MAX_VALUE;
        transitFreeKbps = Long.MAX_VALUE;
        freeKbpsByTransitDomain.clear();
    }

    /** A transit domain that the candidate has left must not delay the grant. */
    void dropFreeBandwidthsOutsideDomains() {
        if (freeKbpsByTransitDomain.keySet().removeIf((int domain) -> !domains.get(domain))) {
            transitFreeKbps = Long.MAX_VALUE;
            freeKbpsByTransitDomain.forEach(this::lowerTransitFreeBandwidth);
        }
    }

    void addFreeBandwidth(int domain, long freeKbps) {
        if (domain == sourceDomain) {
            sourceFreeKbps = Math.min(sourceFreeKbps, freeKbps);
        } else if (domain == destinationDomain) {
            destinationFreeKbps = Math.min(destinationFreeKbps, freeKbps);
        } else {
            freeKbpsByTransitDomain.mergeLong(domain, freeKbps, Math::min);
            lowerTransitFreeBandwidth(domain, freeKbps);
        }
    }

    private void lowerTransitFreeBandwidth(int domain, long freeKbps) {
        if (freeKbps < transitFreeKbps) {
            transitFreeKbps = freeKbps;
            tightestTransitDomain = domain;
        }
    }

    /** Runs on any thread, and returns the node count. */
    int search(TopologyView view, long[] availableKbps, CutLedger.Snapshot cuts) {
        RoundSearch running = Objects.requireNonNull(negotiation);
        if (hasLostHolds) {
            running.discardHolds();
            clearFreeBandwidths();
        } else if (answeredRound != null) {
            answeredRound.passAnswers((answer, domain) -> {
                running.addAnswer(domain, answer);
                if (answer.hasFreeKbps()) {
                    addFreeBandwidth(domain, Integer.toUnsignedLong(answer.getFreeKbps()));
                }
            });
        }
        hasLostHolds = false;
        answeredRound = null;
        running.setCuts(cuts);
        step = running.advanceBriefly(view, availableKbps);
        return running.getLastNodeCount();
    }
}
