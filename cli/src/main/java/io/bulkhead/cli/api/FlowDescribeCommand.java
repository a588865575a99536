package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.Flow;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "describe", description = "Set a flow's description. It keeps its rules and its paths.")
final class FlowDescribeCommand extends ApiCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Parameters(index = "1", paramLabel = "TEXT", description = "Up to 200 characters; empty to remove it.")
    private String description;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        Flow flow = client.getFlow(id, Duration.ZERO);
        if (flow.deleteRequested()) {
            throw new IOException("flow " + id + " is being deleted");
        }
        long revision = client.submitChange(Change.createPut(
                        flow.spec().toBuilder().setDescription(description).build())
                .withExpectedRevision(flow.revision()));
        printResult(
                Map.of("id", id, "revision", revision), () -> printLine("Flow " + id + " is at revision " + revision));
        return 0;
    }
}
