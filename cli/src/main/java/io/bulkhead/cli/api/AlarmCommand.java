package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "alarm",
        description = "List and acknowledge alarms.",
        subcommands = {AlarmCommand.ListAlarms.class, AlarmCommand.Acknowledge.class})
public final class AlarmCommand {
    @Command(name = "list", description = "List the alarms whose condition lasts, newest first.")
    static final class ListAlarms extends ApiCommand {
        @Option(names = "--all", description = "Include cleared alarms.")
        private boolean includeCleared;

        @Option(
                names = "--since",
                paramLabel = "TIME",
                description = "Include those cleared since this date in UTC, or RFC 3339 time.")
        private @Nullable String since;

        @Option(names = "--min-severity", paramLabel = "SEVERITY", description = "critical, major, minor or warning.")
        private String minSeverity = "warning";

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            Map<String, String> parameters = new HashMap<>(
                    Map.of("include_cleared", Boolean.toString(includeCleared), "min_severity", minSeverity));
            parameters.compute("since", (name, absent) -> since);
            printTable(
                    client.getJson("/v1/alarms", parameters),
                    "alarms",
                    new Table<JsonNode>()
                            .addColumn("ID", Table.selectText("id"))
                            .addColumn("STATE", Table.selectText("state"))
                            .addColumn("RAISED", Table.selectTime("raised_at_ms"))
                            .addColumn("KIND", Table.selectText("kind"))
                            .addColumn("SUBJECT", Table.selectText("subject"))
                            .addColumn("ACKNOWLEDGED BY", Table.selectText("acknowledged_by"))
                            .addColumn("SEVERITY", Table.selectText("severity"))
                            .addColumn("DRAINED", alarm -> alarm.path("drained").asBoolean() ? "yes" : "")
                            .addColumn("DETAIL", ListAlarms::formatDetail));
            return 0;
        }

        private static String formatDetail(JsonNode alarm) {
            // The detail of an alarm about flows names some itself.
            List<String> ids = alarm.path("subject").asText().startsWith("priority-")
                    ? List.of()
                    : alarm.path("elements").findValuesAsText("id");
            return alarm.path("detail").asText() + (ids.isEmpty() ? "" : " (" + String.join(", ", ids) + ")");
        }
    }

    @Command(name = "acknowledge", description = "Record that you know of an alarm. It clears when its condition ends.")
    static final class Acknowledge extends ApiCommand {
        @Parameters(paramLabel = "ID", description = "The alarm's ID.")
        private long id;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            client.sendJson("PUT", "/v1/alarms/" + id + "/acknowledgement", null);
            printResult(Map.of("id", id), () -> printLine("Acknowledged alarm " + id));
            return 0;
        }
    }
}
