package io.bulkhead.replay;

import io.bulkhead.agreement.OrderedBatch;
import io.bulkhead.agreement.wire.SignedInput;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Decides when a spare replica postpones its execution. Peers need only two replicas, so during a storm the other two can
 * leave the cores of a shared machine to them. A spare replica still votes and stores at once.
 */
final class Postponement {
    /** Only the searches of many hundreds of flows make this much leader data. */
    private static final int MIN_STORM_DATA_BYTES = 4 << 10;

    /** The last flows of a storm are committed well after the last searches. */
    private static final long STORM_TAIL_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long ALERT_DURATION_NS = TimeUnit.SECONDS.toNanos(3);

    /** A peer's call for outputs is an input of at most this size, so no larger one is decoded. */
    private static final int MAX_CALL_BYTES = 16;

    private final IntPredicate isSpareUnder;
    private int leader = -1;
    private boolean isPostponing;
    private long startNs;
    private long stormNs;
    private long alertEndNs;

    /** @param isSpareUnder tests the index of a leader */
    Postponement(IntPredicate isSpareUnder, long nowNs) {
        this.isSpareUnder = isSpareUnder;
        alertEndNs = nowNs;
    }

    /** Must be called for every batch. Once it returns false, the postponed batches must be executed first. */
    boolean shouldPostpone(OrderedBatch batch) {
        long nowNs = batch.timeNs();
        boolean hasLeaderChanged = leader >= 0 && batch.leader() != leader;
        leader = batch.leader();
        if (!isSpareUnder.test(leader)) {
            isPostponing = false;
            return false;
        }
        if (hasLeaderChanged
                || (isPostponing && nowNs - startNs > MAX_DURATION_NS)
                || batch.inputs().stream().anyMatch(Postponement::isCall)) {
            alertEndNs = nowNs + ALERT_DURATION_NS;
        }
        if (batch.leaderData().size() >= MIN_STORM_DATA_BYTES) {
            startNs = isPostponing ? startNs : nowNs;
            stormNs = nowNs;
            isPostponing = true;
        }
        isPostponing &= nowNs - alertEndNs >= 0 && nowNs - stormNs < STORM_TAIL_NS;
        return isPostponing;
    }

    private static boolean isCall(SignedInput input) {
        return input.getBody().size() <= MAX_CALL_BYTES
                && SessionTable.decodeBody(input).getLacksOutput();
    }
}
