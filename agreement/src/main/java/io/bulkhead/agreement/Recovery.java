package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica cannot tell an old disk from a current one. Whatever an earlier process of it acknowledged or promised, one
 * other honest replica had on disk too; any peer may lie, so it catches up with the first answers of all three.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final Replica replica;
    private final boolean isDamaged;
    private final Map<Integer, Status> answers = new TreeMap<>();
    private long lastPriorGeneration;
    private boolean isForced;
    private boolean isComplete;

    Recovery(Replica replica, DiskContents disk) {
        this.replica = replica;
        isDamaged = disk.isDamaged();
        lastPriorGeneration = disk.state().getGeneration();
    }

    boolean isComplete() {
        return isComplete;
    }

    boolean isDamaged() {
        return isDamaged && !isComplete;
    }

    /** Returns the last generation in which an earlier process of this replica may have voted. */
    long getLastPriorGeneration() {
        return lastPriorGeneration;
    }

    void force() {
        isForced = true;
    }

    void recordAnswer(Peer peer) {
        if (!isComplete && peer.hasAnswered()) {
            answers.merge(
                    peer.getIndex(),
                    peer.getStatus(),
                    (first, next) -> first.getIncarnation() == next.getIncarnation() ? first : next);
        }
    }

    void step() {
        if (isComplete || !replica.clock().isSynchronized()) {
            return;
        }
        DiskState own = replica.store().getDurableState();
        List<Status> reached = answers.values().stream()
                .filter(answer -> answer.getGeneration() <= own.getGeneration()
                        && !Position.ofTip(answer.getDurableTip()).isAfter(Position.ofTip(own.getTip())))
                .toList();
        long damagedCount = reached.stream().filter(Status::getDamaged).count() + (isDamaged ? 1 : 0);
        int replicaCount = 1 + reached.size();
        if (isForced
                ? replicaCount >= Quorums.QUORUM
                : replicaCount == Quorums.REPLICA_COUNT && damagedCount < Quorums.QUORUM) {
            reached.forEach(answer -> lastPriorGeneration = Math.max(lastPriorGeneration, answer.getGeneration()));
            isComplete = true;
            answers.clear();
            LOG.info("Recovered at entry {}", own.getTip().getStatement().getIndex());
        }
    }
}
