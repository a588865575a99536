package io.bulkhead.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Spreads a step's encoding over the threads of {@link Environment#forkTask}. */
public final class ForkedLists {
    private ForkedLists() {}

    /**
     * Returns the result of {@code function} for each of {@code items}, in their order. It runs in parallel for partitions of
     * {@code partitionSize} items, and so may change nothing that it uses for another item.
     */
    public static <T, R> List<R> mapItems(
            Environment environment, List<T> items, int partitionSize, Function<T, R> function) {
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        List<Runnable> joins = new ArrayList<>();
        for (int start = 0; start < items.size(); start += partitionSize) {
            int fromIndex = start;
            int toIndex = Math.min(items.size(), start + partitionSize);
            Runnable task = () -> {
                for (int index = fromIndex; index < toIndex; index++) {
                    results.set(index, function.apply(items.get(index)));
                }
            };
            joins.add(start == 0 ? task : environment.forkTask(task));
        }
        joins.forEach(Runnable::run);
        return results;
    }
}
