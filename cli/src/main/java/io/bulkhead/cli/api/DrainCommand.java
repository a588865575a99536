package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drain",
        description = "Move flows off a link, switch, SRLG or domain for maintenance.",
        subcommands = {
            DrainCommand.StartDrain.class,
            DrainCommand.GetDrain.class,
            DrainCommand.ListDrains.class,
            DrainCommand.EndDrain.class
        })
public final class DrainCommand {
    private static final String DRAINS_PATH = "/v1/drains";
    private static final int BLOCKED_EXIT_CODE = 3;
    private static final int DRAINING_EXIT_CODE = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Waits for a drain, and prints its status. */
    abstract static class WaitingCommand extends ApiCommand {
        @Mixin
        ElementOptions element;

        @Option(
                names = "--wait",
                paramLabel = "DURATION",
                defaultValue = "60s",
                converter = DurationConverter.class,
                description = "How long to wait while flows are moving (default: ${DEFAULT-VALUE}).")
        private Duration waitTimeout;

        int reportStatus(BulkheadClient client) throws IOException, InterruptedException {
            JsonNode status = waitForDrain(client);
            String state = status.path("state").asText();
            printResult(status, () -> {
                printLine(element.formatName() + " is " + state + ": " + status.path("moving_flow_count")
                        + " flows moving, " + status.path("blocked_flows").size() + " unable to move");
                status.path("unconfirmed_domains")
                        .forEach(domain -> printLine("Domain " + domain.asText() + " has not confirmed the drain"));
                if (!status.path("blocked_flows").isEmpty()) {
                    new Table<JsonNode>()
                            .addColumn("FLOW", Table.selectText("id"))
                            .addColumn("REASON", Table.selectText("reason"))
                            .addColumn("DETAIL", Table.selectText("detail"))
                            .print(getOutput(), status.path("blocked_flows"));
                }
            });
            return switch (state) {
                case "drained" -> 0;
                case "blocked" -> BLOCKED_EXIT_CODE;
                default -> DRAINING_EXIT_CODE;
            };
        }

        private JsonNode waitForDrain(BulkheadClient client) throws IOException, InterruptedException {
            long deadlineNs = System.nanoTime() + waitTimeout.toNanos();
            while (true) {
                JsonNode status = client.getJson(element.getPath(DRAINS_PATH), element.getParameters());
                if (!status.path("state").asText().equals("draining") || System.nanoTime() - deadlineNs >= 0) {
                    return status;
                }
                printMessage(status.path("moving_flow_count") + " flows to move");
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
        }
    }

    @Command(name = "start", description = "Drain an element, and show the result. Exits as 'drain get' does.")
    static final class StartDrain extends WaitingCommand {
        @Option(names = "--reason", paramLabel = "TEXT", description = "Stored with the drain.")
        private String reason = "";

        @Override
        protected int execute(BulkheadClient client) throws IOException, InterruptedException {
            client.sendJson("PUT", element.getPath(DRAINS_PATH), element.getParameters(), Map.of("reason", reason));
            return reportStatus(client);
        }
    }

    @Command(
            name = "get",
            description = "Show a drain. Exits with 3 if flows cannot move, and with 4 if some are still moving.")
    static final class GetDrain extends WaitingCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException, InterruptedException {
            return reportStatus(client);
        }
    }

    @Command(name = "list", description = "List the drained elements.")
    static final class ListDrains extends ApiCommand {
        @Override
        protected int execute(BulkheadClient client) throws IOException {
            JsonNode response = client.getJson(DRAINS_PATH, Map.of());
            printTable(
                    response,
                    "drains",
                    new Table<JsonNode>()
                            .addColumn("KIND", Table.selectText("kind"))
                            .addColumn("ID", Table.selectText("id"))
                            .addColumn("IN DOMAIN", Table.selectText("domain"))
                            .addColumn("SINCE", Table.selectTime("created_at_ms"))
                            .addColumn("BY", Table.selectText("actor"))
                            .addColumn("REASON", Table.selectText("reason")));
            response.path("unanswered_domains")
                    .forEach(domain -> printMessage("Domain " + domain.asText() + " did not list its drains"));
            return 0;
        }
    }

    @Command(
            name = "end",
            aliases = "undrain",
            description = "Undrain an element. Its flows return on 'flow reoptimize'.")
    static final class EndDrain extends ApiCommand {
        @Mixin
        private ElementOptions element;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            client.sendJson("DELETE", element.getPath(DRAINS_PATH), element.getParameters(), null);
            printResult(Map.of("drained", false), () -> printLine("Undrained " + element.formatName()));
            return 0;
        }
    }
}
