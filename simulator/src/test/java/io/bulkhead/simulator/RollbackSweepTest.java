package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Orphan;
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
 * Every group returns to an earlier state while random switches are disconnected, and the top group restarts at random. The
 * properties {@code sweep.firstSeed} and {@code sweep.seedCount} select more runs.
 */
class RollbackSweepTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "west", "c", "east", "d", "east");
    private static final int DISCONNECTED_PERCENT = 45;

    private enum Loss {
        EMPTY_DISKS,
        OLD_DISKS,
        RESTORE_OF_ALL_GROUPS,
        RESTORE_OF_THE_TOP_GROUP
    }

    /** How the later flow's route relates to the old log. */
    private enum RouteCase {
        NEW_ROUTE,
        SHARED_ROUTE,
        /** The logged flow on the route was deleted after the backup, so the hops have the logged rate. */
        SHARED_ROUTE_SAME_RATE,
        /** The route is a region's own, if there are regions. */
        SHARED_ROUTE_OF_NEIGHBOURS
    }

    private boolean isDiscarded;

    static Stream<Arguments> streamRuns() {
        int firstSeed = Integer.getInteger("sweep.firstSeed", 1);
        List<Integer> seeds = IntStream.range(firstSeed, firstSeed + Integer.getInteger("sweep.seedCount", 2))
                .boxed()
                .toList();
        return Lists.<Object>cartesianProduct(
                        List.of(Loss.values()), List.of(RouteCase.values()), List.of(false, true), seeds)
                .stream()
                .filter(values -> values.get(0) != Loss.EMPTY_DISKS || values.get(1) == RouteCase.NEW_ROUTE)
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest(name = "{0} {1} regions={2} seed={3}")
    @MethodSource("streamRuns")
    void laterFlowStaysUntilItIsDiscarded(Loss loss, RouteCase routeCase, boolean hasRegions, int seed) {
        SplittableRandom random = new SplittableRandom(
                List.of(loss.name(), routeCase.name(), seed).hashCode());
        ChainFixture chain = new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), "200 a b c d");
        String destinationId = routeCase == RouteCase.SHARED_ROUTE_OF_NEIGHBOURS ? "b" : "d";
        FlowSpec loggedFlow = chain.createFlow("a", destinationId)
                .setSource(NetworkBuilder.getEndpointId("a", 1))
                .build();
        if (routeCase != RouteCase.NEW_ROUTE) {
            chain.putFlow(loggedFlow.toBuilder(), 2_000);
        }
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec laterFlow = chain.putFlow(chain.createFlow("a", destinationId), 2_000);
        if (routeCase == RouteCase.SHARED_ROUTE_SAME_RATE) {
            chain.deleteFlow(loggedFlow, 6_000);
        }
        chain.repeatTask(
                50,
                () -> assertThat(chain.isForwarding(laterFlow) || isDiscarded).isTrue());

        List<SwitchNode> disconnected = chain.fabric.getSwitches().stream()
                .filter(node -> random.nextInt(100) < DISCONNECTED_PERCENT)
                .toList();
        disconnected.forEach(node -> node.getHost().setIsolated(true));
        chain.cluster.getGroups().forEach(group -> loseState(group, loss));
        chain.runForMs(15_000);
        List<FlowSpec> newFlows = List.of(
                chain.putFlow(chain.createFlow("c", "d"), 1_000),
                chain.putFlow(chain.createFlow("b", "c"), 1_000),
                chain.putFlow(chain.createFlow("d", "d"), 1_000));
        if (routeCase != RouteCase.NEW_ROUTE) {
            chain.deleteFlow(loggedFlow, 6_000);
        }
        restartParentAtRandom(chain, random);
        disconnected.forEach(node -> node.getHost().setIsolated(random.nextBoolean()));
        chain.runForMs(10_000);
        restartParentAtRandom(chain, random);
        disconnected.forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(15_000);
        restartParentAtRandom(chain, random);
        FlowSpec lastFlow = chain.putFlow(chain.createFlow("a", "c"), 3_000);

        OrphanClient orphans = new OrphanClient(chain);
        assertThat(orphans.listOrphans()).map(Orphan::getPort).containsExactly(laterFlow.getPort());
        assertThat(newFlows).allMatch(chain::isForwarding);
        assertThat(chain.isForwarding(lastFlow)).isTrue();
        assertThat(chain.isForwarding(loggedFlow)).isFalse();

        isDiscarded = true;
        orphans.discardAllOrphans();
        newFlows.forEach(flow -> chain.deleteFlow(flow, 0));
        chain.deleteFlow(lastFlow, 12_000);

        assertThat(chain.isForwarding(laterFlow)).isFalse();
        assertThat(chain.cluster.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .doesNotContain("unknown_flows", "state_recovery");
        assertThat(List.of("a", "b", "c", "d"))
                .map(id -> chain.cluster.getGroup(id).collectMetrics().get("bulkhead_domain_hops"))
                .containsOnly(0.0);
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }

    private static void loseState(Group group, Loss loss) {
        if (loss == Loss.EMPTY_DISKS || loss == Loss.OLD_DISKS) {
            group.loseDisks(loss == Loss.OLD_DISKS, SECOND_NS);
        } else if (loss == Loss.RESTORE_OF_ALL_GROUPS || group.getId().equals(Network.PARENT_GROUP)) {
            group.restoreBackup(SECOND_NS);
        }
    }

    private static void restartParentAtRandom(ChainFixture chain, SplittableRandom random) {
        if (random.nextBoolean()) {
            chain.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, SECOND_NS, true);
            chain.runForMs(8_000);
        }
    }
}
