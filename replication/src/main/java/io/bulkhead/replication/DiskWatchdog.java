package io.bulkhead.replication;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Notices a disk that neither completes a write nor fails it. Heartbeats need no disk, so such a replica would otherwise
 * lead, or stand for election, for ever. While its disk is stalled, a replica takes no part in Raft. Thread-safe.
 */
final class DiskWatchdog {
    /** In election timeouts. As long as a leader waits for its followers' disks. */
    private static final int STALL_FACTOR = 4;

    private final FailureDetector failureDetector;
    private final long probeIntervalNs;
    private final Map<Thread, Long> startTimesNs = new ConcurrentHashMap<>();
    private volatile boolean closed;

    DiskWatchdog(FailureDetector failureDetector, Tuning tuning) {
        this.failureDetector = failureDetector;
        probeIntervalNs = tuning.heartbeatInterval().toNanos() * 5 / 2;
    }

    /** Runs {@code operation}, which waits for the disk. */
    <T, E extends Exception> T watchOperation(CheckedSupplier<T, E> operation) throws E {
        startTimesNs.put(Thread.currentThread(), System.nanoTime());
        try {
            return operation.get();
        } finally {
            startTimesNs.remove(Thread.currentThread());
        }
    }

    /** Never blocks. */
    boolean isStalled() {
        if (startTimesNs.isEmpty()) {
            return false;
        }
        long limitNs = System.nanoTime() - STALL_FACTOR * failureDetector.getTimeoutNs();
        return startTimesNs.values().stream().anyMatch(startNs -> startNs - limitNs < 0);
    }

    void checkNotStalled() throws IOException {
        if (isStalled()) {
            throw new IOException("the replica's disk is stalled");
        }
    }

    /** Watches the writes of Ratis's own threads, until {@link #close}. */
    void runProbes(RaftServer.Division division) {
        while (!closed) {
            LockSupport.parkNanos(probeIntervalNs);
            var unused = watchOperation(() -> awaitFlush(division));
        }
    }

    void close() {
        closed = true;
    }

    /** Returns the flush index, once it has advanced or is not expected to. */
    private long awaitFlush(RaftServer.Division division) {
        RaftLog log = division.getRaftLog();
        long flushIndex = log.getFlushIndex();
        // This lock is held during each write of a term or a vote, and while a snapshot is published.
        synchronized (division) {
            if (!division.getInfo().isLeader()) {
                return flushIndex;
            }
        }
        while (!closed && log.getFlushIndex() == flushIndex && flushIndex < log.getNextIndex() - 1) {
            LockSupport.parkNanos(probeIntervalNs);
        }
        return log.getFlushIndex();
    }
}
