package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write the specifications of flows in a form that 'flow import' reads.")
final class FlowExportCommand extends ApiCommand {
    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description = "A .csv or .jsonl file, optionally with .gz. Without it, writes to standard output:"
                    + " CSV, or JSON Lines with --json.")
    private @Nullable Path file;

    @Mixin
    private FlowFilterOptions filterOptions;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        List<FlowSpec> specs = client.exportFlows(filterOptions.createQuery());
        if (file == null) {
            FlowFiles.writeFlows(getOutput(), isJsonOutput() ? FlowFiles.Format.JSONL : FlowFiles.Format.CSV, specs);
        } else {
            FlowFiles.writeFlows(file, specs);
            printResult(
                    Map.of("exported_count", specs.size()),
                    () -> printLine("Exported " + specs.size() + " flows to " + file));
        }
        return 0;
    }
}
