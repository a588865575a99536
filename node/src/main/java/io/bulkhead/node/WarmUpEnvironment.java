package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.Settings;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The environment of a warm-up: a manual clock, a queue of events, and a store in memory. */
final class WarmUpEnvironment implements Environment, LeaderLog, StoreContents, Executor {
    /** Each cut activates one plan, so a small budget suffices. */
    private static final Settings SETTINGS = Settings.DEFAULTS.withPlans(1, Settings.DEFAULTS.minPlannedFlowCount());

    private final Queue<Runnable> events = new ArrayDeque<>();
    private final Int2ObjectMap<Long2ObjectMap<ByteString>> tables = new Int2ObjectOpenHashMap<>();
    private final Random random = new Random(0);
    private long nowNs;

    /** Advances the clock, and runs events until none is left. */
    void runEvents(long elapsedNs) {
        nowNs += elapsedNs;
        while (!events.isEmpty()) {
            events.remove().run();
        }
    }

    @Override
    public void execute(Runnable event) {
        events.add(event);
    }

    @Override
    public void append(List<Write> writes, Runnable onCommit) {
        for (Write write : writes) {
            MessageLite value = write.value();
            if (value == null) {
                getTable(write.table()).remove(write.key());
            } else {
                getTable(write.table()).put(write.key(), value.toByteString());
            }
        }
        execute(onCommit);
    }

    @Override
    public Long2ObjectMap<ByteString> getTable(int table) {
        return tables.computeIfAbsent(table, unused -> new Long2ObjectOpenHashMap<>());
    }

    @Override
    public long getTerm() {
        return 1;
    }

    @Override
    public long getTimeNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Settings getSettings() {
        return SETTINGS;
    }

    @Override
    public LeaderLog getLog() {
        return this;
    }

    @Override
    public void runOnWorker(Runnable task, Runnable onDone) {
        execute(task);
        execute(onDone);
    }
}
