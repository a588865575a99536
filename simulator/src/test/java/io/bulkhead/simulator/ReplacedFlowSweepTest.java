package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A flow is deleted and put again with the same match. Then two nested regions lose their disks, and old ones list the
 * predecessor. The properties {@code sweep.firstSeed} and {@code sweep.seedCount} select more runs.
 */
class ReplacedFlowSweepTest {
    private static final Map<String, String> REGIONS =
            Map.of("a", "inner", "b", "inner", "inner", "outer", "c", "outer");

    private enum Disks {
        KEPT,
        OLD,
        EMPTY
    }

    private boolean isDeleted;

    static Stream<Arguments> streamRuns() {
        int firstSeed = Integer.getInteger("sweep.firstSeed", 1);
        List<Integer> seeds = IntStream.range(firstSeed, firstSeed + Integer.getInteger("sweep.seedCount", 4))
                .boxed()
                .toList();
        return Lists.<Object>cartesianProduct(List.of(Disks.values()), List.of("a", "b", "c", "d"), seeds).stream()
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest(name = "outer={0} destination={1} seed={2}")
    @MethodSource("streamRuns")
    void successorKeepsForwarding(Disks outerDisks, String destinationId, int seed) {
        SplittableRandom random = new SplittableRandom(
                List.of(outerDisks.name(), destinationId, seed).hashCode());
        ChainFixture chain = new ChainFixture(Conditions.FAST, REGIONS, "200 a b c d");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", destinationId), 1_000);
        // The backups precede the delete, or fall into it.
        for (String groupId : List.of("a", "inner", "outer")) {
            chain.scheduler.schedule(random.nextLong(40 * MS), chain.cluster.getGroup(groupId)::saveBackup);
        }
        chain.runForMs(10);
        chain.deleteFlow(flow, random.nextBoolean() ? 50 : 6_000);
        chain.putFlow(flow.toBuilder(), 2_000);
        chain.repeatTask(
                10, () -> assertThat(chain.isForwarding(flow) || isDeleted).isTrue());

        SwitchNode ingress = chain.fabric.getDomainSwitches("a").get(0);
        ingress.getHost().setIsolated(random.nextInt(4) > 0);
        chain.runForMs(random.nextInt(2) * 3_000);
        Map<String, Disks> disks =
                Map.of("a", Disks.values()[random.nextInt(3)], "inner", Disks.OLD, "outer", outerDisks);
        for (String groupId : List.of("a", "inner", "outer")) {
            long downNs = random.nextLong(100 * MS, 3_000 * MS);
            Disks kind = disks.get(groupId);
            if (kind != Disks.KEPT) {
                chain.scheduler.schedule(
                        random.nextInt(2) * random.nextLong(4_000 * MS),
                        () -> chain.cluster.getGroup(groupId).loseDisks(kind == Disks.OLD, downNs));
            }
        }
        chain.runForMs(random.nextInt(20_000));
        if (random.nextInt(3) == 0) {
            String groupId = List.of("inner", "outer", Network.PARENT_GROUP).get(random.nextInt(3));
            chain.cluster.getGroup(groupId).injectFault(Group.Fault.KILL, 1_000 * MS, true);
            chain.runForMs(random.nextInt(4_000));
        }
        ingress.getHost().setIsolated(false);
        chain.runForMs(30_000);

        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(chain.getRecord(flow).hasHealth()).isFalse();
        assertThat(chain.cluster.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .doesNotContain("unknown_flows", "state_recovery");

        isDeleted = true;
        chain.deleteFlow(flow, 12_000);
        assertThat(chain.isForwarding(flow)).isFalse();
        assertThat(List.of("a", "b", "c", "d"))
                .map(id -> chain.cluster.getGroup(id).collectMetrics().get("bulkhead_domain_hops"))
                .containsOnly(0.0);
    }
}
