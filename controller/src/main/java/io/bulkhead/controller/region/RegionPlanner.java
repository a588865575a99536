package io.bulkhead.controller.region;

import com.google.common.collect.Lists;
import io.bulkhead.allocation.Cut;
import io.bulkhead.allocation.RegionNegotiation;
import io.bulkhead.allocation.RegionRequest;
import io.bulkhead.allocation.Step;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ReserveRounds;
import io.bulkhead.controller.parent.child.Round;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.uplink.ConditionTable;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the Reserves of a region's parent, by negotiating with the region's own children. */
final class RegionPlanner {
    private static final long CHECK_INTERVAL_NS = 25 * Timing.MS;
    private static final int SEARCHES_PER_TASK = 16;

    /** New requests wait while this many searches do, so that a storm's first answers leave before its last searches start. */
    private static final int MAX_RUNNING_SEARCH_COUNT = 512;

    private static final class Request {
        final Reserve reserve;
        final RegionRequest resolved;
        final PinnedRegionLegs.Confinement confinement;

        /** Null until the request starts. */
        @Nullable
        RegionNegotiation negotiation;

        boolean isQueued;

        /** The topology version when its negotiation started. */
        long topologyVersion;

        /** The round whose answers are awaited, or null. */
        @Nullable
        Round round;

        /** When it was received, or last asked its children. */
        long waitStartNs;

        Request(Reserve reserve, RegionRequest resolved, PinnedRegionLegs.Confinement confinement, long nowNs) {
            this.reserve = reserve;
            this.resolved = resolved;
            this.confinement = confinement;
            waitStartNs = nowNs;
        }

