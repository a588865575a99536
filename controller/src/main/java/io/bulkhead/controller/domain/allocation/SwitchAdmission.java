package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.StreamTable;
import io.bulkhead.controller.domain.state.SwitchResources;
import io.bulkhead.controller.domain.state.SwitchResources.Kind;
import io.bulkhead.controller.domain.state.SwitchResources.Resource;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.FullSwitches;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.LocalPlacement;
import io.bulkhead.routing.Terminal;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps new legs within the switches' entries and meters: a search avoids a full switch, or fails with that cause. */
public final class SwitchAdmission {
    /** Bounds the time of a request that a full switch blocks. */
    private static final int MAX_SHARING_SEARCH_COUNT = 32;

    /** Only the parent knows whether a flow will share a route, and so a hop, that is on the leg already. */
    private static final class HopSharing {
        final LongSet admittedFlows = new LongOpenHashSet();

        /** They were admitted before the switch rejected a hop on the leg. */
        final LongSet deniedFlows = new LongOpenHashSet();
    }

    private record Backoff(long endNs, boolean isTableFull) {}

    private final Environment environment;
    private final Interior interior;
    private final LegTable legs;
    private final StreamTable streams;
    private final SwitchResources resources;
    private final Long2IntOpenHashMap hopCountsByLeg = new Long2IntOpenHashMap();
    private final Long2ObjectMap<HopSharing> sharingByLeg = new Long2ObjectOpenHashMap<>();

    /** The least number that a denied request needed. */
    private final Object2IntMap<Resource> shortages = new Object2IntLinkedOpenHashMap<>();

    /** The flows whose entry a switch rejected although they needed no further capacity. */
    private final Map<IngressFlow, Backoff> backoffs = new LinkedHashMap<>();

    private long resolutionCount;

    public SwitchAdmission(
            Environment environment, Interior interior, LegTable legs, StreamTable streams, SwitchResources resources) {
        this.streams = streams;
        this.environment = environment;
        this.interior = interior;
        this.legs = legs;
        this.resources = resources;
    }

    /** Returns an offer of {@code search} that fits, and holds its ingress entries until {@link #releaseHold}. */
    LegOffer admitOffer(
            ReserveRow reserve, @Nullable IngressFlow flow, @Nullable IngressFlow reverse, Supplier<LegOffer> search) {
        if (resources.areAllUnlimited() && backoffs.isEmpty()) {
            return search.get();
        }
        IntSet avoidedLinks = new IntArraySet();
        LegOffer offer = avoidFullSwitches(search, SwitchAdmission::listLegs, avoidedLinks);
        if (offer.legs().isEmpty() && !avoidedLinks.isEmpty()) {
            offer = searchSharedSegments(search, SwitchAdmission::listLegs).orElse(offer);
        }
        List<Resource> claimed = new ArrayList<>();
        LegOffer rejection = checkTerminals(reserve, offer, false, flow, claimed);
        if (rejection == null) {
            rejection = checkTerminals(reserve, offer, true, reverse, claimed);
        }
        if (rejection != null) {
            releaseHold(reserve.flowKey());
            if (reserve.getShape().getBidirectional()) {
                releaseHold(reserve.template().getReverseFlowKey());
            }
            return rejection;
        }
        return avoidedLinks.isEmpty() ? offer : FullSwitches.addCause(offer);
    }

    LocalPlacement admitPlacement(IngressFlow flow, Supplier<LocalPlacement> search) {
        if (resources.areAllUnlimited() && backoffs.isEmpty()) {
            return search.get();
        }
        IntSet avoidedLinks = new IntArraySet();
        LocalPlacement placement = avoidFullSwitches(search, LocalPlacement::legs, avoidedLinks);
        if (placement.refusal() != null && !avoidedLinks.isEmpty()) {
            int minLegCount = placement.legs().size() + 1;
            placement = searchSharedSegments(
                            search,
                            other -> other.refusal() == null || other.legs().size() >= minLegCount
                                    ? other.legs()
                                    : List.of())
                    .orElse(placement);
        }
        int pathCount = placement.legs().size();
        while (pathCount > 0 && !canAddIngress(flow, flow.getIngressSwitch(), pathCount)) {
            pathCount--;
        }
        return pathCount == placement.legs().size() && (avoidedLinks.isEmpty() || placement.refusal() == null)
                ? placement
                : FullSwitches.limitPlacement(placement, pathCount, interior.inventory.getId());
    }

