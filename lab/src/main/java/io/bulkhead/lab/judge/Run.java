package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;
import static io.bulkhead.lab.judge.Tolerances.GRACE_US;
import static java.util.stream.Collectors.groupingBy;

import io.bulkhead.lab.evidence.Evidence;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.FlowSpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The evidence of a run, indexed for the checks, and their findings.
 *
 * @param flows every ID that the workload or the evidence names
 * @param undetermined findings that a faulty controller may have made unavoidable, or that a search could not settle
 */
record Run(
        FlatNetwork network,
        FaultHistory faults,
        List<FlowHistory> flows,
        long endUs,
        Findings violations,
        Findings undetermined) {
    static Run index(Workload workload, Scenario scenario, Evidence evidence) {
        FlatNetwork network = new FlatNetwork(workload.network());
        Map<String, List<RequestRecord>> requests =
                evidence.requests().stream().collect(groupingBy(RequestRecord::flowId));
        Map<String, List<StateRecord>> states = evidence.states().stream().collect(groupingBy(StateRecord::flowId));
        Map<String, List<PathRecord>> paths = evidence.paths().stream().collect(groupingBy(PathRecord::flowId));
        Map<String, List<PacketRecord>> packets = evidence.packets().stream().collect(groupingBy(PacketRecord::flowId));
        Set<String> ids = new LinkedHashSet<>();
        workload.flows().stream().map(FlowSpec::getId).forEach(ids::add);
        scenario.changes().stream().map(Change::flowId).forEach(ids::add);
        List.of(requests, states, paths, packets).forEach(records -> ids.addAll(records.keySet()));
        List<FlowHistory> flows = List.copyOf(ids).parallelStream()
                .map(id -> FlowHistory.create(
                        network,
                        id,
                        requests.getOrDefault(id, List.of()),
                        states.getOrDefault(id, List.of()),
                        paths.getOrDefault(id, List.of()),
                        packets.getOrDefault(id, List.of())))
                .toList();
        FaultHistory faults = new FaultHistory(network, evidence.events());
        return new Run(network, faults, flows, evidence.endUs(), new Findings(), new Findings());
    }

    /** Returns the flows, and the replies of the bidirectional ones. */
    List<FlowHistory> listDirections() {
        return flows.stream().flatMap(FlowHistory::streamDirections).toList();
    }

    /** Returns the time that a packet takes to cross {@code linkIds}. */
    long computeFlightTimeUs(List<String> linkIds) {
        return linkIds.stream()
                .mapToLong(id -> network.getNetwork().getLink(id).latencyUs())
                .sum();
    }

    /** Returns the start of the final grace period. */
    long getSettledUs() {
        return endUs - GRACE_US;
    }

    /** Returns whether a request, a preemption, or a cut of the flow's paths came too late in the run to be finished. */
    boolean isUnsettled(FlowHistory flow) {
        long settledUs = getSettledUs();
        return flow.findRequestUs(request -> request.sentUs() > settledUs) != Tolerances.NEVER
                || (flow.getFinalTable().startUs() > settledUs && mayBePreempted(flow, endUs))
                || flow.getTableAt(settledUs).getPaths().stream()
                        .anyMatch(
                                path -> faults.isUp(path, settledUs) && faults.findFailureUs(path, settledUs) <= endUs);
    }

    /** Returns whether preemption explains a change of the flow's paths at {@code timeUs}. The client may not see the last ones. */
    boolean mayBePreempted(FlowHistory flow, long timeUs) {
        return flow.getPossibleFlows(timeUs, timeUs).stream().anyMatch(FlowSpec::getPreemptible)
                && (flow.showsPreemption(timeUs)
                        || (timeUs > getSettledUs() && new PreemptionCheck(this).hasUrgentFlow(flow, timeUs)));
    }

    /** Returns where to report that {@code flow} is unfinished at the end. */
    Findings getFindingsAtEnd(FlowHistory flow) {
        boolean lacksController = flow.getPossibleFlows(getSettledUs(), endUs).stream()
                .anyMatch(spec -> faults.lacksController(spec, getSettledUs(), endUs));
        return lacksController ? undetermined : violations;
    }

    /**
     * Returns whether a failure or a compromised domain explains that the path with this ID is broken at {@code timeUs}.
     * It must have come at most one grace period before the tables last held the whole path: a path that has worked for
     * longer since a repair is healthy again.
     */
    boolean isDamaged(FlowHistory flow, String pathId, long timeUs) {
        long limitUs = timeUs + CLOCK_SLACK_US;
        long fromUs = flow.findLastCompleteUs(pathId, timeUs) - GRACE_US;
        for (TableState table : flow.getTables()) {
            for (TracedPath path : table.getPaths()) {
                if (path.id().equals(pathId)
                        && table.startUs() <= limitUs
                        && (faults.findFailureUs(path, Math.max(fromUs, table.startUs() - CLOCK_SLACK_US)) <= limitUs
                                || faults.findCompromiseUs(path, fromUs) <= limitUs)) {
                    return true;
                }
            }
        }
        return false;
    }
}
