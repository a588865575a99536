package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a flow.")
final class FlowDeleteCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Option(names = "--if-revision", paramLabel = "N", description = "Only if the flow has this revision.")
    private @Nullable Long expectedRevision;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        long revision = client.submitChange(Change.createDelete(id).withExpectedRevision(expectedRevision));
        printResult(
                Map.of("id", id, "revision", revision), () -> printLine("Deleted " + id + " at revision " + revision));
        return 0;
    }
}
