package io.bulkhead.routing;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes flows whose paths stay inside one domain. */
final class LocalFlowSolver {
    /** A branch takes three searches of a few microseconds, so one flow blocks its domain for milliseconds at most. */
    private static final int MAX_BRANCH_COUNT = 1000;

    private final InteriorGraph graph;
    private final InteriorState state;
    private final InteriorPathFinder finder;
    private final InteriorRisks risks;

    LocalFlowSolver(InteriorGraph graph, InteriorState state, InteriorPathFinder finder, InteriorRisks risks) {
        this.graph = graph;
        this.state = state;
        this.finder = finder;
        this.risks = risks;
    }

    /** {@code survivor} is compliant by itself. */
    LocalPlacement placeFlow(FlowSpec spec, int source, int destination, @Nullable Leg survivor) {
        DiversityRules rules = DiversityRules.of(spec);
        finder.startFlow(Integer.toUnsignedLong(spec.getBandwidthKbps()));
        risks.startFlow(rules.node(), rules.srlg(), source, destination);
        int boundUs = Latency.clampBound(spec.getMaxLatencyUs());
        int[] switches = {source, destination};
        InteriorSide side = new InteriorSide(switches, boundUs, boundUs, RiskList.EMPTY);
        boolean needsPair = spec.getDiversityCount() > 0 && source != destination;
        boolean truncated = false;
        if (needsPair && survivor != null) {
            RiskList survivorRisks = risks.addLegRisks(RiskList.EMPTY, survivor);
            List<Leg> partner =
                    createLegs(runSearch(List.of(new InteriorSide(switches, boundUs, boundUs, survivorRisks))));
            if (!partner.isEmpty()) {
                return new LocalPlacement(List.of(survivor, partner.get(0)), null);
            }
        }
        if (needsPair) {
            LegSearch search = runSearch(List.of(side, side));
            if (search.isWithinTargets()) {
                return new LocalPlacement(createLegs(search), null);
            }
            truncated = search.isTruncated();
        }
        List<Leg> single = survivor != null ? List.of(survivor) : createLegs(runSearch(List.of(side)));
        if (!needsPair && !single.isEmpty()) {
            return new LocalPlacement(single, null);
        }
        int leastLatencyUs = state.getDistancesUs(destination)[source];
        return new LocalPlacement(single, explainRefusal(spec, leastLatencyUs, !single.isEmpty(), truncated));
    }

    private Refusal explainRefusal(FlowSpec spec, int leastLatencyUs, boolean hasSinglePath, boolean truncated) {
        if (truncated) {
            return Refusals.createRefusal(
                    RefusalReason.SEARCH_LIMIT, "no diverse pair was found in " + MAX_BRANCH_COUNT + " branches");
        }
        return hasSinglePath
                ? Refusals.explainNoDiversePath(spec, leastLatencyUs, finder.isCapacityLimited())
                : Refusals.explainNoSinglePath(spec, leastLatencyUs);
    }

    private LegSearch runSearch(List<InteriorSide> sides) {
        LegSearch search = new LegSearch(graph, finder, risks, sides);
        search.run(MAX_BRANCH_COUNT, MAX_BRANCH_COUNT, true);
        return search;
    }

    private List<Leg> createLegs(LegSearch search) {
        return search.getBestPaths().stream()
                .map(paths -> graph.createLeg(paths.side().getStartSwitch(0), paths.legLinks()[0], Leg.NO_EXIT_PORT))
                .sorted(Comparator.comparingInt(Leg::getLatencyUs))
                .toList();
    }
}
