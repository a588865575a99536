package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Cut;
import io.bulkhead.allocation.RegionNegotiation;
import io.bulkhead.allocation.RegionRequest;
import io.bulkhead.allocation.RoundSearch;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.allocation.Allocator;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ReserveRounds;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.uplink.ConditionTable;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReplyWriter;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the Reserves of a region's parent. Each becomes a demand beside the region's own, so all are granted in one
 * order of rank, and either kind may displace the other until it is granted.
 */
final class ParentRequests implements Allocator.Listener<ParentRequests.RequestDemand> {
    private static final long CHECK_INTERVAL_NS = 25 * Timing.MS;
    /** Lets a storm's first answers leave before its last searches start. */
    private static final int MAX_STARTS_PER_STEP = 512;

    private static final class Request {
        final Reserve reserve;
        final RegionRequest resolved;
        final PinnedRegionLegs.Confinement confinement;

        final long receivedNs;

        /** Null while the request cannot start. */
        @Nullable
        RequestDemand demand;

        Request(Reserve reserve, RegionRequest resolved, PinnedRegionLegs.Confinement confinement, long nowNs) {
            this.reserve = reserve;
            this.resolved = resolved;
            this.confinement = confinement;
            receivedNs = nowNs;
        }

        int getRank() {
            return (int) Math.min(Integer.toUnsignedLong(reserve.getRank()), Ranks.COUNT - 1);
        }

        boolean isBidirectional() {
            return reserve.getRequest().getBidirectional();
        }

        /** Returns the flow key of each direction. */
        LongList getKeys() {
            return isBidirectional()
                    ? LongList.of(reserve.getFlowKey(), reserve.getReverseFlowKey())
                    : LongList.of(reserve.getFlowKey());
        }
    }

    /** One attempt at a request. A restart creates another, so that no late search or answer reaches it. */
    static final class RequestDemand extends Demand {
        private final Request request;
        private @Nullable RegionNegotiation negotiation;

        /** When its negotiation started. */
        private long topologyVersion;

        private RequestDemand(Request request) {
            super(
                    request.reserve.getFlowKey(),
                    request.isBidirectional() ? request.reserve.getReverseFlowKey() : 0,
                    request.reserve.getRequest().getBandwidthKbps(),
                    request.getRank(),
                    request.resolved.getSourceDomain(),
                    request.resolved.getDestinationDomain());
            this.request = request;
        }

        private RegionNegotiation getNegotiation() {
            return Objects.requireNonNull(negotiation);
        }

        private boolean awaitsDomain(int domain) {
            return findOutstandingDomain(candidate -> candidate == domain) >= 0;
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {
            reserve.setIsPinned(request.reserve.getIsPinned())
                    .addAllPinnedLegIds(request.confinement.childLegIds())
                    .setWaitsForLateDomains(request.reserve.getWaitsForLateDomains())
                    .setAvoidsFaultyLinks(request.reserve.getAvoidsFaultyLinks())
                    .setExcludesImpairedLinks(request.reserve.getExcludesImpairedLinks());
            if (request.reserve.hasStream()) {
                reserve.setStream(request.reserve.getStream());
            }
        }

        @Override
        protected boolean isDryRun() {
            return request.reserve.getDryRun();
        }

        @Override
        protected long getCreditKbps(int directedLink, boolean isReverse) {
            return request.resolved.getCreditKbps(directedLink, isReverse);
        }
    }

    final ConditionTable conditions;
    final DisplacedRoutes displacedRoutes;

    private final RegionContext context;
    private final RegionLegs legs;
    private final PinnedRegionLegs pinnedLegs;
    private final RegionHolds holds;
    private final UpwardReport report;

    private final Long2ObjectMap<Request> requests = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Request> requestsByReverseKey = new Long2ObjectOpenHashMap<>();
    private final Allocator<RequestDemand> allocator;

    /** By child number: the session in which the child has its holds. */
    private final @Nullable Session[] sessions;

    /** Each leader counts topology versions from 0, and must not repeat the condition IDs of another. */
    private final long conditionIdOffset;

