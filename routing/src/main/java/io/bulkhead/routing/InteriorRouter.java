package io.bulkhead.routing;

import com.google.common.hash.Hasher;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.allocation.ReserveRow;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All path search inside one domain. Not thread-safe. Every link and switch starts usable. No search changes the
 * ledger: the caller reserves the legs that it adopts.
 */
public final class InteriorRouter {
    /** Of one correction. A parent rejects more. */
    public static final int MAX_ALTERNATIVE_COUNT = 32;

    private final InteriorGraph graph;
    private final InteriorState state;
    private final CapacityLedger ledger;
    private final InteriorPathFinder finder;
    private final RequestSolver requestSolver;
    private final LocalFlowSolver localFlowSolver;
    private Condition.@Nullable Sink conditions;

    public InteriorRouter(InteriorGraph graph) {
        this(graph, null);
    }

    /** Shares the ledger of {@code other}, but has its own set of usable elements. */
    public InteriorRouter(InteriorGraph graph, @Nullable InteriorRouter other) {
        this.graph = graph;
        state = new InteriorState(graph);
        ledger = other == null ? new CapacityLedger(graph) : other.ledger;
        finder = new InteriorPathFinder(graph, state, ledger);
        InteriorRisks risks = new InteriorRisks(graph);
        requestSolver = new RequestSolver(graph, finder, risks);
        localFlowSolver = new LocalFlowSolver(graph, state, finder, risks);
    }

    public CapacityLedger getLedger() {
        return ledger;
    }

    /** Returns whether the state changed. */
    public boolean setLinkUsable(int link, boolean usable) {
        return state.setLinkUsable(link, usable);
    }

    /** Returns whether the state changed. */
    public boolean setSwitchUsable(int switchNumber, boolean usable) {
        return state.setSwitchUsable(switchNumber, usable);
    }

    /** Returns whether all interior links and switches of {@code leg} are usable. */
    public boolean isUsable(Leg leg) {
        for (int link : leg.links) {
            if (!state.isHopUsable(link)) {
                return false;
            }
        }
        return state.isSwitchUsable(leg.getStartSwitch());
    }

    public CostAdvertisement computeAdvertisement() {
        return AdvertisementBuilder.buildAdvertisement(graph, state);
    }

    public InteriorCuts createCuts() {
        return new InteriorCuts(graph, state, ledger);
    }

    /** Returns the number of corrections so far, of any router with this ledger, that depended on capacity. */
    public long getShortageCount() {
        return ledger.shortageCount;
    }

    /** As {@link #answerRequest(ReserveRow, Credits, LongFunction)}, with the arguments of {@link Credits#resolveCredits}. */
    public LegOffer answerRequest(
            LegRequest request,
            @Nullable List<Reservation> ingressCredits,
            @Nullable List<Reservation> reverseIngressCredits,
            LongFunction<@Nullable Leg> findLeg) {
        return answerRequest(
                ReserveRow.fromRequest(request),
                Credits.resolveCredits(request, ingressCredits, reverseIngressCredits, findLeg),
                findLeg);
    }

    private static InteriorCondition.Load createLoad(ReserveRow row, Credits credits) {
        return new InteriorCondition.Load(
                Integer.toUnsignedLong(row.bandwidthKbps()),
                credits.forward(),
                row.getShape().getBidirectional() ? credits.reverse() : null,
                row.getShape().getKeepsReservations());
    }

    /** Finds the legs of a request. The caller first releases the flow's previous hold. */
    public LegOffer answerRequest(ReserveRow reserve, Credits credits, LongFunction<@Nullable Leg> findLeg) {
        InteriorCondition.Load load = createLoad(reserve, credits);
        LegOffer offer = finder.runWithCredits(load, () -> requestSolver.solveRequest(reserve, findLeg));
        if (offer.answer().getCorrection().getCapacityLimited()) {
            ledger.shortageCount++;
        }
        List<InteriorCondition.Row> rows = requestSolver.copyCorrectionRows();
        if (conditions == null || rows.isEmpty()) {
            return offer;
        }
        List<InteriorCondition.Row> cutRows = new ArrayList<>(rows.size());
        for (InteriorCondition.Row row : rows) {
            cutRows.add(row.omitLatencies());
        }
        LegAnswer.Builder answer = offer.answer().toBuilder();
        answer.getCorrectionBuilder()
                .setBoundsConditionId(addCondition(conditions, load, reserve.rank(), rows))
                .setCutConditionId(addCondition(conditions, load, reserve.rank(), cutRows));
        return new LegOffer(answer.build(), offer.legs(), offer.reverseLegs());
    }

    private long addCondition(
            Condition.Sink sink, InteriorCondition.Load load, int rank, List<InteriorCondition.Row> rows) {
        InteriorCondition condition = new InteriorCondition(finder, state, ledger, load, rank, rows);
        long id = condition.computeId(graph.legHash);
        sink.addCondition(id, condition);
        return id;
    }

