package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who loses the leadership, how soon, and on what evidence. */
class DepositionTest {
    /** It leads the first view. */
    private static final int LEADER = 1;

    private static final int FOLLOWER = 3;

    private TestGroup group;

    @Test
    void silentLeaderIsDeposed() {
        startLiar(LEADER, rewriteMessages((recipient, message) -> ReplicaMessage.getDefaultInstance()));

        assertThat(group.commitInput(1_000)).isLessThan(500);
        assertDeposed("it was late");
    }

    @Test
    void censoringLeaderIsDeposed() {
        startLiar(LEADER, new Adversary() {
            @Override
            public boolean admitsInput(SignedInput input) {
                return false;
            }

            @Override
            public ReplicaMessage receiveMessage(int sender, ReplicaMessage message) {
                return message.toBuilder().clearOffer().build();
            }
        });

        assertThat(group.commitInput(1_000)).isLessThan(600);
        assertDeposed("it omitted input 0 of client-1");
    }

    @Test
    void leaderThatRecoversBeforeEachTimeoutIsDeposed() {
        startLiar(LEADER, new Adversary() {
            @Override
            public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
                sender.getProcess()
                        .getHost()
                        .schedule(200 * MILLISECOND_NS, () -> Adversary.super.routeMessage(sender, recipient, message));
            }
        });
        group.runWithLoad(SECOND_NS);

        assertDeposed("it was late");
    }

    @Test
    void equivocatingLeaderIsDeposedAndThenSkipped() {
        startLiar(LEADER, rewriteBatches((recipient, batch) -> batch.setWallTimeMs(batch.getWallTimeMs() + recipient)));

        assertThat(group.commitInput(1_000)).isLessThan(200);
        assertDeposed("it signed two batches with index");

        for (int leader : List.of(2, 3, 0)) {
            group.getProcess(leader).getHost().setPaused(true);
            group.replicas.setAdversary(Adversary.NONE);
            group.commitInput(5_000);
            group.getProcess(leader).getHost().setPaused(false);
            group.runWithLoad(SECOND_NS);
        }
        assertThat(group.replicas.getLeader()).isEqualTo(2);
    }

    @Test
    void invalidProposalDeposesItsLeader() {
        startLiar(LEADER, rewriteBatches((recipient, batch) -> batch.setIndex(batch.getIndex() + 1)));

        assertThat(group.commitInput(1_000)).isLessThan(200);
        assertDeposed("is invalid: it is not the child of the lock");
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "0, 3600000"})
    void timeStampInTheFutureGetsNoVotes(long leadMs, long wallLeadMs) {
        startLiar(
                LEADER,
                rewriteBatches((recipient, batch) -> batch.setWallTimeMs(batch.getWallTimeMs() + wallLeadMs)
                        .setTimeNs(batch.getTimeNs() + leadMs * MILLISECOND_NS)));

        assertThat(group.commitInput(1_000)).isLessThan(600);
        assertDeposed("it was late");
    }

    @Test
    void lyingFollowerDeposesNobody() {
        startLiar(FOLLOWER, Adversary.NONE);
        group.replicas.setAdversary(new RandomAdversary(group.scheduler, FOLLOWER));
        group.runWithLoad(20 * SECOND_NS);

        assertThat(group.replicas.getChecker().getDepositions()).isEmpty();
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(1);
    }

    /** Each replica gets another version of each input, or none, and half of the signatures are bad. */
    @Test
    void lyingClientDeposesNobody() {
        startLiar(ReplicaGroup.NO_LIAR, Adversary.NONE);
        for (int id = 1_000; id < 1_400; id++) {
            for (ReplicaProcess process : group.replicas.getProcesses()) {
                SignedInput.Builder input = new SimulatedKeys("client-" + id)
                                .signInput(SignedInput.newBuilder()
                                        .setGeneration(1)
                                        .setSession(group.scheduler.getRandom().nextInt(2))
                                        .setBody(ByteString.copyFromUtf8(Integer.toString(id))))
                                .toBuilder();
                if (group.scheduler.drawChance(0.7)) {
                    group.submitInput(
                            process, (group.scheduler.drawChance(0.5) ? input : input.clearSignature()).build());
                }
            }
            assertThat(group.commitInput(1_000)).isLessThan(250);
        }
        assertThat(group.replicas.getChecker().getDepositions()).isEmpty();
    }

    /** Every process is runnable for a fifth of the time, in stalls of up to 400 ms. */
    @Test
    void starvedGroupSettlesOnALeader() {
        startLiar(ReplicaGroup.NO_LIAR, Adversary.NONE);
        group.replicas.getProcesses().forEach(process -> starve(process.getHost()));
        for (int count = 0; count < 40; count++) {
            group.commitInput(8_000);
        }

        assertThat(group.replicas.getChecker().getDepositions()).hasSizeLessThanOrEqualTo(2);
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(1);
    }

    @Test
    void overloadedFollowersSlowTheOrderAndKeepTheLeader() {
        startLiar(ReplicaGroup.NO_LIAR, Adversary.NONE);
        group.overloadedReplicas.addAll(List.of(0, 2));
        long batchIndex = group.getProcess(LEADER).getStatus().batchIndex();

        group.runWithLoad(3 * SECOND_NS);
        assertThat(group.getProcess(LEADER).getStatus().batchIndex()).isLessThanOrEqualTo(batchIndex + 1);

        group.overloadedReplicas.clear();
        group.runWithLoad(SECOND_NS);
        group.commitInput(200);
        assertThat(group.replicas.getChecker().getDepositions()).isEmpty();
    }

    private void starve(Host host) {
        long stallNs = group.scheduler.getRandom().nextLong(400 * MILLISECOND_NS);
        host.setPaused(true);
        group.scheduler.schedule(stallNs, () -> host.setPaused(false));
        group.scheduler.schedule(stallNs + stallNs / 4, () -> starve(host));
    }

    private void startLiar(int index, Adversary adversary) {
        group = new TestGroup(new Scheduler(1, null), index);
        group.scheduler.runFor(SECOND_NS);
        assertThat(group.replicas.getLeader()).isEqualTo(LEADER);
        group.replicas.setAdversary(adversary);
    }

    private void assertDeposed(String evidence) {
        assertThat(group.replicas.getChecker().getDepositions()).singleElement().satisfies(deposition -> {
            assertThat(deposition.leader()).isEqualTo(LEADER);
            assertThat(deposition.complaints())
                    .anyMatch(complaint -> complaint.reason().contains(evidence));
        });
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(1);
    }

    private Adversary rewriteBatches(BiConsumer<Integer, Batch.Builder> rewrite) {
        return rewriteMessages((recipient, message) -> {
            ReplicaMessage.Builder changed = message.toBuilder();
            // Its vote for the original batch would prove an equivocation.
            changed.getStatusBuilder().getOrderingBuilder().clearVote();
            if (!message.hasProposal()) {
                return message.hasStatus() ? changed.build() : message;
            }
            rewrite.accept(recipient, changed.getProposalBuilder().getBatchBuilder());
            return new MessageForger(group.scheduler, LEADER).repairProposal(changed.build());
        });
    }

    private static Adversary rewriteMessages(BiFunction<Integer, ReplicaMessage, ReplicaMessage> rewrite) {
        return new Adversary() {
            @Override
            public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
                Adversary.super.routeMessage(sender, recipient, rewrite.apply(recipient, message));
            }
        };
    }
}
