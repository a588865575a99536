package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The protocol alone, under the random adversary. {@code -Dagreement.seeds=FIRST-LAST} runs other seeds, and traces a
 * single one.
 */
class RandomAgreementTest {
    private static final String SEEDS = System.getProperty("agreement.seeds", "1-40");

    @Test
    void historiesAgreeAndInputsCommit() {
        long[] range =
                Arrays.stream(SEEDS.split("-", 2)).mapToLong(Long::parseLong).toArray();
        List<String> failures = LongStream.rangeClosed(range[0], range[range.length - 1])
                .parallel()
                .mapToObj(seed -> runSeed(seed, range.length == 1 ? System.out::println : null))
                .filter(Objects::nonNull)
                .toList();
        assertThat(failures).isEmpty();
    }

    private static String runSeed(long seed, Consumer<String> traceSink) {
        Scheduler scheduler = new Scheduler(seed, traceSink);
        try {
            TestGroup group = new TestGroup(scheduler, scheduler.getRandom().nextInt(Quorums.REPLICA_COUNT));
            Adversary adversary = new RandomAdversary(scheduler, group.replicas.getLiarIndex());
            checkLiarAlone(group, adversary);
            checkLiarWithFaults(group, adversary);
            checkLiarAlone(group, adversary);
            return null;
        } catch (AssertionError | RuntimeException e) {
            if (traceSink != null) {
                throw e;
            }
            return "seed %d at %d ms: %s%n".formatted(seed, scheduler.getNowNs() / MILLISECOND_NS, e);
        }
    }

    /** The liar may cost one generation, if an honest replica has restarted before, and otherwise only short delays. */
    private static void checkLiarAlone(TestGroup group, Adversary adversary) {
        boolean hasWitness = group.replicas.getProcesses().stream()
                .anyMatch(process -> process.isHonest() && process.getStatus().role() == AgreementStatus.Role.WITNESS);
        int generationCount = group.replicas.getChecker().getGenerationCount();
        group.replicas.setAdversary(adversary);
        for (int count = 0; count < 15; count++) {
            group.runWithLoad(group.scheduler.drawDuration(MILLISECOND_NS, 300 * MILLISECOND_NS));
            if (generationCount == 1 && !hasWitness) {
                group.commitInput(1_500);
            } else {
                group.retryInputs(8_000);
            }
        }
        assertThat(group.replicas.getChecker().getGenerationCount())
                .isLessThanOrEqualTo(generationCount + (hasWitness ? 1 : 0));
    }

    /** Two faults at once may stop the group, but never split it. It must resume when they end. */
    private static void checkLiarWithFaults(TestGroup group, Adversary adversary) {
        ReplicaFaults faults = new ReplicaFaults(group.replicas);
        for (int count = 0; count < 16; count++) {
            group.replicas.setAdversary(group.scheduler.drawChance(0.8) ? adversary : Adversary.NONE);
            group.setLagging(Set.of(group.scheduler.getRandom().nextInt(2 * Quorums.REPLICA_COUNT)));
            faults.injectFault(group.scheduler.drawDuration(5 * MILLISECOND_NS, 1_500 * MILLISECOND_NS));
            group.runWithLoad(group.scheduler.drawDuration(5 * MILLISECOND_NS, 1_500 * MILLISECOND_NS));
        }
        group.setLagging(Set.of());
        group.waitUntil("the faults have ended", 2_000, () -> !faults.isActive());
        group.replicas.setAdversary(Adversary.NONE);
        group.replicas.restartReplica(group.replicas.getLiarIndex(), ReplicaGroup.DiskFault.KEPT);
        group.waitUntil("the group is ready", 5_000, () -> group.replicas.hasRecovered() && group.replicas.isReady());
        group.runWithLoad(SECOND_NS);
        group.retryInputs(2_000);
    }
}
