package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.PlanFixture.FLOW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut leaves too little capacity, which goes to the highest priority and then to the narrowest flows. */
class RepairOrderTest {
    private static final int DETOUR_KBPS = 10_000;
    private static final int LARGE_PLAN_FLOW_COUNT = 400;
    private static final int NARROW_KBPS = 100;

    private Simulation simulation;
    private String directLink;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowThatIsAddedToAFullPlanTakesTheCapacityOfLowerPriorities(boolean isInterior) {
        int narrowKbps = 6 * FLOW_KBPS;
        PlanFixture fixture =
                new PlanFixture(1, isInterior ? narrowKbps : WIDE_KBPS, isInterior ? WIDE_KBPS : narrowKbps, 20);
        fixture.cutLinks("d-e");
        IntStream.range(0, 6).forEach(count -> fixture.addFlow(fixture.createFlow("a")));
        fixture.waitUntilPlanned();
        FlowSpec critical = fixture.addFlow(fixture.createFlow("a").setPriority(7));
        fixture.waitUntilPlanned();

        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.flows)
                .filteredOn(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED)
                .hasSize(6);
    }

    /** A cut must negotiate the entries that are out of the plan at that moment, which takes seconds if they are thousands. */
    @Test
    void preemptionLeavesMostOfAPlanReady() {
        PlanFixture fixture = createLargeFullPlan();
        long readyCount = fixture.getParentMetric("plan_entries_ready");
        fixture.addFlow(fixture.createFlow("a").setPriority(7));

        for (int step = 0; step < 2_000; step++) {
            fixture.simulation.scheduler().runFor(MILLISECOND_NS);
            assertThat(fixture.getParentMetric("plan_entries_ready"))
                    .isGreaterThan(readyCount - LARGE_PLAN_FLOW_COUNT / 2);
        }
    }

    @Test
    void wideFlowThatIsAddedToAFullPlanTakesTheCapacityOfManyLowerPriorities() {
        PlanFixture fixture = createLargeFullPlan();
        FlowSpec critical = fixture.addFlow(
                fixture.createFlow("a").setPriority(7).setBandwidthKbps(LARGE_PLAN_FLOW_COUNT / 2 * NARROW_KBPS));
        fixture.waitUntilPlanned();

        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void wideFlowsThatAreAddedTogetherTakeTheCapacityOfLowerPriorities() {
        PlanFixture fixture = createLargeFullPlan();
        List<FlowSpec> criticalFlows = IntStream.range(0, 2)
                .mapToObj(count -> fixture.addFlow(fixture.createFlow("a")
                        .setPriority(7)
                        .setBandwidthKbps(LARGE_PLAN_FLOW_COUNT / 4 * NARROW_KBPS)))
                .toList();
        fixture.waitUntilPlanned();

        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(criticalFlows).allMatch(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED);
    }

    private static PlanFixture createLargeFullPlan() {
        PlanFixture fixture = new PlanFixture(1, LARGE_PLAN_FLOW_COUNT * NARROW_KBPS, WIDE_KBPS, 20);
        fixture.simulation.checker().setPacketInterval(SECOND_NS);
        fixture.cutLinks("d-e");
        IntStream.range(0, LARGE_PLAN_FLOW_COUNT)
                .forEach(count -> fixture.addFlow(fixture.createFlow("a").setBandwidthKbps(NARROW_KBPS)));
        fixture.waitUntilPlanned();
        return fixture;
    }

    @Test
    void domainRepairsItsNarrowestFlowsFirst() {
        startDetourNetwork();
        installFlow(1, "a0", "a1", DETOUR_KBPS, 0);
        installFlow(2, "a0", "a1", 1_000, 0);
        installFlow(3, "a0", "a1", 1_000, 0);
        installFlow(4, "a0", "a1", DETOUR_KBPS, 0);

        assertThat(cutAndListInstalled(4)).containsExactly(2, 3);
    }

    /** The detour fits two of the three flows. The parent's flows start in the domain, or cross it. */
    @ParameterizedTest
    @CsvSource({"a0, 0, 1, 3", "s0, 0, 1, 3", "a0, 4, 1, 2", "s0, 4, 1, 2"})
    void localRepairTakesItsTurnAmongThoseOfTheParent(String source, int localPriority, int first, int second) {
        startDetourNetwork();
        installFlow(1, source, "e0", DETOUR_KBPS / 2, 7);
        installFlow(2, "a0", "a1", DETOUR_KBPS / 2, localPriority);
        installFlow(3, source, "e0", DETOUR_KBPS / 2, 2);

        assertThat(cutAndListInstalled(3)).containsExactly(first, second);
    }

    @Test
    void repairOfARegionWaitsForAMoreUrgentOneOfTheTopGroup() {
        startRegionNetwork(DETOUR_KBPS);
        installFlow(1, "a0", "e0", DETOUR_KBPS, 7);
        installFlow(2, "a0", "b0", DETOUR_KBPS, 0);

        assertThat(cutAndListInstalled(2)).containsExactly(1);
    }

    @Test
    void repairOfARegionFollowsAMoreUrgentOneOfTheTopGroupAndPrecedesALessUrgentOne() {
        startRegionNetwork(2 * DETOUR_KBPS);
        installFlow(1, "a0", "e0", DETOUR_KBPS, 0);
        installFlow(2, "a0", "b0", DETOUR_KBPS, 3);
        installFlow(3, "a0", "b0", DETOUR_KBPS, 2);
        installFlow(4, "a0", "e0", DETOUR_KBPS, 7);

        assertThat(cutAndListInstalled(4)).containsExactly(2, 4);
    }

    @Test
    void lessUrgentRepairOfTheTopGroupTakesNoCapacityOfAWaitingRepairOfARegion() {
        startRegionNetwork(DETOUR_KBPS);
        installFlow(1, "a0", "e0", DETOUR_KBPS, 0);
        installFlow(2, "a0", "b0", DETOUR_KBPS, 3);
        installFlow(3, "a0", "e0", 2 * DETOUR_KBPS, 7);

        assertThat(cutAndListInstalled(3)).containsExactly(2);
    }

    /** The parent's flow exceeds its latency bound on the detour, but fits there beside the narrow flow. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void narrowRepairTakesNoCapacityOfAMoreUrgentOneThatWaits(boolean isRegion) {
        if (isRegion) {
            startRegionNetwork(DETOUR_KBPS);
        } else {
            startDetourNetwork();
        }
        String destination = isRegion ? "b0" : "a1";
        TestNetworks.installFlow(
                simulation,
                TestNetworks.createFlow(1, 3_000).toBuilder()
                        .setSource(getEndpointId("a", 0))
                        .setDestination(getEndpointId("e", 0))
                        .setMaxLatencyUs(250)
                        .setPriority(7)
                        .build());
        installFlow(2, "a0", destination, 8_500, 5);
        installFlow(3, "a0", destination, 2_000, 0);

        assertThat(cutAndListInstalled(3)).containsExactly(2);
    }

    @Test
    void repairOfARegionResumesIfTheTopGroupDoesNotAsk() {
        startRegionNetwork(DETOUR_KBPS);
        installFlow(1, "a0", "e0", DETOUR_KBPS, 7);
        installFlow(2, "a0", "b0", DETOUR_KBPS, 0);
        simulation.cluster().getGroup("east").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        simulation.scheduler().runFor(5 * SECOND_NS);

        assertThat(cutAndListInstalled(2)).containsExactly(2);
    }

    @Test
    void repairOfARegionLeavesAnInteriorLinkToAMoreUrgentOneOfTheTopGroup() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        directLink = builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 200, DETOUR_KBPS, List.of());
        for (String id : List.of("b", "e")) {
            builder.addLink(switches.get(1), builder.addDomain(id, 1).get(0), 100, WIDE_KBPS, List.of());
        }
        simulation = new ContainmentFixture(builder.build(), Map.of("a", "west", "b", "west", "e", "east")).simulation;
        installFlow(1, "a0", "e0", DETOUR_KBPS, 7);
        installFlow(2, "a0", "b0", DETOUR_KBPS, 0);

        assertThat(cutAndListInstalled(2)).containsExactly(1);
    }

    /** Domains a and b of one region have a direct link and a detour between them. Domain e is in another region. */
    private void startRegionNetwork(int detourKbps) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch first = builder.addDomain("a", 1).get(0);
        Switch second = builder.addDomain("b", 1).get(0);
        directLink = builder.addLink(first, second, 100, WIDE_KBPS, List.of());
        builder.addLink(first, second, 200, detourKbps, List.of());
        builder.addLink(second, builder.addDomain("e", 1).get(0), 100, WIDE_KBPS, List.of());
        simulation = new ContainmentFixture(builder.build(), Map.of("a", "west", "b", "west", "e", "east")).simulation;
    }

    /** Domain a has a direct link and a narrow detour between its two switches. They lead to s and to e. */
    private void startDetourNetwork() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        directLink = builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 200, DETOUR_KBPS, List.of());
        builder.addLink(builder.addDomain("s", 1).get(0), switches.get(0), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), builder.addDomain("e", 1).get(0), 100, WIDE_KBPS, List.of());
        simulation = Simulation.start(new Scheduler(1, null), builder.build(), DomainWrapper.NONE);
    }

    /** A switch is named by its domain's letter and its index. */
    private void installFlow(int port, String source, String destination, int bandwidthKbps, int priority) {
        TestNetworks.installFlow(
                simulation,
                TestNetworks.createFlow(port, bandwidthKbps).toBuilder()
                        .setSource(getEndpointId(source.substring(0, 1), source.charAt(1) - '0'))
                        .setDestination(getEndpointId(destination.substring(0, 1), destination.charAt(1) - '0'))
                        .setPriority(priority)
                        .build());
    }

    private List<Integer> cutAndListInstalled(int flowCount) {
        simulation.fabric().setLinkCut(directLink, true, 0);
        simulation.scheduler().runFor(2 * SECOND_NS);
        return IntStream.rangeClosed(1, flowCount)
                .filter(port -> simulation.getOperator().findState("flow-" + port) == FlowState.INSTALLED)
                .boxed()
                .toList();
    }
}
