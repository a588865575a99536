package io.bulkhead.controller.parent.preemption;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.allocation.Cut;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.allocation.Demand;
import io.bulkhead.controller.parent.inspection.InspectedPart;
import io.bulkhead.controller.parent.operations.PathPart;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.DisjointLegs;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One attempt to place a refused flow on the reservations of less urgent, preemptible ones. It negotiates under a key of
 * its own with those reservations as credits, and keeps its holds until the flow itself can take them.
 */
final class Trial extends Demand {
    enum Phase {
        NEGOTIATING,
        /** Has its holds, and awaits the links that they overbook. */
        SELECTING,
        /** Awaits the release of its victims' reservations. */
        DRAINING,
        /** Has released its holds. Its victims wait for the flow's update. */
        INSTALLING,
        ENDED
    }

    final long key;
    final Flow flow;
    final long revision;

    final TrialBudget.Account account;

    final List<Path> victims = new ArrayList<>();
    final Set<Path> creditedPaths = new LinkedHashSet<>();

    Phase phase = Phase.NEGOTIATING;
    long phaseStartNs;
    boolean isInspecting;
    long nextInspectionNs = Long.MIN_VALUE;

    /** None of its links is overbooked any more. */
    boolean hasRoom;

    /** It has lost a hold, or its candidates free too little. */
    boolean hasFailed;

    BitSet handedOverDomains = new BitSet(0);

    /** The transit domains that the search avoids while it finds paths without them. */
    BitSet lastResorts;

    /** The directed boundary links that it has reserved. */
    int[] reservedLinks = new int[0];

    List<InspectedPart> heldParts = List.of();

    /** The capacity that its last search lacked, with all credits. */
    Cut cut = Cut.NONE;

    /** Its search was complete, so only a lapse of {@link #cut} or another topology can place the flow. */
    boolean isConclusive;

    /** A less urgent path at a full element could not yield at that time. */
    boolean hasSkippedCandidate;

    private final FlowSpec spec;

    /** What its searches have found full. */
    final ElementSet fullElements = new ElementSet();

    /** Most trials are futile, which all credits together show in one search. Only a success is repeated by priority. */
    private boolean creditsAllPriorities = true;

    /** Otherwise, only flows up to this priority are credited. */
    private int maxPriority;

    Trial(long key, Flow flow, TrialBudget.Account account, int rank, BitSet lastResorts, long nowNs) {
        super(
                key,
                flow.getReverse() == null ? 0 : key + 1,
                flow.getSpec().getBandwidthKbps(),
                rank,
                flow.source.getDomain(),
                flow.destination.getDomain());
        this.key = key;
        this.flow = flow;
        this.account = account;
        this.lastResorts = lastResorts;
        spec = flow.getSpec();
        revision = flow.getRevision();
        phaseStartNs = nowNs;
    }

    int getBandwidthKbps() {
        return spec.getBandwidthKbps();
    }

    void enterPhase(Phase next, long nowNs) {
        phase = next;
        phaseStartNs = nowNs;
    }

    /** Returns whether the flow still has this request, and no path. */
    boolean isCurrent() {
        return flow.getRevision() == revision && Preemptor.lacksPaths(flow);
    }

    /** A flow that has lost its paths gets one. Its standby displaces nothing. */
    Negotiation createNegotiation(BitSet excludedDomains) {
        BitSet avoidedDomains = (BitSet) excludedDomains.clone();
        avoidedDomains.or(lastResorts);
        List<GroupPath> credits = creditedPaths.stream()
                .map(path -> new GroupPath(
                        path.direction.source.getDomain(), path.direction.source.getNumber(), path.getRecord()))
                .toList();
        Negotiation negotiation = new Negotiation(
                spec,
                new Negotiation.Options(List.of(), null, flow.isDisconnected(), avoidedDomains, new BitSet(), false),
                new RelatedPaths(List.of(), FlowRules.getRelatedPaths(flow).groupPaths(), credits));
        negotiation.requestConditions();
        return negotiation;
    }

    /**
     * Credits more of {@code candidates} after a failed search, or returns false if none is left. They are those at the
     * elements that were full.
     */
    boolean extendCredits(
            CapacityDeficit shortage, BoundaryTopology topology, Function<Predicate<Path>, List<Path>> listCandidates) {
        if (!fullElements.addShortage(shortage, topology) && creditsAllPriorities) {
            return false;
        }
        List<Path> added =
                listCandidates.apply(path -> fullElements.isCrossedBy(path) && !creditedPaths.contains(path));
        creditPaths(added);
        return !added.isEmpty();
    }

    private void creditPaths(List<Path> added) {
        maxPriority = Math.max(
                maxPriority,
                added.stream().mapToInt(path -> path.flow.getPriority()).min().orElse(0));
        added.stream()
                .filter(path -> creditsAllPriorities || path.flow.getPriority() <= maxPriority)
                .forEach(creditedPaths::add);
    }

    /** After a search has succeeded, keeps only the credits of the lowest priority. Returns whether that has removed any. */
    boolean narrowCredits() {
        if (!creditsAllPriorities) {
            return false;
        }
        creditsAllPriorities = false;
        List<Path> paths = List.copyOf(creditedPaths);
        creditedPaths.clear();
        maxPriority = 0;
        creditPaths(paths);
        return creditedPaths.size() < paths.size();
    }

    /** Admits the last resorts, and starts from no credits; or returns false if they are admitted. */
    boolean admitLastResorts() {
        if (lastResorts.isEmpty()) {
            return false;
        }
        lastResorts = new BitSet();
        fullElements.clear();
        creditedPaths.clear();
        maxPriority = 0;
        return true;
    }

    void setPaths(Step.Agreed agreed) {
        heldParts = Stream.concat(
                        agreed.newPaths().stream().map(path -> toPart(path, flow.source.getNumber())),
                        agreed.reversePaths().stream().map(path -> toPart(path, flow.destination.getNumber())))
                .toList();
        reservedLinks = heldParts.stream()
                .flatMap(part -> part.part().record().getRoute().getLinksList().stream())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    static InspectedPart toPart(PathRecord path, int sourceEndpoint) {
        return new InspectedPart(
                new PathPart(path, sourceEndpoint, false), List.of(), DisjointLegs.getDefaultInstance());
    }

    @Override
    protected void configureReserve(Reserve.Builder reserve) {}

    @Override
    protected long getCreditKbps(int directedLink, boolean isReverse) {
        return creditedPaths.stream()
                .filter(path -> path.route != null && path.route.usesLink(directedLink))
                .mapToLong(path -> path.bandwidthKbps)
                .sum();
    }
}
