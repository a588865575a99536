package io.bulkhead.agreement;

import static io.bulkhead.agreement.ScriptedPeers.PEERS;
import static io.bulkhead.agreement.ScriptedPeers.sign;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Proposal;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The rules that the models show to be necessary, one signature short and then met. Breaking one does harm only in rare
 * schedules, which a random adversary seldom finds.
 */
class QuorumRulesTest {
    private static final Position EMPTY = Position.START;

    private final ScriptedPeers peers = new ScriptedPeers();

    @Test
    void batchCommitsWhenThreeReplicasHoldItsLock() {
        enterGeneration();
        Proposal start = createStart(0, EMPTY);
        peers.sendProposal(1, start);
        assertThat(peers.getOwnStatus().getOrdering().getLock().hasStatement()).isFalse();

        Certificate lock = sign(start.getVote().getStatement(), 0, 1, 2);
        peers.editStatus(1).getOrderingBuilder().setLock(lock);
        peers.editStatus(2).getOrderingBuilder().setLock(lock).setAbstaining(true);
        peers.editStatus(3).getOrderingBuilder().setLock(lock).setView(1);
        peers.exchangeStatuses();
        assertThat(peers.hasStarted).isFalse();

        peers.editStatus(2).getOrderingBuilder().setAbstaining(false);
        peers.exchangeStatuses();
        assertThat(peers.hasStarted).isTrue();
    }

