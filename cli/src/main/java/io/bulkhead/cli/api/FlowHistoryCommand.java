package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Show what happened to a flow and why, oldest first.")
final class FlowHistoryCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        printTable(
                client.getJson(BulkheadClient.getReceiverPath(id) + "/history", Map.of()),
                "entries",
                new Table<JsonNode>()
                        .addColumn("TIME", Table.selectTime("changed_at_ms"))
                        .addColumn("REVISION", Table.selectText("revision"))
                        .addColumn("STATE", Table.selectText("state"))
                        .addColumn("CAUSE", Table.selectText("cause"))
                        .addColumn("PATHS", FlowHistoryCommand::formatPaths)
                        .addColumn("REASON", Table.selectText("reason"))
                        .addColumn("DETAIL", Table.selectText("detail")));
        return 0;
    }

    private static String formatPaths(JsonNode entry) {
        String receiver = entry.hasNonNull("destination")
                ? "to " + entry.path("destination").asText() + ": "
                : "";
        return receiver
                + entry.path("paths")
                        .valueStream()
                        .map(path -> FlowText.formatPathWithLinks(ApiJson.MAPPER.convertValue(path, Flow.Path.class)))
                        .collect(Collectors.joining("; "));
    }
}
