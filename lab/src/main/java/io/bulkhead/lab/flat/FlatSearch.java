package io.bulkhead.lab.flat;

import com.google.common.collect.Lists;
import io.bulkhead.model.FlowSpec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds compliant paths for flows that start or end on one switch, the root. Not thread-safe.
 *
 * <p>A diverse pair is found by branch and bound: if the two shortest candidates share a risk, then in any solution one
 * of them avoids it. The search is exact unless its budget runs out.
 */
public final class FlatSearch {
    /**
     * The outcome of a search.
     *
     * @param paths the active path and, for a diverse flow, the standby; empty if none were found
     * @param isConclusive false if the budget ran out first
     */
    public record Result(List<int[]> paths, boolean isConclusive) {}

    /** One of the two paths: the risks that it must avoid, and its shortest form that does. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Candidate(IntList avoidedRisks, int[] path, long latencyUs) {}

    private static final int TASK_ITEM_COUNT = 1024;

    /** A search from the destination breaks ties differently. Up to this size it saves little, and would change seeded workloads. */
    private static final int MAX_FORWARD_ONLY_SWITCH_COUNT = 10_000;

    private final FlatNetwork network;
    private final ShortestPaths shortestPaths;
    private final int[] blockCounts;

    public FlatSearch(FlatNetwork network, int rootSwitch) {
        this.network = network;
        shortestPaths = new ShortestPaths(network);
        shortestPaths.setRoot(rootSwitch);
        blockCounts = new int[network.getRiskCount()];
    }

    /** Applies {@code function} to each item in parallel, with a search for its flow. Keeps the order. */
    public static <T, R> List<R> mapInParallel(
            FlatNetwork network, List<T> items, Function<T, FlowSpec> getFlow, BiFunction<T, FlatSearch, R> function) {
        int[] roots = selectRoots(network, Lists.transform(items, getFlow::apply));
        Map<Integer, List<Integer>> indexesByRoot =
                IntStream.range(0, items.size()).boxed().collect(Collectors.groupingBy(index -> roots[index]));
        List<Map.Entry<Integer, List<Integer>>> tasks = new ArrayList<>();
        indexesByRoot.forEach((root, indexes) ->
                Lists.partition(indexes, TASK_ITEM_COUNT).forEach(part -> tasks.add(Map.entry(root, part))));
        // The tasks of a hub cost the most, and are spread among the others.
        Collections.shuffle(tasks, new Random(0));
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        // A search has arrays of the size of the network, which would cost more than a small task.
        Queue<FlatSearch> idleSearches = new ConcurrentLinkedQueue<>();
        tasks.parallelStream().forEach(task -> {
            FlatSearch search =
                    Objects.requireNonNullElseGet(idleSearches.poll(), () -> new FlatSearch(network, task.getKey()));
            search.shortestPaths.setRoot(task.getKey());
            task.getValue().forEach(index -> results.set(index, function.apply(items.get(index), search)));
            idleSearches.add(search);
        });
        return results;
    }

    /** Returns each flow's destination, or its source if that is busier. The flows of one root share its shortest-path tree, which costs more than their searches. */
    private static int[] selectRoots(FlatNetwork network, List<FlowSpec> flows) {
        int[] ends = IntStream.range(0, 2 * flows.size())
                .parallel()
                .map(index -> network.getEndpointSwitch(
                        index % 2 == 0
                                ? flows.get(index / 2).getSource()
                                : flows.get(index / 2).getDestination()))
                .toArray();
        int[] flowCounts = new int[network.getSwitchCount()];
        if (network.getSwitchCount() > MAX_FORWARD_ONLY_SWITCH_COUNT) {
            IntStream.of(ends).forEach(end -> flowCounts[end]++);
        }
        return IntStream.range(0, flows.size())
                .map(index -> flowCounts[ends[2 * index]] > flowCounts[ends[2 * index + 1]]
                        ? ends[2 * index]
                        : ends[2 * index + 1])
                .toArray();
    }

