package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import io.bulkhead.model.EnumNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List the flows that pass all filters, in order of ID.")
final class FlowListCommand extends ApiCommand {
    @Mixin
    private FlowFilterOptions filterOptions;

    @Override
    protected int execute(BulkheadClient client) throws IOException {
        List<Flow> flows = client.listFlows(filterOptions.createQuery());
        Table<Flow> table = new Table<Flow>()
                .addColumn("ID", Flow::id)
                .addColumn("STATE", flow -> EnumNames.formatName(flow.state()))
                .addColumn("REASON", FlowText::formatReason)
                .addColumn("SOURCE", flow -> flow.spec().getSource())
                .addColumn("DESTINATION", flow -> FlowText.formatDestinations(flow.spec()))
                .addColumn("PORT", flow -> FlowText.formatPort(flow.spec()))
                .addColumn("KBPS", flow -> flow.spec().getBandwidthKbps())
                .addColumn("PRIORITY", flow -> flow.spec().getPriority())
                .addColumn("HEALTH", FlowText::formatHealth)
                .addColumn(
                        "ACTIVE PATH",
                        flow -> flow.forwarding() && flow.receivers().isEmpty()
                                ? FlowText.formatPath(flow.paths().get(0))
                                : "");
        printResult(Map.of("flows", flows), () -> table.print(getOutput(), flows));
        return 0;
    }
}
