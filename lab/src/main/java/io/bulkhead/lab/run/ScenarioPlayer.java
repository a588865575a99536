package io.bulkhead.lab.run;

import io.bulkhead.lab.Deadlines;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.TrafficSample;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RequestSplitter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Loads flows into a ready cluster, plays one scenario, and writes the evidence. */
final class ScenarioPlayer {

    /** Half the judge's grace period, so that a request sent at the last instant is still within it at the end. */
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(1);

    /** Lets each machine log its clock's error up to the end. */
    private static final long CLOCK_LOG_DELAY_MS = 2_000;

    private static final long REPORT_INTERVAL_MS = 30_000;

    /** @param cutWallTimesMs the wall-clock times of the cuts, in milliseconds since the epoch */
    record Timing(List<Long> cutWallTimesMs, long maxClockErrorNs) {}

    private final Cluster cluster;
    private final FaultInjector injector;
    private final Scenario scenario;
    private final Progress progress;
    private final RequestSplitter splitter = new RequestSplitter();
    private final EmulatedNetwork dataPlane;

    ScenarioPlayer(Cluster cluster, FaultInjector injector, Scenario scenario, Progress progress) {
        this.cluster = cluster;
        this.injector = injector;
        this.scenario = scenario;
        this.progress = progress;
        dataPlane = cluster.getDataPlane();
    }

    Timing play(List<FlowSpec> flows, Procedure procedure, OutputDirectory output)
            throws IOException, InterruptedException {
        try (Operator operator = new Operator(cluster, progress)) {
            flows.forEach(flow -> splitter.splitRequest(flow.getId(), flow));
            dataPlane.putFlows(Workload.splitFlows(flows));
            operator.loadFlows(flows);
            saveDisks();
            Set<String> sampledFlowIds = TrafficSample.selectFlowIds(
                    Workload.splitFlows(flows), scenario.splitChanges(flows).changes(), operator.getInstalledFlowIds());
            // This moves the load's records to the old generation, where no collection during a reroute copies them.
            System.gc();
            dataPlane.startTraffic(sampledFlowIds);

            long timeZeroNs = LabClock.getTimeNs();
            Instant timeZero = Instant.now();
            progress.report("t=0: playing %s: %,d changes and %,d events in %,d ms"
                    .formatted(
                            scenario.name(),
                            scenario.changes().size(),
                            scenario.events().size(),
                            scenario.durationMs()));
            procedure.execute(cluster);
            List<EventRecord> events = playTimeline(operator, timeZeroNs);

            // Every installed flow must send packets, and a delete that has no acknowledgement may never take effect.
            dataPlane.putFlows(Workload.splitFlows(operator.listPossiblyUndeletedFlows()));
            // The tables' evidence must cover every state that the listing shows.
            operator.recordFinalListing();
            dataPlane.stopTraffic();
            long endNs = LabClock.getTimeNs();

            progress.report("writing the evidence to " + output.root());
            cluster.saveMetrics(output.getMetricsDirectory(), progress);
            operator.saveResources(output.getMetricsDirectory());
            dataPlane.collectRecordings(endNs);
            if (cluster.hasOtherMachines()) {
                Deadlines.sleepUntil(Deadlines.addMillis(endNs, CLOCK_LOG_DELAY_MS));
                cluster.releaseOtherMachines(progress);
            }
            operator.writeEvidence(timeZeroNs, output.root());
            dataPlane.writeEvidence(timeZeroNs, endNs, output.root());
            long endUs = LabClock.toEvidenceTimeUs(endNs, timeZeroNs);
            EvidenceFiles.writeEvents(events, scenario.name(), endUs, output.root());
            return new Timing(listCutWallTimesMs(events, timeZero), cluster.readMaxClockErrorNs(timeZeroNs, endNs));
        }
    }

    /** Omits the cuts before a compromise, whose reroutes replace theirs in the parent's timeline. */
    private static List<Long> listCutWallTimesMs(List<EventRecord> events, Instant timeZero) {
        List<Long> timesMs = new ArrayList<>();
        for (EventRecord record : events) {
            if (record.event().action() instanceof Action.Compromise) {
                timesMs.clear();
            } else if (record.event().action() instanceof Action.Cut) {
                timesMs.add(timeZero.plus(record.timeUs(), ChronoUnit.MICROS).toEpochMilli());
            }
        }
        return timesMs;
    }

    private void saveDisks() throws IOException, InterruptedException {
        List<String> groups = scenario.events().stream()
                .map(Event::action)
                .filter(action -> action instanceof Action.Restore restore && restore.disk() == Action.Disk.OLD)
                .map(action -> ((Action.Restore) action).controller())
                .distinct()
                .toList();
        for (String group : groups) {
            cluster.getGroup(group).saveDisks();
        }
    }

    private List<EventRecord> playTimeline(Operator operator, long timeZeroNs)
            throws IOException, InterruptedException {
        try (EventPlayer events = new EventPlayer(scenario.events(), injector, timeZeroNs, progress);
                ChangeSender sender = operator.createChangeSender(scenario)) {
            long reportMs = REPORT_INTERVAL_MS;
            for (Change change : scenario.changes()) {
                Deadlines.sleepUntil(Deadlines.addMillis(timeZeroNs, change.atMs()));
                declareChange(change);
                sender.sendChange(change.flowId(), change.flow());
                events.checkFailure();
                if (change.atMs() >= reportMs) {
                    progress.report("t=%d s of %d s".formatted(change.atMs() / 1000, scenario.durationMs() / 1000));
                    reportMs = change.atMs() + REPORT_INTERVAL_MS;
                }
            }
            List<EventRecord> records = events.awaitRecords();
            Deadlines.sleepUntil(Deadlines.addMillis(timeZeroNs, computeEndMs(scenario.durationMs(), records)));
            sender.awaitAcknowledgements(ACKNOWLEDGEMENT_TIMEOUT);
            return records;
        }
    }

    /** Extends {@code durationMs} by the delay of the last event, so that the cluster keeps its time to recover. */
    static long computeEndMs(long durationMs, List<EventRecord> records) {
        long delayMs = records.stream()
                .max(Comparator.comparingLong(EventRecord::timeUs))
                .map(last -> last.timeUs() / 1000 - last.event().atMs())
                .orElse(0L);
        return durationMs + Math.max(0, delayMs);
    }

    private void declareChange(Change change) throws IOException {
        for (RequestSplitter.Part part : splitter.splitRequest(change.flowId(), change.flow())) {
            FlowSpec flow = part.spec();
            if (flow == null) {
                dataPlane.removeFlow(part.flowId());
            } else {
                dataPlane.putFlows(List.of(flow));
            }
        }
    }
}
