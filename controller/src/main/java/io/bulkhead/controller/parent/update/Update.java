package io.bulkhead.controller.parent.update;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.controller.parent.allocation.RefusalWatch.Relief;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.NetworkChanges;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.match.PacketMatches;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to give a flow new paths. From its commit on, the {@link PathState}s of those paths take over. */
final class Update {
    enum Phase {
        /** Searches, or waits for domains to hold legs. */
        RESERVING,
        /** Waits for domains to install hops. */
        PREPARING,
        /** Waits for probes. */
        VERIFYING,
        COMMITTED,
        CANCELLED;

        boolean isFinal() {
            return this == COMMITTED || this == CANCELLED;
        }

        boolean canPrecede(Phase next) {
            return !isFinal() && (next == CANCELLED || next.ordinal() == ordinal() + 1);
        }
    }

    /** What is known of paths that avoid the update's late domains. See {@link Alternatives}. */
    enum Alternative {
        NOT_SOUGHT,
        SOUGHT,
        NONE,
        UNKNOWN
    }

    record LateHop(int routeLabel, int region) {}

    final FlowDemand demand;
    final Flow flow;
    final FlowTask task;
    final int generation;

    // The request that it serves, which a later one may have replaced.
    final FlowSpec spec;
    final long revision;
    final boolean isPinned;
    final @Nullable EthernetHeader stream;

    final long startNs;

    /** See {@link ActiveUpdates#findWatchedUpdates}. */
    long checkedNs;

    /** The {@link NetworkChanges#getVersion} when the update began. */
    final long seenVersion;

    /** What has ended the flow's last refusal. */
    final Relief relief;

    final ExclusionPolicy exclusions;

    /** A region that had no room for the route of an earlier agreement. */
    @Nullable
    Child fullRegion;

    /** The number of links into such regions that it has excluded. */
    int fullEntryCount;

    /** Seeks one path for a disconnected flow that has no diverse pair. */
    boolean isSinglePath;

    /** The flow has found no path that avoids all the {@link SrlgClaims} of its group's other members. */
    boolean ignoresUncontractedSrlgs;

    /** The flow has no working path, and has found none that avoids the SRLGs of its group's other members. */
    boolean ignoresGroupSrlgs;

    /** Its paths will be {@link Validity#PROVISIONAL}. */
    boolean isProvisional;

    @Nullable
    Path survivor;

    /** For a pinned flow: the index, among its lost paths, of the one that is sought. */
    int lostPathIndex;

    @Nullable
    Restoration restoration;

    /** Those of the flow's diversity group when the negotiation began. */
    List<Path> groupPaths = List.of();

    /** A probe must have crossed each new route since this time. */
    long minProofNs;

    /** Until then, a more urgent flow can displace its holds. */
    long grantedNs = Long.MAX_VALUE;

    /** Of its latest negotiation. */
    Negotiation.@Nullable Options options;

    /** That negotiation, if a child is a region. */
    @Nullable
    Negotiation negotiation;

    /** It has found no path without a domain that a region has dropped as late. */
    boolean waitsForLateDomains;

    Alternative alternative = Alternative.NOT_SOUGHT;

    /** The transit child, or the domain in a region, that has used up its deadline, or -1, and when the latest search around it began. */
    int overdueDomain = -1;

    long overdueSearchNs;

    /** The overdue domain without which the flow has been found to have no path, or -1. */
    int neededDomain = -1;

    /** The leaf numbers of the domains that have ended its latest hold in a region, by that region's word. */
    int[] locatedDomains = IntArrays.EMPTY_ARRAY;

    /** The domains offer no leg over a link that they have found lossy or slow. */
    boolean excludesImpairedLinks;

    /** Nor over one that flaps, drops frames or has a slow port. */
    boolean avoidsFaultyLinks;

    /** The only legs that the domains should offer, if there are any. */
    List<Long> pinnedLegIds = List.of();

    List<Path> newPaths = List.of();

    private Phase phase = Phase.RESERVING;

    /** The wait for the hops, while it is {@link Phase#PREPARING}. */
    private @Nullable Round hopRound;

    /** The hops that regions have acknowledged, and reported as late. */
    private List<LateHop> lateHops = List.of();

    /** The leaf numbers of those hops' domains that the flow may be able to avoid. Paths around the first {@link #searchedMemberCount} have been sought. */
    private int[] lateMembers = IntArrays.EMPTY_ARRAY;

    private int searchedMemberCount;

    private long phaseStartNs;

    private final long deadlineNs;

    /** The number of domains that the flow's earlier attempts had made last resorts. */
    private final long penalizedDomainCount;