    /** The children that a request has dropped after a timeout, and that have not answered since. */
    private final BitSet timedOutDomains = new BitSet();

    private long roundCount;
    private long checkedNs;

    ParentRequests(
            RegionContext context,
            RegionLegs legs,
            PinnedRegionLegs pinnedLegs,
            RegionHolds holds,
            UpwardReport report) {

        this.context = context;
        this.legs = legs;
        this.pinnedLegs = pinnedLegs;
        this.holds = holds;
        this.report = report;
        displacedRoutes = new DisplacedRoutes(context);

        // The parent's deadline runs while an answer waits for the region's own more urgent repairs.
        allocator = context.engine()
                .getAllocator()
                .createSibling(this, context.environment().getSettings().deadlineNs() / 8);
        sessions = new Session[context.topology().getDomainCount()];
        checkedNs = context.environment().getTimeNs();
        conditionIdOffset = context.environment().getRandom().nextLong();
        conditions = new ConditionTable((id, isTrue) -> report.editAwaited().putConditionStates(id, isTrue), checkedNs);
    }

    int getActiveCount() {
        return requests.size();
    }

    long getRoundCount() {
        return roundCount;
    }

    void addRequest(Reserve reserve, long nowNs) {
        LegRequest message = reserve.getRequest();
        Flow flow = context.flows().findByKey(reserve.getFlowKey());
        if (flow != null && FlowRules.hasOverbookedPath(flow)) {
            // The parent does not know which of the region's own paths are evicted.
            message = message.toBuilder().clearKeepsReservations().build();
        }
        RegionRequest resolved = new RegionRequest(
                context.topology(),
                message,
                findIngressPaths(reserve.getFlowKey()),
                message.getBidirectional() ? findIngressPaths(reserve.getReverseFlowKey()) : null,
                legs::findLeg);
        Request request =
                new Request(reserve, resolved, pinnedLegs.confineSearch(reserve.getPinnedLegIdsList()), nowNs);
        Request replaced = requests.put(reserve.getFlowKey(), request);
        if (replaced != null) {
            stopRequest(replaced);
        }
        holds.openHold(reserve.getFlowKey(), resolved.getSourceDomain(), message.getBandwidthKbps());
        if (request.isBidirectional()) {
            requestsByReverseKey.put(reserve.getReverseFlowKey(), request);
            holds.openHold(reserve.getReverseFlowKey(), resolved.getDestinationDomain(), message.getBandwidthKbps());
        }
        submitRequest(request);
    }

    private void submitRequest(Request request) {
        request.demand = new RequestDemand(request);
        allocator.submitDemand(request.demand);
    }

    /** The request starts again at the next check. */
    private void stopRequest(Request request) {
        if (request.demand != null) {
            allocator.endDemand(request.demand);
            request.demand = null;
        }
    }

    /** A child credits the paths that it placed itself. */
    private @Nullable List<PathRecord> findIngressPaths(long flowKey) {
        Flow flow = context.flows().findByKey(flowKey);
        return flow == null
                ? null
                : flow.getPaths().stream()
                        .filter(path -> !path.isPlacedByChild())
                        .map(path -> path.getRecord())
                        .toList();
    }

    /** Waits out the election of an endpoint's child, and an Ingress that would consume the new hold. */
    private boolean canStart(Request request, long nowNs) {
        if (mayLackGroupLeg(request.reserve.getRequest())) {
            return false;
        }
        Flow flow = context.flows().findByKey(request.reserve.getFlowKey());
        boolean isBlocked = (flow != null && flow.isAwaitingIngress())
                || isJoining(request.resolved.getSourceDomain(), nowNs)
                || isJoining(request.resolved.getDestinationDomain(), nowNs);
        return !isBlocked
                || nowNs - request.receivedNs
                        > context.environment().getSettings().failoverGraceNs();
    }

