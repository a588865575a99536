package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.GRACE_US;
import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.match.PacketMatches;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures how long the flows that one cut affects take to forward again, and to be compliant again, and checks the latter. */
final class CutMeasurement {
    private record Recovery(
            FlowHistory flow,
            long rerouteUs,
            long outageUs,
            boolean isRefused,
            boolean lostActive,
            boolean keptStandby) {}

    private final Run run;
    private final long cutUs;
    private final Set<FlowHistory> falselyRefused;
    private final ComplianceCheck compliance;

    /** When a repair or a group's return may have made paths possible that were not before. */
    private final long[] reliefTimesUs;

    CutMeasurement(Run run, long cutUs, Set<FlowHistory> falselyRefused) {
        this.run = run;
        this.cutUs = cutUs;
        this.falselyRefused = falselyRefused;
        compliance = new ComplianceCheck(run);
        reliefTimesUs = Stream.of(Action.Repair.class, Action.Restore.class, Action.Recover.class)
                .flatMapToLong(run.faults()::streamTimesUs)
                .filter(timeUs -> timeUs > cutUs)
                .sorted()
                .toArray();
    }

    Measures.Cut measure() {
        List<FlowHistory> affected = run.flows().parallelStream()
                .filter(flow -> flow.getTableAt(cutUs).getPaths().stream().anyMatch(this::isHit))
                .toList();
        // A refusal that rightly lasts until the end needs no second search.
        List<FlowHistory> unproven = affected.stream()
                .filter(flow -> !flow.hasStateAt(NEVER, FlowState.REFUSED) || falselyRefused.contains(flow))
                .toList();
        Set<FlowHistory> justified = new RefusalCheck(run).findJustifiedRefusals(unproven, cutUs + GRACE_US);
        List<Recovery> recoveries = affected.parallelStream()
                .map(flow -> measureFlow(flow, justified.contains(flow)))
                .toList();
        checkRerouteBound(recoveries);
        List<Recovery> interrupted =
                recoveries.stream().filter(Recovery::lostActive).toList();
        return new Measures.Cut(
                cutUs,
                recoveries.stream().filter(Recovery::isRefused).count(),
                new Durations(recoveries.stream().mapToLong(Recovery::rerouteUs)),
                new Durations(
                        interrupted.stream().filter(flow -> !flow.isRefused()).mapToLong(Recovery::outageUs)),
                new Durations(interrupted.stream().filter(Recovery::keptStandby).mapToLong(Recovery::outageUs)),
                domainId -> new Durations(recoveries.stream()
                        .filter(recovery -> !entersDomain(recovery.flow(), domainId))
                        .mapToLong(Recovery::rerouteUs)));
    }

    /** Nothing is promised to a flow that starts or ends in a compromised domain. */
    private void checkRerouteBound(List<Recovery> recoveries) {
        Durations reroute = new Durations(recoveries.stream()
                .filter(recovery -> recovery.flow().getPossibleFlows(cutUs, cutUs).stream()
                        .noneMatch(spec -> run.faults().hasCompromisedEndpoint(spec, cutUs, cutUs + GRACE_US)))
                .mapToLong(Recovery::rerouteUs));
        if (cutUs <= run.getSettledUs() && reroute.getCount() > 0 && reroute.getPercentileUs(99) > GRACE_US) {
            run.violations()
                    .add(
                            Violation.SLOW_REROUTE,
                            "cut at " + Durations.format(cutUs) + ": " + reroute.format() + "; the bound on p99 is "
                                    + Durations.format(GRACE_US));
        }
    }

    private boolean entersDomain(FlowHistory flow, String domainId) {
        int domain = run.network().getNetwork().getDomainIndex(domainId);
        return flow.getTables().stream()
                .flatMap(table -> table.getPaths().stream())
                .anyMatch(path -> path != null && path.entersDomain(run.network(), domain));
    }

    private Recovery measureFlow(FlowHistory flow, boolean isRefusalJustified) {
        long deletedUs = flow.findRequestUs(request ->
                request.flow() == null && (request.sentUs() >= cutUs || flow.findInstallationUs(request) > cutUs));
        long compliantUs = Math.min(
                deletedUs,
                findFirstUs(
                        flow,
                        timeUs -> flow.getPossibleFlows(timeUs, timeUs).stream()
                                .anyMatch(spec -> isCompliant(flow, spec, timeUs))));
        long forwardingUs = Math.min(
                deletedUs,
                findFirstUs(flow, timeUs -> isWorking(flow.getTableAt(timeUs).active(), timeUs)));
        long refusedUs = findRefusalUs(flow, isRefusalJustified);
        TableState before = flow.getTableAt(cutUs);
        return new Recovery(
                flow,
                Durations.between(cutUs, Math.min(compliantUs, refusedUs)),
                Durations.between(cutUs, forwardingUs),
                refusedUs < compliantUs,
                isHit(before.active()),
                isWorking(before.standby(), cutUs));
    }

    private boolean isCompliant(FlowHistory flow, FlowSpec spec, long timeUs) {
        FlowHistory reverse = flow.getReverse();
        return compliance.findDefect(spec, flow.getTableAt(timeUs), timeUs).isEmpty()
                && (reverse == null
                        || !spec.getBidirectional()
                        || compliance
                                .findDefect(PacketMatches.reverseSpec(spec), reverse.getTableAt(timeUs), timeUs)
                                .isEmpty());
    }

    /**
     * Returns the start of the first refusal that counts: one that lasts until the end without being false, or until
     * circumstances change, or that is justified one grace period after the cut.
     */
    private long findRefusalUs(FlowHistory flow, boolean isJustified) {
        for (StateRecord state : flow.getStates()) {
            if (state.state() != FlowState.REFUSED) {
                continue;
            }
            long startUs = state.timeUs();
            long endUs = flow.findStateUs(later -> later.timeUs() > startUs && later.state() != FlowState.REFUSED);
            long changeUs = LongStream.concat(
                            LongStream.of(reliefTimesUs),
                            flow.getRequests().stream().mapToLong(request -> request.sentUs()))
                    .filter(timeUs -> timeUs > Math.max(startUs, cutUs))
                    .min()
                    .orElse(NEVER);
            boolean lasts = endUs == NEVER ? changeUs < NEVER || !falselyRefused.contains(flow) : changeUs <= endUs;
            if (lasts || (isJustified && startUs <= cutUs + GRACE_US && endUs > cutUs + GRACE_US)) {
                return startUs;
            }
        }
        return NEVER;
    }

    /** Tests the instants from the cut on at which the flow's tables change or a link returns. */
    private long findFirstUs(FlowHistory flow, LongPredicate condition) {
        return LongStream.concat(
                        LongStream.of(reliefTimesUs),
                        flow.streamDirections()
                                .flatMap(direction -> direction.getTables().stream())
                                .mapToLong(table -> Math.max(table.startUs(), cutUs)))
                .sorted()
                .distinct()
                .filter(condition)
                .findFirst()
                .orElse(NEVER);
    }

    private boolean isHit(@Nullable TracedPath path) {
        return path != null
                && (run.faults().getSwitchDown(path.source()).startsAt(cutUs)
                        || IntStream.of(path.arcs())
                                .anyMatch(arc -> run.faults().getLinkDown(arc).startsAt(cutUs)));
    }

    private boolean isWorking(@Nullable TracedPath path, long timeUs) {
        return path != null && path.isComplete() && run.faults().isUp(path, timeUs);
    }
}
