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

@Command(
        name = "put",
        description =
                "Create or replace a flow, and show the result. Exits with 3 if it is refused, and with 4 if it is still pending after the wait.")
final class FlowPutCommand extends ApiCommand {
    static final int REFUSED_EXIT_CODE = 3;
    static final int PENDING_EXIT_CODE = 4;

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
        long revision = client.submitChange(Change.createPut(spec).withExpectedRevision(expectedRevision));
        Flow flow;
        try {
            flow = client.getFlow(spec.getId(), waitTimeout);
        } catch (IOException e) {
            throw new IOException(
                    "flow " + spec.getId() + " is stored at revision " + revision + ", but its state is unknown: "
                            + e.getMessage(),
                    e);
        }
        printResult(flow, () -> FlowText.describeFlow(flow).forEach(this::printLine));
        if (flow.state() == FlowState.PENDING && !waitTimeout.isZero()) {
            return PENDING_EXIT_CODE;
        }
        return flow.state() == FlowState.REFUSED ? REFUSED_EXIT_CODE : 0;
    }
}