    /**
     * Searches for the paths of {@code flow}, which must start or end on the root.
     *
     * @param isUsable tells whether an arc is up and has room for the flow
     * @param budget roughly the most shortest-path computations to spend on a diverse pair
     */
    public Result findPaths(FlowSpec flow, IntPredicate isUsable, int budget) {
        return new Query(flow, isUsable, budget).run();
    }

    private final class Query {
        private final FlowSpec flow;
        private final int source;
        private final int destination;
        private final IntPredicate isUsable;
        private int budget;
        private boolean conclusive = true;

        Query(FlowSpec flow, IntPredicate isUsable, int budget) {
            this.flow = flow;
            this.source = network.getEndpointSwitch(flow.getSource());
            this.destination = network.getEndpointSwitch(flow.getDestination());
            this.isUsable = isUsable;
            this.budget = budget;
        }

        Result run() {
            IntList excludedRisks = new IntArrayList();
            for (String domain : flow.getExcludeDomainsList()) {
                excludedRisks.add(network.getDomainRisk(network.getNetwork().getDomainIndex(domain)));
            }
            Candidate shortest = findCandidate(excludedRisks, IntList.of());
            if (shortest == null || excludedRisks.contains(network.getDomainRisk(network.getDomain(source)))) {
                return new Result(List.of(), true);
            }
            if (flow.getDiversityCount() == 0 || shortest.path().length == 0) {
                return new Result(List.of(shortest.path()), true);
            }
            List<int[]> pair = findPair(shortest, shortest);
            return new Result(pair, conclusive || !pair.isEmpty());
        }

        /** {@code changed} is the candidate that the last branch made longer. */
        private List<int[]> findPair(Candidate changed, Candidate other) {
            Candidate complement = findCandidate(other.avoidedRisks(), getRisks(changed));
            if (complement != null) {
                return changed.latencyUs() <= complement.latencyUs()
                        ? List.of(changed.path(), complement.path())
                        : List.of(complement.path(), changed.path());
            }
            IntSet sharedRisks = new IntLinkedOpenHashSet(getRisks(changed));
            sharedRisks.retainAll(new IntOpenHashSet(getRisks(other)));
            boolean symmetric = changed.equals(other);

            // Branching on the risk with the longest detour closes hopeless branches soonest.
            Candidate bestChanged = null;
            Candidate bestOther = null;
            long longestDetourUs = -1;
            for (int risk : sharedRisks) {
                if (budget <= 0) {
                    conclusive = false;
                    return List.of();
                }
                Candidate first = findCandidate(changed.avoidedRisks(), IntList.of(risk));
                Candidate second = symmetric ? null : findCandidate(other.avoidedRisks(), IntList.of(risk));
                if (first == null && second == null) {
                    return List.of();
                }
                long detourUs = Math.min(getDetourUs(first, changed), getDetourUs(second, other));
                if (detourUs > longestDetourUs) {
                    longestDetourUs = detourUs;
                    bestChanged = first;
                    bestOther = second;
                }
            }
            List<int[]> pair = bestChanged == null ? List.of() : findPair(bestChanged, other);
            return pair.isEmpty() && bestOther != null ? findPair(bestOther, changed) : pair;
        }

        private IntList getRisks(Candidate candidate) {
            return network.getRisks(candidate.path(), flow.getDiversityList());
        }

        private @Nullable Candidate findCandidate(IntList avoidedRisks, IntList addedRisks) {
            budget--;
            IntList risks = new IntArrayList(avoidedRisks);
            risks.addAll(addedRisks);
            risks.forEach(risk -> blockCounts[risk]++);
            int[] path = shortestPaths.findPath(
                    source,
                    destination,
                    flow.getMaxLatencyUs(),
                    arc -> !network.isBlocked(arc, blockCounts) && isUsable.test(arc));
            risks.forEach(risk -> blockCounts[risk]--);
            return path == null ? null : new Candidate(risks, path, network.getLatencyUs(path));
        }
    }

    private static long getDetourUs(@Nullable Candidate detour, Candidate original) {
        return detour == null ? Long.MAX_VALUE : detour.latencyUs() - original.latencyUs();
    }
}
