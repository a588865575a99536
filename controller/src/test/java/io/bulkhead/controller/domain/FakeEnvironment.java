package io.bulkhead.controller.domain;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.controller.Environment;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A manual clock, and a log that commits only on request. */
final class FakeEnvironment implements Environment, LeaderLog, StoreContents {
    private record Append(List<Write> writes, Runnable onCommit) {}

    private final ArrayDeque<Append> appends = new ArrayDeque<>();
    private final Map<Integer, Long2ObjectMap<ByteString>> tables = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long term;
    private long nowNs;

    /** Starts the next term. Uncommitted appends are lost. */
    void startTerm() {
        term++;
        appends.clear();
    }

    void advanceTime(long durationNs) {
        nowNs += durationNs;
    }

    /** Returns whether there was an append to commit. */
    boolean commitNextAppend() {
        Append append = appends.poll();
        if (append == null) {
            return false;
        }
        for (Write write : append.writes()) {
            MessageLite value = write.value();
            if (value == null) {
                getTable(write.table()).remove(write.key());
            } else {
                getTable(write.table()).put(write.key(), value.toByteString());
            }
        }
        append.onCommit().run();
        return true;
    }

    int countUncommittedAppends() {
        return appends.size();
    }

    @Override
    public Long2ObjectMap<ByteString> getTable(int table) {
        return tables.computeIfAbsent(table, unused -> new Long2ObjectOpenHashMap<>());
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public void append(List<Write> writes, Runnable onCommit) {
        appends.add(new Append(writes, onCommit));
    }

    @Override
    public long getTimeNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return nowNs / 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public LeaderLog getLog() {
        return this;
    }

    @Override
    public void runOnWorker(Runnable task, Runnable onDone) {
        throw new AssertionError("a domain controller uses no worker thread");
    }
}
