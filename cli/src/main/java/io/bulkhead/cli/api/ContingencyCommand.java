package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "contingency",
        description = "Show the risks and their contingency plans.",
        subcommands = ContingencyCommand.ListContingencies.class)
public final class ContingencyCommand {
    @Command(name = "list", description = "List the largest risks, their plans, and what each cut would do.")
    static final class ListContingencies extends ApiCommand {
        @Option(
                names = "--largest",
                paramLabel = "N",
                defaultValue = "20",
                description = "The number of risks (default: ${DEFAULT-VALUE}).")
        private int riskCount;

        @Option(names = "--plans-only", description = "Assess no cut, and answer at once.")
        private boolean isPlansOnly;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            List<JsonNode> rows = new ArrayList<>();
            Set<String> unansweredDomains = new TreeSet<>();
            Map<String, String> parameters = new HashMap<>(
                    Map.of("largest", Integer.toString(riskCount), "plans_only", Boolean.toString(isPlansOnly)));
            JsonNode page;
            do {
                page = client.getJson("/v1/contingencies", parameters);
                page.path("contingencies").forEach(rows::add);
                page.path("unanswered_domains").forEach(domain -> unansweredDomains.add(domain.asText()));
                parameters.put("cursor", page.path("next_cursor").asText());
            } while (page.hasNonNull("next_cursor"));
            rows.sort(Comparator.comparingInt(row -> -row.path("path_count").asInt()));
            printResult(
                    new TreeMap<>(Map.of("contingencies", rows, "unanswered_domains", unansweredDomains)),
                    () -> createTable().print(getOutput(), rows));
            unansweredDomains.forEach(domain -> printMessage(WhatIfCommand.describeUnansweredDomain(domain)));
            return 0;
        }

        private Table<JsonNode> createTable() {
            Table<JsonNode> table = new Table<JsonNode>()
                    .addColumn("KIND", Table.selectText("kind"))
                    .addColumn("ID", Table.selectText("id"))
                    .addColumn("IN DOMAIN", Table.selectText("domain"))
                    .addColumn("PATHS", Table.selectText("path_count"))
                    .addColumn("PLAN", Table.selectText("plan"))
                    .addColumn("PLANNED", Table.selectText("planned_flow_count"));
            return isPlansOnly
                    ? table
                    : table.addColumn("REROUTED", Table.selectText("rerouted_flow_count"))
                            .addColumn("DEGRADED", row -> countFlows(row.path("degraded_flows")))
                            .addColumn("STRANDED", row -> countFlows(row.path("stranded_flows")));
        }

        /** A risk that could not be assessed has no lists. */
        private static String countFlows(JsonNode flowIds) {
            return flowIds.isArray() ? Integer.toString(flowIds.size()) : "";
        }
    }
}
