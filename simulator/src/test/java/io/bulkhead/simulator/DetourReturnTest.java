package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three links of increasing latency each hold one flow, and only the first meets the bound of {@link #TIGHT}. A storm leaves
 * the other two flows on shorter links than they had, so no shortening makes room. The checker accepts no lost packet in a move.
 */
class DetourReturnTest {
    private static final String ALARM = "flows_blocked_by_detours";
    private static final int FLOW_KBPS = 1_000;
    private static final FlowSpec TIGHT = createFlow(1, FLOW_KBPS).toBuilder()
            .setMaxLatencyUs(1_500)
            .setPriority(1)
            .build();
    private static final FlowSpec SECOND =
            createFlow(2, FLOW_KBPS).toBuilder().setPriority(6).build();
    private static final FlowSpec THIRD =
            createFlow(3, FLOW_KBPS).toBuilder().setPriority(4).build();

    private final List<String> linkIds = new ArrayList<>();
    private String spareLinkId;
    private Simulation simulation;
    private OperationsClient client;

    @ParameterizedTest
    @CsvSource({"MODEL, false", "MODEL, true", "REPLICAS, false"})
    void oneReoptimizationInstallsEveryFlowAgain(ParentMode mode, boolean hasRegions) {
        startSimulation(mode, hasRegions);
        runStorm();
        assertThat(listAlarmKinds()).contains(ALARM);
        simulation.scheduler().runFor(20 * SECOND_NS);
        assertThat(listLatenciesUs()).as("no flow moves by itself").containsExactly(0, 1_100, 2_100);

        ReoptimizationProgress progress = client.reoptimizeFlows();

        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
        assertThat(progress.getMovedCount()).isEqualTo(2);
        assertThat(progress.getBlockedCount()).isZero();
        simulation.quiescence().waitUntilResolved();
        simulation.scheduler().runFor(2 * SECOND_NS);
        assertThat(listAlarmKinds()).doesNotContain(ALARM);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 10, 100, 1_500})
    void newLeaderKnowsTheEarlierPathsAndContinues(long killDelayMs) {
        startSimulation(ParentMode.MODEL, false);
        runStorm();
        if (killDelayMs >= 0) {
            client.startReoptimization();
            simulation.scheduler().runFor(killDelayMs * MILLISECOND_NS);
        }

        simulation.cluster().getGroup("parent").injectFault(Group.Fault.KILL, SECOND_NS, false);
        simulation.scheduler().runFor(15 * SECOND_NS);

        if (killDelayMs < 0) {
            assertThat(listAlarmKinds()).contains(ALARM);
            client.reoptimizeFlows();
        }
        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "e, 0", "e, 1000"})
    void reoptimizationOutlastsADomainsFailover(String domainId, long killDelayMs) {
        startSimulation(ParentMode.MODEL, false);
        runStorm();
        if (killDelayMs > 0) {
            client.startReoptimization();
            simulation.scheduler().runFor(killDelayMs * MILLISECOND_NS);
        }
        simulation.cluster().getGroup(domainId).injectFault(Group.Fault.KILL, 3 * SECOND_NS, true);
        simulation.scheduler().runFor(100 * MILLISECOND_NS);
        if (killDelayMs == 0) {
            client.startReoptimization();
        }

        simulation.scheduler().runFor(20 * SECOND_NS);

        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
    }

    @Test
    void flowReturnsToALinkThatHasFlappedAsALastResort() {
        startSimulation(ParentMode.MODEL, false);
        runStorm();
        for (int count = 0; count < 3; count++) {
            setCut(2, true);
            setCut(2, false);
        }
        simulation.scheduler().runFor(10 * SECOND_NS);
        assertThat(listAlarmKinds()).contains("link_flapping");

        client.reoptimizeFlows();

        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
    }

    @Test
    void reoptimizationBeforeTheLastRepairReportsTheBlockedFlowAndSpoilsNoLaterOne() {
        startSimulation(ParentMode.MODEL, false);
        runStorm();
        setCut(2, true);

        assertThat(client.reoptimizeFlows().getBlockedCount()).isOne();

        setCut(2, false);
        simulation.scheduler().runFor(5 * SECOND_NS);
        client.reoptimizeFlows();
        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
    }

    @Test
    void flowThatWasFirstInstalledDuringTheStormMakesRoom() {
        startSimulation(ParentMode.MODEL, false);
        simulation.getOperator().deleteFlow(THIRD.getId());
        List.of(0, 2).forEach(index -> setCut(index, true));
        installFlow(simulation, THIRD);
        List.of(0, 2).forEach(index -> setCut(index, false));
        assertThat(listLatenciesUs()).containsExactly(0, 2_100, 1_100);

        client.reoptimizeFlows();

        assertThat(listLatenciesUs().get(0)).isEqualTo(1_100);
        assertThat(listLatenciesUs()).containsExactlyInAnyOrder(1_100, 2_100, 3_100);
    }

    @Test
    void flowWhoseOwnLinkIsDownRaisesNoAlarmAndMovesNoOther() {
        startSimulation(ParentMode.MODEL, false);
        List.of(0, 1, 2).forEach(index -> setCut(index, true));
        setCut(1, false);
        simulation.scheduler().runFor(8 * SECOND_NS);

        assertThat(listLatenciesUs()).containsExactly(0, 2_100, 0);
        assertThat(listAlarmKinds()).doesNotContain(ALARM);
        assertThat(client.reoptimizeFlows().getMovedCount()).isZero();
    }

    @Test
    void alarmWaitsForTheRepairOfALinkInsideTheFlowsDomain() {
        startSimulation(ParentMode.MODEL, false);
        simulation.fabric().setLinkCut(spareLinkId, true, MILLISECOND_NS);
        runStorm();
        assertThat(listAlarmKinds()).contains("interior_link_down").doesNotContain(ALARM);

        simulation.fabric().setLinkCut(spareLinkId, false, MILLISECOND_NS);
        simulation.scheduler().runFor(5 * SECOND_NS);

        assertThat(listAlarmKinds()).contains(ALARM);
    }

    @Test
    void detoursThatBlockNoFlowBecomeTheBaseline() {
        startSimulation(ParentMode.MODEL, false);
        runStorm();

        simulation.getOperator().deleteFlow(TIGHT.getId());
        simulation.scheduler().runFor(3 * SECOND_NS);
        assertThat(listAlarmKinds()).doesNotContain(ALARM);
        installFlow(simulation, TIGHT);

        assertThat(client.reoptimizeFlows().getMovedCount()).isZero();
        assertThat(getRecord(TIGHT).getState()).isEqualTo(FlowState.REFUSED);
    }

    private void startSimulation(ParentMode mode, boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        spareLinkId = builder.addLink(destination.get(0), destination.get(1), 900, WIDE_KBPS, List.of());
        for (int index = 1; index <= 3; index++) {
            linkIds.add(builder.addLink(source, destination.get(0), 1_000 * index, FLOW_KBPS, List.of()));
        }
        simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                hasRegions ? Map.of("a", "west", "e", "east") : Map.of(),
                new CommandFilter((domainId, commands) -> commands),
                mode);
        simulation.checker().setPacketInterval(5 * MILLISECOND_NS);
        client = new OperationsClient(simulation);
        List.of(TIGHT, SECOND, THIRD).forEach(flow -> installFlow(simulation, flow));
        assertThat(listLatenciesUs()).containsExactly(1_100, 2_100, 3_100);
    }

    /** The links return one by one, and each goes to the highest priority. */
    private void runStorm() {
        List.of(0, 1, 2).forEach(index -> setCut(index, true));
        List.of(0, 1, 2).forEach(index -> setCut(index, false));
        simulation.scheduler().runFor(3 * SECOND_NS);
        assertThat(listLatenciesUs()).containsExactly(0, 1_100, 2_100);
    }

    private void setCut(int linkIndex, boolean isCut) {
        simulation.fabric().setLinkCut(linkIds.get(linkIndex), isCut, MILLISECOND_NS);
        simulation.scheduler().runFor(3 * SECOND_NS);
    }

    /** Has 0 for a flow without a path. */
    private List<Integer> listLatenciesUs() {
        return List.of(TIGHT, SECOND, THIRD).stream()
                .map(this::getRecord)
                .map(record ->
                        record.getPathsCount() == 0 ? 0 : record.getPaths(0).getLatencyUs())
                .toList();
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(flow.getId()));
    }

    private List<String> listAlarmKinds() {
        return Objects.requireNonNull(simulation.getOperator().findOverview()).getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }
}
