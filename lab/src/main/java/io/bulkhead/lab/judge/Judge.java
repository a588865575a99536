package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.evidence.Evidence;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Judges a run from its evidence alone. Evidence that does not fit the scenario causes an IllegalArgumentException. */
public final class Judge {
    private Judge() {}

    /** Reads and judges the evidence of a run, and writes {@code measures.json} beside it. */
    public static Report judgeRun(Path workloadDirectory, Path evidenceDirectory, TimeBounds timeBounds)
            throws IOException {
        Workload workload = WorkloadFiles.read(workloadDirectory);
        Evidence evidence = EvidenceFiles.read(evidenceDirectory);
        Scenario scenario = WorkloadFiles.readScenario(workloadDirectory, evidence.scenario(), workload.network());
        Report report = judge(workload, scenario, evidence, timeBounds);
        report.writeMeasures(evidenceDirectory);
        return report;
    }

    public static Report judge(Workload workload, Scenario scenario, Evidence evidence, TimeBounds timeBounds) {
        checkScenarioPlayed(scenario, evidence);
        return judgeFlows(
                new Workload(workload.network(), Workload.splitFlows(workload.flows())),
                scenario.splitChanges(workload.flows()),
                evidence.splitRequests(),
                timeBounds);
    }

    private static Report judgeFlows(Workload workload, Scenario scenario, Evidence evidence, TimeBounds timeBounds) {
        Run run = Run.index(workload, scenario, evidence);
        PacketCheck packetCheck = new PacketCheck(run);
        List<Consumer<FlowHistory>> flowChecks = List.of(
                new DurabilityCheck(run, workload, scenario)::check,
                packetCheck::check,
                new ContainmentCheck(run)::check);
        run.flows().parallelStream().forEach(flow -> flowChecks.forEach(check -> check.accept(flow)));
        run.listDirections().parallelStream().forEach(direction -> {
            new ComplianceCheck(run).check(direction);
            new TableCheck(run).check(direction);
        });
        new RelatedPathsCheck(run).check();
        new PreemptionCheck(run).check();
        packetCheck.checkSampling(scenario.durationMs());
        new CapacityCheck(run).check();
        Set<FlowHistory> falselyRefused = new RefusalCheck(run).check();
        Measures measures = measure(run, evidence, falselyRefused);
        if (timeBounds == TimeBounds.REPORTED) {
            Stream.of(Violation.values())
                    .filter(Violation::isTimeBound)
                    .forEach(kind -> run.violations().moveFindings(kind, run.undetermined()));
        }
        return new Report(scenario.name(), run.violations(), run.undetermined(), measures);
    }

    private static void checkScenarioPlayed(Scenario scenario, Evidence evidence) {
        if (evidence.endUs() < 1000 * scenario.durationMs()) {
            throw new IllegalArgumentException(
                    "the run ended at t_us=" + evidence.endUs() + ", before duration_ms=" + scenario.durationMs());
        }
        if (evidence.events().size() != scenario.events().size()
                || !evidence.events().stream().map(EventRecord::event).toList().containsAll(scenario.events())) {
            throw new IllegalArgumentException("events.jsonl does not have the events of scenario " + scenario.name());
        }
    }

    private static Measures measure(Run run, Evidence evidence, Set<FlowHistory> falselyRefused) {
        List<Measures.Cut> cuts = run.faults()
                .streamTimesUs(Action.Cut.class)
                .distinct()
                .mapToObj(timeUs -> new CutMeasurement(run, timeUs, falselyRefused).measure())
                .toList();
        List<Measures.Compromise> compromises = new ArrayList<>();
        for (EventRecord event : run.faults().getEvents()) {
            if (event.event().action() instanceof Action.Compromise compromise) {
                run.faults()
                        .streamDomains(compromise.controller())
                        .forEach(domain ->
                                compromises.add(new CompromiseMeasurement(run, domain, event.timeUs()).measure()));
            }
        }
        return new Measures(
                -evidence.requests().stream().mapToLong(RequestRecord::sentUs).reduce(0, Math::min),
                countFlows(run, Tolerances.CLOCK_SLACK_US, FlowState.INSTALLED),
                countFlows(run, NEVER, FlowState.INSTALLED),
                countFlows(run, NEVER, FlowState.REFUSED),
                evidence.packets().stream().mapToLong(PacketRecord::count).sum(),
                evidence.packets().stream()
                        .filter(packets -> packets.outcome() != PacketRecord.Outcome.DELIVERED)
                        .mapToLong(PacketRecord::count)
                        .sum(),
                new Durations(evidence.requests().stream()
                        .filter(request -> isMeasured(run, request))
                        .mapToLong(request -> Durations.between(
                                request.sentUs(), Objects.requireNonNullElse(request.ackedUs(), NEVER)))),
                new RequestLatencies(run.flows().stream()
                        .flatMap(flow -> measurePuts(run, flow))
                        .toList()),
                cuts,
                compromises);
    }

    private static Stream<RequestLatencies.Sample> measurePuts(Run run, FlowHistory flow) {
        return flow.getRequests().stream()
                .filter(request -> isMeasured(run, request) && request.flow() != null)
                .map(request -> {
                    long revision = Objects.requireNonNullElse(request.revision(), Long.MAX_VALUE);
                    long resolvedUs = flow.findStateUs(
                            state -> state.revision() >= revision && state.state() != FlowState.PENDING);
                    return new RequestLatencies.Sample(
                            request.sentUs(), Durations.between(request.sentUs(), resolvedUs));
                });
    }

    private static boolean isMeasured(Run run, RequestRecord request) {
        return request.sentUs() >= 0 && request.sentUs() <= run.getSettledUs();
    }

    private static long countFlows(Run run, long timeUs, FlowState state) {
        return run.flows().stream()
                .filter(flow -> flow.hasStateAt(timeUs, state))
                .count();
    }
}
