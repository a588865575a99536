package io.bulkhead.replay;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.GenerationStart;
import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.replication.StoreContents;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/** The application that the agreement orders inputs for: a controller, built anew in each generation. */
public final class Replay implements Application {
    /** The leader goes on ordering inputs during a long step, so that they are ready when it ends. */
    private static final int MAX_BACKLOG_COUNT_FOR_BATCH = 8;

    private final ReplayContext context;
    private final PeerEndpoint peers;

    private volatile @Nullable GenerationRunner runner;

    public Replay(ReplayContext context, PeerEndpoint peers) {

        this.context = context;
        this.peers = peers;
    }

    @Override
    public void startGeneration(GenerationStart start, StoreContents store) {
        GenerationRunner started = new GenerationRunner(start, context, peers);
        runner = started;
        started.buildController(start, store);
    }

    @Override
    public void executeBatch(OrderedBatch batch) {
        getRunner().addBatch(batch);
    }

    @Override
    public void onCommitted(long appendCount) {
        getRunner().setCommittedCount(appendCount);
    }

    @Override
    public void endGeneration() {
        getRunner().end();
        runner = null;
        peers.offerGeneration(0);
    }

    @Override
    public void onLeadershipChanged(boolean isLeader) {
        getRunner().setLeader(isLeader);
    }

    @Override
    public boolean isReadyForBatch() {
        return getRunner().getBacklogCount() <= MAX_BACKLOG_COUNT_FOR_BATCH;
    }

    @Override
    public boolean isOverloaded() {
        return getRunner().isOverloaded();
    }

    /** Thread-safe. */
    @Override
    public boolean isUrgent() {
        GenerationRunner current = runner;
        return current != null && current.isUrgent();
    }

    @Override
    public boolean hasWork() {
        return getRunner().hasWork();
    }

    @Override
    public ByteString takeLeaderData() {
        return getRunner().takeLeaderData();
    }

    /** Must be called once a second, on any thread but the controller's. Keeps the peers from replacing their sessions. */
    public void reportBacklog() {
        GenerationRunner current = runner;
        if (current != null && current.checkBacklog()) {
            peers.sendBacklog();
        }
    }

    /** Must run on the controller's thread. */
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        GenerationRunner current = runner;
        if (current != null) {
            current.collectMetrics(collector);
        }
    }

    private GenerationRunner getRunner() {
        return Objects.requireNonNull(runner, "no generation has started");
    }
}
