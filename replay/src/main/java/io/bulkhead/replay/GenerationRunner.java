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
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes one generation's batches from the agreement's thread to the controller's, and their effects to the output's. */
final class GenerationRunner {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationRunner.class);

    /** A replica that is further behind would exhaust its memory before it caught up. */
    private static final long MAX_BACKLOG_BYTES = 512 << 20;

    private static final int BATCH_OVERHEAD_BYTES = 16 << 10;

    private record Commit(long count, long knownNs) {}

    final LeaderOutbox outbox = new LeaderOutbox();

    private final long generation;
    private final ReplayContext context;
    private final OutputGate gate;
    private final CrawlDetector commitDelays;
    private final ArrayDeque<Commit> unannouncedCommits = new ArrayDeque<>();
    private final AtomicInteger backlogCount = new AtomicInteger();
    private final AtomicLong backlogBytes = new AtomicLong();
    private volatile boolean hasEnded;
    private volatile boolean hasControllerWork;
    private long lastBatchTimeNs;

    /** Belongs to the controller's thread. */
    private @Nullable Execution execution;

    GenerationRunner(GenerationStart start, ReplayContext context, PeerEndpoint peers) {
        this.context = context;
        generation = start.generation();
        lastBatchTimeNs = start.timeNs();
        gate = new OutputGate(generation, peers, context.ordering());
        commitDelays = new CrawlDetector("announcements of commits", context.ordering());
    }

    void buildController(GenerationStart start, StoreContents store) {
        runOnController(() -> {
            try {
                execution = new Execution(start, store, context, this::addCompletion);
                LOG.info("Executing generation {}", generation);
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void addBatch(OrderedBatch batch) {
        LeaderData data = decodeLeaderData(batch.leaderData());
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
        backlogCount.incrementAndGet();
        runOnController(() -> {
            executeBatch(batch, data);
            backlogBytes.addAndGet(-byteCount);
            backlogCount.decrementAndGet();
            context.ordering().requestStep();
        });
    }

    void setCommittedCount(long count) {
        outbox.setCommittedCount(count);
        unannouncedCommits.add(new Commit(count, lastBatchTimeNs));
        runOnOutput(() -> gate.setCommittedCount(count));
    }

    void setLeader(boolean isLeader) {
        runOnController(() -> Objects.requireNonNull(execution).setLeader(isLeader));
    }

    void end() {
        hasEnded = true;
    }

    int getBacklogCount() {
        return backlogCount.get();
    }

    boolean hasWork() {
        return !outbox.isEmpty() || (hasControllerWork && backlogCount.get() == 0);
    }

    /** Runs on the controller's thread. */
    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_replica_unexecuted_batches", backlogCount.get());
        if (execution != null && !hasEnded) {
            execution.collectMetrics(collector);
        }
    }

    private void executeBatch(OrderedBatch batch, LeaderData data) {
        Execution.Result result = Objects.requireNonNull(execution).executeBatch(batch, data);
        hasControllerWork = result.hasWork();
        if (result.endReason() != null) {
            hasEnded = true;
        }
        if (!result.outputs().isEmpty() || result.endReason() != null) {
            runOnOutput(() -> gate.addResult(result));
        }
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

    private void runOnOutput(Runnable task) {
        context.executors().output().execute(task);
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