    /** The prefix of a route that is still lost would pass for a first leg, and its links would not be avoided. */
    private boolean mayLackGroupLeg(LegRequest message) {
        StateRecovery recovery = context.engine().recovery;
        return message.getGroupLegSourcesCount() > 0
                && recovery.isActive()
                && recovery.isReadAwaited()
                && message.getGroupLegIdsList().stream()
                        .filter(legId -> legs.findLeg(legId) == null)
                        .map(legId -> context.topology().findEndpoint(message.getGroupLegSourcesOrDefault(legId, -1)))
                        .anyMatch(source -> source == null || !recovery.hasAdoptedFlows(source));
    }

    private boolean isJoining(int domain, long nowNs) {
        return domain != context.topology().getOutsideDomain()
                && context.network().isJoining(context.children().getChild(domain), nowNs);
    }

    @Override
    public @Nullable RoundSearch startDemand(RequestDemand demand, long nowNs) {
        Request request = demand.request;
        if (!canStart(request, nowNs)) {
            stopRequest(request);
            return null;
        }
        request.getKeys().forEach((long flowKey) -> holds.releaseDomains(flowKey));
        demand.topologyVersion = context.changes().getTopologyVersion();
        demand.negotiation = new RegionNegotiation(
                request.resolved,
                context.network().addDrainedDomains(context.trust().getExcludedDomains()),
                context.trust()
                        .getLinkFaults()
                        .addAvoidedLinks(
                                request.confinement.avoidedLinks(),
                                request.reserve.getAvoidsFaultyLinks(),
                                request.reserve.getExcludesImpairedLinks()));
        return demand.negotiation;
    }

    @Override
    public @Nullable RequestDemand findDemand(long flowKey) {
        Request request = findRequest(flowKey);
        return request == null ? null : request.demand;
    }

    private @Nullable Request findRequest(long flowKey) {
        return requests.containsKey(flowKey) ? requests.get(flowKey) : requestsByReverseKey.get(flowKey);
    }

    void releaseHold(long flowKey) {
        cancelRequest(flowKey);
        holds.releaseHold(flowKey);
    }

    void consumeHold(long flowKey) {
        cancelRequest(flowKey);
        holds.consumeHold(flowKey);
    }

    /** Ends the unanswered request of either direction, if there is one. The parent abandons a dry run without a word. */
    private void cancelRequest(long flowKey) {
        Request request = findRequest(flowKey);
        if (request != null) {
            stopRequest(request);
            removeRequest(request);
            request.getKeys().forEach((long key) -> holds.releaseHold(key));
        }
    }

    private void removeRequest(Request request) {
        requests.remove(request.reserve.getFlowKey());
        requestsByReverseKey.remove(request.reserve.getReverseFlowKey());
    }

    void releaseAllHolds() {
        for (long flowKey : holds.listFlowKeys()) {
            releaseHold(flowKey);
        }
    }

    /** A child's holds end with its session. The parent learns of that before any hop that relied on them is acknowledged. */
    void checkSessions() {
        for (Child child : context.children().getAll()) {
            if (sessions[child.number] != child.getSession()) {
                sessions[child.number] = child.getSession();
                abandonHolds(child.number);
            }
        }
    }

    private void abandonHolds(int domain) {
        holds.clearReleases(domain);
        LongSet activeKeys = new LongOpenHashSet();
        for (Request request : requests.values()) {
            activeKeys.addAll(request.getKeys());
            if (request.demand != null && request.demand.hasDomain(domain)) {
                stopRequest(request);
            }
        }
        for (long flowKey : holds.listFlowKeys()) {
            if (holds.isHeldIn(flowKey, domain) && !activeKeys.contains(flowKey)) {
                endHold(flowKey, domain);
            }
        }
    }

    /** Relays what a child reports about the holds of the requests that the region has answered. */
    void onChildReport(Child child, Report childReport) {
        for (long flowKey : childReport.getLostHoldsList()) {
            if (findRequest(flowKey) == null
                    && (holds.isHeldIn(flowKey, child.number) || holds.takeUnconfirmedRelease(flowKey, child.number))) {
                endHold(flowKey, child.number);
            }
        }
        childReport.getLoweredFreeKbpsMap().forEach((flowKey, freeKbps) -> {
            if (holds.isHeldIn(flowKey, child.number)) {
                report.editAwaited().putLoweredFreeKbps(flowKey, freeKbps);
            }
        });
    }

