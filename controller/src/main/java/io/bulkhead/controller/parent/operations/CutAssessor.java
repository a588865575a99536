package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Scope;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.DomainCosts;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Negotiation;
import io.bulkhead.routing.RelatedPaths;
import io.bulkhead.routing.Step;
import io.bulkhead.routing.TopologyView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Predicts what one cut would do to its flows. It searches the costs that the domains would advertise, which are lower
 * bounds, and shares out the boundary capacity in the planner's order. It asks no domain for legs.
 */
final class CutAssessor {
    /** Keeps a worker free for real failures: one task of this size is queued at a time. */
    private static final int FLOWS_PER_TASK = 256;

    private record AffectedFlow(
            long key, FlowSpec spec, List<PathRecord> survivors, RelatedPaths relatedPaths, boolean hasCutEndpoint) {}

    private final Environment environment;
    private final Selection cut;
    private final List<AffectedFlow> affectedFlows = new ArrayList<>();
    private final Int2ObjectMap<DomainCosts> costsByDomain = new Int2ObjectOpenHashMap<>();
    private final LongSet strandedLocalFlows = new LongOpenHashSet();
    private final LongSet degradedLocalFlows = new LongOpenHashSet();
    private final CutAssessment.Builder assessment = CutAssessment.newBuilder();
    private final BitSet avoidedDomains;
    private final TopologyView view;
    private final long[] residualsKbps;

    /** @throws InvalidClaimException if the costs of a footprint are invalid */
    CutAssessor(
            Environment environment,
            BoundaryTopology topology,
            AbstractNetwork network,
            BoundaryLedger ledger,
            BitSet avoidedDomains,
            Scope scope)
            throws InvalidClaimException {
        this.environment = environment;
        cut = new Selection(topology);
        cut.addScope(scope);
        for (Footprint footprint : scope.getFootprintsList()) {
            DomainEntry domain = topology.findDomain(footprint.getDomain());
            if (domain != null && footprint.hasCosts()) {
                costsByDomain.put(
                        domain.getNumber(), DomainCosts.parse(topology, domain.getNumber(), footprint.getCosts()));
                strandedLocalFlows.addAll(footprint.getStrandedFlowsList());
                degradedLocalFlows.addAll(footprint.getDegradedFlowsList());
            }
        }
        this.avoidedDomains = (BitSet) avoidedDomains.clone();
        this.avoidedDomains.or(cut.domains);
        view = network.createView(cut.links, costsByDomain);
        residualsKbps = ledger.copyResidualsKbps();
    }

    void assessFlows(RouteTable routes, Children children, Consumer<CutAssessment> onResult) {
        for (Flow flow : cut.findFlows(routes, children)) {
            boolean hasCutEndpoint = cut.hasEndpointOf(flow);
            List<Path> survivors = hasCutEndpoint ? List.of() : cut.listAvoidingPaths(flow);
            if (!flow.isDeleteRequested() && survivors.size() < flow.getPaths().size()) {
                for (Path path : flow.getPaths()) {
                    if (path.route != null && !survivors.contains(path)) {
                        changeResiduals(
                                flow.getSpec(),
                                path.route.links,
                                path.getRecord().getBandwidthKbps());
                    }
                }
                List<PathRecord> records =
                        survivors.stream().map(path -> path.getRecord()).toList();
                affectedFlows.add(new AffectedFlow(
                        flow.key, flow.getSpec(), records, FlowRules.getRelatedPaths(flow), hasCutEndpoint));
            }
        }
        affectedFlows.sort(
                Comparator.comparingInt((AffectedFlow flow) -> flow.survivors().size())
                        .thenComparingInt(flow -> -flow.spec().getPriority()));
        assessFrom(0, onResult);
    }

    private void changeResiduals(FlowSpec spec, int[] directedLinks, long changeKbps) {
        for (int link : directedLinks) {
            residualsKbps[link] += changeKbps;
            if (spec.getBidirectional()) {
                residualsKbps[link ^ 1] += changeKbps;
            }
        }
    }

    private void assessFrom(int startIndex, Consumer<CutAssessment> onResult) {
        if (startIndex == affectedFlows.size()) {
            onResult.accept(assessment.build());
            return;
        }
        int endIndex = Math.min(affectedFlows.size(), startIndex + FLOWS_PER_TASK);
        environment.runOnWorker(
                () -> affectedFlows.subList(startIndex, endIndex).forEach(this::classifyFlow),
                () -> assessFrom(endIndex, onResult));
    }

    private void classifyFlow(AffectedFlow flow) {
        boolean isRoutable =
                !flow.hasCutEndpoint() && !flow.spec().getPinned() && !strandedLocalFlows.contains(flow.key());
        if (isRoutable && !degradedLocalFlows.contains(flow.key()) && reserveCandidate(flow, false)) {
            assessment.addReroutedFlows(flow.spec().getId());
        } else if (!flow.survivors().isEmpty() || (isRoutable && reserveCandidate(flow, true))) {
            assessment.addDegradedFlows(flow.spec().getId());
        } else {
            assessment.addStrandedFlows(flow.spec().getId());
        }
    }

    /** Takes the boundary capacity of the flow's first candidate, and returns whether it has one. */
    private boolean reserveCandidate(AffectedFlow flow, boolean isSinglePath) {
        PathRecord survivor =
                flow.survivors().isEmpty() ? null : flow.survivors().get(0);
        Negotiation.Options options =
                new Negotiation.Options(flow.survivors(), survivor, isSinglePath, avoidedDomains, new BitSet());
        if (new Negotiation(flow.spec(), options, flow.relatedPaths()).advance(view, residualsKbps)
                instanceof Step.Ask ask) {
            changeResiduals(flow.spec(), ask.directedLinks(), -flow.spec().getBandwidthKbps());
            return true;
        }
        return false;
    }
}
