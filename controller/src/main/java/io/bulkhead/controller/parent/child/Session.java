package io.bulkhead.controller.parent.child;

import com.google.protobuf.MessageLite;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PartialAcknowledgement;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ordered stream of commands to one leader of a child, from its Hello until the connection closes. */
public final class Session {
    public final ConditionWatch conditions = new ConditionWatch(this::getOutbox);

    private static final long HEARTBEAT_INTERVAL_NS = 250 * Timing.MS;

    /** A report that echoes an older Commands than this may describe a failure that has been repaired since. */
    private static final long MAX_ECHO_AGE_NS = 3 * HEARTBEAT_INTERVAL_NS;

    /** For one Commands. Each costs time in proportion to its updates. */
    private static final int MAX_PARTIAL_COUNT = 4;

    /** Commands that asked the child to repeat its failures. */
    private record Query(long sequence, long sentNs) {}

    private record Waiter(long sequence, Runnable action) {}

    private static final class PartialListener {
        final Consumer<Set<Integer>> consumer;
        int callCount;

        PartialListener(Consumer<Set<Integer>> consumer) {
            this.consumer = consumer;
        }
    }

    public final Connection<ParentMessage> connection;
    public final long childTerm;

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final NavigableMap<Long, PartialListener> partialListeners = new TreeMap<>();
    private final LongArrayFIFOQueue unappliedSendTimesNs = new LongArrayFIFOQueue();
    private Commands.@Nullable Builder outbox;

    /** The send times of the latest Commands. The Welcome counts as sequence 0. */
    private final LongArrayFIFOQueue recentSendTimesNs = new LongArrayFIFOQueue();

    private final ArrayDeque<Query> recentQueries = new ArrayDeque<>();

    /** The Commands that wait for a commit of the log, in order. */
    private final List<ParentMessage> heldMessages = new ArrayList<>();

    private int holdCount;
    private long sentSequence;
    private long sentLogPosition;
    private long lastSentNs;
    private long progressNs;
    private long lastAppliedNs;
    private long heardNs;
    private long repliedNs;

    public Session(Connection<ParentMessage> connection, long childTerm, long welcomedNs, long nowNs) {
        recentSendTimesNs.enqueue(welcomedNs);
        this.connection = connection;
        this.childTerm = childTerm;
        progressNs = nowNs;
        lastSentNs = nowNs;
        lastAppliedNs = welcomedNs;
        heardNs = nowNs;
        repliedNs = nowNs;
    }

    /** Sending a Commands needs the size of each item, which costs a cache miss by then. Returns {@code item}. */
    public static <M extends MessageLite> M memoizeSize(M item) {
        int unused = item.getSerializedSize();
        return item;
    }

    /** Returns the Commands that the end of this step sends. */
    public Commands.Builder getOutbox() {
        if (outbox == null) {
            outbox = Commands.newBuilder().setSequence(sentSequence + 1);
        }
        return outbox;
    }

    /** Sends no Commands from this step's on before {@code batch} is committed, so that no later command overtakes them. */
    public void holdUntilCommit(LogBatch batch) {
        holdCount++;
        batch.runAfterCommit(() -> {
            if (--holdCount == 0) {
                heldMessages.forEach(connection::send);
                heldMessages.clear();
            }
        });
    }

    /** Runs {@code action} once the child has applied this step's commands; never, if the session ends first. */
    public void runWhenApplied(Runnable action) {
        waiters.add(new Waiter(getOutbox().setAwaited(true).getSequence(), action));
    }

    /** As {@link #runWhenApplied}, but causes no message, and lets the child acknowledge with a later batch. */
    public void runWhenAppliedLazily(Runnable action) {
        waiters.add(new Waiter(sentSequence + 1, action));
    }

    /** Passes {@code listener} the pending route labels of each partial acknowledgement of this step's commands. */
    public void setPartialListener(Consumer<Set<Integer>> listener) {
        partialListeners.put(getOutbox().getSequence(), new PartialListener(listener));
    }

    public void onPartlyApplied(PartialAcknowledgement partial) {
        PartialListener listener = partialListeners.get(partial.getSequence());
        if (listener != null && partial.getSequence() <= sentSequence && listener.callCount++ < MAX_PARTIAL_COUNT) {
            listener.consumer.accept(new HashSet<>(partial.getPendingRoutesList()));
        }
    }

    public void onApplied(long claimedSequence, long nowNs) {
        long sequence = Math.min(claimedSequence, sentSequence);
        partialListeners.headMap(sequence, true).clear();
        while (sentSequence - unappliedSendTimesNs.size() < sequence) {
            lastAppliedNs = unappliedSendTimesNs.dequeueLong();
            progressNs = nowNs;
        }
        while (!waiters.isEmpty() && waiters.element().sequence() <= sequence) {
            waiters.remove().action().run();
        }
    }

    /** Returns when the oldest command that the child has not applied was sent, or {@code nowNs}. */
    public long getOldestUnappliedNs(long nowNs) {
        return unappliedSendTimesNs.isEmpty() ? nowNs : unappliedSendTimesNs.firstLong();
    }

    /** Returns when the latest command was sent that the child has applied. */
    public long getLastAppliedNs() {
        return lastAppliedNs;
    }

    public void recordMessage(long nowNs) {
        heardNs = nowNs;
    }

    long getHeardNs() {
        return heardNs;
    }

    void recordReply(long nowNs) {
        repliedNs = nowNs;
    }

    /** Returns when the child last answered any Reserve. */
    long getRepliedNs() {
        return repliedNs;
    }

    /** Returns since when the child has owed an acknowledgement and has sent nothing, or {@code nowNs}. */
    public long getQuietSinceNs(long nowNs) {
        return Math.max(getOldestUnappliedNs(nowNs), heardNs);
    }

    /** Returns when the child last acknowledged a further command. */
    long getProgressNs() {
        return progressNs;
    }

    public void sendOutbox(long logPosition, long nowNs) {
        if (outbox == null && nowNs - lastSentNs < HEARTBEAT_INTERVAL_NS) {
            return;
        }
        if (logPosition != sentLogPosition) {
            sentLogPosition = logPosition;
            getOutbox().setLogPosition(logPosition);
        }
        ParentMessage message =
                ParentMessage.newBuilder().setCommands(getOutbox()).build();
        if (holdCount > 0) {
            heldMessages.add(message);
        } else {
            connection.send(message);
        }
        sentSequence++;
        if (getOutbox().getRepeatsFailures()) {
            recentQueries.add(new Query(sentSequence, nowNs));
        }
        outbox = null;
        lastSentNs = nowNs;
        unappliedSendTimesNs.enqueue(nowNs);
        recentSendTimesNs.enqueue(nowNs);
    }

    /**
     * Returns whether {@code report} is known to be recent, which needs no synchronized clocks. A stall of this process
     * looks like congestion, so only the answer to a query gets {@code congestionNs} more.
     */
    public boolean isCurrent(Report report, long congestionNs, long nowNs) {
        while (!recentSendTimesNs.isEmpty() && nowNs - recentSendTimesNs.firstLong() > MAX_ECHO_AGE_NS) {
            recentSendTimesNs.dequeueLong();
        }
        while (!recentQueries.isEmpty() && nowNs - recentQueries.element().sentNs() > MAX_ECHO_AGE_NS + congestionNs) {
            recentQueries.remove();
        }
        long echo = report.getReceivedSequence();
        return !report.hasReceivedSequence()
                || echo > sentSequence - recentSendTimesNs.size()
                || (!recentQueries.isEmpty() && echo >= recentQueries.element().sequence());
    }
}
