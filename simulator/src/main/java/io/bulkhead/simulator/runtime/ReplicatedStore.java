package io.bulkhead.simulator.runtime;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A model of what Raft promises a leader. Appends commit in order while the leader is current and connected. At an
 * election any prefix of the uncommitted appends survives, and the deposed leader is never told which.
 */
public final class ReplicatedStore {
    private static final double SLOW_COMMIT_PROBABILITY = 0.02;

    private record Append(List<Write> writes, Runnable onCommit) {}

    private final Scheduler scheduler;
    private final Int2ObjectMap<Long2ObjectMap<ByteString>> tables = new Int2ObjectOpenHashMap<>();
    private @Nullable TermLog current;
    private long lastTerm;

    public ReplicatedStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Deposes the leader, if there is one. */
    public void endTerm() {
        if (current != null) {
            int survivorCount = scheduler.getRandom().nextInt(current.appends.size() + 1);
            current.appends.stream().limit(survivorCount).forEach(this::applyAppend);
            current = null;
        }
    }

    public LeaderLog startTerm(Host leader) {
        endTerm();
        current = new TermLog(++lastTerm, leader);
        return current;
    }

    /** Returns a store with the committed contents and the term of this one, and no leader. */
    public ReplicatedStore copyDisk() {
        ReplicatedStore copy = new ReplicatedStore(scheduler);
        tables.int2ObjectEntrySet()
                .forEach(table -> copy.tables.put(table.getIntKey(), new Long2ObjectOpenHashMap<>(table.getValue())));
        copy.lastTerm = lastTerm;
        return copy;
    }

    public void clearTable(int table) {
        tables.remove(table);
    }

    public void editTable(int table, UnaryOperator<ByteString> editor) {
        tables.getOrDefault(table, Long2ObjectMaps.emptyMap()).replaceAll((key, value) -> editor.apply(value));
    }

    public void raiseTermForRestore() {
        lastTerm += LeaderLog.RESTORE_TERM_INCREMENT;
    }

    public StoreContents copyContents() {
        ReplicatedStore copy = copyDisk();
        return table -> copy.tables.getOrDefault(table, Long2ObjectMaps.emptyMap());
    }

    private void applyAppend(Append append) {
        for (Write write : append.writes()) {
            Long2ObjectMap<ByteString> table =
                    tables.computeIfAbsent(write.table(), unused -> new Long2ObjectOpenHashMap<>());
            MessageLite value = write.value();
            if (value == null) {
                table.remove(write.key());
            } else {
                table.put(write.key(), value.toByteString());
            }
        }
    }

    private final class TermLog implements LeaderLog {
        private final long term;
        private final Host leader;
        private final ArrayDeque<Append> appends = new ArrayDeque<>();

        TermLog(long term, Host leader) {
            this.term = term;
            this.leader = leader;
        }

        @Override
        public long getTerm() {
            return term;
        }

        @Override
        public void append(List<Write> writes, Runnable onCommit) {
            appends.add(new Append(writes, onCommit));
            if (appends.size() == 1) {
                scheduleCommit();
            }
        }

        /** One disk write commits all that was appended before it started. */
        private void scheduleCommit() {
            int appendCount = appends.size();
            Conditions conditions = scheduler.getConditions();
            long maxDelayNs = scheduler.drawChance(SLOW_COMMIT_PROBABILITY)
                    ? conditions.getMaxSlowCommitNs()
                    : conditions.maxCommitNs();
            long delayNs = scheduler.getRandom().nextLong(MILLISECOND_NS, maxDelayNs);
            scheduler.schedule(delayNs, () -> commitAppends(appendCount));
        }

        private void commitAppends(int appendCount) {
            if (!equals(current) || !leader.isAlive()) {
                return;
            }
            for (int count = 0; count < appendCount && !leader.isIsolated(); count++) {
                Append append = appends.remove();
                applyAppend(append);
                leader.schedule(0, append.onCommit());
            }
            if (!appends.isEmpty()) {
                scheduleCommit();
            }
        }
    }
}
