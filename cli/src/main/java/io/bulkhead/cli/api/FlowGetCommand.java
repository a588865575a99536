package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show a flow, with its paths or the reason for its refusal.")
final class FlowGetCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "0s",
            converter = DurationConverter.class,
            description = "How long to wait while the flow is pending, such as 5s.")
    private Duration waitTimeout;

    @Option(
            names = "--include-deleted",
            description = "Also show a recently deleted flow, and who confirmed its delete.")
    private boolean includesDeleted;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        Flow flow = client.getFlow(id, waitTimeout, includesDeleted);
        printResult(flow, () -> FlowText.describeFlow(flow).forEach(this::printLine));
        return 0;
    }
}
