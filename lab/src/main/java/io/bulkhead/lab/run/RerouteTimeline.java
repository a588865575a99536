package io.bulkhead.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * When the flows of the last reroute passed each phase. It comes from the parent leader's metrics, so it explains a
 * reroute time and is no evidence for it. It omits the local flows that their domains repair alone.
 */
final class RerouteTimeline {
    private static final String PREFIX = "bulkhead_reroute_";
    private static final Pattern PHASE_COUNT = Pattern.compile("phase_flows\\{phase=\"(\\w+)\"}");
    private static final List<String> FRACTIONS = List.of("0.01", "0.5", "0.9", "0.99", "1.0");

    /** The parent's timestamp is truncated to milliseconds, and so is the cut's. */
    private static final long CLOCK_TOLERANCE_MS = 2;

    /** The values by metric name, without {@link #PREFIX} and with the labels in alphabetical order. */
    private final Map<String, Double> samples = new LinkedHashMap<>();

    RerouteTimeline(List<String> metricLines) {
        for (String line : metricLines) {
            if (line.startsWith(PREFIX)) {
                int separatorIndex = line.lastIndexOf(' ');
                samples.put(
                        line.substring(PREFIX.length(), separatorIndex),
                        Double.parseDouble(line.substring(separatorIndex + 1)));
            }
        }
    }

    /** Returns the latest timeline among the replicas' saved metrics. */
    static Optional<RerouteTimeline> read(Path metricsDirectory) throws IOException {
        List<RerouteTimeline> timelines = new ArrayList<>();
        try (Stream<Path> files = Files.list(metricsDirectory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".prom")).toList()) {
                timelines.add(new RerouteTimeline(Files.readAllLines(file)));
            }
        }
        return timelines.stream().max(Comparator.comparingLong(RerouteTimeline::getStartWallTimeMs));
    }

    /** Returns a table of times since the latest cut before the reroute, or no lines if no cut precedes it. */
    List<String> formatLines(List<Long> cutWallTimesMs) {
        Optional<Long> cutMs = cutWallTimesMs.stream()
                .filter(timeMs -> timeMs <= getStartWallTimeMs() + CLOCK_TOLERANCE_MS)
                .max(Comparator.naturalOrder());
        if (cutMs.isEmpty()) {
            return List.of();
        }
        long detectionMs = Math.max(0, getStartWallTimeMs() - cutMs.get());
        List<String> lines = new ArrayList<>();
        lines.add("The parent's timeline of its last reroute, in ms since the cut (first report at " + detectionMs
                + "):");
        lines.add("  %-10s %8s %7s %7s %7s %7s %7s".formatted("phase", "flows", "p1", "p50", "p90", "p99", "last"));
        listPhases().stream()
                .sorted(Comparator.comparingLong(phase -> getPhaseMs(phase, "0.5")))
                .forEach(phase -> lines.add(formatPhase(phase, detectionMs)));
        return lines;
    }

    private List<String> listPhases() {
        List<String> phases = new ArrayList<>();
        samples.forEach((name, flowCount) -> {
            Matcher matcher = PHASE_COUNT.matcher(name);
            if (matcher.matches() && flowCount > 0) {
                phases.add(matcher.group(1));
            }
        });
        return phases;
    }

    private String formatPhase(String phase, long detectionMs) {
        long flowCount = Math.round(getSample("phase_flows{phase=\"" + phase + "\"}"));
        StringBuilder line = new StringBuilder(String.format(Locale.ROOT, "  %-10s %,8d", phase, flowCount));
        for (String fraction : FRACTIONS) {
            line.append(String.format(Locale.ROOT, " %,7d", detectionMs + getPhaseMs(phase, fraction)));
        }
        return line.toString();
    }

    private long getPhaseMs(String phase, String fraction) {
        return Math.round(1000 * getSample("phase_seconds{fraction=\"" + fraction + "\",phase=\"" + phase + "\"}"));
    }

    private long getStartWallTimeMs() {
        return Math.round(1000 * getSample("start_timestamp_seconds"));
    }

    private double getSample(String name) {
        return samples.getOrDefault(name, 0.0);
    }
}
