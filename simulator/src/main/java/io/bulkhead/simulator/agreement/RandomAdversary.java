package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;

import io.bulkhead.agreement.Quorums;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Statement.Kind;
import io.bulkhead.agreement.wire.Status;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Controls one replica, with its key. It runs two instances of the real protocol and shows each peer one of them, which
 * yields conflicting messages that are each valid. On top of that it drops, delays, changes and replays messages, signs
 * whatever it is asked to, understates its promises, complains, censors and writes what it likes. It draws a new mix of
 * these for each peer every few hundred milliseconds.
 */
public final class RandomAdversary implements Adversary {
    private static final double RECORD_PROBABILITY = 0.05;

    private enum Tactic {
        /** Sends each peer another batch. */
        EQUIVOCATE,
        /** Votes for and endorses whatever the recipient does, and claims the recipient's lock and tip. */
        AGREE,
        /** Promises as if it had no lock and an empty store. */
        UNDERSTATE,
        COMPLAIN,
        CENSOR,
        FORGE_WRITES,
        WITHHOLD_DATA
    }

    private record Treatment(
            Set<Tactic> tactics, int instanceIndex, double dropProbability, double forgeProbability, long maxDelayNs) {}

    private final Scheduler scheduler;
    private final MessageForger forger;
    private final Treatment[] treatments = new Treatment[Quorums.REPLICA_COUNT];
    private final Map<Integer, Status> statusesByReplica = new HashMap<>();
    private final int self;
    private long redrawNs;

    public RandomAdversary(Scheduler scheduler, int self) {
        this.scheduler = scheduler;
        this.self = self;
        forger = new MessageForger(scheduler, self);
        redrawIfDue();
    }

    @Override
    public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
        redrawIfDue();
        ReplicaProcess process = sender.getProcess();
        Treatment treatment = treatments[recipient];
        boolean isHidden = !sender.equals(process.getInstances().get(treatment.instanceIndex));
        if ((isHidden && message.hasStatus()) || scheduler.drawChance(treatment.dropProbability)) {
            return;
        }
        ReplicaMessage altered = applyTactics(recipient, message);
        ReplicaMessage sent = scheduler.drawChance(treatment.forgeProbability) ? forger.forgeMessage(altered) : altered;
        process.getHost()
                .schedule(
                        scheduler.getRandom().nextLong(treatment.maxDelayNs + 1),
                        () -> process.sendMessage(recipient, sent));
    }

    @Override
    public ReplicaMessage receiveMessage(int sender, ReplicaMessage message) {
        if (message.hasStatus()) {
            statusesByReplica.put(sender, message.getStatus());
        }
        if (scheduler.drawChance(message.hasStatus() ? RECORD_PROBABILITY : 1)) {
            forger.recordMessage(message);
        }
        return treatments[self].tactics.contains(Tactic.CENSOR)
                ? message.toBuilder().clearOffer().build()
                : message;
    }

    @Override
    public boolean admitsInput(SignedInput input) {
        return !treatments[self].tactics.contains(Tactic.CENSOR) || scheduler.drawChance(0.5);
    }

    @Override
    public List<Write> alterWrites(List<Write> writes) {
        return treatments[self].tactics.contains(Tactic.FORGE_WRITES)
                ? writes.stream()
                        .map(write -> new Write(write.table(), write.key(), null))
                        .toList()
                : writes;
    }

    private void redrawIfDue() {
        if (scheduler.getNowNs() < redrawNs) {
            return;
        }
        redrawNs = scheduler.getNowNs() + scheduler.drawDuration(20 * MILLISECOND_NS, 2 * SECOND_NS);
        Set<Tactic> common = drawTactics();
        boolean isReliable = scheduler.drawChance(0.5);
        Arrays.setAll(
                treatments,
                index -> new Treatment(
                        scheduler.drawChance(0.5) ? common : drawTactics(),
                        scheduler.getRandom().nextInt(2),
                        isReliable ? 0 : scheduler.drawElement(List.of(0.0, 0.0, 0.3, 1.0)),
                        isReliable ? 0 : scheduler.drawElement(List.of(0.0, 0.05, 0.5)),
                        isReliable ? 0 : scheduler.drawElement(List.of(0L, 0L, 20L, 300L)) * MILLISECOND_NS));
        scheduler.trace(() -> "the lying replica uses " + Arrays.toString(treatments));
    }

    private Set<Tactic> drawTactics() {
        Set<Tactic> tactics = EnumSet.noneOf(Tactic.class);
        for (Tactic tactic : Tactic.values()) {
            if (scheduler.drawChance(tactic == Tactic.AGREE || tactic == Tactic.UNDERSTATE ? 0.5 : 0.3)) {
                tactics.add(tactic);
            }
        }
        return tactics;
    }

    private ReplicaMessage applyTactics(int recipient, ReplicaMessage message) {
        Set<Tactic> tactics = treatments[recipient].tactics;
        ReplicaMessage.Builder altered = message.toBuilder();
        if (tactics.contains(Tactic.WITHHOLD_DATA)) {
            altered.clearEntries().clearBatches().clearInputs();
        }
        if (message.hasStatus()) {
            alterStatus(
                    tactics,
                    altered.getStatusBuilder(),
                    statusesByReplica.getOrDefault(recipient, message.getStatus()));
        }
        if (tactics.contains(Tactic.EQUIVOCATE) && message.hasProposal()) {
            Batch.Builder batch = altered.getProposalBuilder().getBatchBuilder();
            batch.setWallTimeMs(batch.getWallTimeMs() + recipient % 2);
            return forger.repairProposal(altered.build());
        }
        return altered.build();
    }

    private void alterStatus(Set<Tactic> tactics, Status.Builder status, Status theirs) {
        if (tactics.contains(Tactic.UNDERSTATE)) {
            status.clearTip().clearDurableTip().getOrderingBuilder().clearLock();
        }
        if (tactics.contains(Tactic.AGREE)) {
            status.setGeneration(theirs.getGeneration())
                    .setGenerationDurable(true)
                    .setRecovering(false)
                    .setTip(theirs.getTip())
                    .setDurableTip(theirs.getTip().getStatement())
                    .setEndorsement(forger.sign(theirs.getEndorsement().getStatement()))
                    .getOrderingBuilder()
                    .setView(theirs.getOrdering().getView())
                    .setExecuting(true)
                    .setAbstaining(false)
                    .setLock(theirs.getOrdering().getLock())
                    .setVote(forger.sign(theirs.getOrdering().getVote().getStatement()));
        }
        Statement.Builder statement = Statement.newBuilder().setGeneration(status.getGeneration());
        if (tactics.contains(Tactic.UNDERSTATE)) {
            status.setGenerationPromise(
                    forger.sign(statement.setKind(Kind.GENERATION_PROMISE).build()));
        }
        if (tactics.contains(Tactic.COMPLAIN)) {
            status.setGenerationComplaint(
                    forger.sign(statement.setKind(Kind.GENERATION_COMPLAINT).build()));
        }
        statement.setView(status.getOrdering().getView());
        if (tactics.contains(Tactic.UNDERSTATE)) {
            status.getOrderingBuilder()
                    .setViewPromise(
                            forger.sign(statement.setKind(Kind.VIEW_PROMISE).build()));
        }
        if (tactics.contains(Tactic.COMPLAIN)) {
            status.getOrderingBuilder()
                    .setViewComplaint(
                            forger.sign(statement.setKind(Kind.VIEW_COMPLAINT).build()));
        }
    }
}
