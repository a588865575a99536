package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.model.FlowSpecs;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "availability",
        description = "Show one flow's availability and outages in a period, or the availability of all flows.")
final class FlowAvailabilityCommand extends ApiCommand {
    @Parameters(
            paramLabel = "ID",
            arity = "0..1",
            description = "The flow's ID. Without it, every flow that passes the filters.")
    private @Nullable String id;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "A date in UTC, or a time such as 2027-01-31T08:00:00+01:00 (default: 30 days before the end).")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end (default: now).")
    private @Nullable String to;

    @Option(names = "--csv", paramLabel = "FILE", description = "Write the report of all flows to this file.")
    private @Nullable Path csvFile;

    @Mixin
    private FlowFilterOptions filterOptions;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        FlowQuery filters = filterOptions.createQuery();
        Map<String, String> parameters =
                filters.withFilter("from", from).withFilter("to", to).parameters();
        if (id != null) {
            if (csvFile != null || !filters.parameters().isEmpty()) {
                throw new IllegalArgumentException(
                        "ID takes neither --csv nor a filter; use --search " + id + " in its place");
            }
            JsonNode report =
                    client.getJson("/v1/flows/" + FlowSpecs.validateId("id", id) + "/availability", parameters);
            printResult(report, () -> {
                printFlows(report, List.of(report.path("flow")));
                printOutages(report.path("outages"));
            });
        } else if (csvFile != null) {
            Path file = Files.write(csvFile, client.getBody("/v1/availability.csv", parameters));
            printResult(Map.of("file", file.toString()), () -> printLine("Wrote " + file));
        } else {
            JsonNode report = client.getJson("/v1/availability", parameters);
            printResult(report, () -> printFlows(report, report.path("flows")));
        }
        return 0;
    }

    private void printFlows(JsonNode report, Iterable<JsonNode> flows) {
        printMessage("From " + Table.selectTime("from_ms").apply(report) + " to "
                + Table.selectTime("to_ms").apply(report) + ", as observed by "
                + report.path("gateway").asText());
        new Table<JsonNode>()
                .addColumn("ID", Table.selectText("id"))
                .addColumn("AVAILABILITY", FlowAvailabilityCommand::formatPercent)
                .addColumn("OK", selectSeconds("ok_ms"))
                .addColumn("DEGRADED", selectSeconds("degraded_ms"))
                .addColumn("DOWN", selectSeconds("down_ms"))
                .addColumn("UNKNOWN", selectSeconds("unknown_ms"))
                .addColumn("OUTAGES", Table.selectText("outage_count"))
                .addColumn("PATH FAILURES", Table.selectText("path_failure_count"))
                .addColumn("DESCRIPTION", Table.selectText("description"))
                .print(getOutput(), flows);
    }

    private void printOutages(JsonNode outages) {
        if (!outages.isEmpty()) {
            printLine("");
            new Table<JsonNode>()
                    .addColumn("OUTAGE FROM", Table.selectTime("start_ms"))
                    .addColumn("TO", Table.selectTime("end_ms"))
                    .addColumn("DOWN", selectSeconds("down_ms"))
                    .addColumn("CAUSE", Table.selectText("cause"))
                    .print(getOutput(), outages);
        }
    }

    private static String formatPercent(JsonNode flow) {
        JsonNode percent = flow.path("availability_percent");
        return percent.isNumber() ? percent.decimalValue().stripTrailingZeros().toPlainString() + "%" : "";
    }

    private static Function<JsonNode, Object> selectSeconds(String field) {
        return row -> BigDecimal.valueOf(row.path(field).asLong(), 3) + " s";
    }
}
