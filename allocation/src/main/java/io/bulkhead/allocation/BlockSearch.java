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

        /** Precedes the admission of a block. */
        default void prefetchResults(List<T> demands) {}

        /** Acts on the result of the search. If that no longer fits, {@link #pollDemands} must return {@code demand} again. */
        void admitDemand(T demand);
    }

    private static final int BLOCK_SIZE = 32;

    /** Of the blocks that are admitted while others run. */
    private static final int RUNNING_BLOCK_SIZE = 16;

    /** More blocks would search older ledgers, and choose more links that have become full. */
    private static final int MAX_RUNNING_BLOCK_COUNT = 12;

    private final Driver<T> driver;
    private final UnaryOperator<Runnable> forkTask;
    private final ArrayDeque<Block> blocks = new ArrayDeque<>();

    /** Of the blocks that {@link #admitSearches} has admitted last. */
    private int nodesPerBlock = BLOCK_SIZE;

    /** @param forkTask may start a task on another thread, and returns its join */
    public BlockSearch(Driver<T> driver, UnaryOperator<Runnable> forkTask) {
        this.driver = driver;
        this.forkTask = forkTask;
    }

    /** Runs until the driver has no demands, or starts no more blocks after {@code maxNodeCount}. A search counts as at least one node. */
    public void runSearches(int maxNodeCount) {
        int nodeCount = 0;
        while (true) {
            List<T> demands = blocks.size() < MAX_RUNNING_BLOCK_COUNT && nodeCount < maxNodeCount
                    ? driver.pollDemands(RUNNING_BLOCK_SIZE)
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

    /** Starts searches of about {@code nodeCount} nodes, less those that have not been admitted, and returns while they run. */
    public void startSearches(int nodeCount) {
        while (blocks.size() <= nodeCount / nodesPerBlock) {
            List<T> demands = driver.pollDemands(BLOCK_SIZE);
            if (demands.isEmpty()) {
                return;
            }
            blocks.add(new Block(demands, false));
        }
    }

    public boolean hasSearches() {
        return !blocks.isEmpty();
    }

    /** Returns once the searches of {@link #startSearches} have finished. */
    public void awaitSearches() {
        blocks.forEach(Block::awaitTask);
    }

    /** Admits the searches of {@link #startSearches}. */
    public void admitSearches() {
        int blockCount = blocks.size();
        int nodeCount = 0;
        while (!blocks.isEmpty()) {
            nodeCount += blocks.remove().admitDemands();
        }
        nodesPerBlock = blockCount == 0 ? BLOCK_SIZE : Math.max(BLOCK_SIZE, nodeCount / blockCount);
    }

    private final class Block {
        private final List<T> demands;
        private final Runnable join;
        private int nodeCount;
        private boolean isJoined;

        /** A block that {@code isJoinedNext} would gain nothing from another thread. */
        Block(List<T> demands, boolean isJoinedNext) {
            this.demands = demands;
            ToIntFunction<T> searcher = driver.createSearcher(demands);
            Runnable task = () -> demands.forEach(demand -> nodeCount += Math.max(1, searcher.applyAsInt(demand)));
            join = isJoinedNext ? task : forkTask.apply(task);
        }

        void awaitTask() {
            if (!isJoined) {
                isJoined = true;
                join.run();
            }
        }

        /** Returns the node count of the searches. */
        int admitDemands() {
            awaitTask();
            driver.prefetchResults(demands);
            demands.forEach(driver::admitDemand);
            return nodeCount;
        }
    }
}
