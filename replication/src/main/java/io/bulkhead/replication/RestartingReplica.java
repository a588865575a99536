package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Starts a replica again with an empty log when its group has gone on without entries that it has applied. */
final class RestartingReplica implements Replica {
    private final ReplicaConfig config;
    private final Tuning tuning;
    private final ReplicaListener listener;
    private final Executor listenerExecutor;
    private volatile RatisReplica current;
    private boolean closed;

    RestartingReplica(ReplicaConfig config, Tuning tuning, ReplicaListener listener, Executor listenerExecutor)
            throws IOException {
        this.config = config;
        this.tuning = tuning;
        this.listener = listener;
        this.listenerExecutor = listenerExecutor;
        synchronized (this) {
            current = startReplica();
        }
    }

    @Override
    public ReplicaStatus getStatus() {
        return current.getStatus();
    }

    @Override
    public StoreContents readContents() {
        return current.readContents();
    }

    @Override
    public @Nullable ByteString findAppliedValue(int table, long key) {
        return current.findAppliedValue(table, key);
    }

    @Override
    public void stepDown() {
        current.stepDown();
    }

    @Override
    public void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
        current.sendSurvey(survey, onScore);
    }

    @Override
    public void callFollower(
            String replicaId,
            long term,
            ByteString request,
            Consumer<ByteString> onReply,
            Consumer<Exception> onError) {
        current.callFollower(replicaId, term, request, onReply, onError);
    }

    @Override
    public void transferLeadership(String replicaId) {
        current.transferLeadership(replicaId);
    }

    @Override
    public synchronized void close() {
        closed = true;
        current.close();
    }

    /** The restart needs a thread of its own, since it waits for those of the replica. */
    private RatisReplica startReplica() throws IOException {
        return RatisReplica.start(
                config,
                tuning,
                listener,
                listenerExecutor,
                () -> new Thread(this::restart, "restart-" + config.replicaId()).start());
    }

    private synchronized void restart() {
        if (closed) {
            return;
        }
        try {
            current.closeAndDiscardLog();
            current = startReplica();
        } catch (IOException | RuntimeException e) {
            listenerExecutor.execute(() -> listener.onFailed(e));
        }
    }
}
