package io.bulkhead.softswitch.host;

import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.link.Condition;
import io.bulkhead.softswitch.link.Fabric;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread of a host: it runs a {@link Fabric} against the clock, and owns its switches' controller connections. */
public final class Partition {
    private static final Logger LOG = LoggerFactory.getLogger(Partition.class);

    private final int index;

    /** The thread runs the fabric at most this often, so that one step serves many frames. */
    private final long tickNs;

    private final EventLoop eventLoop;
    private final LongSupplier clock;
    private final Fabric fabric;
    private final Outbox outbox;
    private final HostSchedule.Reader schedule;
    private final Queue<Consumer<Fabric>> inbox = new ConcurrentLinkedQueue<>();
    private final Int2ObjectOpenHashMap<List<ControllerConnection>> connectionsBySwitch = new Int2ObjectOpenHashMap<>();
    private final List<ControllerConnection> unflushedConnections = new ArrayList<>();

    /** When the thread will next read the inbox. A sender wakes it only if that is more than a tick away. */
    private final AtomicLong wakeNs = new AtomicLong(Long.MIN_VALUE);

    private @Nullable Future<?> timer;
    private long timerNs;
    private long lastTickNs;

    Partition(
            int index,
            long tickNs,
            EventLoop eventLoop,
            LongSupplier clock,
            Fabric fabric,
            Outbox outbox,
            HostSchedule.Reader schedule) {
        this.index = index;
        this.tickNs = tickNs;
        this.eventLoop = eventLoop;
        this.clock = clock;
        this.fabric = fabric;
        this.outbox = outbox;
        this.schedule = schedule;
        lastTickNs = fabric.getTimeNs();
    }

    public int getIndex() {
        return index;
    }

    /** Only the partition's thread may use the result: see {@link #submit}. */
    public Fabric getFabric() {
        return fabric;
    }

    /** Runs {@code task} on the partition's thread. Any thread may call it. */
    public <T> CompletableFuture<T> submit(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    T result = task.get();
                    flushOutput();
                    return result;
                },
                eventLoop);
    }

    /** As {@link Fabric#setSwitchCondition}, and also ends or restarts the switch's controller connections. */
    public void setSwitchCondition(int switchIndex, Condition condition) {
        fabric.setSwitchCondition(switchIndex, condition);
        connectionsBySwitch
                .getOrDefault(switchIndex, List.of())
                .forEach(connection -> connection.setCondition(condition));
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Keeps the switch connected to the controller of {@code dialer}. */
    void addConnection(int switchIndex, ControllerDialer dialer) {
        ControllerConnection connection = new ControllerConnection(this, switchIndex, dialer);
        connectionsBySwitch
                .computeIfAbsent(switchIndex, key -> new ArrayList<>())
                .add(connection);
        connection.requestDial();
    }

    /** Any thread may call it. */
    void receiveBatch(Consumer<Fabric> batch, long nowNs) {
        inbox.add(batch);
        long expectedWakeNs = wakeNs.get();
        if (expectedWakeNs > nowNs + tickNs && wakeNs.compareAndSet(expectedWakeNs, Long.MIN_VALUE)) {
            eventLoop.execute(this::onBatch);
        }
    }

    /** Frames that are due go first, so a table change and the frames that it affects agree on their order. */
    void receiveMessage(int switchIndex, ControllerSession session, byte[] message) {
        advanceFabric();
        fabric.receiveMessage(switchIndex, session, message);
    }

    void addUnflushedConnection(ControllerConnection connection) {
        unflushedConnections.add(connection);
    }

    void runTick() {
        lastTickNs = clock.getAsLong();
        advanceFabric();
        flushOutput();
    }

    /** Ends a step: one write for each connection and each other partition, and the timer for the next step. */
    void flushOutput() {
        // A failed write closes its connection, which may add others to the list.
        while (!unflushedConnections.isEmpty()) {
            unflushedConnections.remove(unflushedConnections.size() - 1).flushOutput();
        }
        long nowNs = clock.getAsLong();
        outbox.sendBatches(nowNs);
        scheduleTick(nowNs);
    }

    private void onBatch() {
        long nowNs = clock.getAsLong();
        if (nowNs - lastTickNs >= tickNs) {
            runTick();
        } else {
            scheduleTick(nowNs);
        }
    }

    private void advanceFabric() {
        long nowNs = clock.getAsLong();
        schedule.scheduleNewTasks(this);
        for (Consumer<Fabric> batch = inbox.poll(); batch != null; batch = inbox.poll()) {
            batch.accept(fabric);
        }
        fabric.advanceTime(nowNs);
    }

    private void scheduleTick(long nowNs) {
        long dueNs = Math.max(fabric.getNextDeadlineNs(), lastTickNs + tickNs);
        wakeNs.set(dueNs);
        // A sender that saw the previous value of wakeNs relies on an earlier wake-up.
        if (!inbox.isEmpty()) {
            dueNs = lastTickNs + tickNs;
        }
        if (timer != null) {
            if (timerNs <= dueNs) {
                return;
            }
            timer.cancel(false);
        }
        timerNs = dueNs;
        timer = eventLoop.schedule(this::onTimer, dueNs - nowNs, TimeUnit.NANOSECONDS);
    }

    private void onTimer() {
        timer = null;
        try {
            runTick();
        } catch (RuntimeException e) {
            // Netty would only store it in the timer's future.
            LOG.error("Partition {} failed to execute an event", index, e);
            flushOutput();
        }
    }
}