    Update(EngineContext context, FlowDemand demand, long nowNs) {
        this.demand = demand;
        flow = demand.flow;
        task = FlowTask.of(flow);
        generation = task.generation;
        spec = flow.getSpec();
        isPinned = spec.getPinned();
        stream = PacketMatches.findStreamHeader(spec);
        revision = flow.getRevision();
        startNs = nowNs;
        checkedNs = nowNs;
        seenVersion = context.parent.changes().getVersion();
        relief = task.relief == null ? Relief.NONE : task.relief;
        task.relief = null;
        exclusions = new ExclusionPolicy(context.parent, context.faultScores, flow, nowNs);
        if (task.history != null) {
            task.history.grantWaitsNs.forEach(demand::addGrantWait);
        }
        deadlineNs = context.settings.deadlineNs();
        penalizedDomainCount = FailureHistory.countPenalizedDomains(flow);
    }

    /** Returns whether the flow's next attempt will avoid a domain that this one did not. */
    boolean hasPenalizedFurtherDomain() {
        return FailureHistory.countPenalizedDomains(flow) > penalizedDomainCount;
    }

    /** Returns whether a domain has been charged in an earlier update of the flow. */
    boolean hasHistory() {
        return task.history != null;
    }

    int getMaxPenalty() {
        return convertToPenalty(demand.getMaxChargeNs());
    }

    /** Returns what {@code domain} has cost this update, in the unit of {@link FailureHistory}. */
    int getPenalty(int domain) {
        return convertToPenalty(demand.getChargeNs(domain));
    }

    private int convertToPenalty(long chargeNs) {
        return (int) (FailureHistory.DEADLINE_PENALTY * chargeNs / deadlineNs);
    }

    /** Returns the flow's specification, with the exclusions of its move and of its present search. */
    FlowSpec getSearchedSpec() {
        Move move = task.findMove();
        return exclusions.excludeMembers(move == null ? spec : move.spec);
    }

    Phase getPhase() {
        return phase;
    }

    void enterPhase(Phase next, long nowNs) {
        Preconditions.checkState(phase.canPrecede(next), "an update cannot change from %s to %s", phase, next);
        phase = next;
        grantedNs = Math.min(grantedNs, nowNs);
        alternative = alternative == Alternative.UNKNOWN ? Alternative.NOT_SOUGHT : alternative;
        phaseStartNs = nowNs;
        hopRound = null;
    }

    void awaitHops(Round round) {
        hopRound = round;
    }

    /** Returns when the latest wait for domains or probes began. */
    long getRoundStartNs() {
        return isNegotiating() ? demand.getRoundStartNs() : phaseStartNs;
    }

    /** Returns a domain whose answer or hops are awaited, and that satisfies {@code predicate}; or -1. */
    int findOutstandingDomain(IntPredicate predicate) {
        for (LateHop hop : lateHops) {
            if (predicate.test(hop.region())) {
                return hop.region();
            }
        }
        return hopRound == null ? demand.findOutstandingDomain(predicate) : hopRound.findOutstanding(predicate);
    }

    void addLateHop(LateHop hop, int[] members) {
        removeLateHop(hop);
        lateHops = Stream.concat(lateHops.stream(), Stream.of(hop)).toList();
        lateMembers =
                Arrays.stream(Ints.concat(lateMembers, members)).distinct().toArray();
    }

    /** Returns whether {@code child} is a region that has been told to wait for one of its domains, or has named it as late. */
    boolean awaitsLateMember(Child child) {
        return child.isRegion
                && (isNegotiating()
                        ? waitsForLateDomains
                        : lateHops.stream().anyMatch(hop -> hop.region() == child.number));
    }

    boolean hasUnsearchedMember() {
        return !lateHops.isEmpty() && searchedMemberCount < lateMembers.length;
    }

    int takeUnsearchedMember() {
        return lateMembers[searchedMemberCount++];
    }

    /** Returns whether it has awaited {@code hop}. */
    boolean removeLateHop(LateHop hop) {
        int count = lateHops.size();
        lateHops = lateHops.stream().filter(other -> !other.equals(hop)).toList();
        return lateHops.size() < count;
    }

    /** Returns whether it waits for a domain or a probe, and not for the parent itself. */
    boolean isWaiting() {
        return phase == Phase.VERIFYING || findOutstandingDomain(domain -> true) >= 0;
    }

    /** Returns the domains of its new paths. The caller must not change the result. */
    BitSet getDomains() {
        return demand.getDomains();
    }

    boolean hasDomain(int domain) {
        return demand.hasDomain(domain);
    }

    boolean isNegotiating() {
        return phase == Phase.RESERVING;
    }
}
