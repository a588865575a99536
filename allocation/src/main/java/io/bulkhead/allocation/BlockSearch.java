package io.bulkhead.allocation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * Searches blocks of demands in parallel, each over a fixed copy of the ledger, and admits the results in the order of the
 * blocks. The size and the number of the blocks do not depend on the threads, so neither do the results.
 */
public final class BlockSearch<T> {
    /** Its methods run on the caller's thread. */
    public interface Driver<T> {
        /** Removes and returns up to {@code maxCount} of the most urgent demands, which must be able to share a copy of the ledger. */
        List<T> pollDemands(int maxCount);

        /** Copies the ledger, and returns a function for any thread that searches one of {@code demands} and returns its node count. */
        ToIntFunction<T> createSearcher(List<T> demands);

        /** Acts on the result of the search. If that no longer fits, {@link #pollDemands} must return {@code demand} again. */
        void admitDemand(T demand);
    }

    private static final int BLOCK_SIZE = 32;

    /** More blocks would search older ledgers, and choose more links that have become full. */
    private static final int MAX_RUNNING_BLOCK_COUNT = 16;

    private final Driver<T> driver;
    private final UnaryOperator<Runnable> forkTask;

    /** @param forkTask may start a task on another thread, and returns its join */
    public BlockSearch(Driver<T> driver, UnaryOperator<Runnable> forkTask) {
        this.driver = driver;
        this.forkTask = forkTask;
    }

    /** Runs until the driver has no demands, or starts no more blocks after {@code maxNodeCount}. A search counts as at least one node. */
    public void runSearches(int maxNodeCount) {
        ArrayDeque<Block> blocks = new ArrayDeque<>();
        int nodeCount = 0;
        while (true) {
            List<T> demands = blocks.size() < MAX_RUNNING_BLOCK_COUNT && nodeCount < maxNodeCount
                    ? driver.pollDemands(BLOCK_SIZE)
                    : List.of();
            if (!demands.isEmpty()) {
                blocks.add(new Block(demands, blocks.isEmpty()));
            } else if (blocks.isEmpty()) {
                return;
            } else {
                nodeCount += blocks.remove().admitDemands();
            }
        }
    }

    private final class Block {
        private final List<T> demands;
        private final Runnable join;
        private int nodeCount;

        /** A block that {@code isJoinedNext} would gain nothing from another thread. */
        Block(List<T> demands, boolean isJoinedNext) {
            this.demands = demands;
            ToIntFunction<T> searcher = driver.createSearcher(demands);
            Runnable task = () -> demands.forEach(demand -> nodeCount += Math.max(1, searcher.applyAsInt(demand)));
            join = isJoinedNext ? task : forkTask.apply(task);
        }

        /** Returns the node count of the searches. */
        int admitDemands() {
            join.run();
            demands.forEach(driver::admitDemand);
            return nodeCount;
        }
    }
}
