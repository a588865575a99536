package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;

import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.model.FlowState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** At every instant the switch tables hold whole paths without loops, and a working path is only ever replaced. */
final class TableCheck {
    private final Run run;
    private final Findings violations;

    TableCheck(Run run) {
        this.run = run;
        violations = run.violations();
    }

    void check(FlowHistory flow) {
        Map<String, List<String>> linksByPathId = new HashMap<>();
        List<TracedPath> previousPaths = List.of();
        for (TableState table : flow.getTables()) {
            long timeUs = table.startUs();
            for (TracedPath path : table.getPaths()) {
                checkPath(flow, path, timeUs);
                if (path.isComplete()
                        && !linksByPathId
                                .computeIfAbsent(path.id(), unused -> path.links())
                                .equals(path.links())) {
                    violations.add(Violation.PATH_ID_REUSED, flow, timeUs, "path " + path.id() + " has other links");
                }
            }
            checkRemovals(flow, previousPaths, table);
            previousPaths = table.listActivePaths();
        }
        for (StateRecord state : flow.getStates()) {
            // paths.jsonl need not go back before time 0.
            if (state.timeUs() > 0 && state.state() == FlowState.INSTALLED && !hadCompletePath(flow, state)) {
                violations.add(Violation.INSTALLED_BEFORE_PATH, flow, state.timeUs(), "revision " + state.revision());
            }
        }
    }

    /** A healthy path that carries packets must not leave the flow without paths, or with only its damaged other copy. */
    private void checkRemovals(FlowHistory flow, List<TracedPath> previousPaths, TableState table) {
        long timeUs = table.startUs();
        for (TracedPath removed : previousPaths) {
            boolean isReplaced = table.listActivePaths().stream()
                    .anyMatch(path -> path.id().equals(removed.id())
                            || previousPaths.stream()
                                    .noneMatch(previous -> previous.id().equals(path.id()))
                            || !run.isDamaged(flow, path.id(), timeUs - 2 * CLOCK_SLACK_US));
            if (!isReplaced
                    && !run.isDamaged(flow, removed.id(), timeUs)
                    && !flow.isMatchWithdrawn(timeUs)
                    && !run.mayBePreempted(flow, timeUs)) {
                violations.add(Violation.HEALTHY_PATH_REMOVED, flow, timeUs, "path " + removed.id());
            }
        }
    }

    private void checkPath(FlowHistory flow, TracedPath path, long timeUs) {
        if (!path.isContiguous()) {
            violations.add(Violation.PATH_NOT_CONTIGUOUS, flow, timeUs, "path " + path.id() + " is " + path.links());
        } else if (path.streamSwitches(run.network()).distinct().count() <= path.arcs().length) {
            violations.add(Violation.PATH_LOOP, flow, timeUs, "path " + path.id() + " is " + path.links());
        } else if (!path.isComplete() && !run.isDamaged(flow, path.id(), timeUs) && !flow.isMatchWithdrawn(timeUs)) {
            violations.add(Violation.PATH_INCOMPLETE, flow, timeUs, "path " + path.id() + " is " + path.links());
        }
    }

    /** A compromised domain on the path may have confirmed what it never installed. */
    private boolean hadCompletePath(FlowHistory flow, StateRecord state) {
        RequestRecord request = flow.findRequest(state);
        long fromUs = request == null ? -Tolerances.NEVER : request.sentUs() - CLOCK_SLACK_US;
        return flow.getTables().stream().anyMatch(table -> {
            TracedPath active = table.active();
            return active != null
                    && table.overlaps(fromUs, state.timeUs() + CLOCK_SLACK_US)
                    && (active.isComplete() || run.isDamaged(flow, active.id(), state.timeUs()));
        });
    }
}
