package io.bulkhead.replication;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one term. A writer thread merges whatever is queued into one batch, serializes it, and hands its
 * entries to Ratis in order.
 *
 * <p>An entry costs milliseconds of CPU time across the group, whatever its size. So a batch that is not full waits for
 * the previous one to commit and, under sustained load, for its turn in a paced sequence.
 */
final class TermLog implements LeaderLog {
    /** Enough full entries to keep the disks and the network busy. */
    private static final int MAX_UNCOMMITTED_ENTRIES = 4;

    /** About half an entry of typical records. */
    private static final int FULL_BATCH_WRITE_COUNT = 4000;

    /** After a pause this many batches go without pacing, which covers the steps of one path update. */
    private static final int BURST_BATCH_COUNT = 4;

    private record Append(List<Write> writes, Runnable onCommit) {}

    /** An entry in Ratis's log, and the appends that its commit completes. */
    private record Entry(long index, List<Append> appends) {}

    private final RaftServer.Division division;
    private final long term;
    private final long batchIntervalNs;
    private final Executor callbackExecutor;
    private final Consumer<Exception> onFailure;
    private final ClientId clientId = ClientId.randomId();

    // Guarded by this. Ratis's lock may be held when this one is taken, never the reverse.
    private final Queue<Append> queuedAppends = new ArrayDeque<>();
    private final Queue<Entry> uncommittedEntries = new ArrayDeque<>();
    private long uncommittedWriteCount;
    private long queuedWriteCount;
    private long nextBatchNs;
    private boolean closed;

    TermLog(
            RaftServer.Division division,
            long term,
            Tuning tuning,
            Executor callbackExecutor,
            Consumer<Exception> onFailure) {
        this.division = division;
        this.term = term;
        this.batchIntervalNs = tuning.batchInterval().toNanos();
        this.nextBatchNs = System.nanoTime() - BURST_BATCH_COUNT * batchIntervalNs;
        this.callbackExecutor = callbackExecutor;
        this.onFailure = onFailure;
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public void append(List<Write> writes, Runnable onCommit) {
        Append append = new Append(List.copyOf(writes), onCommit);
        synchronized (this) {
            if (!closed) {
                queuedAppends.add(append);
                uncommittedWriteCount += writes.size();
                queuedWriteCount += writes.size();
                if (isBatchFull() || (queuedAppends.size() == 1 && uncommittedEntries.isEmpty())) {
                    notifyAll();
                }
            }
        }
    }

    synchronized long getUncommittedWriteCount() {
        return uncommittedWriteCount;
    }

    /** Completes the appends up to {@code position}. Only a position in this term proves that they are committed. */
    synchronized void onCommitted(TermIndex position) {
        if (closed || position.getTerm() != term) {
            return;
        }
        boolean wasWindowFull = isWindowFull();
        List<Append> committed = new ArrayList<>();
        while (!uncommittedEntries.isEmpty() && uncommittedEntries.element().index() <= position.getIndex()) {
            committed.addAll(uncommittedEntries.remove().appends());
        }
        if (!committed.isEmpty()) {
            for (Append append : committed) {
                uncommittedWriteCount -= append.writes().size();
            }
            callbackExecutor.execute(() -> runCallbacks(committed));
        }
        if (wasWindowFull || (!committed.isEmpty() && !queuedAppends.isEmpty())) {
            notifyAll();
        }
    }

    synchronized void close() {
        closed = true;
        queuedAppends.clear();
        notifyAll();
    }

    /** Runs until the term ends. */
    void runWriter() {
        try {
            while (awaitBatch()) {
                if (!writeBatch()) {
                    return;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            onFailure.accept(new IOException("cannot append to the log in term " + term, e));
        }
    }

    /** Returns false if the term has ended. */
    private boolean writeBatch() throws IOException, InterruptedException {
        List<Append> appends = new ArrayList<>();
        List<Write> writes = new ArrayList<>();
        int byteCount = 0;
        Append append;
        while (byteCount < EntryCodec.MAX_PAYLOAD_BYTES / 2 && (append = pollAppend()) != null) {
            appends.add(append);
            writes.addAll(append.writes());
            for (Write write : append.writes()) {
                byteCount = Math.addExact(byteCount, Tables.computeRecordSize(write));
            }
        }
        List<ByteString> entries = EntryCodec.encode(writes, byteCount);
        for (int i = 0; i < entries.size(); i++) {
            if (!awaitWindow() || !submit(entries.get(i), i == entries.size() - 1 ? appends : List.of())) {
                return false;
            }
        }
        return true;
    }

    /**
     * Calls the division directly, since the server's own method reorders requests in a thread pool. Ratis's lock
     * makes the check of the term and the append one step, so no entry can enter a later term of this replica.
     */
    private boolean submit(ByteString data, List<Append> appends) throws IOException {
        synchronized (division) {
            if (!division.getInfo().isLeader() || division.getInfo().getCurrentTerm() != term) {
                return false;
            }
            long index = division.getRaftLog().getNextIndex();
            synchronized (this) {
                uncommittedEntries.add(new Entry(index, appends));
            }
            CompletableFuture<RaftClientReply> reply = ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(clientId)
                            .setServerId(division.getId())
                            .setGroupId(division.getMemberId().getGroupId())
                            .setCallId(index)
                            .setType(RaftClientRequest.writeRequestType())
                            .setMessage(Message.valueOf(data))
                            .build());
            if (division.getRaftLog().getNextIndex() != index + 1) {
                throw new IOException("Ratis refused entry " + index + ": " + reply.getNow(null));
            }
            return true;
        }
    }

    private synchronized @Nullable Append pollAppend() {
        Append append = queuedAppends.poll();
        queuedWriteCount -= append == null ? 0 : append.writes().size();
        return append;
    }

    /** Waits until the queued appends should go out. Returns false if the term has ended. */
    private synchronized boolean awaitBatch() throws InterruptedException {
        while (!closed && !isBatchFull()) {
            long nowNs = System.nanoTime();
            if (queuedAppends.isEmpty() || !uncommittedEntries.isEmpty()) {
                wait();
            } else if (nextBatchNs - nowNs > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, nextBatchNs - nowNs);
            } else {
                long creditNs = Math.min(nowNs - nextBatchNs, (BURST_BATCH_COUNT - 1) * batchIntervalNs);
                nextBatchNs = nowNs - creditNs + batchIntervalNs;
                break;
            }
        }
        return !closed;
    }

    private synchronized boolean awaitWindow() throws InterruptedException {
        while (!closed && isWindowFull()) {
            wait();
        }
        return !closed;
    }

    private static void runCallbacks(List<Append> appends) {
        for (Append append : appends) {
            append.onCommit().run();
        }
    }

    private boolean isBatchFull() {
        return queuedWriteCount >= FULL_BATCH_WRITE_COUNT;
    }

    private boolean isWindowFull() {
        return uncommittedEntries.size() >= MAX_UNCOMMITTED_ENTRIES;
    }
}
