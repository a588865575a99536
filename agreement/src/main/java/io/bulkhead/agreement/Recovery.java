package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.DiskState;
import io.bulkhead.agreement.wire.Shutdown;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.replication.RecoveryMarkers.Permission;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica cannot tell an old disk from a current one. Whatever an earlier process of it acknowledged or promised, one
 * other honest replica had on disk too; any peer may lie, so it catches up with the first answers of all three.
 *
 * <p>A process that is stopped in order names two peers in its last write. Every recovery from that write needs their
 * answers, and one of them is honest. So if neither has heard from a later process, the disk is current. A process
 * that is stopped before it has recovered has promised nothing, so it adds itself to that record as an exception.
 *
 * <p>A forced recovery does without one peer that is absent, but never without one that answers.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** How many interrupted starts in a row leave an orderly stop valid. */
    static final int MAX_UNRECOVERED_COUNT = 32;

    private final Replica replica;
    private final boolean isDamaged;
    private final boolean hasLostData;
    private final Shutdown shutdown;
    private final Map<Integer, Status> answers = new TreeMap<>();
    private long lastPriorGeneration;
    private Permission permission = Permission.NONE;
    private Set<Integer> absentIndexes = Set.of();
    private boolean isComplete;

    Recovery(Replica replica, IndexedDisk disk) {
        this.replica = replica;
        isDamaged = disk.isDamaged;
        hasLostData = replica.store().getState().getRefilling() || disk.state.getRestored();
        shutdown = disk.state.getShutdown();
        if (disk.state.hasShutdown()) {
            replica.peers()
                    .getAll()
                    .forEach(peer -> peer.restoreIncarnation(shutdown.getIncarnations(peer.getIndex())));
        }
        lastPriorGeneration = disk.state.getGeneration();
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
    Optional<Shutdown> createShutdown(long ownIncarnation) {
        Peers peers = replica.peers();
        Shutdown.Builder record = shutdown.toBuilder();
        if (isComplete) {
            record.clear().addAllIncarnations(Collections.nCopies(Quorums.REPLICA_COUNT, ownIncarnation));
            peers.getAll().stream()
                    .sorted(Comparator.comparingLong(Peer::getReceivedNs).reversed())
                    .limit(Quorums.WEAK_QUORUM)
                    .forEach(peer -> record.addVouchers(peer.getIndex()));
        } else if (shutdown.getVouchersCount() > 0
                && shutdown.getUnrecoveredIncarnationsCount() < MAX_UNRECOVERED_COUNT) {
            record.addUnrecoveredIncarnations(ownIncarnation);
        } else {
            return Optional.empty();
        }
        peers.getAll().forEach(peer -> record.setIncarnations(peer.getIndex(), peer.getIncarnation()));
        return Optional.of(record.build());
    }

    void setPermission(Permission newPermission) {
        permission = newPermission;
    }

    boolean isForced() {
        return permission != Permission.NONE && !isComplete;
    }

    boolean isRefilling() {
        return hasLostData && !isComplete;
    }

    RecoveryStatus getStatus() {
        Statement own = replica.store().getDurableState().getTip().getStatement();
        Map<Integer, String> disks = new TreeMap<>();
        disks.put(replica.peers().getSelf(), describeDisk(own, hasLostData));
        for (Peer peer : replica.peers().getAll()) {
            Status answer = answers.get(peer.getIndex());
            String disk =
                    answer == null ? "does not answer" : describeDisk(answer.getDurableTip(), answer.getRefilling());
            if (answer != null && absentIndexes.contains(peer.getIndex())) {
                disk = "answers no more; it " + disk;
            }
            if (answer != null && answer.getDurableTip().getIndex() > own.getIndex()) {
                disk += "; entries that this replica lacks: "
                        + (answer.getDurableTip().getIndex() - own.getIndex());
            }
            disks.put(peer.getIndex(), disk);
        }
        return new RecoveryStatus(disks, needsConfirmation());
    }

    void recordAnswer(Peer peer) {
        if (!isComplete && peer.hasAnswered()) {
            answers.merge(
                    peer.getIndex(),
                    peer.getStatus(),
                    (first, next) -> first.getIncarnation() == next.getIncarnation() ? first : next);
        }
    }

    void step(Map<Integer, PeerFault> faults) {
        if (isComplete || !replica.clock().isSynchronized()) {
            return;
        }
        absentIndexes = faults.keySet().stream()
                .filter(index ->
                        faults.get(index) == PeerFault.UNREACHABLE || faults.get(index) == PeerFault.OTHER_VERSION)
                .collect(Collectors.toSet());
        DiskState own = replica.store().getDurableState();
        List<Status> reached =
                answers.values().stream().filter(this::hasReached).toList();
        long damagedCount = reached.stream().filter(Status::getDamaged).count() + (isDamaged ? 1 : 0);
        int replicaCount = 1 + reached.size();
        if (isVouchedFor()
                || (replicaCount == Quorums.REPLICA_COUNT && (damagedCount < Quorums.QUORUM || isForced()))
                || (isForced()
                        && lacksOnlyAbsentPeer()
                        && (permission == Permission.CONFIRMED || !needsConfirmation()))) {
            reached.forEach(answer -> lastPriorGeneration = Math.max(lastPriorGeneration, answer.getGeneration()));
            isComplete = true;
            answers.clear();
            replica.store().finishRefill();
            LOG.info("Recovered at entry {}", own.getTip().getStatement().getIndex());
        }
    }

    private boolean lacksOnlyAbsentPeer() {
        List<Integer> lacking = replica.peers().getAll().stream()
                .map(Peer::getIndex)
                .filter(index -> !answers.containsKey(index) || !hasReached(answers.get(index)))
                .toList();
        return lacking.size() == 1 && absentIndexes.containsAll(lacking);
    }

    /** A committed append was on two of the three present disks, so it survives unless two have lost their data. */
    private boolean needsConfirmation() {
        long lostCount = (hasLostData ? 1 : 0)
                + answers.values().stream()
                        .filter(answer -> hasReached(answer) && answer.getRefilling())
                        .count();
        return lacksOnlyAbsentPeer() && lostCount >= Quorums.WEAK_QUORUM;
    }

    private static String describeDisk(Statement tip, boolean isRefilling) {
        return "has entry " + tip.getIndex() + " of generation " + tip.getGeneration()
                + (isRefilling ? ", and has lost its own data" : "");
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
                        .allMatch(answer -> answer != null && hasReached(answer) && knowsNoLaterProcess(answer));
    }

    private boolean knowsNoLaterProcess(Status answer) {
        return answer.getTiming().getPriorIncarnationsList().stream()
                .dropWhile(shutdown.getUnrecoveredIncarnationsList()::contains)
                .findFirst()
                .equals(Optional.of(shutdown.getIncarnations(replica.peers().getSelf())));
    }
}
