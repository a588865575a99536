package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "reoptimize",
        description =
                "Move flows to shorter paths without loss, or back from detours that keep others refused. Exits with 4 if some are left after the wait.")
final class FlowReoptimizeCommand extends ApiCommand {
    private static final String PATH = "/v1/reoptimization";
    private static final int UNFINISHED_EXIT_CODE = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "ID", description = "The flows. A pinned flow is placed again only if it is named.")
    private List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Every flow that is not pinned.")
    private boolean isAll;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "300s",
            converter = DurationConverter.class,
            description = "How long to wait for the end (default: ${DEFAULT-VALUE}).")
    private Duration waitTimeout;

    @Override
    protected int execute(BulkheadClient client) throws IOException, InterruptedException {
        if (isAll != ids.isEmpty()) {
            throw new IllegalArgumentException("pass either flow IDs or --all");
        }
        JsonNode progress =
                waitForEnd(client, client.sendJson("POST", PATH, isAll ? Map.of("all", true) : Map.of("flows", ids)));
        printResult(progress, () -> printLine(formatProgress(progress)));
        if (progress.path("blocked_count").asInt() > 0) {
            printMessage("Flows that were installed and are still refused: " + progress.path("blocked_count")
                    + ". See 'bulkhead flow list --state refused'.");
        }
        return progress.path("remaining_count").asInt() == 0 ? 0 : UNFINISHED_EXIT_CODE;
    }

    private JsonNode waitForEnd(BulkheadClient client, JsonNode initial) throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + waitTimeout.toNanos();
        JsonNode progress = initial;
        while (progress.path("remaining_count").asInt() > 0 && System.nanoTime() - deadlineNs < 0) {
            printMessage(formatProgress(progress));
            Thread.sleep(POLL_INTERVAL.toMillis());
            progress = client.getJson(PATH, Map.of());
        }
        return progress;
    }

    private static String formatProgress(JsonNode progress) {
        return progress.path("moved_count") + " moved, " + progress.path("unchanged_count") + " unchanged, "
                + progress.path("skipped_count") + " skipped, " + progress.path("remaining_count") + " remaining";
    }
}
