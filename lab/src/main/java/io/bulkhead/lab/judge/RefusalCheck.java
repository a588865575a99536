package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.NEVER;
import static java.util.Objects.requireNonNull;

import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.flat.FlatSearch;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A flow stays refused only if a search of the whole network finds no compliant paths in the capacity that is left. */
final class RefusalCheck {
    /** Bounds the judge's time when a broken system refuses very many flows. */
    private static final int TOTAL_SEARCH_BUDGET = 2_000_000;

    private static final int MIN_SEARCH_BUDGET = 10;
    private static final int MAX_SEARCH_BUDGET = 2000;

    /** Bounds the judge's time in a long run, whose intervals then have gaps. */
    private static final int MAX_INTERVAL_COUNT = 1000;

    private record Refusal(FlowHistory history, FlowSpec flow) {}

    private record Verdict(FlowHistory history, FlatSearch.Result counterexample) {}

    private final Run run;
    private final FlatNetwork network;

    /** The flows that name each diversity group in some revision. */
    private final Map<String, List<FlowHistory>> membersByGroup = new HashMap<>();

    RefusalCheck(Run run) {
        this.run = run;
        network = run.network();
        for (FlowHistory flow : run.flows()) {
            flow.getRevisions().stream()
                    .map(revision -> revision.flow().getDiversityGroup())
                    .filter(group -> !group.isEmpty())
                    .forEach(group -> membersByGroup
                            .computeIfAbsent(group, unused -> new ArrayList<>())
                            .add(flow));
        }
    }

    /** Reports the false refusals at time 0, at the end and in between, and returns the flows of those at the end. */
    Set<FlowHistory> check() {
        Set<FlowHistory> reported = report(
                Violation.FALSE_REFUSAL,
                searchCounterexamples(
                        run.flows(), Tolerances.CLOCK_SLACK_US, 0, Tolerances.CLOCK_SLACK_US, TOTAL_SEARCH_BUDGET),
                0);
        List<FlowHistory> settled =
                run.flows().stream().filter(flow -> !run.isUnsettled(flow)).toList();
        Set<FlowHistory> falseAtEnd = report(
                Violation.FALSE_REFUSAL,
                searchCounterexamples(settled, NEVER, run.getSettledUs(), run.endUs(), TOTAL_SEARCH_BUDGET),
                run.endUs());
        reported.addAll(falseAtEnd);
        checkDuringRun(reported);
        checkPreemptions(
                settled.stream().filter(flow -> !falseAtEnd.contains(flow)).toList());
        return falseAtEnd;
    }

    /** Reports the flows that end without a path, and would fit in place of less urgent, preemptible ones. */
    private void checkPreemptions(List<FlowHistory> settled) {
        long fromUs = run.getSettledUs();
        for (int priority = 1; priority <= FlowSpecs.MAX_PRIORITY; priority++) {
            int urgentPriority = priority;
            Predicate<FlowHistory> isPreemptible = flow -> flow.getPossibleFlows(fromUs, run.endUs()).stream()
                    .allMatch(spec -> spec.getPreemptible()
                            && spec.getPriority() < urgentPriority
                            && !run.faults().lacksController(spec, fromUs, run.endUs()));
            List<FlowHistory> refused = settled.stream()
                    .filter(flow ->
                            flow.getFinalTable().active() == null && flow.isRefusedThroughout(fromUs, run.endUs()))
                    .filter(flow -> flow.getPossibleFlows(fromUs, run.endUs()).stream()
                            .allMatch(spec -> spec.getPriority() == urgentPriority && !spec.getPinned()))
                    .toList();
            if (!refused.isEmpty()
                    && run.flows().stream()
                            .anyMatch(flow -> !flow.getRevisions().isEmpty() && isPreemptible.test(flow))) {
                report(
                        Violation.PREEMPTION_MISSED,
                        searchCounterexamples(
                                refused,
                                NEVER,
                                fromUs,
                                run.endUs(),
                                TOTAL_SEARCH_BUDGET / FlowSpecs.MAX_PRIORITY,
                                isPreemptible),
                        run.endUs());
            }
        }
    }