        boolean awaitsDomain(int domain) {
            return round != null && round.findOutstanding(candidate -> candidate == domain) >= 0;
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

    /** One run of a negotiation on a worker. It is obsolete if the request has ended or restarted meanwhile. */
    private static final class Search {
        final Request request;
        final RegionNegotiation negotiation;

        @Nullable
        Step step;

        long[] residualsKbps = {};

        Search(Request request) {
            this.request = request;
            negotiation = Objects.requireNonNull(request.negotiation);
        }

        /** Runs on a worker. */
        void runSearch(TopologyView view) {
            step = negotiation.advance(view, residualsKbps);
        }
    }

    final ConditionTable conditions;
    final DisplacedRoutes displacedRoutes;
    private final RegionContext context;
    private final RegionLegs legs;
    private final PinnedRegionLegs pinnedLegs;
    private final RegionHolds holds;
    private final UpwardReport report;
    private final BlockedLinks blockedLinks;
    private final CulpritSets culpritSets;
    private final Long2ObjectMap<Request> requests = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Request> requestsByReverseKey = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<Request> unstartedRequests = new ArrayDeque<>();
    private final List<Search> searchable = new ArrayList<>();
    private final List<Search> searched = new ArrayList<>();

    /** By child number: the session in which the child has its holds. */
    private final @Nullable Session[] sessions;

    /** Each leader counts topology versions from 0, and must not repeat the condition IDs of another. */
    private final long conditionIdOffset;

    /** The children that a request has dropped after a timeout, and that have not answered since. */
    private final BitSet timedOutDomains = new BitSet();

    private long roundCount;
    private long checkedNs;
    private int runningSearchCount;

    RegionPlanner(
            RegionContext context,
            RegionLegs legs,
            PinnedRegionLegs pinnedLegs,
            RegionHolds holds,
            UpwardReport report,
            CulpritSets culpritSets) {
        this.culpritSets = culpritSets;
        this.context = context;
        this.legs = legs;
        this.pinnedLegs = pinnedLegs;
        this.holds = holds;
        this.report = report;
        displacedRoutes = new DisplacedRoutes(context);
        blockedLinks = new BlockedLinks(context.topology());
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
        requests.put(reserve.getFlowKey(), request);
        holds.openHold(reserve.getFlowKey(), resolved.getSourceDomain(), message.getBandwidthKbps());
        if (request.isBidirectional()) {
            requestsByReverseKey.put(reserve.getReverseFlowKey(), request);
            holds.openHold(reserve.getReverseFlowKey(), resolved.getDestinationDomain(), message.getBandwidthKbps());
        }
        request.isQueued = true;
        unstartedRequests.add(request);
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
                || isFailingOver(request.resolved.getSourceDomain(), nowNs)
                || isFailingOver(request.resolved.getDestinationDomain(), nowNs);
        return !isBlocked
                || nowNs - request.waitStartNs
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

    private boolean isFailingOver(int domain, long nowNs) {
        return domain != context.topology().getOutsideDomain()
                && context.children().getChild(domain).isFailingOver(nowNs);
    }

    private void startNegotiation(Request request) {
        holdLinks(request, IntArrays.EMPTY_ARRAY);
        request.topologyVersion = context.changes().getTopologyVersion();
        request.negotiation = new RegionNegotiation(
                request.resolved,
                context.network().addDrainedDomains(context.trust().getExcludedDomains()),
                context.trust().getLastResorts());
        if (request.reserve.getRequest().getAdmitsLastResorts()) {
            request.negotiation.rankLastResorts(context.trust().rankLastResorts());
        }
        request.negotiation.avoidLinks(context.trust()
                .getLinkFaults()
                .addAvoidedLinks(
                        request.confinement.avoidedLinks(),
                        request.reserve.getAvoidsFaultyLinks(),
                        request.reserve.getExcludesImpairedLinks()));
        queueSearch(request);
    }

    private void queueSearch(Request request) {
        request.round = null;
        searchable.add(new Search(request));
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
        Request request = requests.containsKey(flowKey) ? requests.get(flowKey) : requestsByReverseKey.get(flowKey);
        if (request != null) {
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
        LongSet activeKeys = new LongOpenHashSet();
        for (Request request : requests.values()) {
            activeKeys.addAll(request.getKeys());
            boolean dependsOnChild =
                    request.awaitsDomain(domain) || holds.isHeldIn(request.reserve.getFlowKey(), domain);
            if (dependsOnChild) {
                // It starts again at the next check, which waits for an endpoint's child.
                request.negotiation = null;
                request.round = null;
            }
        }
        for (long flowKey : holds.listFlowKeys()) {
            if (holds.isHeldIn(flowKey, domain) && !activeKeys.contains(flowKey)) {
                holds.releaseHold(flowKey);
                report.editAwaited().addLostHolds(flowKey);
            }
        }
    }

    private void onAnswered(Request request, Round round) {
        if (round.equals(request.round)) {
            RegionNegotiation negotiation = Objects.requireNonNull(request.negotiation);
            round.passAnswers((answer, domain) -> negotiation.addAnswer(domain, answer));
            queueSearch(request);
        }
    }

    /** Must be the last part of a step that sends to children, for the reason given at {@link ReserveRounds#beginRound}. */
    void advanceRequests(long nowNs) {
        if (nowNs - checkedNs >= CHECK_INTERVAL_NS) {
            report.addUnblockedBandwidths(
                    blockedLinks.takeUnblockedClasses(context.ledger().getResidualsKbps()));
            checkedNs = nowNs;
            requests.values().forEach(request -> checkRequest(request, nowNs));
        }
        // A region's tests need no search, so one step runs them all.
        boolean hasUntestedConditions = true;
        while (hasUntestedConditions) {
            hasUntestedConditions = conditions.testConditions(nowNs);
        }
        for (Search search : searched) {
            if (isCurrent(search)) {
                applyStep(search, nowNs);
            }
        }
        runningSearchCount -= searched.size();
        searched.clear();
        startRequests(nowNs);
        dispatchSearches();
    }

    /** One that cannot start yet is left to the periodic check. */
    private void startRequests(long nowNs) {
        while (runningSearchCount + searchable.size() < MAX_RUNNING_SEARCH_COUNT && !unstartedRequests.isEmpty()) {
            Request request = unstartedRequests.remove();
            request.isQueued = false;
            if (requests.get(request.reserve.getFlowKey()) == request && canStart(request, nowNs)) {
                startNegotiation(request);
            }
        }
    }

    private boolean isCurrent(Search search) {
        return search.request.negotiation == search.negotiation
                && requests.get(search.request.reserve.getFlowKey()) == search.request;
    }

    private void checkRequest(Request request, long nowNs) {
        RegionNegotiation negotiation = request.negotiation;
        if (negotiation == null) {
            if (!request.isQueued && canStart(request, nowNs)) {
                startNegotiation(request);
            }
            return;
        }
        long waitNs = nowNs - request.waitStartNs - context.deadlines().getCongestionNs();
        if (waitNs <= context.environment().getSettings().deadlineNs() / 2) {
            return;
        }
        int[] lateDomains = IntStream.range(0, sessions.length)
                .filter(request::awaitsDomain)
                .filter(domain -> waitNs > getTimeoutNs(request, domain))
                .toArray();
        for (int domain : lateDomains) {
            context.trust().markSlow(domain, nowNs);
            negotiation.dropDomain(domain);
            timedOutDomains.set(domain);
        }
        if (lateDomains.length > 0) {
            holdLinks(request, IntArrays.EMPTY_ARRAY);
            queueSearch(request);
        }
    }

    /**
     * Each timeout leaves time to find other legs, or to answer, before the parent blames the whole region. A child that
     * is a region needs that time too.
     */
    private long getTimeoutNs(Request request, int domain) {
        Settings settings = context.environment().getSettings();
        boolean isRegion = context.children().getChild(domain).isRegion;
        return request.resolved.hasEndpointIn(domain)
                ? settings.endpointTimeoutNs() * (isRegion ? 5 : 4) / 6
                : settings.deadlineNs() * (isRegion ? 3 : 2) / 4;
    }

    /** Returns, once, whether a request has dropped {@code domain} after a timeout. */
    boolean takeTimeout(int domain) {
        boolean hasTimedOut = timedOutDomains.get(domain);
        timedOutDomains.clear(domain);
        return hasTimedOut;
    }

    private void dispatchSearches() {
        searchable.removeIf(search -> !isCurrent(search));
        if (searchable.isEmpty()) {
            return;
        }
        runningSearchCount += searchable.size();
        TopologyView view = context.network().getView();
        Map<Integer, long[]> availableByRank = new HashMap<>();
        for (Search search : searchable) {
            search.residualsKbps = availableByRank.computeIfAbsent(
                    search.request.getRank(), context.engine().getAllocator()::copyAvailableKbps);
        }
        for (List<Search> task : Lists.partition(List.copyOf(searchable), SEARCHES_PER_TASK)) {
            context.environment()
                    .runOnWorker(() -> task.forEach(search -> search.runSearch(view)), () -> searched.addAll(task));
        }
        searchable.clear();
    }

    private void applyStep(Search search, long nowNs) {
        Request request = search.request;
        Step step = search.step;
        if (step instanceof Step.Ask ask) {
            askChildren(request, ask, nowNs);
        } else if (step instanceof Step.Invalid invalid) {
            context.trust().quarantine(invalid.domain(), invalid.kind(), invalid.detail());
            search.negotiation.dropDomain(invalid.domain());
            holdLinks(request, IntArrays.EMPTY_ARRAY);
            queueSearch(request);
        } else if (step instanceof Step.Answered answered) {
            if (answered.answer().getCorrection().getCapacityLimited()) {
                blockedLinks.addShortage(request.reserve.getRequest().getBandwidthKbps(), search.residualsKbps);
            }
            sendAnswer(request, answered);
        }
    }

    private void askChildren(Request request, Step.Ask ask, long nowNs) {
        if (ask.domains().stream().anyMatch(domain -> context.children().findSession(domain) == null)) {
            request.negotiation = null;
            return;
        }
        List<Integer> culprits = culpritSets.findCrossedSet(
                domain -> ask.domains().get(domain) && !request.resolved.hasEndpointIn(domain));
        if (!culprits.isEmpty()) {
            Objects.requireNonNull(request.negotiation).dropOneDomain(culprits);
            holdLinks(request, IntArrays.EMPTY_ARRAY);
            queueSearch(request);
            return;
        }
        boolean isDryRun = request.reserve.getDryRun();

        if (!isDryRun && !holdLinks(request, ask.directedLinks())) {
            queueSearch(request);
            return;
        }
        request.getKeys().forEach((long flowKey) -> holds.setDomains(flowKey, isDryRun ? new BitSet() : ask.domains()));
        roundCount++;
        request.waitStartNs = nowNs;
        Reserve.Builder template = Reserve.newBuilder()
                .setFlowKey(request.reserve.getFlowKey())
                .setReverseFlowKey(request.reserve.getReverseFlowKey())
                .setDryRun(isDryRun)
                .setIsPinned(request.reserve.getIsPinned())
                .addAllPinnedLegIds(request.confinement.childLegIds())
                .setExcludesImpairedLinks(request.reserve.getExcludesImpairedLinks())
                .setAvoidsFaultyLinks(request.reserve.getAvoidsFaultyLinks())
                .setRank(request.reserve.getRank());
        request.round = context.rounds()
                .beginRound(template, ask.requests(), (round, lastDomain) -> onAnswered(request, round), nowNs);
    }

    /** Returns false, and keeps the earlier links, if {@code links} no longer have room. */
    private boolean holdLinks(Request request, int[] links) {
        int[] previous = setLinks(request, IntArrays.EMPTY_ARRAY);
        boolean isAdmitted = links.length == 0
                || Arrays.stream(links)
                        .allMatch(request.resolved.createCapacityTest(
                                context.engine().getAllocator().copyAvailableKbps(request.getRank())));
        setLinks(request, isAdmitted ? links : previous);
        return isAdmitted;
    }

    private int[] setLinks(Request request, int[] links) {
        if (request.isBidirectional()) {
            holds.setLinks(request.reserve.getReverseFlowKey(), FlowRules.reverseLinks(links));
        }
        return holds.setLinks(request.reserve.getFlowKey(), links);
    }

    private void sendAnswer(Request request, Step.Answered answered) {
        Reserve reserve = request.reserve;
        removeRequest(request);
        if (reserve.getDryRun() || answered.answer().getLegsCount() == 0) {
            request.getKeys().forEach((long flowKey) -> holds.releaseHold(flowKey));
        } else {
            holds.setLegs(reserve.getFlowKey(), answered.legs());
            if (reserve.getIsPinned()) {
                answered.legs().forEach(pinnedLegs::addLeg);
            }
            if (request.isBidirectional()) {
                holds.setLegs(reserve.getReverseFlowKey(), answered.reverseLegs());
            }
            holds.recordLatencies(answered.answer());
        }
        report.addReply(
                reserve.getRequestId(),
                Objects.requireNonNull(request.negotiation)
                        .addConditions(answered.answer(), cut -> addCondition(cut, request.topologyVersion)));
    }

    private long addCondition(Cut cut, long topologyVersion) {
        long id = cut.computeId() + conditionIdOffset + topologyVersion;
        conditions.addCondition(
                id,
                () -> context.changes().getTopologyVersion() == topologyVersion
                        && cut.findRelievedDomain(context.children()::isConditionTrue) < 0
                        && cut.findRelievedLink(context.ledger().getResidualsKbps()) < 0);
        return id;
    }
}
