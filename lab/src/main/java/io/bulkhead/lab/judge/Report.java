package io.bulkhead.lab.judge;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.io.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The verdict on a run, and its measures. */
public final class Report {
    private final String scenario;
    private final Findings violations;
    private final Findings undetermined;
    private final Measures measures;

    Report(String scenario, Findings violations, Findings undetermined, Measures measures) {
        this.scenario = scenario;
        this.violations = violations;
        this.undetermined = undetermined;
        this.measures = measures;
    }

    public boolean hasViolations() {
        return !getViolationCounts().isEmpty();
    }

    public Map<Violation, Integer> getViolationCounts() {
        return violations.getCounts();
    }

    /** Returns the cases that the evidence cannot decide, which do not fail the run. */
    public Map<Violation, Integer> getUndeterminedCounts() {
        return undetermined.getCounts();
    }

    public Measures getMeasures() {
        return measures;
    }

    /** Returns a summary of several lines, the last of which is the verdict. */
    public String format() {
        Formatter text = new Formatter(Locale.ROOT);
        text.format(
                "Initial load: %,d flows installed in %s%n",
                measures.initiallyInstalledCount(), Durations.format(measures.initialLoadUs()));
        text.format(
                "Request to acknowledged: %s%n",
                measures.requestToAcknowledged().format());
        text.format(
                "Request to installed:    %s%n",
                measures.requestToInstalled().selectAll().format());
        if (!measures.cuts().isEmpty()) {
            text.format(
                    "  before the first cut:  %s%n",
                    measures.selectRequestsBeforeCut().format());
        }
        for (Measures.Cut cut : measures.cuts()) {
            text.format(
                    "Cut at %s: %,d flows affected, %,d of them refused%n",
                    Durations.format(cut.timeUs()), cut.reroute().getCount(), cut.refusedCount());
            text.format("  reroute:               %s%n", cut.reroute().format());
            text.format("  outage:                %s%n", cut.outage().format());
            text.format("  outage with a standby: %s%n", cut.outageWithStandby().format());
            text.format(
                    "  requests in the storm: %s%n",
                    measures.selectRequestsDuringStorm(cut).format());
        }
        for (Measures.Compromise compromise : measures.compromises()) {
            text.format(
                    "Compromise of %s at %s: %,d transit flows in it, %,d entered later%n",
                    compromise.domain(),
                    Durations.format(compromise.timeUs()),
                    compromise.transitCount(),
                    compromise.attractedCount());
            text.format(
                    "  leaving after a loss:  %s%n", compromise.timeToLeave().format());
        }
        text.format(
                "At the end: %,d flows installed, %,d refused; %,d of %,d packets lost%n",
                measures.installedCount(), measures.refusedCount(), measures.lostPacketCount(), measures.packetCount());
        text.format("%s%s", undetermined.format("Undetermined"), violations.format("Violation"));
        text.format(
                "%s: scenario %s, %,d violations, %,d undetermined",
                hasViolations() ? "FAIL" : "PASS", scenario, sum(getViolationCounts()), sum(getUndeterminedCounts()));
        return text.toString();
    }

    /** Returns a line for each cut, to compare runs in which {@code domainId} is honest and compromised. */
    public String formatReroutesOutside(String domainId) {
        return measures.cuts().stream()
                .map(cut -> "Reroute outside " + domainId + ": "
                        + cut.rerouteOutsideDomain().apply(domainId).format())
                .collect(Collectors.joining(System.lineSeparator()));
    }

    /** Writes {@code measures.json} to {@code directory}, and {@code restoration.svg} for the first cut. */
    public void writeMeasures(Path directory) throws IOException {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("scenario", scenario).put("passed", !hasViolations());
        putCounts(json.putObject("violations"), getViolationCounts());
        putCounts(json.putObject("undetermined"), getUndeterminedCounts());
        json.put("initial_load_ms", measures.initialLoadUs() / 1000.0);
        json.put("installed_at_time_0", measures.initiallyInstalledCount());
        json.put("installed_at_end", measures.installedCount()).put("refused_at_end", measures.refusedCount());
        json.put("packets", measures.packetCount()).put("lost_packets", measures.lostPacketCount());
        json.set("request_to_acknowledged", measures.requestToAcknowledged().toJson());
        json.set(
                "request_to_installed",
                measures.requestToInstalled().selectAll().toJson());
        json.set(
                "request_to_installed_before_cut",
                measures.selectRequestsBeforeCut().toJson());
        ArrayNode cuts = json.putArray("cuts");
        for (Measures.Cut cut : measures.cuts()) {
            ObjectNode element = cuts.addObject().put("t_us", cut.timeUs());
            element.put("affected", cut.reroute().getCount()).put("refused", cut.refusedCount());
            element.set("reroute", cut.reroute().toJson());
            element.set("outage", cut.outage().toJson());
            element.set("outage_with_standby", cut.outageWithStandby().toJson());
            element.set(
                    "request_to_installed",
                    measures.selectRequestsDuringStorm(cut).toJson());
        }
        ArrayNode compromises = json.putArray("compromises");
        for (Measures.Compromise compromise : measures.compromises()) {
            ObjectNode element = compromises.addObject().put("t_us", compromise.timeUs());
            element.put("domain", compromise.domain());
            element.put("transit", compromise.transitCount()).put("attracted", compromise.attractedCount());
            element.set("time_to_leave", compromise.timeToLeave().toJson());
        }
        JsonFiles.writeObject(directory.resolve("measures.json"), json);
        if (!measures.cuts().isEmpty()) {
            Files.writeString(
                    directory.resolve("restoration.svg"),
                    RestorationPlot.formatSvg(measures.cuts().get(0)));
        }
    }

    private static void putCounts(ObjectNode json, Map<Violation, Integer> counts) {
        counts.forEach((kind, count) -> json.put(EnumNames.formatName(kind), count));
    }

    private static int sum(Map<Violation, Integer> counts) {
        return counts.values().stream().mapToInt(Integer::intValue).sum();
    }
}
