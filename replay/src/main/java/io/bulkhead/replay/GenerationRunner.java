package io.bulkhead.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.GenerationStart;
import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.replay.wire.Completion;
import io.bulkhead.replay.wire.LeaderData;
import io.bulkhead.replication.StoreContents;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes one generation's batches from the agreement's thread to the controller's, and their effects to the output's. */
final class GenerationRunner {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationRunner.class);

    /** A replica that is further behind would exhaust its memory before it caught up. */
    private static final long MAX_BACKLOG_BYTES = 512 << 20;

    /** Two followers with this backlog stop the ordering until they have caught up. */
    private static final long OVERLOAD_BACKLOG_BYTES = 64 << 20;

    /** A decoded message can be 30 times as large, so the rest of a longer backlog stays encoded. */
    private static final long MAX_DECODED_BACKLOG_BYTES = 4 << 20;

    private static final int BATCH_OVERHEAD_BYTES = 16 << 10;

    /** Below the least interval of the steps that a replica forces, which would otherwise queue beside the leader's. */
    private static final long MAX_STEP_LAG_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Commit(long count, long knownNs) {}

    private final LeaderOutbox outbox = new LeaderOutbox();

    private final long generation;
    private final ReplayContext context;
    private final PeerEndpoint peers;
    private final List<OutputGate> gates;
    private final SlowLeaderDetector commitDelays;

    private final ArrayDeque<Commit> unannouncedCommits = new ArrayDeque<>();
    private final AtomicInteger backlogCount = new AtomicInteger();
    private final AtomicInteger backlogStepCount = new AtomicInteger();
    private final AtomicLong backlogBytes = new AtomicLong();
    private volatile boolean hasEnded;
    private volatile boolean hasControllerWork;
    private volatile boolean awaitsCommit;
    private volatile boolean isUrgent;
    private volatile long lastBatchTimeNs;
    private volatile long executedTimeNs;
    private volatile long lastStepTimeNs;

    /** The time of the last batch at the previous {@link #checkBacklog}. */
    private volatile long checkedBatchTimeNs = Long.MIN_VALUE;

    /** Belongs to the controller's thread, except for {@link Execution#startDecoding}. */
    private volatile @Nullable Execution execution;

    GenerationRunner(GenerationStart start, ReplayContext context, PeerEndpoint peers) {
        this.context = context;
        this.peers = peers;
        generation = start.generation();
        lastBatchTimeNs = start.timeNs();
        lastStepTimeNs = start.timeNs();
        executedTimeNs = start.timeNs();
        gates = context.executors().outputs().stream()
                .map(executor -> new OutputGate(generation, peers, executor))
                .toList();
        commitDelays = new SlowLeaderDetector("announcements of commits", context.ordering());
    }

    /** Offers the generation only then, so that no input waits, and ages, in a queue of batches meanwhile. */
    void buildController(GenerationStart start, StoreContents store) {
        runOnController(() -> {
            try {
                execution = new Execution(start, store, context, this::addCompletion);
                LOG.info("Executing generation {}", generation);
                offerUnlessEnded();
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void addBatch(OrderedBatch batch) {
        LeaderData data = decodeLeaderData(batch.leaderData());
        commitDelays.recordExecutionLag(lastBatchTimeNs - executedTimeNs);
        lastBatchTimeNs = batch.timeNs();
        measureAnnouncements(batch, data);
        long byteCount = BATCH_OVERHEAD_BYTES
                + batch.leaderData().size()
                + batch.inputs().stream()
                        .mapToLong(input -> input.getBody().size())
                        .sum();
        if (!hasEnded && backlogBytes.addAndGet(byteCount) > MAX_BACKLOG_BYTES) {
            fail("more than " + MAX_BACKLOG_BYTES + " bytes of batches wait for its controller");
        }
        Execution running = execution;
        if (running != null && !hasEnded && backlogBytes.get() <= MAX_DECODED_BACKLOG_BYTES) {
            running.startDecoding(batch);
        }
        boolean hasStep = !data.getOmitsStep();
        lastStepTimeNs = hasStep ? batch.timeNs() : lastStepTimeNs;
        backlogStepCount.addAndGet(hasStep ? 1 : 0);
        backlogCount.incrementAndGet();
        runOnController(() -> {
            executeBatch(batch, data);
            executedTimeNs = batch.timeNs();
            backlogStepCount.addAndGet(hasStep ? -1 : 0);
            backlogBytes.addAndGet(-byteCount);
            if (backlogCount.decrementAndGet() > 0 || hasWork()) {
                context.ordering().requestStep();
            }
        });
    }

    void setCommittedCount(long count) {
        outbox.setCommittedCount(count);
        unannouncedCommits.add(new Commit(count, lastBatchTimeNs));
        gates.forEach(gate -> gate.setCommittedCount(count));
    }

    ByteString takeLeaderData() {
        return outbox.takeData(mustOmitStep());
    }

    /** A step that waits in the queue of batches delays every later input, and adds its own length to each round. */
    private boolean mustOmitStep() {
        return backlogStepCount.get() > 0 || lastBatchTimeNs - executedTimeNs > MAX_STEP_LAG_NS;
    }

    void setLeader(boolean isLeader) {

        runOnController(() -> Objects.requireNonNull(execution).setLeader(isLeader));
    }

    private synchronized void offerUnlessEnded() {
        if (!hasEnded) {
            peers.offerGeneration(generation);
        }
    }

    synchronized void end() {
        hasEnded = true;
    }

    int getBacklogCount() {
        return backlogCount.get();
    }

    /** Returns whether a batch from before the previous call still waits for the controller. */
    boolean checkBacklog() {
        boolean hasBacklog = !hasEnded && executedTimeNs < checkedBatchTimeNs;
        checkedBatchTimeNs = lastBatchTimeNs;
        return hasBacklog;
    }

    boolean isOverloaded() {
        return !hasEnded && backlogBytes.get() > OVERLOAD_BACKLOG_BYTES;
    }

    boolean isUrgent() {
        return isUrgent;
    }

    boolean hasWork() {
        return outbox.hasCompletions()
                || (awaitsCommit && outbox.hasUnannouncedCommits())
                || (!mustOmitStep() && (hasControllerWork || lastStepTimeNs != lastBatchTimeNs));
    }

    /** Runs on the controller's thread. */
    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_replica_unexecuted_batches", backlogCount.get());
        if (execution != null && !hasEnded) {
            execution.collectMetrics(collector);
        }
    }

    private void executeBatch(OrderedBatch batch, LeaderData data) {
        Execution running = Objects.requireNonNull(execution);
        hasControllerWork = running.executeBatch(batch, data, this::addOutputs);
        awaitsCommit = running.commits.hasWaiters();
        isUrgent = running.isUrgent();
        String endReason = running.getEndReason();
        if (endReason != null) {
            hasEnded = true;
            gates.get(0)
                    .addEffect(
                            running.commits.getAssumedCount(),
                            () -> context.ordering().stopExecuting(generation, endReason));
        }
    }

    private void addOutputs(Execution.Outputs added) {
        added.outputs().stream()
                .collect(Collectors.groupingBy(this::selectGate))
                .forEach((index, outputs) -> gates.get(index).addOutputs(outputs, added.requiredCount()));
    }

    /** A storm's records take a gateway's thread 200 ms to encode, for which no child's commands may wait. */
    private int selectGate(PendingOutput output) {
        int gatewayGateCount = gates.size() / 3;
        int childGateCount = gates.size() - gatewayGateCount;
        int hash = output.origin().hashCode();
        return output.isForGateway() && gatewayGateCount > 0
                ? childGateCount + Math.floorMod(hash, gatewayGateCount)
                : Math.floorMod(hash, childGateCount);
    }

    private void measureAnnouncements(OrderedBatch batch, LeaderData data) {
        commitDelays.recordBatch(batch);
        while (!unannouncedCommits.isEmpty()) {
            Commit commit = unannouncedCommits.element();
            long delayNs = batch.timeNs() - commit.knownNs;
            if (commit.count > data.getCommittedCount() && delayNs < CommitQueue.ANNOUNCEMENT_TIMEOUT_NS) {
                return;
            }
            unannouncedCommits.remove();
            commitDelays.recordEvent(commit.knownNs);
        }
    }

    private void addCompletion(Completion completion) {
        outbox.addCompletion(completion);
        context.ordering().requestStep();
    }

    /** After an exception the controller's memory may be half changed, so the next generation builds another. */
    private void runOnController(Runnable task) {
        context.executors().controller().execute(() -> {
            try {
                if (!hasEnded) {
                    task.run();
                }
            } catch (RuntimeException e) {
                LOG.error("The controller of generation {} has failed", generation, e);
                fail("its controller has failed");
            }
        });
    }

    private void fail(String reason) {
        hasEnded = true;
        context.ordering().stopExecuting(generation, reason);
    }

    private static LeaderData decodeLeaderData(ByteString bytes) {
        try {
            return DiscardUnknownFieldsParser.wrap(LeaderData.parser()).parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            return LeaderData.getDefaultInstance();
        }
    }
}
