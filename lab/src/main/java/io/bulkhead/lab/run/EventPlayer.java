package io.bulkhead.lab.run;

import io.bulkhead.lab.Deadlines;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.EventJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Applies a scenario's events at their times, in the background. Simultaneous events get a thread each. */
final class EventPlayer implements AutoCloseable {
    /** The time to look up leaders, and to tell all switch hosts the instant of a cut. */
    private static final long LEAD_TIME_MS = 300;

    private final FaultInjector injector;
    private final long timeZeroNs;
    private final Progress progress;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Future<List<EventRecord>> records;

    EventPlayer(List<Event> events, FaultInjector injector, long timeZeroNs, Progress progress) {
        this.injector = injector;
        this.timeZeroNs = timeZeroNs;
        this.progress = progress;
        records = executor.submit(() -> playEvents(events));
    }

    /** Throws if an event could not be applied. */
    void checkFailure() throws IOException, InterruptedException {
        if (records.isDone()) {
            awaitRecords();
        }
    }

    List<EventRecord> awaitRecords() throws IOException, InterruptedException {
        return getResult(records);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private List<EventRecord> playEvents(List<Event> events) throws IOException, InterruptedException {
        List<EventRecord> played = new ArrayList<>();
        Map<Long, List<Event>> eventsByTime =
                events.stream().collect(Collectors.groupingBy(Event::atMs, TreeMap::new, Collectors.toList()));
        for (Map.Entry<Long, List<Event>> entry : eventsByTime.entrySet()) {
            Deadlines.sleepUntil(Deadlines.addMillis(timeZeroNs, entry.getKey() - LEAD_TIME_MS));
            List<Callable<EventRecord>> tasks = new ArrayList<>();
            entry.getValue().forEach(event -> tasks.add(() -> playEvent(event)));
            for (Future<EventRecord> result : executor.invokeAll(tasks)) {
                played.add(getResult(result));
            }
        }
        return played;
    }

    private EventRecord playEvent(Event event) throws IOException, InterruptedException {
        String description = EventJson.describeAction(event.action());
        FaultInjector.Effect effect =
                injector.applyAction(event.action(), Deadlines.addMillis(timeZeroNs, event.atMs()));
        long timeUs = LabClock.toEvidenceTimeUs(effect.timeNs(), timeZeroNs);
        progress.report("t=%.3f s: %s: %s".formatted(timeUs / 1e6, description, effect.describeTargets()));
        return new EventRecord(timeUs, event);
    }

    private static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IOException("cannot apply an event: " + e.getCause(), e);
        }
    }
}
