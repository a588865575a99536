package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "switchover",
        description = "Make a flow's standby active, and its active path the standby, without loss.")
final class FlowSwitchoverCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Option(
            names = "--destination",
            paramLabel = "ENDPOINT",
            description = "The receiver, in a flow with destinations.")
    private @Nullable String receiver;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        JsonNode flow = client.sendJson(
                "POST",
                BulkheadClient.getReceiverPath(id) + "/switchover",
                receiver == null ? Map.of() : Map.of("destination", receiver),
                null);
        printResult(
                flow,
                () -> FlowText.describeFlow(ApiJson.MAPPER.convertValue(flow, Flow.class))
                        .forEach(this::printLine));
        return 0;
    }
}