    void releaseHold(long flowKey) {
        resources.releaseHold(flowKey);
    }

    /** Returns whether the heap holds a further hop. A hold cannot tell whether its flow will need one. */
    public boolean admitHop(Leg leg) {
        boolean hasHeap = resources.hasHeapForHops(1);
        if (!hasHeap) {
            recordRejectedHop(leg);
        }
        return hasHeap;
    }

    public void changeHopCount(Leg leg, int change) {
        resources.changeHopCount(change);
        if (hopCountsByLeg.addTo(leg.getId(), change) + change == 0) {
            hopCountsByLeg.remove(leg.getId());
            sharingByLeg.remove(leg.getId());
        }
    }

    public void recordRejectedHop(Leg leg) {
        HopSharing sharing = sharingByLeg.get(leg.getId());
        if (sharing != null) {
            sharing.deniedFlows.addAll(sharing.admittedFlows);
        }
    }

    public void startBackoff(IngressFlow flow, boolean isTableFull) {
        backoffs.put(flow, new Backoff(environment.getTimeNs() + SwitchResources.REJECTION_TIMEOUT_NS, isTableFull));
    }

    /** Returns, once, whether a request that was denied may now be admitted. */
    public boolean takeResolvedShortage() {
        long nowNs = environment.getTimeNs();
        boolean isResolved = backoffs.values().removeIf(backoff -> nowNs - backoff.endNs >= 0);
        isResolved |= interior.portLoads.takeResolvedShortage();
        for (Resource resource : List.copyOf(shortages.keySet())) {
            if (resources.isAvailable(resource, shortages.getInt(resource))) {
                shortages.removeInt(resource);
                isResolved = true;
            }
        }
        resolutionCount += isResolved ? 1 : 0;
        return isResolved;
    }

    /** Gives a correction that the links' residuals do not explain a condition, which lapses when the request may be admitted. */
    LegOffer addCondition(ReserveRow reserve, LegOffer offer) {
        LegAnswer answer = offer.answer();
        CostCorrection correction = answer.getCorrection();
        if (!correction.getCapacityLimited()
                || !reserve.getShape().getNeedsConditions()
                || (correction.getBoundsConditionId() != 0 && !correction.getSwitchFull())) {
            return offer;
        }
        long id = interior.router.addFullLinksCondition(
                Integer.toUnsignedLong(reserve.bandwidthKbps()), () -> resolutionCount);
        return new LegOffer(
                answer.toBuilder()
                        .setCorrection(
                                correction.toBuilder().setBoundsConditionId(id).clearCutConditionId())
                        .build(),
                offer.legs(),
                offer.reverseLegs());
    }

    private static List<Leg> listLegs(LegOffer offer) {
        return Stream.concat(offer.legs().stream(), offer.reverseLegs().stream())
                .toList();
    }

    /**
     * Repeats {@code search} until the segments of its legs fit. It avoids only the link by which a leg leaves a full switch,
     * since a leg over another link may share a segment there.
     */
    private <T> T avoidFullSwitches(Supplier<T> search, Function<T, List<Leg>> getLegs, IntSet avoidedLinks) {
        while (true) {
            T result = interior.router.searchWithoutLinks(avoidedLinks, search);
            int previousCount = avoidedLinks.size();
            listUnadmittedSuffixes(getLegs.apply(result)).forEach(links -> avoidedLinks.add(links[0]));
            if (avoidedLinks.size() == previousCount) {
                return result;
            }
        }
    }

