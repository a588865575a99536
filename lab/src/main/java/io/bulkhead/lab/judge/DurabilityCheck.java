package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;
import static io.bulkhead.lab.judge.Tolerances.GRACE_US;
import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The workload was sent as written, and every acknowledged request was carried out or explicitly refused. */
final class DurabilityCheck {
    /** Stands for the time of the initial load. */
    private static final long INITIAL_MS = -1;

    private final Run run;
    private final Findings violations;
    private final Map<String, List<Change>> expectedRequests;

    /** When the final listing is due, which may be well before the run ends. */
    private final long listingUs;

    DurabilityCheck(Run run, Workload workload, Scenario scenario) {
        this.run = run;
        violations = run.violations();
        listingUs = 1000 * scenario.durationMs();
        expectedRequests = Stream.concat(
                        workload.flows().stream().map(flow -> Change.put(INITIAL_MS, flow)),
                        scenario.changes().stream())
                .collect(Collectors.groupingBy(Change::flowId));
    }

    void check(FlowHistory flow) {
        checkSent(flow, expectedRequests.getOrDefault(flow.getId(), List.of()));
        checkRevisions(flow);
        flow.getStates().forEach(state -> checkState(flow, state));
        checkFinalState(flow);
    }

    private void checkSent(FlowHistory flow, List<Change> expected) {
        List<RequestRecord> requests = flow.getRequests();
        if (requests.size() > expected.size()) {
            violations.add(
                    Violation.REQUEST_NOT_IN_WORKLOAD,
                    flow,
                    requests.get(expected.size()).sentUs(),
                    "an extra request");
        }

        for (int i = 0; i < expected.size(); i++) {
            long dueUs = 1000 * expected.get(i).atMs();
            if (i >= requests.size()) {
                if (dueUs <= run.getSettledUs() || expected.get(i).atMs() == INITIAL_MS) {
                    violations.add(Violation.REQUEST_NOT_SENT, flow, dueUs, "request " + (i + 1) + " is missing");
                }
                return;
            }
            RequestRecord request = requests.get(i);
            if (!Objects.equals(request.flow(), expected.get(i).flow())) {
                violations.add(Violation.REQUEST_NOT_IN_WORKLOAD, flow, request.sentUs(), "the content differs");
            } else if (request.sentUs() > dueUs + GRACE_US) {
                violations.add(
                        Violation.REQUEST_SENT_LATE, flow, request.sentUs(), "due at " + Durations.format(dueUs));
            }
            if (expected.get(i).atMs() == INITIAL_MS
                    && flow.findStateUs(DurabilityCheck::isResolved) > CLOCK_SLACK_US) {
                violations.add(Violation.UNRESOLVED_AT_TIME_0, flow, 0, "neither installed nor refused");
            }
        }
    }

    private void checkRevisions(FlowHistory flow) {
        long previous = Long.MIN_VALUE;
        FlowSpec previousSpec = null;
        for (RequestRecord request : flow.getRequests()) {
            Long revision = request.revision();
            if (revision != null) {
                // A request that changes nothing gets the stored revision.
                boolean isRepeat = revision == previous && Objects.equals(request.flow(), previousSpec);
                if (revision <= previous && !isRepeat) {
                    violations.add(
                            Violation.REVISION_NOT_INCREASING,
                            flow,
                            request.sentUs(),
                            "revision " + revision + " follows " + previous);
                }
                previous = revision;
                previousSpec = request.flow();
            }
        }
    }

    private static boolean contradicts(StateRecord state, RequestRecord request) {
        return request.flow() == null ? isResolved(state) : state.state() == FlowState.DELETED;
    }

    private void checkState(FlowHistory flow, StateRecord state) {
        RequestRecord request = flow.findRequest(state);
        if (request == null) {
            violations.add(Violation.REVISION_NOT_REQUESTED, flow, state.timeUs(), describe(state));
        } else if (flow.getRequests().stream()
                // Any request without an acknowledgement may have created an unknown revision.
                .filter(candidate -> Objects.equals(candidate.revision(), request.revision()))
                .allMatch(candidate -> contradicts(state, candidate))) {
            violations.add(Violation.STATE_CONTRADICTS_REQUEST, flow, state.timeUs(), describe(state));
        }
        if (state.state() == FlowState.REFUSED
                && Objects.requireNonNullElse(state.reason(), "").isBlank()) {
            violations.add(Violation.REFUSED_WITHOUT_REASON, flow, state.timeUs(), describe(state));
        }
    }

    private void checkFinalState(FlowHistory flow) {
        RequestRecord lastAcknowledged = null;
        for (RequestRecord request : flow.getRequests()) {
            if (request.ackedUs() != null && request.sentUs() <= run.getSettledUs()) {
                lastAcknowledged = request;
            }
        }
        if (lastAcknowledged == null) {
            return;
        }
        long revision = Objects.requireNonNullElse(lastAcknowledged.revision(), 0L);
        StateRecord state = flow.findStateAt(NEVER);
        boolean isSettled = !run.isUnsettled(flow);
        Findings unfinished = run.getFindingsAtEnd(flow);
        // The final listing renews the state of every flow that still exists.
        if (state == null || (state.timeUs() < listingUs - GRACE_US && state.state() != FlowState.DELETED)) {
            if (isSettled && lastAcknowledged.flow() != null) {
                unfinished.add(Violation.FLOW_MISSING, flow, run.endUs(), "revision " + revision + " is not listed");
            }
        } else if (state.revision() < revision) {
            violations.add(
                    Violation.REVISION_LOST,
                    flow,
                    state.timeUs(),
                    describe(state) + ", but " + revision + " was acknowledged");
        } else if (isSettled && state.state() == FlowState.PENDING) {
            unfinished.add(Violation.FLOW_PENDING, flow, state.timeUs(), describe(state));
        }
        if (isSettled
                && flow.getRequests().get(flow.getRequests().size() - 1).equals(lastAcknowledged)
                && lastAcknowledged.flow() == null
                && !flow.getFinalTable().getPaths().isEmpty()) {
            unfinished.add(Violation.DELETED_FLOW_HAS_PATH, flow, run.endUs(), "the tables still forward it");
        }
    }

    private static boolean isResolved(StateRecord state) {
        return state.state() == FlowState.INSTALLED || state.state() == FlowState.REFUSED;
    }

    private static String describe(StateRecord state) {
        return "revision " + state.revision() + " is " + EnumNames.formatName(state.state());
    }
}
