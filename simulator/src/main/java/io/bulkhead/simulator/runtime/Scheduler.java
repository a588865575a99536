package io.bulkhead.simulator.runtime;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The clock, event queue and only source of randomness of one run. Events of one instant run in FIFO order. */
public final class Scheduler {
    public static final long MICROSECOND_NS = 1_000;
    public static final long MILLISECOND_NS = 1_000_000;
    public static final long SECOND_NS = 1_000_000_000;

    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final @Nullable Consumer<String> traceSink;
    private Conditions conditions = Conditions.FAST;
    private UnaryOperator<Runnable> taskForker = UnaryOperator.identity();
    private long maxHeapBytes;
    private long minWorkerDelayNs;
    private long nowNs;
    private long eventCount;
    private final AtomicReference<@Nullable Host> runningHost = new AtomicReference<>();

    /** {@code traceSink}, if not null, gets one line for each fault, request, control message and path change. */
    public Scheduler(long seed, @Nullable Consumer<String> traceSink) {
        random = new SplittableRandom(seed);
        this.traceSink = traceSink;
    }

    public long getNowNs() {
        return nowNs;
    }

    /** Returns the number of events scheduled so far, which two runs of one seed must agree on. */
    public long getEventCount() {
        return eventCount;
    }

    /** Returns the host whose task is running. Any thread may call it. */
    public @Nullable Host findRunningHost() {
        return runningHost.getOpaque();
    }

    void setRunningHost(@Nullable Host host) {
        runningHost.setOpaque(host);
    }

    /** Returns the heap limit that every controller of the model sees, or 0 for none. */
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    public void setMaxHeapBytes(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Returns what each task on a worker of the model takes, beyond the delay that is drawn. */
    public long getMinWorkerDelayNs() {
        return minWorkerDelayNs;
    }

    public void setMinWorkerDelayNs(long minWorkerDelayNs) {
        this.minWorkerDelayNs = minWorkerDelayNs;
    }

    /** Implements {@code Environment.forkTask} for every controller of the model. By default, the join runs the task. */
    public UnaryOperator<Runnable> getTaskForker() {
        return taskForker;
    }

    public void setTaskForker(UnaryOperator<Runnable> taskForker) {
        this.taskForker = taskForker;
    }

    public Conditions getConditions() {
        return conditions;
    }

    /** Call it before the simulation starts. */
    public void setConditions(Conditions newConditions) {
        trace(newConditions::toString);
        conditions = newConditions;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    /** Draws a duration whose logarithm is uniform, so that short and long ones are both common. */
    public long drawDuration(long minNs, long maxNs) {
        return (long) (minNs * StrictMath.pow((double) maxNs / minNs, random.nextDouble()));
    }

    public boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public void schedule(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, eventCount++, action));
    }

    public void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        while (!events.isEmpty() && events.element().timeNs <= endNs) {
            Event event = events.remove();
            nowNs = event.timeNs;
            event.action.run();
        }
        nowNs = endNs;
    }

    public void trace(Supplier<String> line) {
        if (traceSink != null) {
            traceSink.accept("%10.3f ms  %s".formatted((double) nowNs / MILLISECOND_NS, line.get()));
        }
    }
}
