package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.Shutdown;
import io.bulkhead.agreement.wire.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica cannot tell an old disk from a current one. Whatever an earlier process of it acknowledged or promised, one
 * other honest replica had on disk too; any peer may lie, so it catches up with the first answers of all three.
 *
 * <p>A process that is stopped in order names two peers in its last write. Every recovery from that write needs their
 * answers, and one of them is honest. So if neither has heard from a later process, the disk is current.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final Replica replica;
    private final boolean isDamaged;
    private final Shutdown shutdown;
    private final Map<Integer, Status> answers = new TreeMap<>();
    private long lastPriorGeneration;
    private boolean isForced;
    private boolean isComplete;

    Recovery(Replica replica, DiskContents disk) {
        this.replica = replica;
        isDamaged = disk.isDamaged();
        shutdown = disk.state().getShutdown();
        if (disk.state().hasShutdown()) {
            replica.peers()
                    .getAll()
                    .forEach(peer -> peer.restoreIncarnation(shutdown.getIncarnations(peer.getIndex())));
        }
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

    /** Names the two peers that were heard from last, since they are the most likely to answer the next process. */
    Shutdown createShutdown(long ownIncarnation) {
        Peers peers = replica.peers();
        Shutdown.Builder record = Shutdown.newBuilder();
        for (int index = 0; index < Quorums.REPLICA_COUNT; index++) {
            record.addIncarnations(
                    index == peers.getSelf()
                            ? ownIncarnation
                            : peers.getPeer(index).getIncarnation());
        }
        peers.getAll().stream()
                .sorted(Comparator.comparingLong(Peer::getReceivedNs).reversed())
                .limit(Quorums.WEAK_QUORUM)
                .forEach(peer -> record.addVouchers(peer.getIndex()));
        return record.build();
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
        List<Status> reached =
                answers.values().stream().filter(this::hasReached).toList();
        long damagedCount = reached.stream().filter(Status::getDamaged).count() + (isDamaged ? 1 : 0);
        int replicaCount = 1 + reached.size();
        if (isForced
                ? replicaCount >= Quorums.QUORUM
                : isVouchedFor() || (replicaCount == Quorums.REPLICA_COUNT && damagedCount < Quorums.QUORUM)) {
            reached.forEach(answer -> lastPriorGeneration = Math.max(lastPriorGeneration, answer.getGeneration()));
            isComplete = true;
            answers.clear();
            LOG.info("Recovered at entry {}", own.getTip().getStatement().getIndex());
        }
    }

    private boolean hasReached(Status answer) {
        DiskState own = replica.store().getDurableState();
        return answer.getGeneration() <= own.getGeneration()
                && !Position.ofTip(answer.getDurableTip()).isAfter(Position.ofTip(own.getTip()));
    }

    private boolean isVouchedFor() {
        return shutdown.getVouchersCount() == Quorums.WEAK_QUORUM
                && shutdown.getVouchersList().stream()
                        .map(answers::get)
                        .allMatch(answer -> answer != null
                                && hasReached(answer)
                                && answer.getTiming().getPriorIncarnation()
                                        == shutdown.getIncarnations(
                                                replica.peers().getSelf()));
    }
}
