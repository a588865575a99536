package io.bulkhead.cli.api;

import picocli.CommandLine.Command;

@Command(
        name = "flow",
        description = "Request, inspect, import and export flows.",
        subcommands = {
            FlowPutCommand.class,
            FlowGetCommand.class,
            FlowListCommand.class,
            FlowDescribeCommand.class,
            FlowHistoryCommand.class,
            FlowAvailabilityCommand.class,
            FlowTraceCommand.class,
            FlowReoptimizeCommand.class,
            FlowSwitchoverCommand.class,
            FlowDeleteCommand.class,
            FlowImportCommand.class,
            FlowExportCommand.class,
        })
public final class FlowCommand {}
