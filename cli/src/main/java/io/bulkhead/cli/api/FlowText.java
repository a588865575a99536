package io.bulkhead.cli.api;

import io.bulkhead.client.Flow;
import io.bulkhead.client.Health;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.PacketMatches;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes flows for a terminal. */
final class FlowText {
    private FlowText() {}

    static List<String> describeFlow(Flow flow) {
        FlowSpec spec = flow.spec();
        List<String> lines = new ArrayList<>();
        addLine(lines, "id", flow.id());
        addLine(lines, "description", spec.getDescription());
        addLine(lines, "revision", flow.revision() + ", last change " + Instant.ofEpochMilli(flow.changedAtMs()));
        addLine(
                lines,
                "state",
                EnumNames.formatName(flow.state())
                        + (flow.deleteRequested() ? ", delete requested" : "")
                        + (flow.forwarding() ? ", forwarding" : ""));
        addLine(lines, "confirmed by", String.join(", ", flow.confirmedBy()));
        addLine(lines, "health", formatHealth(flow) + (flow.healthDetail() == null ? "" : ": " + flow.healthDetail()));
        addLine(lines, "loss", flow.measuredLossPpm() == 0 ? "" : BigDecimal.valueOf(flow.measuredLossPpm(), 4) + "%");
        if (flow.measuredLatencyUs() != null && flow.latencyErrorUs() != null) {
            addLine(
                    lines,
                    "latency",
                    formatLatency(flow.measuredLatencyUs()) + ", with an error of "
                            + formatLatency(flow.latencyErrorUs()));
        }
        addLine(lines, "reason", flow.reason() == null ? "" : formatReason(flow) + ": " + flow.detail());
        addLine(
                lines,
                "match",
                spec.getSource() + (spec.getBidirectional() ? " <> " : " > ") + formatDestinations(spec) + " "
                        + PacketMatches.formatMatch(spec));
        addLine(lines, "bandwidth", spec.getBandwidthKbps() + " kbit/s");
        addLine(
                lines,
                "max latency",
                formatLatency(spec.getMaxLatencyUs()) + ", and up to " + flow.maxQueueDelayMs() + " ms in queues");
        addLine(lines, "priority", Integer.toString(spec.getPriority()));
        addLine(
                lines,
                "diversity",
                spec.getDiversityList().stream().map(EnumNames::formatName).collect(Collectors.joining(", ")));
        addLine(lines, "protection", FlowSpecs.isDuplicated(spec) ? EnumNames.formatName(spec.getProtection()) : "");
        addLine(lines, "group", spec.getDiversityGroup());
        addLine(lines, "pinned", spec.getPinned() ? "yes" : "");
        addLine(lines, "preemptible", spec.getPreemptible() ? "yes" : "");
        addLine(lines, "excludes", String.join(", ", spec.getExcludeDomainsList()));
        for (Flow.Path path : flow.paths()) {
            addLine(lines, path.role(), formatPathWithLinks(path));
        }
        addLine(lines, "warning", formatSrlgWarning(flow.sharedSrlgs()));
        for (Flow.Receiver receiver : flow.receivers()) {
            addLine(lines, "receiver", receiver.destination() + ": " + describeReceiver(receiver));
            receiver.paths().forEach(path -> addLine(lines, "  " + path.role(), formatPathWithLinks(path)));
            addLine(lines, "  warning", formatSrlgWarning(receiver.sharedSrlgs()));
        }
        return lines;
    }

    private static String describeReceiver(Flow.Receiver receiver) {
        RefusalReason reason = receiver.reason();
        return EnumNames.formatName(receiver.state()) + ", " + formatHealth(receiver.health(), receiver.healthCause())
                + (reason == null ? "" : ", " + EnumNames.formatName(reason) + ": " + receiver.detail());
    }

    static String formatDestinations(FlowSpec spec) {
        return String.join(",", Receivers.listDestinations(spec));
    }

    /** Returns an empty string if {@code sharedSrlgs} is empty. */
    static String formatSrlgWarning(List<String> sharedSrlgs) {
        return sharedSrlgs.isEmpty()
                ? ""
                : "both paths fail with SRLG " + String.join(" or ", sharedSrlgs)
                        + "; the diversity srlg prevents that";
    }

    static String formatReason(Flow flow) {
        RefusalReason reason = flow.reason();
        return reason == null ? "" : EnumNames.formatName(reason);
    }

    static String formatHealth(Flow flow) {
        return formatHealth(flow.health(), flow.healthCause());
    }

    private static String formatHealth(Health health, @Nullable String cause) {
        return EnumNames.formatName(health) + (cause == null ? "" : ":" + cause);
    }

    static String formatPort(FlowSpec spec) {
        return PacketMatches.formatService(spec);
    }

    static String formatPath(Flow.Path path) {
        return String.join(" > ", path.domains()) + " (" + formatLatency(path.latencyUs()) + ")";
    }

    static String formatPathWithLinks(Flow.Path path) {
        String links = path.boundaryLinks().isEmpty() ? "" : " over " + String.join(", ", path.boundaryLinks());
        return formatPath(path) + links;
    }

    private static String formatLatency(int latencyUs) {
        return BigDecimal.valueOf(latencyUs, 3) + " ms";
    }

    private static void addLine(List<String> lines, String label, String value) {
        if (!value.isEmpty()) {
            lines.add(String.format("%-13s%s", label, value));
        }
    }
}
