package io.bulkhead.cli.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bulkhead.client.ApiException;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.Flow;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "put",
        description =
                "Create a flow, or replace it with --replace, and show the result. Exits with 3 if it is refused, and with 4 if it is still pending after the wait.")
final class FlowPutCommand extends ApiCommand {
    @Mixin
    private FlowSpecOptions specOptions;

    @Option(names = "--replace", description = "Replace a stored flow. It loses each rule that the options omit.")
    private boolean replace;

    @Option(
            names = "--if-revision",
            paramLabel = "N",
            description = "Replace the flow only if it has this revision; 0 if it is new.")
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
        long revision = replace || expectedRevision != null
                ? client.submitChange(Change.createPut(spec).withExpectedRevision(expectedRevision))
                : createFlow(client, spec);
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
        return ExitCodes.selectExitCode(
                flow.state() == FlowState.REFUSED, flow.state() == FlowState.PENDING, waitTimeout);
    }

    /** Returns the flow's revision. An equal stored flow is no error, so that a script can run again. */
    private static long createFlow(BulkheadClient client, FlowSpec spec) throws IOException {
        try {
            return client.submitChange(Change.createPut(spec).withExpectedRevision(0L));
        } catch (ApiException e) {
            if (e.getProblem().status() != 412) {
                throw e;
            }
        }
        Flow stored = client.getFlow(spec.getId(), Duration.ZERO);
        List<String> changedFields = FlowSpec.getDescriptor().getFields().stream()
                .filter(field -> !stored.spec().getField(field).equals(spec.getField(field)))
                .map(FieldDescriptor::getName)
                .toList();
        if (!changedFields.isEmpty()) {
            throw new IOException("flow " + spec.getId() + " exists, and this would change its "
                    + String.join(", ", changedFields) + "; pass --replace or --if-revision " + stored.revision());
        }
        // The condition fails if another client has changed or deleted the flow since it was read.
        return client.submitChange(Change.createPut(spec).withExpectedRevision(stored.revision()));
    }
}
