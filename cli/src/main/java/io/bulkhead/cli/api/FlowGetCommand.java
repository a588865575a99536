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

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        Flow flow = client.getFlow(id, waitTimeout);
        printResult(flow, () -> FlowText.describeFlow(flow).forEach(this::printLine));
        return 0;
    }
}
