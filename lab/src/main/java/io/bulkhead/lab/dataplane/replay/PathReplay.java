package io.bulkhead.lab.dataplane.replay;

import com.google.common.collect.Lists;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.softswitch.link.Wiring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Replays table changes, and reports each flow's paths at time 0 and after every change that alters them.
 *
 * <p>The active path starts at the best ingress entry that has a cookie, and the standby at the next one. While a
 * flow's match changes, the paths are those of the most recently declared match that has an entry.
 *
 * <p>Switches build their histories in parallel. Then flows are traced in parallel: a trace also yields the time at
 * which one of its lookups may change, and is repeated only then.
 */
public final class PathReplay {
    /** About 80 MiB of changes, and dozens for each switch of a large network. */
    private static final int CHANGES_PER_BATCH = 500_000;

    private static final int FLOWS_PER_TASK = 500;

    private final Wiring wiring;
    private final List<FlowDeclaration> declarations;
    private final long timeZeroNs;
    private final Consumer<PathRecord> output;
    private final List<SwitchHistory> histories;
    private final List<TableChange> batch = new ArrayList<>();

    /** {@code declarations} are in time order. {@code output} is called by one thread at a time. */
    public PathReplay(Wiring wiring, List<FlowDeclaration> declarations, long timeZeroNs, Consumer<PathRecord> output) {
        this.wiring = wiring;
        this.declarations = declarations;
        this.timeZeroNs = timeZeroNs;
        this.output = output;
        histories = wiring.getNetwork().switches().stream()
                .map(element -> new SwitchHistory(timeZeroNs))
                .toList();
    }

    /** Returns the {@code path_id} of the packets that an ingress entry with {@code cookie} forwards. */
    public static String formatPathId(long cookie) {
        return Long.toUnsignedString(cookie);
    }

    /** Each switch's changes come in time order, starting from empty tables. */
    public void applyChange(TableChange change) {
        batch.add(change);
        if (batch.size() == CHANGES_PER_BATCH) {
            applyBatch();
        }
    }

    /** Reports the paths until {@code endNs}, one flow after another. Call it once, after the last change. */
    public void reportPaths(long endNs) {
        applyBatch();
        List<FlowTimeline> timelines = FlowTimeline.createTimelines(declarations);
        // Flows to one switch share table entries, so tracing them in sequence avoids cache misses.
        timelines.sort(Comparator.comparingInt(timeline -> wiring.getSwitchOfEndpoint(timeline.getFirstDestination())));
        Lists.partition(timelines, FLOWS_PER_TASK).parallelStream()
                .map(task -> traceFlows(task, endNs))
                .forEachOrdered(records -> records.forEach(output));
    }

    private void applyBatch() {
        List<Map.Entry<Integer, List<TableChange>>> changesBySwitch = List.copyOf(batch.stream()
                .collect(Collectors.groupingBy(TableChange::switchIndex))
                .entrySet());
        changesBySwitch.parallelStream()
                .forEach(entry -> entry.getValue().forEach(histories.get(entry.getKey())::applyChange));
        batch.clear();
    }

    private List<PathRecord> traceFlows(List<FlowTimeline> timelines, long endNs) {
        TableTracer tracer = new TableTracer(wiring, histories);
        return timelines.stream()
                .flatMap(timeline -> timeline.tracePaths(tracer, timeZeroNs, endNs).stream())
                .toList();
    }
}
