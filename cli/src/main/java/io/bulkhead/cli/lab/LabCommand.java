package io.bulkhead.cli.lab;

import picocli.CommandLine.Command;

/** Groups the lab's commands. */
@Command(
        name = "lab",
        description = "Runs clusters of real processes on software switches, with faults and evidence.",
        subcommands = {
            RunCommand.class,
            JudgeCommand.class,
            GenerateCommand.class,
            SoakCommand.class,
            ThroughputCommand.class,
            OverloadCommand.class,
            MaintenanceCommand.class,
            SimulateCommand.class,
            ScaleCommand.class,
            UpCommand.class,
            FaultCommand.class,
            DownCommand.class,
            LabInitCommand.class,
        })
public final class LabCommand {}
