package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.Flow;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "put", description = "Create or replace a flow, and show the result. Exits with 3 if it is refused.")
final class FlowPutCommand extends ApiCommand {
    static final int REFUSED_EXIT_CODE = 3;

    @Mixin
    private FlowSpecOptions specOptions;

    @Option(
            names = "--if-revision",
            paramLabel = "N",
            description = "Only if the flow has this revision; 0 if it is new.")
    private @Nullable Long expectedRevision;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description = "How long to wait while the flow is pending (default: ${DEFAULT-VALUE}).")
    private Duration waitTimeout;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        FlowSpec spec = specOptions.createSpec();
        client.submitChange(Change.createPut(spec).withExpectedRevision(expectedRevision));
        Flow flow = client.getFlow(spec.getId(), waitTimeout);
        printResult(flow, () -> FlowText.describeFlow(flow).forEach(this::printLine));
        return flow.state() == FlowState.REFUSED ? REFUSED_EXIT_CODE : 0;
    }
}
