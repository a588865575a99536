package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.GenerationStart;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A group whose application stores its inputs, and a client that counts an input as done at two honest commits. */
final class TestGroup {
    private static final int KEY_COUNT = 7;

    final Scheduler scheduler;
    final ReplicaGroup replicas;
    final Set<Integer> overloadedReplicas = new HashSet<>();
    private final Map<Long, Set<Integer>> confirmationsById = new HashMap<>();
    private final Set<Integer> laggingReplicas = new HashSet<>();
    private long lastId;
    boolean hasOneAccount;

    TestGroup(Scheduler scheduler, int liarIndex) {
        this.scheduler = scheduler;
        replicas = new ReplicaGroup(scheduler, liarIndex, StoringApplication::new);
        replicas.start();
        waitUntil("the group has started", 5_000, replicas::isReady);
    }

    /** A lagging replica's application holds back its appends. */
    void setLagging(Set<Integer> indexes) {
        laggingReplicas.clear();
        laggingReplicas.addAll(indexes);
    }

    ReplicaProcess getProcess(int index) {
        return replicas.getProcesses().get(index);
    }

    /** Sends an input to every replica, and returns its ID. */
    long sendInput() {
        long generation = replicas.getProcesses().stream()
                .filter(ReplicaProcess::isHonest)
                .mapToLong(process -> process.getStatus().generation())
                .max()
                .orElseThrow();
        lastId++;
        SignedInput input = new SimulatedKeys("client-" + lastId)
                .signInput(SignedInput.newBuilder()
                        .setGeneration(generation)
                        .setBody(ByteString.copyFromUtf8(Long.toString(lastId))));
        replicas.getProcesses().forEach(process -> submitInput(process, input));
        return lastId;
    }

    void submitInput(ReplicaProcess process, SignedInput input) {
        process.getHost()
                .schedule(
                        scheduler.drawDuration(MILLISECOND_NS / 10, 5 * MILLISECOND_NS),
                        () -> process.getInstances()
                                .forEach(instance -> instance.submit(
                                        new HashedInput(input, hasOneAccount ? "clients" : input.getOrigin()))));
    }

    boolean isCommitted(long id) {
        return confirmationsById.getOrDefault(id, Set.of()).size() >= Quorums.WEAK_QUORUM;
    }

    /** Sends one input, and returns the milliseconds until it is committed. */
    long commitInput(long timeoutMs) {
        long id = sendInput();
        return waitUntil("input " + id + " is committed", timeoutMs, () -> isCommitted(id));
    }

    /** Sends an input every 100 ms until one is committed, as a client must after a change of generation. */
    void retryInputs(long timeoutMs) {
        List<Long> ids = new ArrayList<>();
        waitUntil("an input is committed", timeoutMs, () -> {
            if (scheduler.drawChance(0.05)) {
                ids.add(sendInput());
            }
            return ids.stream().anyMatch(this::isCommitted);
        });
    }

    void runWithLoad(long durationNs) {
        for (long endNs = scheduler.getNowNs() + durationNs; scheduler.getNowNs() < endNs; ) {
            sendInput();
            scheduler.runFor(scheduler.drawDuration(MILLISECOND_NS, 100 * MILLISECOND_NS));
        }
    }

    /** Sends 100 inputs a second, and returns the longest time in which none was committed. */
    long measureLongestGapMs(long durationMs) {
        long lastCommittedId = lastId;
        long gapMs = 0;
        long longestGapMs = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            sendInput();
            scheduler.runFor(10 * MILLISECOND_NS);
            gapMs += 10;
            for (long id = lastCommittedId + 1; id <= lastId; id++) {
                if (isCommitted(id)) {
                    lastCommittedId = id;
                    gapMs = 0;
                }
            }
            longestGapMs = Math.max(longestGapMs, gapMs);
        }
        return longestGapMs;
    }

    long waitUntil(String condition, long timeoutMs, BooleanSupplier isMet) {
        long elapsedMs = 0;
        for (; !isMet.getAsBoolean(); elapsedMs += 5) {
            if (elapsedMs > timeoutMs) {
                throw new AssertionError("not within %d ms: %s; %s"
                        .formatted(
                                timeoutMs,
                                condition,
                                replicas.getProcesses().stream()
                                        .map(ReplicaProcess::getStatus)
                                        .toList()));
            }
            scheduler.runFor(5 * MILLISECOND_NS);
        }
        return elapsedMs;
    }

    /** Writes each input under one of a few keys, and a checksum that each new generation checks against them. */
    private final class StoringApplication implements Application {
        private final Instance instance;
        private final long[] values = new long[KEY_COUNT];
        private final List<Long> appendedIds = new ArrayList<>();
        private final Deque<List<Write>> heldAppends = new ArrayDeque<>();
        private long generation;
        private int confirmedCount;

        StoringApplication(Instance instance) {
            this.instance = instance;
        }

        @Override
        public void startGeneration(GenerationStart start, StoreContents store) {
            generation = start.generation();
            appendedIds.clear();
            heldAppends.clear();
            confirmedCount = 0;
            Arrays.setAll(values, key -> readValue(store, key));
            assertThat(readValue(store, KEY_COUNT))
                    .as("the store's checksum")
                    .isEqualTo(Arrays.stream(values).sum());
        }

        @Override
        public void executeBatch(OrderedBatch batch) {
            for (SignedInput input : batch.inputs()) {
                assertThat(input.getOrigin())
                        .isEqualTo("client-" + input.getBody().toStringUtf8());
                long id = Long.parseLong(input.getBody().toStringUtf8());
                // Low keys are written rarely, so compaction has to carry them.
                int key = KEY_COUNT - 1 - Math.min(Long.numberOfTrailingZeros(id), KEY_COUNT - 1);
                values[key] = id % 3 == 0 ? 0 : id;
                appendedIds.add(id);
                heldAppends.add(List.of(
                        new Write(0, key, values[key] == 0 ? null : Int64Value.of(id)),
                        new Write(
                                0,
                                KEY_COUNT,
                                Int64Value.of(Arrays.stream(values).sum()))));
            }
            while (!heldAppends.isEmpty()
                    && !laggingReplicas.contains(instance.getProcess().getIndex())) {
                instance.append(generation, heldAppends.remove());
            }
        }

        @Override
        public void onCommitted(long appendCount) {
            for (; confirmedCount < appendCount && instance.getProcess().isHonest(); confirmedCount++) {
                confirmationsById
                        .computeIfAbsent(appendedIds.get(confirmedCount), id -> new HashSet<>())
                        .add(instance.getProcess().getIndex());
            }
        }

        @Override
        public void endGeneration() {}

        @Override
        public void onLeadershipChanged(boolean isLeader) {}

        @Override
        public boolean isReadyForBatch() {
            return true;
        }

        @Override
        public boolean isOverloaded() {
            return overloadedReplicas.contains(instance.getProcess().getIndex());
        }

        @Override
        public boolean hasWork() {
            return false;
        }

        @Override
        public ByteString takeLeaderData() {
            return ByteString.EMPTY;
        }

        private static long readValue(StoreContents store, long key) {
            try {
                return Int64Value.parseFrom(store.getTable(0).getOrDefault(key, ByteString.EMPTY))
                        .getValue();
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
