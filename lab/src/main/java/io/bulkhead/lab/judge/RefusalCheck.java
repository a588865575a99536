package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.flat.FlatSearch;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/** A flow stays refused only if a search of the whole network finds no compliant paths in the capacity that is left. */
final class RefusalCheck {
    /** Bounds the judge's time when a broken system refuses very many flows. */
    private static final int TOTAL_SEARCH_BUDGET = 2_000_000;

    private static final int MIN_SEARCH_BUDGET = 10;
    private static final int MAX_SEARCH_BUDGET = 2000;

    private record Refusal(FlowHistory history, FlowSpec flow) {}

    private record Verdict(FlowHistory history, FlatSearch.Result witness) {}

    private final Run run;
    private final FlatNetwork network;

    RefusalCheck(Run run) {
        this.run = run;
        network = run.network();
    }

    /** Reports the false refusals at time 0 and at the end, and returns the flows of the latter. */
    Set<FlowHistory> check() {
        report(searchWitnesses(run.flows(), Tolerances.CLOCK_SLACK_US, 0, Tolerances.CLOCK_SLACK_US), 0);
        List<FlowHistory> settled =
                run.flows().stream().filter(flow -> !run.isUnsettled(flow)).toList();
        return report(searchWitnesses(settled, NEVER, run.getSettledUs(), run.endUs()), run.endUs());
    }

    private Set<FlowHistory> report(List<Verdict> verdicts, long timeUs) {
        Set<FlowHistory> falselyRefused = new HashSet<>();
        for (Verdict verdict : verdicts) {
            List<int[]> paths = verdict.witness().paths();
            if (!paths.isEmpty()) {
                falselyRefused.add(verdict.history());
                String links = paths.stream().map(network::getLinkIds).toList().toString();
                run.violations().add(Violation.FALSE_REFUSAL, verdict.history(), timeUs, "it fits on " + links);
            } else if (!verdict.witness().isConclusive()) {
                run.undetermined().add(Violation.FALSE_REFUSAL, verdict.history(), timeUs, "the search budget ran out");
            }
        }
        return falselyRefused;
    }

    /**
     * Returns those of {@code flows} that are refused at {@code timeUs}, and for which no paths are found then.
     * Capacity counts as free after half a grace period: a whole one would reach back to the cut, and so count every flow's old and
     * new paths together.
     */
    Set<FlowHistory> findJustifiedRefusals(List<FlowHistory> flows, long timeUs) {
        Set<FlowHistory> justified = new HashSet<>();
        for (Verdict verdict : searchWitnesses(flows, timeUs, timeUs - Tolerances.GRACE_US / 2, timeUs)) {
            if (verdict.witness().paths().isEmpty()) {
                justified.add(verdict.history());
            }
        }
        return justified;
    }

    /** Searches, for the flows that are refused at {@code stateUs}, what was available throughout the range. */
    private List<Verdict> searchWitnesses(List<FlowHistory> flows, long stateUs, long fromUs, long toUs) {
        List<Refusal> refusals = new ArrayList<>();
        for (FlowHistory history : flows) {
            FlowSpec flow = history.findFlowInState(stateUs, FlowState.REFUSED);
            if (flow != null) {
                refusals.add(new Refusal(history, flow));
            }
        }
        if (refusals.isEmpty()) {
            return List.of();
        }
        long[] freeKbps = computeFreeCapacity(fromUs, toUs);
        int budget = Math.max(MIN_SEARCH_BUDGET, Math.min(TOTAL_SEARCH_BUDGET / refusals.size(), MAX_SEARCH_BUDGET));
        return FlatSearch.mapInParallel(network, refusals, Refusal::flow, (refusal, search) -> {
            FlowSpec flow = refusal.flow();
            int source = network.getEndpointSwitch(flow.getSource());
            if (run.faults().lacksController(flow, fromUs, toUs)
                    || run.faults().getSwitchDown(source).overlaps(fromUs, toUs)) {
                return new Verdict(refusal.history(), new FlatSearch.Result(List.of(), true));
            }
            IntSet ownArcs = getReservedArcs(refusal.history(), fromUs, toUs);
            long ownKbps = getGreatestBandwidthKbps(refusal.history(), fromUs, toUs);
            return new Verdict(
                    refusal.history(),
                    search.findPaths(
                            flow,
                            arc -> freeKbps[arc] >= flow.getBandwidthKbps()
                                    || (ownArcs.contains(arc) && freeKbps[arc] + ownKbps >= flow.getBandwidthKbps()),
                            budget));
        });
    }

    /** An arc that was down, or that leads into an impaired domain, has a hugely negative capacity. */
    private long[] computeFreeCapacity(long fromUs, long toUs) {
        long[] freeKbps = new long[network.getArcCount()];
        for (int arc = 0; arc < freeKbps.length; arc++) {
            boolean isUnusable = run.faults().getLinkDown(arc).overlaps(fromUs, toUs)
                    || run.faults().isImpaired(network.getDomain(network.getHead(arc)), fromUs, toUs);
            freeKbps[arc] = isUnusable ? Long.MIN_VALUE / 2 : network.getCapacityKbps(arc);
        }
        AtomicLongArray reservedKbps = new AtomicLongArray(freeKbps.length);
        run.flows().parallelStream().forEach(flow -> {
            long bandwidthKbps = getGreatestBandwidthKbps(flow, fromUs, toUs);
            getReservedArcs(flow, fromUs, toUs).forEach(arc -> reservedKbps.addAndGet(arc, bandwidthKbps));
        });
        Arrays.setAll(freeKbps, arc -> freeKbps[arc] - reservedKbps.get(arc));
        return freeKbps;
    }

    private static IntSet getReservedArcs(FlowHistory flow, long fromUs, long toUs) {
        IntSet arcs = new IntOpenHashSet();
        for (TableState table : flow.getTables()) {
            if (table.overlaps(fromUs, toUs)) {
                table.getPaths().forEach(path -> arcs.addAll(IntList.of(path.arcs())));
            }
        }
        return arcs;
    }

    private static long getGreatestBandwidthKbps(FlowHistory flow, long fromUs, long toUs) {
        return flow.getPossibleFlows(fromUs, toUs).stream()
                .mapToLong(FlowSpec::getBandwidthKbps)
                .max()
                .orElse(0);
    }
}
