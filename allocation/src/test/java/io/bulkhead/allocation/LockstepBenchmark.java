package io.bulkhead.allocation;

import io.bulkhead.allocation.LockstepAllocator.Flow;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Loads a workload with a {@link LockstepAllocator}, and cuts every link and SRLG that a scenario names.
 *
 * <p>Arguments: {@code NETWORK_FILE FLOW_FILE THREAD_COUNT SCENARIO_FILE...}. Only the first scenario runs in a cold JVM.
 * The parent's time is CPU time on one thread, and wall time on more. {@code -Dinversions=true} also counts what revocation would have to repair.
 */
final class LockstepBenchmark {
    private LockstepBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Network network = NetworkFile.readWorkload(Path.of(arguments[0]));
        List<FlowSpec> specs = FlowFiles.readFlows(Path.of(arguments[1]));
        UnaryOperator<Runnable> forkTask = createForker(Integer.parseInt(arguments[2]));
        for (String scenarioFile : List.of(arguments).subList(3, arguments.length)) {
            SimulatedNetwork simulation = new SimulatedNetwork(network);
            LockstepAllocator allocator = new LockstepAllocator(simulation, specs, forkTask);
            if (arguments[2].equals("1")) {
                allocator.clock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
            }
            measureAllocation("load", allocator, allocator.flows);
            cutLinks(simulation, allocator, Path.of(scenarioFile));
        }
    }

    private static void cutLinks(SimulatedNetwork simulation, LockstepAllocator allocator, Path scenarioFile)
            throws IOException {
        Network network = simulation.network;
        String scenario = Files.readString(scenarioFile);
        for (Link link : network.links()) {
            if (isNamed(scenario, link.id()) || link.srlgs().stream().anyMatch(srlg -> isNamed(scenario, srlg))) {
                simulation.failLink(network.getLinkIndex(link.id()));
            }
        }
        List<Flow> affected = allocator.releaseBrokenPaths();
        measureAllocation(scenarioFile.getFileName().toString(), allocator, affected);
        if (Boolean.getBoolean("inversions")) {
            System.out.printf("  inversions %d%n", allocator.countInversions(affected));
        }
    }

    /** The caller's thread is one of {@code threadCount}. */
    static UnaryOperator<Runnable> createForker(int threadCount) {
        if (threadCount == 1) {
            return task -> task;
        }
        ForkJoinPool pool = new ForkJoinPool(threadCount - 1);
        return task -> pool.submit(task)::join;
    }

    private static boolean isNamed(String scenario, String id) {
        return scenario.contains('"' + id + '"');
    }

    private static void measureAllocation(String name, LockstepAllocator allocator, List<Flow> demands) {
        System.gc();
        allocator.allocateFlows(demands);
        Map<String, Long> refusalCounts = demands.stream()
                .filter(flow -> flow.refusal != null)
                .collect(Collectors.groupingBy(
                        flow -> flow.refusal.getReason().name(), TreeMap::new, Collectors.counting()));
        System.out.printf(
                Locale.ROOT,
                "%s: %d flows; in 1, 2, 3 rounds %.1f %.1f %.1f %%, last %d; %d requests, %d nodes; parent %d ms %s; refused %s%n",
                name,
                demands.size(),
                getPercentSettled(demands, 1),
                getPercentSettled(demands, 2),
                getPercentSettled(demands, 3),
                allocator.roundTimesNs.size() - 1,
                allocator.requestCount,
                allocator.nodeCount,
                allocator.roundTimesNs.stream().mapToLong(timeNs -> timeNs).sum() / 1_000_000,
                allocator.roundTimesNs.stream()
                        .limit(4)
                        .map(timeNs -> timeNs / 1_000_000)
                        .toList(),
                refusalCounts);
        int refusedCount = LockstepAllocator.listRefused(demands).size();
        allocator.retryRefusals(demands);
        System.out.printf(
                "  retries install %d; installed %d%n",
                refusedCount - LockstepAllocator.listRefused(demands).size(),
                allocator.flows.size()
                        - LockstepAllocator.listRefused(allocator.flows).size());
    }

    private static double getPercentSettled(List<Flow> demands, int roundCount) {
        return 100.0
                * demands.stream().filter(flow -> flow.roundCount <= roundCount).count()
                / demands.size();
    }
}
