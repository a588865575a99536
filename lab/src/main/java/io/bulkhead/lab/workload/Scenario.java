package io.bulkhead.lab.workload;

import java.util.Comparator;
import java.util.List;

/**
 * What happens after time 0. Both lists are in time order; entries with equal times keep their given order.
 *
 * @param changes only those that are due within {@code durationMs}
 */
public record Scenario(String name, long durationMs, List<Change> changes, List<Event> events) {
    public Scenario {
        changes = changes.stream()
                .filter(change -> change.atMs() <= durationMs)
                .sorted(Comparator.comparingLong(Change::atMs))
                .toList();
        events = events.stream().sorted(Comparator.comparingLong(Event::atMs)).toList();
    }
}
