package io.bulkhead.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.evidence.Evidence;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.judge.Judge;
import io.bulkhead.lab.judge.Report;
import io.bulkhead.lab.judge.TimeBounds;
import io.bulkhead.lab.judge.Violation;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Drains the domain with the most transit flows under traffic, undrains it, and reoptimizes every flow. The evidence has
 * no event for an operator's moves, so the judge reports them as changes of bystanders; any other finding is a failure.
 */
public final class MaintenanceRun {
    private static final Scenario SCENARIO = new Scenario("maintenance", 1_000, List.of(), List.of());
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Lets the last packets on the old paths arrive, and every sampled flow send some on its new one. */
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private final Progress progress;
    private final List<String> lines = new ArrayList<>();

    private MaintenanceRun(Progress progress) {
        this.progress = progress;
    }

    public static LabRun.Verdict execute(
            Workload workload, SwitchKind switchKind, OutputDirectory output, Progress progress)
            throws IOException, InterruptedException {
        MaintenanceRun maintenance = new MaintenanceRun(progress);
        try (LabRun run = new LabRun(workload, SCENARIO, output, progress)) {
            run.playScenario(run.createDeployment(false, Slowdown.NONE), switchKind, maintenance::performMaintenance);
            run.getCluster().checkAlive();
        }
        progress.report("judging the evidence");
        Evidence evidence = EvidenceFiles.read(output.root());
        // The evidence lacks the drain, so a refusal during it can look false.
        return maintenance.createVerdict(
                Judge.judge(workload, SCENARIO, evidence, TimeBounds.REPORTED), evidence.packets(), output);
    }

    private void performMaintenance(Cluster cluster) throws IOException, InterruptedException {
        try (BulkheadClient client = cluster.createClient(STEP_TIMEOUT)) {
            Map<String, Integer> countsBefore = countTransitFlows(client);
            String domain = countsBefore.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow(() -> new IOException("no flow of the workload has a transit domain"))
                    .getKey();
            String path = "/v1/drains/domain/" + domain;
            long startNs = System.nanoTime();
            client.sendJson("PUT", path, null);
            JsonNode drain = pollUntilZero(client, path, "moving_flow_count");
            addLine("Drain of %s: %.1f s; %,d transit flows before, %,d after; %,d flows listed as unable to move"
                    .formatted(
                            domain,
                            (System.nanoTime() - startNs) / 1e9,
                            countsBefore.get(domain),
                            countTransitFlows(client).getOrDefault(domain, 0),
                            drain.path("blocked_flows").size()));
            Thread.sleep(SETTLE_TIME.toMillis());

            client.sendJson("DELETE", path, null);
            startNs = System.nanoTime();
            client.sendJson("POST", "/v1/reoptimization", Map.of("all", true));
            JsonNode result = pollUntilZero(client, "/v1/reoptimization", "remaining_count");
            addLine("Reoptimization: %.1f s; %s moved, %s unchanged, %s skipped; %,d transit flows in %s"
                    .formatted(
                            (System.nanoTime() - startNs) / 1e9,
                            result.path("moved_count"),
                            result.path("unchanged_count"),
                            result.path("skipped_count"),
                            countTransitFlows(client).getOrDefault(domain, 0),
                            domain));
            Thread.sleep(SETTLE_TIME.toMillis());
        }
    }

    private static Map<String, Integer> countTransitFlows(BulkheadClient client) throws IOException {
        Map<String, Integer> counts = new TreeMap<>();
        client.forEachFlow(
                FlowQuery.ALL,
                flow -> flow.paths().stream()
                        .map(Flow.Path::domains)
                        .flatMap(domains -> domains.stream()
                                .filter(domain -> !domain.equals(domains.get(0))
                                        && !domain.equals(domains.get(domains.size() - 1))))
                        .distinct()
                        .forEach(domain -> counts.merge(domain, 1, Integer::sum)));
        return counts;
    }

    private static JsonNode pollUntilZero(BulkheadClient client, String path, String field)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + STEP_TIMEOUT.toNanos();
        JsonNode status = client.getJson(path, Map.of());
        while (status.path(field).asInt() > 0) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException(field + " of " + path + " is " + status.path(field) + " after "
                        + STEP_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
            status = client.getJson(path, Map.of());
        }
        return status;
    }

    private void addLine(String line) {
        progress.report(line);
        lines.add(line);
    }

    private LabRun.Verdict createVerdict(Report report, List<PacketRecord> packets, OutputDirectory output)
            throws IOException {
        // A refused flow sends packets too, and the drain may free the capacity that gives it its first path.
        Map<String, Long> firstForwardedUs = packets.stream()
                .filter(run -> run.pathId() != null)
                .collect(Collectors.toMap(PacketRecord::flowId, PacketRecord::firstSentUs, Math::min));
        Map<Boolean, Long> countsByDelivery = packets.stream()
                .filter(run -> run.lastSentUs() >= firstForwardedUs.getOrDefault(run.flowId(), Long.MAX_VALUE))
                .collect(Collectors.partitioningBy(
                        run -> run.outcome() == PacketRecord.Outcome.DELIVERED,
                        Collectors.summingLong(PacketRecord::count)));
        long lostCount = countsByDelivery.getOrDefault(false, 0L);
        Map<Violation, Integer> violations = new TreeMap<>(report.getViolationCounts());
        violations.remove(Violation.BYSTANDER_PATH_CHANGED);
        boolean isPassed = violations.isEmpty() && lostCount == 0;
        if (!isPassed) {
            lines.add(report.format());
        }
        lines.add(
                "%s: %,d packets delivered and %,d lost, of flows that had a path; violations other than the moves: %s"
                        .formatted(isPassed ? "PASS" : "FAIL", countsByDelivery.get(true), lostCount, violations));
        Files.write(output.getReportFile(), lines);
        return new LabRun.Verdict(isPassed, isPassed, String.join("\n", lines), report.getMeasures());
    }
}