    @Test
    void entryCommitsWhenThreeReplicasHaveItOnDisk() {
        batchCommitsWhenThreeReplicasHoldItsLock();
        Statement entry = peers.getOwnStatus().getEndorsement().getStatement();
        peers.editStatus(1).setEndorsement(sign(entry, 1)).setDurableTip(entry);
        peers.editStatus(2).setDurableTip(entry).setGeneration(2);
        peers.editStatus(3).setDurableTip(entry).setRecovering(true);
        peers.exchangeStatuses();
        assertThat(peers.committedAppendCount).isNegative();

        peers.editStatus(3).setRecovering(false);
        peers.exchangeStatuses();
        assertThat(peers.committedAppendCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void viewMayNotStartBeforeAPromisedLock(long promisedIndex, boolean isVoteExpected) {
        enterGeneration();
        enterSecondView();
        peers.sendProposal(2, createRoot(new Position(0, promisedIndex)));

        assertThat(hasVoted()).isEqualTo(isVoteExpected);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void generationMayNotStartBeforeAPromisedTip(long promisedIndex, boolean isVoteExpected) {
        enterGeneration();
        peers.sendProposal(1, createStart(0, new Position(0, promisedIndex)));

        assertThat(hasVoted()).isEqualTo(isVoteExpected);
    }

    @Test
    void restartedReplicaVotesOnlyInLaterViews() {
        setPeersInGeneration();
        peers.exchangeStatuses();
        peers.sendProposal(1, createStart(0, EMPTY));
        assertThat(hasVoted()).isFalse();

        enterSecondView();
        peers.sendProposal(2, createRoot(EMPTY));
        assertThat(hasVoted()).isTrue();
    }

    @Test
    void generationIsPromisedOnceThreeReplicasHaveItOnDisk() {
        peers.exchangeStatuses();
        peers.editStatus(1).setGeneration(1).setGenerationDurable(true);
        peers.editStatus(2).setGeneration(1);
        peers.exchangeStatuses();
        assertThat(peers.getOwnStatus().getGeneration()).isEqualTo(1);
        assertThat(peers.getOwnStatus().hasGenerationPromise()).isFalse();

        peers.editStatus(2).setGenerationDurable(true);
        peers.exchangeStatuses();
        assertThat(peers.getOwnStatus().hasGenerationPromise()).isTrue();
    }

    @Test
    void tipIsCopiedOnlyWithTwoEndorsements() {
        Statement tip = Statements.createEndorsement(new EntryBuilder(1, new EntryChain(), 0)
                .buildEntries(new EncodedWrites(List.of()))
                .get(0));
        peers.editStatus(1).setTip(sign(tip, 1, 1));
        peers.exchangeStatuses();
        assertThat(peers.sent).noneMatch(ReplicaMessage::hasEntryRequest);

        peers.editStatus(1).setTip(sign(tip, 1, 2));
        peers.exchangeStatuses();
        assertThat(peers.sent).anyMatch(ReplicaMessage::hasEntryRequest);
    }

    @Test
    void revokedKeyEndorsesNoTipEvenWhileThreeReplicasRecover() {
        Statement tip = Statements.createEndorsement(new EntryBuilder(1, new EntryChain(), 0)
                .buildEntries(new EncodedWrites(List.of()))
                .get(0));
        peers.editStatus(2).setRecovering(true);
        peers.revokedReplica = 3;
        peers.editStatus(1).setTip(sign(tip, 1, 3)).setDurableTip(tip).setRecovering(true);
        IntStream.range(0, 5).forEach(unused -> peers.exchangeStatuses());
        assertThat(peers.sent).noneMatch(ReplicaMessage::hasEntryRequest);

        peers.editStatus(1).setTip(sign(tip, 1, 3, 2));
        IntStream.range(0, 20).forEach(unused -> peers.exchangeStatuses());
        assertThat(peers.sent).anyMatch(ReplicaMessage::hasEntryRequest);
    }

    @Test
    void statusNamesARecoveringPeerAndOneThatReceivesNothing() {
        enterGeneration();
        peers.editStatus(2).clearOrdering();
        peers.editStatus(3).getTimingBuilder().setHeldNs(TimeUnit.SECONDS.toNanos(10));

        IntStream.range(0, 30).forEach(unused -> peers.exchangeStatuses());

        assertThat(peers.getAgreementStatus().peerFaults())
                .isEqualTo(Map.of(2, PeerFault.RECOVERING, 3, PeerFault.UNREACHABLE));
    }

    @Test
    void peerOfAnotherVersionCountsTowardNothing() {
        enterGeneration();
        peers.editStatus(1).setVersion("other");
        peers.exchangeStatuses();
        peers.sendProposal(1, createStart(0, EMPTY));
        assertThat(hasVoted()).isFalse();

        peers.editStatus(1).clearVersion();
        peers.exchangeStatuses();
        peers.sendProposal(1, createStart(0, EMPTY));
        assertThat(hasVoted()).isTrue();
    }

    @Test
    void statusNamesEachPeerThatAddsNoRedundancy() {
        enterGeneration();
        peers.editStatus(1).setVersion("other");
        peers.editStatus(2).setFailed(true);
        peers.editStatus(3).getTimingBuilder().setWallTimeMs(180_000);
        peers.exchangeStatuses();
        assertThat(peers.getAgreementStatus().peerFaults()).isEmpty();

        IntStream.range(0, 30).forEach(unused -> peers.exchangeStatuses());

        assertThat(peers.getAgreementStatus().peerFaults())
                .isEqualTo(Map.of(1, PeerFault.OTHER_VERSION, 2, PeerFault.DIVERGED, 3, PeerFault.CLOCK_SKEWED));
    }

    /** Replica 0 recovers first, so it is a full member. */
    private void enterGeneration() {
        peers.exchangeStatuses();
        setPeersInGeneration();
        peers.exchangeStatuses();
    }

    private void setPeersInGeneration() {
        PEERS.forEach(peer -> peers.editStatus(peer)
                .setGeneration(1)
                .setGenerationDurable(true)
                .getOrderingBuilder()
                .setExecuting(true));
    }

    private void enterSecondView() {
        PEERS.forEach(peer -> peers.editStatus(peer).getOrderingBuilder().setView(1));
        peers.exchangeStatuses();
    }

    private boolean hasVoted() {
        return peers.getOwnStatus().getOrdering().getVote().hasStatement();
    }

    /** The first batch, from the empty store. Replica 3 has promised {@code tip}. */
    private static Proposal createStart(long view, Position tip) {
        Batch batch = Batch.newBuilder()
                .setIndex(1)
                .setView(view)
                .addAllGenerationPromises(createPromises(Kind.GENERATION_PROMISE, 0, tip))
                .build();
        return Proposal.newBuilder()
                .setBatch(batch)
                .setVote(sign(Statements.createVote(1, batch), Quorums.getLeader(1, view)))
                .build();
    }

    /** The first batch, in view 1. Replica 3 has promised {@code lock}. */
    private static Proposal createRoot(Position lock) {
        return createStart(1, EMPTY).toBuilder()
                .addAllViewPromises(createPromises(Kind.VIEW_PROMISE, 1, lock))
                .build();
    }

    private static List<Certificate> createPromises(Kind kind, long view, Position last) {
        return PEERS.stream()
                .map(peer -> sign(Statements.createPromise(kind, 1, view, peer == 3 ? last : EMPTY), peer))
                .toList();
    }
}
