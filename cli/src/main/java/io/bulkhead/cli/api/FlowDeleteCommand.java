package io.bulkhead.cli.api;

import io.bulkhead.client.ApiException;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.Flow;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description =
                "Delete a flow, and wait until it has stopped forwarding. Exits with 4 if it may still forward after the wait.")
final class FlowDeleteCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Option(names = "--if-revision", paramLabel = "N", description = "Only if the flow has this revision.")
    private @Nullable Long expectedRevision;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description = "How long to wait for the ingress switch to drop the flow (default: ${DEFAULT-VALUE}).")
    private Duration waitTimeout;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        long revision = client.submitChange(Change.createDelete(id).withExpectedRevision(expectedRevision));
        Flow remaining = findRemainingFlow(client, revision);
        if (remaining != null && !remaining.deleteRequested()) {
            throw new IOException(describeDelete(revision) + ", but another client has put the flow again, at revision "
                    + remaining.revision());
        }
        printResult(
                Map.of("id", id, "revision", revision, "state", remaining == null ? "deleted" : "pending"),
                () -> printLine(
                        remaining == null
                                ? "Deleted " + id + " at revision " + revision
                                : "Pending: " + describeDelete(revision)
                                        + ", but no switch has confirmed it, so the flow may"
                                        + " still forward (health " + FlowText.formatHealth(remaining) + ")"));
        return ExitCodes.selectExitCode(false, remaining != null, waitTimeout);
    }

    private @Nullable Flow findRemainingFlow(BulkheadClient client, long revision) throws IOException {
        try {
            Flow flow = client.getFlow(id, waitTimeout);
            return flow.state() == FlowState.DELETED ? null : flow;
        } catch (IOException e) {
            if (e instanceof ApiException failure && failure.getProblem().status() == 404) {
                return null;
            }
            throw new IOException(describeDelete(revision) + ", but its outcome is unknown: " + e.getMessage(), e);
        }
    }

    private String describeDelete(long revision) {
        return "the delete of " + id + " is stored at revision " + revision;
    }
}
