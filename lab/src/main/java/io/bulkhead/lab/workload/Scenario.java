package io.bulkhead.lab.workload;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RequestSplitter;
import java.util.ArrayList;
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

    /** Returns this scenario with a change for each receiver; see {@link Workload#splitFlows}. */
    public Scenario splitChanges(List<FlowSpec> initialFlows) {
        RequestSplitter splitter = new RequestSplitter();
        initialFlows.forEach(flow -> splitter.splitRequest(flow.getId(), flow));
        List<Change> parts = new ArrayList<>();
        for (Change change : changes) {
            splitter.splitRequest(change.flowId(), change.flow())
                    .forEach(part -> parts.add(new Change(change.atMs(), part.flowId(), part.spec())));
        }
        return new Scenario(name, durationMs, parts, events);
    }
}
