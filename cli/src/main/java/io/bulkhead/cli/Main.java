package io.bulkhead.cli;

import io.bulkhead.cli.api.AlarmCommand;
import io.bulkhead.cli.api.AuditCommand;
import io.bulkhead.cli.api.ContingencyCommand;
import io.bulkhead.cli.api.DomainCommand;
import io.bulkhead.cli.api.DrainCommand;
import io.bulkhead.cli.api.FlowCommand;
import io.bulkhead.cli.api.LoginCommand;
import io.bulkhead.cli.api.OrphanCommand;
import io.bulkhead.cli.api.StatusCommand;
import io.bulkhead.cli.api.TokenCommand;
import io.bulkhead.cli.api.WhatIfCommand;
import io.bulkhead.cli.deployment.BackupCommand;
import io.bulkhead.cli.deployment.CertificateCommand;
import io.bulkhead.cli.deployment.ControllerCommand;
import io.bulkhead.cli.deployment.InitCommand;
import io.bulkhead.cli.deployment.NetworkCommand;
import io.bulkhead.cli.deployment.ReplicaCommand;
import io.bulkhead.cli.deployment.RestoreCommand;
import io.bulkhead.cli.deployment.SiteCommand;
import io.bulkhead.cli.deployment.UpgradeCommand;
import io.bulkhead.cli.lab.BenchCommand;
import io.bulkhead.cli.lab.DemoCommand;
import io.bulkhead.cli.lab.LabCommand;
import io.bulkhead.cli.switchcheck.SwitchCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root command. Subcommands inherit {@code --help}, and report errors by throwing: see {@link ErrorReporter}. */
@Command(
        name = "bulkhead",
        description = "A hierarchical routing control plane that contains failed and lying controllers.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.ManifestVersion.class,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            GatewayCommand.class,
            StatusCommand.class,
            FlowCommand.class,
            DomainCommand.class,
            DrainCommand.class,
            WhatIfCommand.class,
            ContingencyCommand.class,
            AlarmCommand.class,
            OrphanCommand.class,
            LoginCommand.class,
            TokenCommand.class,
            AuditCommand.class,
            TestCommand.class,
            InitCommand.class,
            ControllerCommand.class,
            NetworkCommand.class,
            CertificateCommand.class,
            ReplicaCommand.class,
            SiteCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            UpgradeCommand.class,
            SwitchCommand.class,
            SwitchHostCommand.class,
            LabCommand.class,
            BenchCommand.class,
            CommandLine.HelpCommand.class);

    /** The other commands report by their output, so their INFO logs would only obscure it. */
    private static final List<Class<?>> SERVER_COMMANDS = List.of(
            ControllerCommand.class,
            GatewayCommand.class,
            SwitchHostCommand.class,
            LabCommand.class,
            DemoCommand.class,
            BenchCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // Picocli takes 0.3 s to inspect every subcommand, so a named one is registered alone.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> type != CommandLine.HelpCommand.class
                        && arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        if (Collections.disjoint(named, SERVER_COMMANDS)) {
            System.setProperty("bulkhead.defaultLogLevel", "WARN");
        }
        try {
            System.exit(createCommandLine(named.isEmpty() ? SUBCOMMANDS : named).execute(arguments));
        } catch (OutOfMemoryError e) {
            System.err.println("bulkhead: the heap of " + (Runtime.getRuntime().maxMemory() >> 20)
                    + " MiB is too small (" + e.getMessage() + "); raise it with -Xmx in BULKHEAD_JAVA_OPTIONS");
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
    }

    static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new Main());
        subcommands.forEach(root::addSubcommand);
        ErrorReporter errorReporter = new ErrorReporter();
        // Picocli's own writer would hide the errors of System.out from checkError. Exports are UTF-8 in any locale.
        return root.setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setExecutionStrategy(Main::executeCommand)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    /** A PrintWriter throws no exception, so a full disk would otherwise truncate the output silently. */
    private static int executeCommand(ParseResult parseResult) {
        rejectUndecodedArguments(parseResult);
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        CommandLine root = parseResult.commandSpec().commandLine();
        if (root.getOut().checkError()) {
            root.getErr().println("bulkhead: cannot write to standard output, so the output is incomplete");
            return CommandLine.ExitCode.SOFTWARE;
        }
        return exitCode;
    }

    /** The JVM decodes its arguments in the locale's character set, and replaces every other byte. */
    private static void rejectUndecodedArguments(ParseResult parseResult) {
        for (String argument : parseResult.expandedArgs()) {
            if (argument.indexOf('\ufffd') >= 0) {
                throw new CommandLine.ParameterException(
                        parseResult.commandSpec().commandLine(),
                        "argument '" + argument + "' is not valid in the locale's character set; set LC_ALL=C.UTF-8");
            }
        }
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"bulkhead " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
