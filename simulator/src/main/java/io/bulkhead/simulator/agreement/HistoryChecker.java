package io.bulkhead.simulator.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.Deposition;
import io.bulkhead.agreement.GenerationStart;
import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the protocol promises to the applications of honest replicas: they start a generation from the same store,
 * they get the same batches, and every committed append is in the stores of all later generations.
 */
public final class HistoryChecker {
    /** Each append also writes its own number to this table, under the number of its generation. */
    private static final int MARKER_TABLE = 255;

    private static final int TABLE_COUNT = 256;

    private static final class GenerationRecord {
        final List<Object> start;
        final Map<Long, Long> baseMarkers = new TreeMap<>();
        final Map<Long, OrderedBatch> batches = new HashMap<>();

        /** The markers that every later generation must have. */
        final Map<Long, Long> committedMarkers = new TreeMap<>();

        GenerationRecord(List<Object> start) {
            this.start = start;
        }
    }

    private final Scheduler scheduler;
    private final NavigableMap<Long, GenerationRecord> generations = new TreeMap<>();
    private final List<Deposition> depositions = new ArrayList<>();

    HistoryChecker(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public int getGenerationCount() {
        return generations.size();
    }

    public List<Deposition> getDepositions() {
        return depositions;
    }

    Recorder createRecorder(ReplicaProcess process) {
        return new Recorder(process);
    }

    private GenerationRecord recordStart(GenerationStart start, StoreContents store) {
        List<Object> values = new ArrayList<>(List.of(start));
        IntStream.range(0, TABLE_COUNT).forEach(table -> values.add(store.getTable(table)));
        GenerationRecord record = generations.computeIfAbsent(start.generation(), number -> {
            scheduler.trace(() -> "generation " + number + " starts");
            return new GenerationRecord(values);
        });
        check(record.start.equals(values), () -> "replicas start generation " + start.generation() + " differently");
        store.getTable(MARKER_TABLE)
                .forEach((generation, marker) -> record.baseMarkers.put(generation, parseMarker(marker)));
        generations
                .headMap(start.generation())
                .values()
                .forEach(earlier -> checkDurability(earlier, start.generation()));
        return record;
    }

    private void recordBatch(GenerationRecord record, OrderedBatch batch) {
        OrderedBatch first = record.batches.putIfAbsent(batch.index(), batch);
        if (first == null) {
            batch.depositions().forEach(deposition -> scheduler.trace(deposition::toString));
            depositions.addAll(batch.depositions());
        }
        check(first == null || first.equals(batch), () -> "replicas disagree on batch " + batch.index());
    }

    private void recordCommit(GenerationRecord record, long generation, long appendCount) {
        record.committedMarkers.putAll(record.baseMarkers);
        record.committedMarkers.merge(generation, appendCount, Math::max);
        generations.tailMap(generation, false).keySet().forEach(later -> checkDurability(record, later));
    }

    private void checkDurability(GenerationRecord earlier, long later) {
        Map<Long, Long> stored = Objects.requireNonNull(generations.get(later)).baseMarkers;
        earlier.committedMarkers.forEach((generation, count) -> check(
                stored.getOrDefault(generation, 0L) >= count,
                () -> "generation %d lacks committed append %d of generation %d".formatted(later, count, generation)));
    }

    private static long parseMarker(ByteString marker) {
        try {
            return Int64Value.parseFrom(marker).getValue();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void check(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new AssertionError("Agreement: " + message.get());
        }
    }

    /** Passes one instance's calls on to its application, and records those of an honest one. */
    final class Recorder implements Application {
        private final ReplicaProcess process;
        private @Nullable Application application;
        private @Nullable GenerationRecord record;
        private long generation;
        private long appendCount;
        private long batchIndex;

        private Recorder(ReplicaProcess process) {
            this.process = process;
        }

        void setApplication(Application newApplication) {
            application = newApplication;
        }

        /** No fault of a run is long enough for an honest replica to give up, so this means that it has diverged. */
        void checkStatus(AgreementStatus status) {
            check(
                    record == null
                            || status.generation() != generation
                            || status.role() != AgreementStatus.Role.WITNESS,
                    () -> process + " has stopped executing generation " + generation);
        }

        List<Write> markAppend(long appendGeneration, List<Write> writes) {
            List<Write> marked = new ArrayList<>(writes);
            if (appendGeneration == generation) {
                marked.add(new Write(MARKER_TABLE, generation, Int64Value.of(++appendCount)));
            }
            return marked;
        }

        @Override
        public void startGeneration(GenerationStart start, StoreContents store) {
            generation = start.generation();
            appendCount = 0;
            batchIndex = 1;
            record = process.isHonest() ? recordStart(start, store) : null;
            getApplication().startGeneration(start, store);
        }

        @Override
        public void executeBatch(OrderedBatch batch) {
            batchIndex++;
            if (record != null) {
                check(batch.index() == batchIndex, () -> "a replica skipped batch " + batchIndex);
                recordBatch(record, batch);
            }
            getApplication().executeBatch(batch);
        }

        @Override
        public void onCommitted(long committedCount) {
            if (record != null) {
                recordCommit(record, generation, committedCount);
            }
            getApplication().onCommitted(committedCount);
        }

        @Override
        public void endGeneration() {
            getApplication().endGeneration();
        }

        @Override
        public void onLeadershipChanged(boolean isLeader) {
            getApplication().onLeadershipChanged(isLeader);
        }

        @Override
        public boolean isReadyForBatch() {
            return getApplication().isReadyForBatch();
        }

        @Override
        public boolean isOverloaded() {
            return getApplication().isOverloaded();
        }

        @Override
        public boolean isUrgent() {
            return getApplication().isUrgent();
        }

        @Override
        public boolean hasWork() {
            return getApplication().hasWork();
        }

        @Override
        public ByteString takeLeaderData() {
            return process.getAdversary().alterLeaderData(getApplication().takeLeaderData());
        }

        private Application getApplication() {
            return Objects.requireNonNull(application);
        }
    }
}
