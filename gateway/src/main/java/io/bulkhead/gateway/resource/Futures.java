package io.bulkhead.gateway.resource;

import io.vertx.core.Future;
import java.util.List;
import java.util.function.Function;

/** Runs an operation for all items at once. */
final class Futures {
    private Futures() {}

    /** Returns the results in the order of {@code items}. */
    static <T, R> Future<List<R>> collectResults(List<T> items, Function<T, Future<R>> operation) {
        List<Future<R>> results = items.stream().map(operation).toList();
        return Future.all(results)
                .map(unused -> results.stream().map(Future::result).toList());
    }

    static <T, R> Future<List<R>> collectLists(List<T> items, Function<T, Future<List<R>>> operation) {
        return collectResults(items, operation)
                .map(lists -> lists.stream().flatMap(List::stream).toList());
    }
}
