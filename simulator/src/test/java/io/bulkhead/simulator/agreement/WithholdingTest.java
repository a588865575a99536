package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader that has batches committed on time, but withholds their contents. */
@Execution(ExecutionMode.CONCURRENT)
class WithholdingTest {
    private static final int LEADER = 1;

    private TestGroup group;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 20);
    }

    /** The leader proposes each input again just before the followers evict it, and then does not supply it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void voteKeepsItsInputs(int seed) {
        Set<ByteString> proposedDigests = new HashSet<>();
        assertProgress(seed, new Adversary() {
            @Override
            public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
                if (message.getInputsCount() > 0 && group.scheduler.getNowNs() > 10 * SECOND_NS) {
                    return;
                }
                for (ByteString digest : message.getProposal().getBatch().getInputDigestsList()) {
                    if (sender.equals(sender.getProcess().getInstances().get(0)) && proposedDigests.add(digest)) {
                        ReplicaMessage offer = ReplicaMessage.newBuilder()
                                .setGeneration(message.getGeneration())
                                .setOffer(
                                        Digests.newBuilder().addDigests(digest).setBatchIndex(Long.MAX_VALUE))
                                .build();
                        group.scheduler.schedule(
                                15 * SECOND_NS, () -> sender.call(agreement -> agreement.onMessage(0, offer)));
                    }
                }
                Adversary.super.routeMessage(sender, recipient, message);
            }
        });
    }

    /** The leader sends replica 0 no proposals, and answers each of its requests with one batch, after 30 ms. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void liarAloneCannotForceAGeneration(int seed) {
        Statement complaint = Statement.newBuilder()
                .setKind(Statement.Kind.GENERATION_COMPLAINT)
                .setGeneration(1)
                .build();
        assertProgress(seed, new Adversary() {
            @Override
            public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
                ReplicaMessage.Builder changed = message.toBuilder();
                if (message.hasStatus() && message.getGeneration() == 1) {
                    changed.getStatusBuilder()
                            .setGenerationComplaint(new MessageForger(group.scheduler, LEADER).sign(complaint));
                }
                if (recipient == 0 && message.getBatchesCount() > 0) {
                    changed.clearBatches().addBatches(message.getBatches(0));
                    group.scheduler.schedule(
                            30 * MILLISECOND_NS, () -> Adversary.super.routeMessage(sender, 0, changed.build()));
                } else {
                    Adversary.super.routeMessage(
                            sender, recipient, (recipient == 0 ? changed.clearProposal() : changed).build());
                }
            }
        });
    }

    private void assertProgress(int seed, Adversary adversary) {
        group = new TestGroup(new Scheduler(seed, null), LEADER);
        group.scheduler.runFor(SECOND_NS);
        group.replicas.setAdversary(adversary);

        assertThat(group.measureLongestGapMs(60_000)).isLessThanOrEqualTo(2_000);
        assertThat(group.replicas.getChecker().getGenerationCount()).isEqualTo(1);
    }
}