    /** Examines consecutive grace periods. The searches share one budget, and one that exhausts its part is no finding. */
    private void checkDuringRun(Set<FlowHistory> reported) {
        long stepUs = Math.max(Tolerances.GRACE_US, run.endUs() / MAX_INTERVAL_COUNT);
        for (long endUs = stepUs; endUs < run.endUs(); endUs += stepUs) {
            long toUs = endUs;
            long fromUs = toUs - Tolerances.GRACE_US;
            List<FlowHistory> refused = run.flows().parallelStream()
                    .filter(flow -> !reported.contains(flow) && flow.isRefusedThroughout(fromUs, toUs))
                    .toList();
            List<Verdict> falseRefusals =
                    searchCounterexamples(
                                    refused, toUs, fromUs, toUs, (int) (TOTAL_SEARCH_BUDGET * stepUs / run.endUs()))
                            .stream()
                            .filter(verdict -> !verdict.counterexample().paths().isEmpty())
                            .toList();
            reported.addAll(report(Violation.FALSE_REFUSAL_DURING_RUN, falseRefusals, toUs));
        }
    }

    private Set<FlowHistory> report(Violation kind, List<Verdict> verdicts, long timeUs) {
        Set<FlowHistory> falselyRefused = new HashSet<>();
        for (Verdict verdict : verdicts) {
            List<int[]> paths = verdict.counterexample().paths();
            if (!paths.isEmpty()) {
                falselyRefused.add(verdict.history());
                String links = paths.stream().map(network::getLinkIds).toList().toString();
                run.violations().add(kind, verdict.history(), timeUs, "it fits on " + links);
            } else if (!verdict.counterexample().isConclusive()) {
                run.undetermined().add(kind, verdict.history(), timeUs, "the search budget ran out");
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
        for (Verdict verdict :
                searchCounterexamples(flows, timeUs, timeUs - Tolerances.GRACE_US / 2, timeUs, TOTAL_SEARCH_BUDGET)) {
            if (verdict.counterexample().paths().isEmpty()) {
                justified.add(verdict.history());
            }
        }
        return justified;
    }

    /** Searches, for the flows that are refused at {@code stateUs}, what was available throughout the range. */
    private List<Verdict> searchCounterexamples(
            List<FlowHistory> flows, long stateUs, long fromUs, long toUs, int totalBudget) {
        return searchCounterexamples(flows, stateUs, fromUs, toUs, totalBudget, flow -> false);
    }

    /** The reservations of the directions that satisfy {@code isFree} count as free. */
    private List<Verdict> searchCounterexamples(
            List<FlowHistory> flows,
            long stateUs,
            long fromUs,
            long toUs,
            int totalBudget,
            Predicate<FlowHistory> isFree) {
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
        long[] freeKbps = computeFreeCapacity(fromUs, toUs, isFree);
        int budget = Math.max(MIN_SEARCH_BUDGET, Math.min(totalBudget / refusals.size(), MAX_SEARCH_BUDGET));
        return FlatSearch.mapInParallel(network, refusals, Refusal::flow, (refusal, search) -> {
            FlowSpec flow = refusal.flow();
            int source = network.getEndpointSwitch(flow.getSource());
            FlowHistory history = refusal.history();
            if (run.faults().lacksController(flow, fromUs, toUs)
                    || run.faults().getSwitchDown(source).overlaps(fromUs, toUs)) {
                return new Verdict(history, new FlatSearch.Result(List.of(), true));
            }
            IntPredicate isUsable = createCapacityTest(history, flow, freeKbps, fromUs, toUs);
            FlowHistory reverse = history.getReverse();
            if (flow.getBidirectional() && reverse != null) {
                IntPredicate hasReverseCapacity = createCapacityTest(reverse, flow, freeKbps, fromUs, toUs);
                isUsable = isUsable.and(arc -> hasReverseCapacity.test(arc ^ 1));
            }
            if (!flow.getDiversityGroup().isEmpty()) {
                isUsable = isUsable.and(createGroupTest(history, flow, fromUs, toUs));
            }
            if (flow.getPinned()) {
                RequestRecord request =
                        requireNonNull(history.findRequest(requireNonNull(history.findStateAt(stateUs))));
                isUsable = isUsable.and(createPinTest(history, flow, isUsable, request.sentUs(), toUs));
            }
            return new Verdict(history, search.findPaths(flow, isUsable, budget));
        });
    }

    /** Tests whether a pinned flow may take an arc. Once its revision has had paths, it returns only to its last full set of them. */
    private static IntPredicate createPinTest(
            FlowHistory history, FlowSpec flow, IntPredicate isUsable, long requestUs, long timeUs) {
        List<TracedPath> paths = List.of();
        for (TableState table : history.getTables()) {
            if (table.overlaps(requestUs, timeUs) && table.getPaths().size() >= paths.size()) {
                paths = table.getPaths();
            }
        }
        IntSet arcs = new IntOpenHashSet();
        paths.forEach(path -> arcs.addAll(IntList.of(path.arcs())));
        boolean lacksPartner = flow.getDiversityCount() > 0
                && paths.size() == 1
                && arcs.intStream().allMatch(isUsable);
        return arc -> lacksPartner || arcs.isEmpty() || arcs.contains(arc);
    }

    /** Tests whether an arc has room for {@code flow}, which may use the reservations of {@code direction}. */
    private static IntPredicate createCapacityTest(
            FlowHistory direction, FlowSpec flow, long[] freeKbps, long fromUs, long toUs) {
        IntSet ownArcs = getReservedArcs(direction, fromUs, toUs);
        long ownKbps = getGreatestBandwidthKbps(direction, fromUs, toUs);
        return arc -> freeKbps[arc] >= flow.getBandwidthKbps()
                || (ownArcs.contains(arc) && freeKbps[arc] + ownKbps >= flow.getBandwidthKbps());
    }

    /** Tests whether an arc avoids the links, SRLGs and switches of the other members of the flow's group. */
    private IntPredicate createGroupTest(FlowHistory history, FlowSpec flow, long fromUs, long toUs) {
        IntSet risks = new IntOpenHashSet();
        IntSet switches = new IntOpenHashSet();
        for (FlowHistory member : membersByGroup.getOrDefault(flow.getDiversityGroup(), List.of())) {
            if (!member.equals(history)
                    && member.getPossibleFlows(fromUs, toUs).stream()
                            .anyMatch(other -> other.getDiversityGroup().equals(flow.getDiversityGroup()))) {
                getReservedArcs(member, fromUs, toUs).forEach(arc -> {
                    risks.addAll(getLinkRisks(arc));
                    switches.addAll(IntList.of(network.getTail(arc), network.getHead(arc)));
                });
            }
        }
        switches.remove(network.getEndpointSwitch(flow.getDestination()));
        return arc -> !switches.contains(network.getHead(arc))
                && getLinkRisks(arc).intStream().noneMatch(risks::contains);
    }

    private IntList getLinkRisks(int arc) {
        return network.getRisks(new int[] {arc}, List.of(Diversity.SRLG));
    }

    /** An arc that was down, or that leads into an impaired domain, has a hugely negative capacity. */
    private long[] computeFreeCapacity(long fromUs, long toUs, Predicate<FlowHistory> isFree) {
        long[] freeKbps = new long[network.getArcCount()];
        for (int arc = 0; arc < freeKbps.length; arc++) {
            boolean isUnusable = run.faults().getLinkDown(arc).overlaps(fromUs, toUs)
                    || run.faults().isImpaired(network.getDomain(network.getHead(arc)), fromUs, toUs);
            freeKbps[arc] = isUnusable ? Long.MIN_VALUE / 2 : network.getCapacityKbps(arc);
        }
        AtomicLongArray reservedKbps = new AtomicLongArray(freeKbps.length);
        run.listDirections().parallelStream().filter(isFree.negate()).forEach(flow -> {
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