    /**
     * Returns the ID of a new condition: that no link which lacks {@code bandwidthKbps} has gained any room, and that
     * {@code version} has its present value.
     */
    public long addFullLinksCondition(long bandwidthKbps, LongSupplier version) {
        long seenVersion = version.getAsLong();
        int[] links = IntStream.range(0, ledger.residualsKbps.length)
                .filter(link -> ledger.getResidualKbps(link) < bandwidthKbps)
                .toArray();
        long[] thresholdsKbps = Arrays.stream(links)
                .mapToLong(link -> ledger.getResidualKbps(link) + 1)
                .toArray();
        Hasher hasher = graph.legHash.newHasher().putLong(seenVersion);
        IntStream.range(0, links.length)
                .forEach(index -> hasher.putInt(links[index]).putLong(thresholdsKbps[index]));
        long id = hasher.hash().asLong();
        Objects.requireNonNull(conditions)
                .addCondition(
                        id,
                        () -> version.getAsLong() == seenVersion
                                && IntStream.range(0, links.length)
                                        .allMatch(
                                                index -> ledger.getResidualKbps(links[index]) < thresholdsKbps[index]));
        return id;
    }

    /** Returns a test, on this router, of a {@code condition} from {@link #answerRequest} of another router for the same graph. */
    public Condition adoptCondition(Condition condition) {
        return ((InteriorCondition) condition).copyFor(finder, state, ledger);
    }

    /** From now on, {@code sink} gets the conditions that requests need. They must not be tested during a search. */
    public void setConditionSink(Condition.Sink sink) {
        conditions = sink;
    }

    /** Runs {@code search}, on any router with this ledger, as if {@code directedLinks} were full. */
    public <T> T searchWithoutLinks(IntSet directedLinks, Supplier<T> search) {
        addToLinks(directedLinks, -CapacityLedger.EXCLUSION_KBPS);
        try {
            return search.get();
        } finally {
            addToLinks(directedLinks, CapacityLedger.EXCLUSION_KBPS);
        }
    }

    /** As {@link #searchWithoutLinks}, with every link full that has no direction in {@code directedLinks}. */
    public <T> T searchWithin(BitSet directedLinks, Supplier<T> search) {
        addToOtherLinks(directedLinks, -CapacityLedger.EXCLUSION_KBPS);
        try {
            return search.get();
        } finally {
            addToOtherLinks(directedLinks, CapacityLedger.EXCLUSION_KBPS);
        }
    }

    private void addToOtherLinks(BitSet directedLinks, long residualKbps) {
        for (int link = 0; link < ledger.residualsKbps.length; link++) {
            if (!directedLinks.get(link) && !directedLinks.get(link ^ 1)) {
                ledger.residualsKbps[link] += residualKbps;
            }
        }
    }

    private void addToLinks(IntSet directedLinks, long residualKbps) {
        for (int link : directedLinks) {
            ledger.residualsKbps[link] += residualKbps;
        }
    }

    /**
     * Routes a flow between two switches of this domain. The caller checks {@code exclude_domains}.
     *
     * @param credits the flow's present reservations, the survivor's included
     * @param survivor a path that is kept if it complies with {@code spec} and has a partner
     */
    public LocalPlacement placeLocalFlow(
            FlowSpec spec, int sourceSwitch, int destinationSwitch, List<Reservation> credits, @Nullable Leg survivor) {
        InteriorCondition.Load load =
                new InteriorCondition.Load(Integer.toUnsignedLong(spec.getBandwidthKbps()), credits, null, true);
        return finder.runWithCredits(load, () -> {
            boolean canKeepSurvivor = survivor != null
                    && survivor.getStartSwitch() == sourceSwitch
                    && survivor.getEndSwitch() == destinationSwitch
                    && isCompliant(survivor, spec, credits);
            return localFlowSolver.placeFlow(spec, sourceSwitch, destinationSwitch, canKeepSurvivor ? survivor : null);
        });
    }

    private boolean isCompliant(Leg leg, FlowSpec spec, List<Reservation> credits) {
        if (leg.hasExitPort() || leg.getLatencyUs() > Latency.clampBound(spec.getMaxLatencyUs()) || !isUsable(leg)) {
            return false;
        }
        long bandwidthKbps = Integer.toUnsignedLong(spec.getBandwidthKbps());
        // A residual is negative while other flows move, which must not evict a leg that has its reservation.
        for (Reservation credit : credits) {
            if (credit.leg().equals(leg) && credit.bandwidthKbps() >= bandwidthKbps) {
                return true;
            }
        }
        for (int link : leg.links) {
            if (ledger.getResidualKbps(link) < bandwidthKbps) {
                return false;
            }
        }
        return true;
    }
}
