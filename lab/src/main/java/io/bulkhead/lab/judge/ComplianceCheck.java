package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;
import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Optional;

/** The paths of an installed flow meet its rules, at time 0 and at the end. */
final class ComplianceCheck {
    record Defect(Violation kind, String detail) {}

    private final Run run;
    private final FlatNetwork network;

    ComplianceCheck(Run run) {
        this.run = run;
        network = run.network();
    }

    void check(FlowHistory flow) {
        FlowSpec initial = flow.findFlowInState(0, FlowState.INSTALLED);
        if (initial != null) {
            findDefect(initial, flow.getTableAt(0), -CLOCK_SLACK_US)
                    .ifPresent(defect -> run.violations().add(defect.kind(), flow, 0, defect.detail()));
        }
        FlowSpec last = flow.findFlowInState(NEVER, FlowState.INSTALLED);
        if (last != null && !run.isUnsettled(flow)) {
            findDefect(last, flow.getFinalTable(), run.endUs())
                    .ifPresent(defect ->
                            run.getFindingsAtEnd(flow).add(defect.kind(), flow, run.endUs(), defect.detail()));
        }
    }

    /** Returns the first rule that the tables break at {@code timeUs}. Capacity has its own check. */
    Optional<Defect> findDefect(FlowSpec flow, TableState table, long timeUs) {
        TracedPath active = table.active();
        TracedPath standby = table.standby();
        if (active == null) {
            return createDefect(Violation.PATH_MISSING, "no active path");
        }
        Optional<Defect> defect = findPathDefect(flow, active, timeUs);
        if (defect.isPresent() || flow.getDiversityCount() == 0 || active.arcs().length == 0) {
            return defect;
        }
        if (standby == null) {
            return createDefect(Violation.PATH_MISSING, "no standby path");
        }
        if (standby.isDuplicate() != FlowSpecs.isDuplicated(flow)) {
            return createDefect(
                    Violation.WRONG_PROTECTION,
                    "path " + standby.id() + (standby.isDuplicate() ? " carries copies" : " carries no copies"));
        }
        return findPathDefect(flow, standby, timeUs).or(() -> findSharedRisk(flow, active, standby));
    }

    private Optional<Defect> findPathDefect(FlowSpec flow, TracedPath path, long timeUs) {
        if (!path.isComplete()) {
            return createDefect(Violation.PATH_INCOMPLETE, "path " + path.id());
        }
        if (path.source() != network.getEndpointSwitch(flow.getSource())
                || path.getLastSwitch(network) != network.getEndpointSwitch(flow.getDestination())) {
            return createDefect(Violation.WRONG_ENDPOINTS, "path " + path.id());
        }
        if (!run.faults().isUp(path, timeUs)) {
            return createDefect(Violation.PATH_DOWN, "path " + path.id());
        }
        long latencyUs = network.getLatencyUs(path.arcs());
        if (latencyUs > flow.getMaxLatencyUs()) {
            return createDefect(
                    Violation.LATENCY_EXCEEDED,
                    "path " + path.id() + " takes " + latencyUs + " us, max_latency_us is " + flow.getMaxLatencyUs());
        }
        return flow.getExcludeDomainsList().stream()
                .filter(domain ->
                        path.entersDomain(network, network.getNetwork().getDomainIndex(domain)))
                .findFirst()
                .map(domain -> new Defect(Violation.EXCLUDED_DOMAIN, "path " + path.id() + " enters " + domain));
    }

    private Optional<Defect> findSharedRisk(FlowSpec flow, TracedPath active, TracedPath standby) {
        IntList shared = network.getRisks(active.arcs(), flow.getDiversityList());
        shared.retainAll(network.getRisks(standby.arcs(), flow.getDiversityList()));
        return shared.isEmpty()
                ? Optional.empty()
                : createDefect(Violation.PATHS_NOT_DIVERSE, "both paths use " + network.getRiskName(shared.getInt(0)));
    }

    private static Optional<Defect> createDefect(Violation kind, String detail) {
        return Optional.of(new Defect(kind, detail));
    }
}