    /**
     * A segment stands for the whole rest of its leg, so a leg that shares one in a full switch may differ from the one that
     * does not fit in any later link. This avoids each in turn. {@code getLegs} returns no legs for a useless result.
     */
    private <T> Optional<T> searchSharedSegments(Supplier<T> search, Function<T, List<Leg>> getLegs) {
        List<IntSet> avoidedSets = new ArrayList<>(List.of(IntSet.of()));
        for (int setIndex = 0; setIndex < avoidedSets.size(); setIndex++) {
            T result = interior.router.searchWithoutLinks(avoidedSets.get(setIndex), search);
            List<Leg> foundLegs = getLegs.apply(result);
            List<int[]> suffixes = listUnadmittedSuffixes(foundLegs);
            if (suffixes.isEmpty() && !foundLegs.isEmpty()) {
                return Optional.of(result);
            }
            for (int link : suffixes.isEmpty() ? IntArrays.EMPTY_ARRAY : suffixes.get(suffixes.size() - 1)) {
                IntSet avoided = new IntArraySet(avoidedSets.get(setIndex));
                avoided.add(link);
                if (avoidedSets.size() < MAX_SHARING_SEARCH_COUNT && !avoidedSets.contains(avoided)) {
                    avoidedSets.add(avoided);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns, for each new segment that does not fit in its transit switch, the links of its leg from there on. */
    private List<int[]> listUnadmittedSuffixes(List<Leg> foundLegs) {
        List<int[]> suffixes = new ArrayList<>();
        List<Resource> claimed = new ArrayList<>();
        for (Leg leg : foundLegs) {
            int lastIndex = Math.min(legs.countNewSegments(leg), leg.getLinkCount() - 1);
            for (int index = 1; index <= lastIndex; index++) {
                if (!claimSegment(interior.getSwitch(leg, index), claimed)) {
                    suffixes.add(IntStream.range(index, leg.getLinkCount())
                            .map(leg::getLink)
                            .toArray());
                }
            }
        }
        return suffixes;
    }

    /** Returns a rejection if the first or last switch of a leg is full, which only other terminals can avoid. */
    private @Nullable LegOffer checkTerminals(
            ReserveRow reserve, LegOffer offer, boolean isReverse, @Nullable IngressFlow flow, List<Resource> claimed) {
        LegRequest request = reserve.getShape();
        long flowKey = isReverse ? reserve.template().getReverseFlowKey() : reserve.flowKey();
        List<Leg> offeredLegs = isReverse ? offer.reverseLegs() : offer.legs();
        List<Integer> terminals = request.getSidesList().stream()
                .flatMap(side -> side.getTerminalsList().stream())
                .toList();
        boolean isIngressHeld = false;
        for (int index = 0; index < offeredLegs.size(); index++) {
            Leg leg = offeredLegs.get(index);
            int start = terminals.get(2 * index + (isReverse ? 1 : 0));
            int end = terminals.get(2 * index + (isReverse ? 0 : 1));
            if (!Terminal.isEndpoint(start) && !claimHop(flowKey, leg, claimed)) {
                boolean fitsAlone = claimHop(flowKey, leg, new ArrayList<>());
                return FullSwitches.excludeTerminals(interior.graph, request, start, isReverse, false, fitsAlone);
            }
            if (Terminal.isEndpoint(start) && !isIngressHeld) {
                boolean hasFixedPath = request.getFixedLegIdsCount() > 0;
                isIngressHeld =
                        holdIngress(flowKey, flow, leg.getStartSwitch(), hasFixedPath ? 2 : request.getSidesCount());
                if (!isIngressHeld) {
                    boolean fitsAlone = canAddIngress(flow, leg.getStartSwitch(), 1);
                    return FullSwitches.excludeTerminals(interior.graph, request, start, isReverse, false, fitsAlone);
                }
            }
            boolean needsExitSegment = leg.getLinkCount() > 0 && legs.countNewSegments(leg) == leg.getLinkCount();
            if (needsExitSegment && !claimSegment(leg.getEndSwitch(), claimed)) {
                boolean fitsAlone = claimSegment(leg.getEndSwitch(), new ArrayList<>());
                return FullSwitches.excludeTerminals(interior.graph, request, end, !isReverse, true, fitsAlone);
            }
            if (!admitStream(reserve, leg, start, end, claimed)) {
                return FullSwitches.excludeTerminals(interior.graph, request, end, true, false, false);
            }
        }
        return null;
    }

    /** A flow's paths share their stream's entry, so it is not added to what they have {@code claimed}. */
    private boolean admitStream(ReserveRow reserve, Leg leg, int start, int end, List<Resource> claimed) {
        if (!reserve.template().hasStream()
                || !Terminal.isEndpoint(end)
                || (leg.getLinkCount() == 0 && Terminal.isEndpoint(start))) {
            return true;
        }
        StreamTable.Delivery delivery = new StreamTable.Delivery(
                Terminal.getNumber(end), reserve.template().getStream());
        return streams.hasEntry(delivery)
                || (streams.canDeliver(delivery) && claimSegment(leg.getEndSwitch(), new ArrayList<>(claimed)));
    }

    private boolean holdIngress(long flowKey, @Nullable IngressFlow flow, int switchNumber, int pathCount) {
        if (!canAddIngress(flow, switchNumber, pathCount)) {
            return false;
        }
        resources.addHold(flowKey, listIngressNeeds(flow, switchNumber, pathCount));
        return true;
    }

    private boolean canAddIngress(@Nullable IngressFlow flow, int switchNumber, int pathCount) {
        return (flow == null || !isInBackoff(flow))
                && claim(listIngressNeeds(flow, switchNumber, pathCount), new ArrayList<>());
    }

    /** A switch that cannot replace an entry in a full table can still add it after the old one is deleted. */
    private boolean isInBackoff(IngressFlow flow) {
        Backoff backoff = backoffs.get(flow);
        return backoff != null && !(backoff.isTableFull && flow.paths.isEmpty());
    }

    private static List<Resource> listIngressNeeds(@Nullable IngressFlow flow, int switchNumber, int pathCount) {
        int reservedCount = flow == null ? 0 : flow.getReservedEntryCount();
        List<Resource> needs = new ArrayList<>(Collections.nCopies(
                Math.max(0, pathCount - reservedCount), new Resource(switchNumber, Kind.INGRESS_ENTRIES)));
        if (reservedCount == 0) {
            needs.add(new Resource(switchNumber, Kind.METERS));
        }
        return needs;
    }

    private boolean claimHop(long flowKey, Leg leg, List<Resource> claimed) {
        int switchNumber = leg.getStartSwitch();
        if (claim(List.of(new Resource(switchNumber, Kind.HOPS), new Resource(switchNumber, Kind.METERS)), claimed)) {
            return true;
        }
        if (!hopCountsByLeg.containsKey(leg.getId())) {
            return false;
        }
        HopSharing sharing = sharingByLeg.computeIfAbsent(leg.getId(), unused -> new HopSharing());
        sharing.admittedFlows.add(flowKey);
        return !sharing.deniedFlows.contains(flowKey);
    }

    private boolean claimSegment(int switchNumber, List<Resource> claimed) {
        return claim(List.of(new Resource(switchNumber, Kind.SEGMENTS)), claimed);
    }

    /** Adds {@code needs} to what one request has {@code claimed}, and returns whether the total is available. */
    private boolean claim(List<Resource> needs, List<Resource> claimed) {
        for (Resource resource : needs) {
            claimed.add(resource);
            int count = Collections.frequency(claimed, resource);
            if (!resources.isAvailable(resource, count)) {
                shortages.mergeInt(resource, count, Math::min);
                return false;
            }
        }
        return true;
    }

    public boolean hasShortage() {
        return !shortages.isEmpty();
    }

    public boolean hasRoomForPlans(Leg leg) {
        return resources.areAllUnlimited()
                || IntStream.rangeClosed(0, leg.getLinkCount())
                        .allMatch(index -> resources.hasRoomForPlans(interior.getSwitch(leg, index)));
    }
}
