package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One origin or replica sends what costs most. A signature check takes 0.1 ms, as with ECDSA on P-256. */
class FloodTest {
    private static final int LEADER = 1;
    private static final int FOLLOWER = 3;
    private static final int BURST_COUNT = 9_000;

    private TestGroup group;
    private long lastSequence;

    @ParameterizedTest
    @CsvSource({"1, false", "0123, false", "023, false", "0123, true", "023, true"})
    void burstOfOneOriginDelaysNoOther(String recipients, boolean isDifferentForEach) {
        startGroup(ReplicaGroup.NO_LIAR);
        List<SignedInput> shared = createInputs(1, BURST_COUNT);
        recipients
                .chars()
                .forEach(digit -> (isDifferentForEach ? createInputs(1, BURST_COUNT) : shared)
                        .forEach(input -> group.submitInput(group.getProcess(digit - '0'), input)));

        assertOthersAreUndelayed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relayedInputsOfOneReplicaDelayNoOrigin(boolean isRepeated) {
        startGroup(FOLLOWER);
        ReplicaProcess liar = group.getProcess(FOLLOWER);
        liar.getHost().repeat(200 * MILLISECOND_NS, () -> {
            List<SignedInput> inputs =
                    isRepeated ? Collections.nCopies(4_000, createInputs(0, 1).get(0)) : createInputs(1, 4_000);
            ReplicaMessage.Builder message =
                    ReplicaMessage.newBuilder().setGeneration(1).addAllInputs(inputs);
            inputs.forEach(input -> message.addInputDigests(HashedInput.computeDigest(input)));
            List.of(0, 1, 2).forEach(recipient -> liar.sendMessage(recipient, message.build()));
        });

        assertOthersAreUndelayed();
    }

    @Test
    void leaderThatReceivesNoInputsDoesNotDelayThem() {
        startGroup(LEADER);
        group.hasOneAccount = true;
        long connectedMs = measureMeanCommitMs();
        group.replicas.setAdversary(new Adversary() {
            @Override
            public boolean admitsInput(SignedInput input) {
                return false;
            }
        });

        assertThat(measureMeanCommitMs()).isLessThanOrEqualTo(connectedMs + 10);
        assertThat(group.replicas.getChecker().getDepositions()).isEmpty();
    }

    private void startGroup(int liarIndex) {
        group = new TestGroup(new Scheduler(1, null), liarIndex);
        group.replicas.setInputCheckNs(MILLISECOND_NS / 10);
        group.scheduler.runFor(SECOND_NS);
    }

    private long measureMeanCommitMs() {
        return LongStream.range(0, 50).map(unused -> group.commitInput(1_000)).sum() / 50;
    }

    private void assertOthersAreUndelayed() {
        for (int count = 0; count < 100; count++) {
            assertThat(group.commitInput(10_000)).isLessThan(150);
        }
        assertThat(group.replicas.getChecker().getDepositions()).isEmpty();
    }

    /** Sequence 0 is never sent, so the application sees none of them. */
    private List<SignedInput> createInputs(long generation, int count) {
        return IntStream.range(0, count)
                .mapToObj(unused -> new SimulatedKeys("flooder")
                        .signInput(SignedInput.newBuilder()
                                .setGeneration(generation)
                                .setSequence(++lastSequence)))
                .toList();
    }
}
