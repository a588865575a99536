package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Turns Ratis's role changes, which come from several threads, into strictly alternating calls of the listener. */
final class Leadership {
    private final Tuning tuning;
    private final ReplicaListener listener;
    private final Executor listenerExecutor;
    private final Executor backgroundExecutor;
    private final Consumer<Exception> onFailure;
    private volatile @Nullable TermLog log;
    private boolean closed;

    Leadership(
            Tuning tuning,
            ReplicaListener listener,
            Executor listenerExecutor,
            Executor backgroundExecutor,
            Consumer<Exception> onFailure) {
        this.tuning = tuning;
        this.listener = listener;
        this.listenerExecutor = listenerExecutor;
        this.backgroundExecutor = backgroundExecutor;
        this.onFailure = onFailure;
    }

    /** Returns the log of the current term, if this replica leads. */
    @Nullable
    TermLog getLog() {
        return log;
    }

    synchronized void startTermIfLeader(RaftServer.Division division, long term, Tables tables) {
        DivisionInfo info = division.getInfo();
        if (closed || log != null || !info.isLeader() || info.getCurrentTerm() != term) {
            return;
        }
        TermLog newLog = new TermLog(division, term, tuning, listenerExecutor, onFailure);
        Tables contents = tables.copy();
        log = newLog;
        listenerExecutor.execute(() -> listener.onElected(newLog, contents));
        backgroundExecutor.execute(newLog::runWriter);
    }

    void onCommitted(TermIndex position) {
        TermLog currentLog = log;
        if (currentLog != null) {
            currentLog.onCommitted(position);
        }
    }

    /** Returns the log of the term that it ended, if any. */
    synchronized @Nullable TermLog endTerm() {
        TermLog endedLog = log;
        if (endedLog != null) {
            endedLog.close();
            log = null;
            listenerExecutor.execute(listener::onDeposed);
        }
        return endedLog;
    }

    /** Declines if the listener is busy, since the leader's entries wait behind this call. */
    int answerSurvey(Survey survey) {
        return CompletableFuture.supplyAsync(() -> listener.answerSurvey(survey), listenerExecutor)
                .completeOnTimeout(Survey.DECLINED, tuning.heartbeatInterval().toNanos() * 5 / 2, TimeUnit.NANOSECONDS)
                .join();
    }

    ByteString answerCall(ByteString request) throws IOException {
        return listener.answerCall(request);
    }

    /** Ends the current term and starts no other. */
    synchronized void close() {
        closed = true;
        endTerm();
    }
}
