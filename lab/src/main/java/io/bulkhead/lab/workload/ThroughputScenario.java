package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;

/**
 * Operator changes at a series of constant rates, without faults. Each change of a flow is undone a little later, so
 * the number of flows stays level: 30% of the changes delete a flow, 30% create one, and 40% modify one.
 */
public final class ThroughputScenario {
    public static final int MAX_CHANGE_COUNT = 5_000_000;

    /** Lets the last changes finish before the final listing. */
    private static final long DRAIN_MS = 5_000;

    private static final double DELETE_PROBABILITY = 0.6;

    /** A period with a constant rate of changes. */
    public record Step(int changesPerMinute, long startMs, long endMs) {
        long getChangeCount() {
            return changesPerMinute * (endMs - startMs) / 60_000;
        }
    }

    private final List<Step> steps = new ArrayList<>();

    public ThroughputScenario(List<Integer> changesPerMinute, int secondsPerStep) {
        if (secondsPerStep < 1 || secondsPerStep > 3600) {
            throw new IllegalArgumentException("seconds=" + secondsPerStep + "; expected 1 to 3600");
        }
        for (int rate : changesPerMinute) {
            if (rate < 1) {
                throw new IllegalArgumentException("changes-per-minute=" + rate + "; expected at least 1");
            }
            long startMs = 1000L * secondsPerStep * steps.size();
            steps.add(new Step(rate, startMs, startMs + 1000L * secondsPerStep));
        }
        long changeCount = steps.stream().mapToLong(Step::getChangeCount).sum();
        if (changeCount < 1 || changeCount > MAX_CHANGE_COUNT) {
            throw new IllegalArgumentException("changes-per-minute and seconds give " + changeCount
                    + " changes; expected 1 to " + MAX_CHANGE_COUNT);
        }
    }

    public List<Step> getSteps() {
        return List.copyOf(steps);
    }

    /**
     * Changes the first third of the flows in turn. The others are bystanders, apart from the last 1%: {@code hotShare} of all
     * changes modify one of those at random, so a change often overtakes the one before.
     */
    public Scenario generate(Workload workload, double hotShare, long seed) {
        if (!(hotShare >= 0 && hotShare <= 1)) {
            throw new IllegalArgumentException("hot-share=" + hotShare + "; expected 0 to 1");
        }
        if (workload.flows().isEmpty()) {
            throw new IllegalArgumentException("the workload has no flows to change");
        }
        Random random = new Random(seed);
        List<FlowSpec> flows = workload.flows();
        Queue<FlowSpec> unchanged = new ArrayDeque<>(flows.subList(0, (flows.size() + 2) / 3));
        Queue<FlowSpec> changed = new ArrayDeque<>();
        int maxChangedCount = unchanged.size() / 4;
        List<FlowSpec> hotFlows = flows.subList(flows.size() - flows.size() / 100, flows.size());
        BitSet modifiedHotFlows = new BitSet();
        List<Change> changes = new ArrayList<>();
        for (Step step : steps) {
            for (long index = 0; index < step.getChangeCount(); index++) {
                long atMs = step.startMs() + index * 60_000 / step.changesPerMinute();
                if (hotShare > 0 && !hotFlows.isEmpty() && random.nextDouble() < hotShare) {
                    int hotIndex = random.nextInt(hotFlows.size());
                    FlowSpec flow = hotFlows.get(hotIndex);
                    modifiedHotFlows.flip(hotIndex);
                    changes.add(Change.put(
                            atMs,
                            modifiedHotFlows.get(hotIndex)
                                    ? RandomScenario.modifyFlow(flow, workload.network(), random)
                                    : flow));
                } else if (changed.size() > maxChangedCount) {
                    changes.add(Change.put(atMs, changed.element()));
                    unchanged.add(changed.remove());
                } else {
                    FlowSpec flow = unchanged.remove();
                    changed.add(flow);
                    changes.add(
                            random.nextDouble() < DELETE_PROBABILITY
                                    ? Change.delete(atMs, flow.getId())
                                    : Change.put(atMs, RandomScenario.modifyFlow(flow, workload.network(), random)));
                }
            }
        }
        return new Scenario("throughput", steps.get(steps.size() - 1).endMs() + DRAIN_MS, changes, List.of());
    }
}