    /** If {@code domain} keeps ending the flow's holds, the parent has the next request exclude it. */
    private void endHold(long flowKey, int domain) {
        report.editAwaited()
                .addFaultLocationsBuilder()
                .setFlowKey(flowKey)
                .addAllDomains(context.topology().listDomainIds(domain));
        endHold(flowKey);
    }

    private void endHold(long flowKey) {
        holds.dropHold(flowKey);
        report.editAwaited().addLostHolds(flowKey);
    }

    @Override
    public void onRoundAnswered(RequestDemand demand, int lastDomain) {
        roundCount++;
    }

    @Override
    public void onDomainAbsent(RequestDemand demand, int domain, long nowNs) {
        if (context.children().findSession(domain) == null || demand.request.resolved.hasEndpointIn(domain)) {
            stopRequest(demand.request);
        } else {
            dropDomain(demand, domain);
        }
    }

    /** Must be the last part of a step that sends to children, for the reason given at {@link ReserveRounds#beginRound}. Returns whether searches remain. */
    boolean advanceRequests(long nowNs) {
        if (nowNs - checkedNs >= CHECK_INTERVAL_NS) {
            checkedNs = nowNs;
            requests.values().forEach(request -> checkRequest(request, nowNs));
        }
        // A region's tests need no search, so one step runs them all.
        boolean hasUntestedConditions = true;
        while (hasUntestedConditions) {
            hasUntestedConditions = conditions.testConditions(nowNs);
        }
        return allocator.advanceDemands(context.network()::getView, MAX_STARTS_PER_STEP, nowNs);
    }

    private void checkRequest(Request request, long nowNs) {
        RequestDemand demand = request.demand;
        if (demand == null) {
            if (canStart(request, nowNs)) {
                submitRequest(request);
            }
            return;
        }
        long waitNs = context.deadlines().getWaitNs(demand.getRoundStartNs());
        // A slow honest child may need several rounds, so only a request that has had to repeat some limits their sum.
        boolean isWaiting = request.reserve.getWaitsForLateDomains();
        boolean hasTotalLimit = demand.hasLostCapacity() && !isWaiting;
        long deadlineNs = context.environment().getSettings().deadlineNs();
        if (waitNs + (hasTotalLimit ? demand.getMaxChargeNs() : 0) <= deadlineNs / 2) {
            return;
        }
        for (int domain :
                IntStream.range(0, sessions.length).filter(demand::awaitsDomain).toArray()) {
            Child child = context.children().getChild(domain);
            boolean isEndDomain = request.resolved.hasEndpointIn(domain);
            // An inner region that is told to wait for its domains has nothing to answer meanwhile.
            boolean isIdle = context.deadlines().getIdleNs(child, demand.getRoundStartNs())
                    > getTimeoutNs(child, isEndDomain || (isWaiting && child.isRegion));
            if (isIdle) {
                context.trust().markSlow(domain, nowNs);
            }
            if (isIdle || waitNs > getTimeoutNs(child, isEndDomain || isWaiting)) {
                timedOutDomains.set(domain);
                dropDomain(demand, domain);
            } else if (hasTotalLimit
                    && !isEndDomain
                    && demand.getChargeNs(domain) + context.deadlines().getExcessWaitNs(demand.getRoundStartNs())
                            > deadlineNs * 3 / 4) {
                dropDomain(demand, domain);
            }
        }
    }

    private void dropDomain(RequestDemand demand, int domain) {
        demand.getNegotiation().dropDomain(domain);
        allocator.resumeNegotiation(demand);
    }

    /**
     * Each timeout leaves time to find other legs, or to answer, before the parent penalizes the whole region. A child that
     * is a region needs that time too.
     */
    private long getTimeoutNs(Child child, boolean isNeeded) {
        Settings settings = context.environment().getSettings();
        return isNeeded
                ? settings.endpointTimeoutNs() * (child.isRegion ? 5 : 4) / 6
                : settings.deadlineNs() * (child.isRegion ? 3 : 2) / 4;
    }

