package io.bulkhead.replication;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.RatisInternals;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that opens the vote gate, starts elections, and makes a leader without a quorum or a disk step down. It replaces
 * Ratis's timers, which cannot react to a closed connection or adapt to an overloaded machine.
 *
 * <p>A replica stands for election only after a majority has told it that they have no leader and would vote for it,
 * and it defers to a peer with a longer log or, at equal length, a lower ID. So votes are rarely split, and a replica
 * that was cut off never deposes a healthy leader.
 */
final class ElectionMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ElectionMonitor.class);
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long FIRST_WARNING_DELAY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

    /** In election timeouts. Terms fence a leader that was cut off, so it need not hurry, and slow disks are common. */
    private static final int STEP_DOWN_FACTOR = 4;

    /** In election timeouts. A peer that is silent for longer counts as lost in the status. */
    private static final int LIVENESS_FACTOR = 2;

    private final RaftServer.Division division;
    private final DivisionInfo info;
    private final String ownId;
    private final Collection<PeerClient> clients;
    private final int majority;
    private final VoteGate gate;
    private final FailureDetector failureDetector;
    private final DiskWatchdog watchdog;
    private final Leadership leadership;
    private final ReplicaDirectory directory;
    private final boolean startsAtClockTerm;
    private final PeerPoller poller;
    private final Semaphore wakeSignal = new Semaphore(0);
    private final long startNs = System.nanoTime();
    private volatile boolean closed;
    private volatile TermIndex recentLastEntry = PeerState.EMPTY_LOG;

    /** When this replica last had a leader or was a candidate. Older answers say nothing about the present. */
    private long searchStartNs = startNs;

    private long nextPollNs = startNs;
    private long nextWarningNs = startNs;
    private boolean hasSkippedTerms;

    /** When this replica last lacked the support of a majority. */
    private long unsupportedNs = startNs;

    ElectionMonitor(
            RaftServer.Division division,
            Collection<PeerClient> clients,
            VoteGate gate,
            FailureDetector failureDetector,
            DiskWatchdog watchdog,
            Leadership leadership,
            ReplicaDirectory directory,
            boolean startsAtClockTerm,
            Executor executor) {
        this.division = division;
        this.info = division.getInfo();
        this.ownId = division.getId().toString();
        this.clients = clients;
        this.majority = (clients.size() + 1) / 2 + 1;
        this.gate = gate;
        this.failureDetector = failureDetector;
        this.watchdog = watchdog;
        this.leadership = leadership;
        this.directory = directory;
        this.startsAtClockTerm = startsAtClockTerm;
        this.poller = new PeerPoller(clients, executor, this::wake);
    }

    /** Runs until {@link #close}. */
    void run() throws IOException, InterruptedException {
        while (!closed) {
            if (!info.isAlive()) {
                throw new IOException("Ratis stopped after an error, which the log shows");
            }
            clients.forEach(PeerClient::abortOverdueCall);
            sleep(step(System.nanoTime()));
        }
    }

    void wake() {
        wakeSignal.release();
    }

    void close() {
        closed = true;
        wake();
    }

    PeerState getOwnState() {
        TermIndex lastEntry = getLastEntry();
        String leaderId = info.isFollower() ? failureDetector.getLiveLeaderId(System.nanoTime()) : ownId;
        boolean stalled = watchdog.isStalled();
        return new PeerState(
                info.getCurrentTerm(),
                lastEntry,
                stalled ? "" : leaderId,
                stalled ? PeerState.UNREACHABLE_ENTRY : gate.getRequiredEntry(lastEntry),
                directory.isDamaged(),
                null);
    }

    /**
     * Moves beyond every term that an absent or deleted disk may have used. Raft takes two entries with the same term and index
     * for equal. The time in microseconds also exceeds the terms of an earlier skip that no present replica knows of.
     */
    void skipUnknownTerms() throws IOException {
        long nowUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        RatisInternals.becomeFollower(
                division, Math.max(info.getCurrentTerm() + LeaderLog.RESTORE_TERM_INCREMENT, nowUs));
    }

    /** Returns the end of the log at the last step. Thread-safe, and does not wait for the disk. */
    TermIndex getRecentLastEntry() {
        return recentLastEntry;
    }

    /** Is meaningful only on a leader, which calls every peer regularly. Thread-safe. */
    int countLiveReplicas() {
        return countLiveReplicas(System.nanoTime(), LIVENESS_FACTOR);
    }

    private int countLiveReplicas(long nowNs, int timeoutFactor) {
        long timeoutNs = timeoutFactor * failureDetector.getTimeoutNs();
        return 1
                + (int) clients.stream()
                        .filter(client -> nowNs - client.getLastReplyNs() < timeoutNs)
                        .count();
    }

    /** Returns the time until the next step. */
    private long step(long nowNs) throws IOException {
        if (watchdog.isStalled()) {
            handleStalledDisk(nowNs);
            return TICK_NS;
        }
        recentLastEntry = getLastEntry();
        if (!gate.isOpen()) {
            recover(nowNs);
        }
        if (info.isLeader()) {
            checkQuorum(nowNs);
        }
        long term = info.getCurrentTerm();
        if (!info.isFollower() || !failureDetector.getLiveLeaderId(nowNs).isEmpty()) {
            searchStartNs = nowNs;
            if (gate.isOpen()) {
                nextPollNs = nowNs;
                long remainingNs = failureDetector.getDeadlineNs() - nowNs;
                return remainingNs > 0 ? Math.min(remainingNs, TICK_NS) : TICK_NS;
            }
        } else if (gate.isOpen()) {
            seekElection(nowNs, term);
        }
        if (nowNs - nextPollNs >= 0) {
            poller.poll();
            nextPollNs =
                    nowNs + Math.max(MIN_POLL_INTERVAL_NS, Math.min((nowNs - searchStartNs) / 4, MAX_POLL_INTERVAL_NS));
        }
        return nextPollNs - nowNs;
    }

    private void recover(long nowNs) throws IOException {
        List<PeerState> states = new ArrayList<>(poller.getStates(startNs).values());
        states.add(getOwnState());
        long damagedCount = states.stream().filter(PeerState::damaged).count();
        List<PeerState> stopStates = states.stream()
                .map(PeerState::callerAtStop)
                .filter(Objects::nonNull)
                .toList();
        boolean proven = (states.size() == clients.size() + 1 || !stopStates.isEmpty()) && damagedCount < majority;
        if (proven) {
            states.addAll(stopStates);
            adoptHighestTerm(states);
            gate.setBounds(states);
        }
        if (directory.getMarkers().readPermission() != RecoveryMarkers.Permission.NONE) {
            forceRecovery(proven);
        }
        if (gate.tryOpen(getLastEntry())) {
            directory.finishRecovery();
            LOGGER.info("Recovered at {} in term {}", getLastEntry(), info.getCurrentTerm());
        } else if (claimWarning(nowNs, startNs)) {
            LOGGER.warn(
                    "This replica cannot prove that its disk is current, and does not vote until it has heard from all peers and caught up. Unreachable: {}. Replicas with a corrupt disk: {}. Start or replace the missing replicas. 'bulkhead replica force-recovery' proceeds without them, and loses the writes that only they have.",
                    poller.getErrors(),
                    damagedCount);
        }
    }

    /** Settles for the peers that still answer, since the log of one that has answered and is lost cannot be copied. */
    private void forceRecovery(boolean proven) throws IOException {
        Map<String, PeerState> reachable = poller.getReachableStates(startNs);
        reportDisks(reachable);
        List<PeerState> states = new ArrayList<>(reachable.values());
        // A peer whose first answer is still on its way is not absent.
        boolean isAnswerPending = clients.stream()
                .map(PeerClient::getPeerId)
                .anyMatch(id -> !reachable.containsKey(id) && !poller.hasFailed(id));
        if (isAnswerPending || states.size() + 1 < majority || (proven && states.size() == clients.size())) {
            return;
        }
        if (states.size() < clients.size() && !hasSkippedTerms && needsConfirmation(states)) {
            LOGGER.warn("The absent replica may have the only copy of writes, so force-recovery needs --yes");
            directory.getMarkers().withdrawPermission();
            return;
        }
        if (!hasSkippedTerms) {
            hasSkippedTerms = true;
            adoptHighestTerm(poller.getStates(startNs).values());
            skipUnknownTerms();
            LOGGER.warn("Recovery is forced, in term {}", info.getCurrentTerm());
        }
        states.add(getOwnState());
        gate.setBounds(states);
    }

    /** Returns whether the present disks are known to lack all that was written since the group's start or its backup. */
    private boolean needsConfirmation(List<PeerState> peerStates) {
        boolean areAllEmpty = getLastEntry().equals(PeerState.EMPTY_LOG)
                && peerStates.stream().allMatch(state -> state.lastEntry().equals(PeerState.EMPTY_LOG));
        return (areAllEmpty || directory.isRestored())
                && directory.getMarkers().readPermission() != RecoveryMarkers.Permission.CONFIRMED;
    }

    private void reportDisks(Map<String, PeerState> reachable) throws IOException {
        Map<String, String> disks = new HashMap<>();
        clients.forEach(client -> disks.put(client.getPeerId(), "does not answer"));
        reachable.forEach((id, state) -> disks.put(id, state.describeDisk()));
        disks.put(ownId, getOwnState().describeDisk());
        directory.getMarkers().writeReport(disks);
    }

    private void handleStalledDisk(long nowNs) throws IOException {
        if (claimWarning(nowNs, nowNs - FIRST_WARNING_DELAY_NS)) {
            LOGGER.warn(
                    "The disk has not completed a write for several seconds. This replica neither leads nor votes until it does.");
        }
        if (info.isLeader()) {
            // First, since Ratis's lock may be held by a thread that waits for the disk.
            leadership.endTerm();
            RatisInternals.becomeFollower(division, info.getCurrentTerm());
        }
    }

    private boolean claimWarning(long nowNs, long waitStartNs) {
        if (nowNs - waitStartNs < FIRST_WARNING_DELAY_NS || nowNs - nextWarningNs < 0) {
            return false;
        }
        nextWarningNs = nowNs + WARNING_INTERVAL_NS;
        return true;
    }

    private void seekElection(long nowNs, long ownTerm) throws IOException {
        long timeoutNs = failureDetector.getTimeoutNs();
        long searchTimeNs = nowNs - searchStartNs;
        Map<String, PeerState> states = poller.getReachableStates(nowNs - Math.min(searchTimeNs, timeoutNs));
        TermIndex lastEntry = getLastEntry();
        int voteCount = 1;
        boolean betterCandidate = false;
        for (Map.Entry<String, PeerState> peer : states.entrySet()) {
            PeerState state = peer.getValue();
            if (!state.leaderId().isEmpty() && !state.leaderId().equals(ownId)) {
                unsupportedNs = nowNs;
                return;
            }
            voteCount += state.wouldVoteFor(lastEntry) ? 1 : 0;
            int order = state.lastEntry().compareTo(lastEntry);
            betterCandidate |= state.wouldVoteFor(state.lastEntry())
                    && (order > 0 || (order == 0 && peer.getKey().compareTo(ownId) < 0));
        }
        if (voteCount < majority) {
            if (claimWarning(nowNs, searchStartNs)) {
                LOGGER.warn(
                        "The group has no leader, and this replica would get {} of the {} votes that it needs. Unreachable: {}. Start or replace the missing replicas; a peer that is recovering logs its own remedy.",
                        voteCount,
                        majority,
                        poller.getErrors());
            }
            unsupportedNs = nowNs;
            return;
        }
        // The other candidate may be unable to reach a majority, so it gets one timeout to try.
        if (betterCandidate && nowNs - Math.max(unsupportedNs, searchStartNs) < timeoutNs) {
            return;
        }
        // Ratis would stay a candidate for ever if it could not write its vote.
        directory.checkWritable();
        long term = Math.max(ownTerm, adoptHighestTerm(states.values()));
        if (startsAtClockTerm && lastEntry.equals(PeerState.EMPTY_LOG)) {
            // As in skipUnknownTerms, but in whole seconds, so that simultaneous candidates stand in one term.
            term = Math.max(term, TimeUnit.SECONDS.toMicros(Instant.now().getEpochSecond()));
            RatisInternals.becomeFollower(division, term);
        }
        LOGGER.info(
                "Standing for election in term {}; a leader may be silent for {} ms",
                term + 1,
                TimeUnit.NANOSECONDS.toMillis(failureDetector.getSilenceLimitNs()));
        searchStartNs = nowNs;
        RatisInternals.startElection(division, term);
    }

    private void checkQuorum(long nowNs) throws IOException {
        if (countLiveReplicas(nowNs, STEP_DOWN_FACTOR) < majority) {
            LOGGER.warn("Stepping down in term {}: no majority has answered", info.getCurrentTerm());
            RatisInternals.becomeFollower(division, info.getCurrentTerm());
        }
    }

    private long adoptHighestTerm(Collection<PeerState> states) throws IOException {
        long term = states.stream().mapToLong(PeerState::term).max().orElse(0);
        if (term > info.getCurrentTerm()) {
            RatisInternals.becomeFollower(division, term);
        }
        return term;
    }

    private TermIndex getLastEntry() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (lastEntry != null) {
            return lastEntry;
        }
        return snapshot == null ? PeerState.EMPTY_LOG : snapshot.getTermIndex();
    }

    private void sleep(long durationNs) throws InterruptedException {
        long sleepStartNs = System.nanoTime();
        if (wakeSignal.tryAcquire(durationNs, TimeUnit.NANOSECONDS)) {
            wakeSignal.drainPermits();
        }
        failureDetector.recordSleep(durationNs, System.nanoTime() - sleepStartNs);
    }
}
