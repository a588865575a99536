package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "trace",
        description = "Probe a flow's paths, and show their switches. Exits with 3 if it has none, or a probe is lost.")
final class FlowTraceCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        JsonNode trace = client.getJson(BulkheadClient.getReceiverPath(id) + "/trace", Map.of());
        JsonNode paths = trace.path("paths");
        printResult(trace, () -> {
            paths.forEach(this::printPath);
            List<String> sharedSrlgs = trace.path("shared_srlgs")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
            if (!sharedSrlgs.isEmpty()) {
                printLine("Warning: " + FlowText.formatSrlgWarning(sharedSrlgs));
            }
            if (paths.isEmpty()) {
                printLine("Flow " + id + " has no path");
            }
        });
        boolean isLost =
                paths.valueStream().anyMatch(path -> path.path("probe").asText().equals("lost"));
        return paths.isEmpty() || isLost ? ExitCodes.REFUSED_EXIT_CODE : 0;
    }

    private void printPath(JsonNode path) {
        String receiver = path.hasNonNull("destination")
                ? " to " + path.path("destination").asText()
                : "";
        printLine(path.path("role").asText() + receiver + ": probe "
                + path.path("probe").asText().replace('_', ' '));
        for (int index = 0; index < path.path("legs").size(); index++) {
            if (index > 0) {
                printLine("    over "
                        + path.path("boundary_links").path(index - 1).asText());
            }
            JsonNode leg = path.path("legs").path(index);
            String switches =
                    leg.path("switches").valueStream().map(JsonNode::asText).collect(Collectors.joining(" > "));
            printLine("  " + leg.path("domain").asText() + ": "
                    + leg.path("problem").asText(switches));
        }
    }
}