    /** Returns, once, whether a request has dropped {@code domain} after a timeout. */
    boolean takeTimeout(int domain) {
        boolean hasTimedOut = timedOutDomains.get(domain);
        timedOutDomains.clear(domain);
        return hasTimedOut;
    }

    @Override
    public void onFinished(RequestDemand demand, Step step, long nowNs) {
        if (step instanceof Step.Invalid invalid) {
            context.trust().quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            dropDomain(demand, invalid.domain());
        } else if (step instanceof Step.Answered answered && answered.legs().isEmpty() && displaceHolds(demand)) {
            stopRequest(demand.request);
            submitRequest(demand.request);
        } else if (step instanceof Step.Answered answered) {
            sendAnswer(demand, answered, nowNs);
        }
    }

    private void sendAnswer(RequestDemand demand, Step.Answered answered, long nowNs) {
        Request request = demand.request;

        removeRequest(request);
        if (answered.legs().isEmpty() && answered.answer().getCorrection().getCapacityLimited() && !demand.isDryRun()) {
            context.children().getAll().forEach(child -> child.recordShortage(demand.getRank(), nowNs));
        }
        LegAnswer.Builder answer = demand
                .getNegotiation()
                .addConditions(answered.answer(), cut -> addCondition(cut, demand.topologyVersion))
                .toBuilder();
        if (demand.isDryRun() || answer.getLegsCount() == 0) {
            allocator.endDemand(demand);
            request.getKeys().forEach((long flowKey) -> holds.releaseHold(flowKey));
        } else {
            keepHolds(demand, answered, answer);
        }
        report.addReply(request.reserve.getRequestId(), answer.build());
    }

    private void keepHolds(RequestDemand demand, Step.Answered answered, LegAnswer.Builder answer) {
        Reserve reserve = demand.request.reserve;
        int[] links = demand.getNegotiation().getHeldLinks();
        int[] reverseLinks = demand.request.isBidirectional() ? FlowRules.reverseLinks(links) : IntArrays.EMPTY_ARRAY;
        holds.fillHold(reserve.getFlowKey(), demand.getRank(), links, demand.getDomains(), answered.legs());
        if (demand.request.isBidirectional()) {
            holds.fillHold(
                    reserve.getReverseFlowKey(),
                    demand.getRank(),
                    reverseLinks,
                    demand.getDomains(),
                    answered.reverseLegs());
        }
        if (reserve.getIsPinned()) {
            answered.legs().forEach(pinnedLegs::addLeg);
        }
        holds.recordLatencies(answered.answer());
        long freeKbps = demand.getInteriorFreeKbps();
        for (int link : Ints.concat(links, reverseLinks)) {
            freeKbps = Math.min(freeKbps, context.ledger().getResidualsKbps()[link]);
        }
        ReplyWriter.setFreeKbps(answer, freeKbps);
    }

    /** Ends the holds of less urgent, answered requests that fill a link of a failed search. Returns whether there were any. */
    private boolean displaceHolds(RequestDemand demand) {
        long bandwidthKbps =
                Integer.toUnsignedLong(demand.request.reserve.getRequest().getBandwidthKbps());
        int holdCount = holds.getCount();
        if (!demand.isDryRun()) {
            demand.getNegotiation().getFullLinks().stream()
                    .forEach(link -> holds.listVictims(
                                    link,
                                    bandwidthKbps - allocator.copyAvailableKbps(demand.getRank())[link],
                                    demand.getRank())
                            .forEach(this::endHold));
        }
        return holds.getCount() < holdCount;
    }

    private long addCondition(Cut cut, long topologyVersion) {
        long id = cut.computeId() + conditionIdOffset + topologyVersion;
        conditions.addCondition(
                id,
                () -> context.changes().getTopologyVersion() == topologyVersion
                        && !cut.findLapses(
                                context.children()::isConditionTrue,
                                context.ledger().getResidualsKbps(),
                                null));
        return id;
    }
}
