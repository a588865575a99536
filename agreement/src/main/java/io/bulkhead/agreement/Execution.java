package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Certificate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds one generation's committed batches to the application, and its appends to the store. It never restarts. */
final class Execution {
    private static final Logger LOG = LoggerFactory.getLogger(Execution.class);

    /** After this long without the next batch, the peers have probably discarded it. */
    private static final long MAX_STALL_NS = SECONDS.toNanos(10);

    private final Replica replica;
    private final Views views;
    private final InputPool pool;
    private final BatchLog log;
    private final Application application;

    private final List<Deposition> depositions = new ArrayList<>();
    private @Nullable Appender appender;
    private boolean isStopped;
    private boolean isLeader;
    private boolean hasFailed;
    private long committedAppendCount = -1;
    private long lastDeposedView = -1;
    private long stallNs;
    private long startedNs;

    Execution(Replica replica, Views views, InputPool pool, BatchLog log, Application application, boolean isStopped) {
        this.replica = replica;
        this.views = views;
        this.pool = pool;
        this.log = log;
        this.application = application;
        this.isStopped = isStopped;
        startedNs = replica.peers().getNowNs();
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns null unless the application is running. */
    @Nullable
    Appender getAppender() {
        return appender;
    }

    long countUncommittedAppends() {
        return appender == null ? 0 : appender.getAppendCount() - Math.max(committedAppendCount, 0);
    }

    boolean isReadyForBatch() {
        return !isLeader || application.isReadyForBatch();
    }

    boolean isOverloaded() {
        return appender != null && application.isOverloaded();
    }

    boolean isUrgent() {
        return isLeader && application.isUrgent();
    }

    boolean hasWork() {
        return isLeader && application.hasWork();
    }

    ByteString takeLeaderData() {
        return isLeader ? application.takeLeaderData() : ByteString.EMPTY;
    }

    void step() {
        if (isStopped) {
            log.skipTo(views.getLock().getStatement());
        } else {
            deliverBatches();
        }
        if (appender != null) {
            commitAppends(appender);
        }
        if (appender != null && isLeader != views.isLeader()) {
            isLeader = views.isLeader();
            application.onLeadershipChanged(isLeader);
        }
        if (log.getDeliveredIndex() > 0 && replica.peers().getNowNs() - startedNs > MAX_STALL_NS) {
            replica.base().clear();
            startedNs = Long.MAX_VALUE;
        }
    }

    void stop(String reason) {
        if (appender != null) {
            LOG.warn("Stopped executing generation {}: {}", views.generation, reason);
            application.endGeneration();
            hasFailed = true;
        }
        appender = null;
        isLeader = false;
        isStopped = true;
    }

    private void deliverBatches() {
        log.resolveBatches(views.getLock().getStatement(), views.getCommittedIndex());
        stallNs = log.getDeliveredIndex() < views.getCommittedIndex()
                ? stallNs + replica.peers().getStepNs()
                : 0;
        for (Batch batch; (batch = log.peekDeliverable()) != null; stallNs = 0) {
            if (batch.getIndex() == 1 && !startApplication(batch)) {
                break;
            }
            recordDepositions(batch);
            if (batch.getIndex() > 1) {
                executeBatch(batch);
            }
            log.markDelivered();
        }
        if (stallNs > MAX_STALL_NS) {
            stop("no peer supplied batch " + (log.getDeliveredIndex() + 1) + " or its contents");
        }
    }

    private boolean startApplication(Batch batch) {
        EntryChain base = replica.base().loadChain(batch.getBase().getStatement(), getLeader(batch));
        if (base == null) {
            return false;
        }
        LOG.info("Executing generation {} from entry {}", views.generation, base.getLastIndex());
        appender = new Appender(views.generation, replica, base);
        startedNs = replica.peers().getNowNs();
        application.startGeneration(
                new GenerationStart(
                        views.generation, batch.getTimeNs(), batch.getWallTimeMs(), Statements.computeDigest(batch)),
                appender.copyContents());
        return true;
    }

    private void executeBatch(Batch batch) {

        application.executeBatch(new OrderedBatch(
                batch.getIndex(),
                batch.getTimeNs(),
                batch.getWallTimeMs(),
                getLeader(batch),
                pool.sequenceInputs(batch),
                batch.getLeaderData(),
                List.copyOf(depositions)));
        depositions.clear();
    }

    private void recordDepositions(Batch batch) {
        for (Certificate proof : batch.getDepositionsList()) {
            long view = proof.getStatement().getView();
            if (view > lastDeposedView) {
                lastDeposedView = view;
                List<Deposition.Complaint> complaints = proof.getSignaturesList().stream()
                        .map(signature -> new Deposition.Complaint(signature.getReplica(), signature.getReason()))
                        .toList();
                depositions.add(new Deposition(Quorums.getLeader(views.generation, view), view, complaints));
            }
        }
    }

    private void commitAppends(Appender running) {
        long divergedIndex = running.certifyEntries();
        if (divergedIndex != 0) {
            stop("its entry " + divergedIndex + " differs from the one that two other replicas built");
            return;
        }
        long count = running.countCommittedAppends();
        if (count > committedAppendCount) {
            committedAppendCount = count;
            application.onCommitted(count);
        }
    }

    private int getLeader(Batch batch) {
        return Quorums.getLeader(views.generation, batch.getView());
    }
}
