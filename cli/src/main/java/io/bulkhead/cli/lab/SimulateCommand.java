package io.bulkhead.cli.lab;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.bulkhead.simulator.Profile;
import io.bulkhead.simulator.RandomScenario;
import io.bulkhead.simulator.RandomScenario.Result;
import io.bulkhead.simulator.RunOptions;
import io.bulkhead.simulator.SeedRunner;
import io.bulkhead.simulator.cluster.ParentMode;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs the real controllers and switches on virtual time under seeded faults, and checks the"
                + " invariants. Exits with 1 if a seed fails.")
final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?");
    private static final int PROGRESS_INTERVAL = 5_000;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--seeds",
            paramLabel = "FIRST[-LAST]",
            description = "One seed, or an inclusive range (default: ${DEFAULT-VALUE}).")
    private String seeds = "1-1000";

    @Option(
            names = "--tiers",
            paramLabel = "COUNT",
            description = "Tiers of controllers, 2 to 4 (default: ${DEFAULT-VALUE}).")
    private int tierCount = 2;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Seeds to run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--parent",
            paramLabel = "MODE",
            description = "The top group: model (one controller over a modelled store), replicas (the real protocol),"
                    + " liar (with one hostile replica), or unattested_liar (whose word alone is believed, so that seeds"
                    + " fail). Default: model.")
    private ParentMode mode = ParentMode.MODEL;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description =
                    "What a seed draws: basic (requests, faults and lies), full (also timings, storms, lost disks and more), maintenance (full, with restores, changed inventories and late children), or substation (also 1+1 protection and streams). Default: full.")
    private Profile profile = Profile.FULL;

    @Option(names = "--trace", description = "Print each fault, control message and path change of one seed.")
    private boolean isTraced;

    private long finishedCount;
    private long failedCount;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        Matcher range = SEED_RANGE.matcher(seeds);
        checkOption(range.matches(), "--seeds=" + seeds + "; expected a seed, or a range such as 1-1000");
        long firstSeed = Long.parseLong(range.group(1));
        long seedCount = range.group(2) == null ? 1 : Long.parseLong(range.group(2)) - firstSeed + 1;
        checkOption(seedCount > 0, "--seeds=" + seeds + "; expected the first seed to be at most the last");
        checkOption(seedCount == 1 || !isTraced, "--seeds=" + seeds + "; --trace expects one seed");
        checkOption(tierCount >= 2 && tierCount <= 4, "--tiers=" + tierCount + "; expected 2 to 4");
        checkOption(threadCount > 0, "--threads=" + threadCount + "; expected at least 1");
        // The controllers would log every injected fault. A replay keeps that, next to the trace.
        ((Logger) LoggerFactory.getLogger("io.bulkhead")).setLevel(isTraced ? Level.INFO : Level.ERROR);

        RunOptions options = new RunOptions(profile, mode, tierCount);
        PrintWriter out = spec.commandLine().getOut();
        if (isTraced) {
            Result result = RandomScenario.run(firstSeed, options, out::println);
            reportResult(result, seedCount);
            if (result.failure() != null) {
                result.failure().printStackTrace(out);
            }
        } else {
            SeedRunner.runSeeds(firstSeed, seedCount, options, threadCount, result -> reportResult(result, seedCount));
        }
        out.printf("%d of %d seeds passed%n", seedCount - failedCount, seedCount);
        if (failedCount > 0 && !isTraced) {
            out.println("Replay a failure with the same options, and --seeds SEED --trace");
        }
        return failedCount == 0 ? 0 : 1;
    }

    private void checkOption(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    private void reportResult(Result result, long seedCount) {
        if (result.failure() != null) {
            failedCount++;
            spec.commandLine().getOut().println(result);
        }
        if (++finishedCount % PROGRESS_INTERVAL == 0) {
            spec.commandLine()
                    .getErr()
                    .printf("%d of %d seeds run, %d failed%n", finishedCount, seedCount, failedCount);
        }
    }
}
