package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables and meters run out without notice: the limits are set after the controllers have read the features. */
class SwitchCapacityTest {
    private static final int INGRESS_TABLE = 0;
    private static final int HOP_TABLE = 1;
    private static final int LABEL_TABLE = 2;
    private static final int EXIT_TABLE = 3;
    private static final int METERS = 4;
    private static final String ALARM = "switch_rejected_change";

    private final ContainmentFixture fixture = new ContainmentFixture(createNetwork());

    @ParameterizedTest
    @CsvSource({"e," + INGRESS_TABLE, "a," + INGRESS_TABLE, "e," + METERS, "a," + METERS})
    void refusesExcessFlowUntilLimitIsRaised(String destinationDomain, int resource) {
        FlowSpec installed = createFlow(1, "a", destinationDomain);
        FlowSpec excess = createFlow(2, "a", destinationDomain);
        fixture.installFlow(installed);
        setFreeCount("a", 0, resource, 0);

        fixture.putFlow(excess, 3_000);
        assertRefused(excess, "a");
        assertThat(listAlarms()).contains(ALARM).doesNotContain("switch_unavailable");
        assertInstalled(installed);

        setFreeCount("a", 0, resource, 100);
        fixture.runForMs(3_000);
        assertInstalled(excess);
        assertThat(listAlarms()).doesNotContain(ALARM);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void reroutesFlowsOfFullSwitchAheadOfRefusedFlow(String destinationDomain) {
        FlowSpec outbound = createFlow(1, "a", destinationDomain);
        FlowSpec inbound = outbound.toBuilder()
                .setId("inbound")
                .setSource(outbound.getDestination())
                .setDestination(outbound.getSource())
                .build();
        FlowSpec excess = createFlow(2, "a", "a").toBuilder().setPriority(7).build();
        fixture.installFlow(outbound);
        fixture.installFlow(inbound);
        setFreeCount("a", 0, INGRESS_TABLE, 0);
        fixture.putFlow(excess, 3_000);

        fixture.simulation.fabric().setLinkCut(getWires(outbound).get(0).link().id(), true, 0);
        fixture.runForMs(1_000);

        assertInstalled(outbound);
        assertInstalled(inbound);
        assertRefused(excess, "a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void fillsTableExactlyAndReusesDeletedEntry(String destinationDomain) {
        fixture.installFlow(createFlow(100, "a", destinationDomain));
        setFreeCount("a", 0, INGRESS_TABLE, 5);
        List<FlowSpec> flows = IntStream.rangeClosed(1, 30)
                .mapToObj(port -> createFlow(port, "a", destinationDomain))
                .toList();
        flows.forEach(flow -> fixture.putFlow(flow, 0));
        fixture.runForMs(5_000);
        assertThat(flows).filteredOn(this::isInstalled).hasSize(5).allMatch(fixture::deliversPacket);

        fixture.simulation.getOperator().deleteFlow("flow-100");
        fixture.runForMs(3_000);
        assertThat(flows).filteredOn(this::isInstalled).hasSize(6).allMatch(fixture::deliversPacket);
        flows.stream().filter(flow -> !isInstalled(flow)).forEach(flow -> assertRefused(flow, "a"));
    }

    @ParameterizedTest
    @CsvSource({
        "a,a,1," + LABEL_TABLE,
        "e,a,1," + LABEL_TABLE,
        "e,b,1," + LABEL_TABLE,
        "e,b,3," + LABEL_TABLE,
        "e,b,0," + HOP_TABLE,
        "e,b,0," + METERS,
        "e,e,1," + LABEL_TABLE
    })
    void routesAroundFullSwitch(String destinationDomain, String fullDomain, int switchIndex, int resource) {
        fixture.runForMs(2_000);
        setFreeCount(fullDomain, switchIndex, resource, 0);
        FlowSpec flow = createFlow(1, "a", destinationDomain);

        fixture.putFlow(flow, 3_000);

        assertInstalled(flow);
        assertThat(getWires(flow)).extracting(Wire::to).doesNotContain(getSwitch(fullDomain, switchIndex));
        assertThat(listAlarms()).contains(ALARM).doesNotContain("switch_unavailable");
    }

    @Test
    void routesBothDirectionsAroundSwitchThatLacksReverseHop() {
        fixture.runForMs(2_000);
        setFreeCount("b", 3, HOP_TABLE, 0);
        FlowSpec flow =
                createFlow(1, "a", "e").toBuilder().setBidirectional(true).build();

        fixture.putFlow(flow, 3_000);

        assertInstalled(flow);
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    @Test
    void fullHopTableAdmitsOnlyFlowsThatShareRoute() {
        fixture.installFlow(createFlow(1, "a", "e"));
        setFreeCount("e", 0, HOP_TABLE, 0);
        FlowSpec otherRoute = createFlow(2, "b", "e");
        FlowSpec sameRoute = createFlow(3, "a", "e");

        fixture.putFlow(otherRoute, 3_000);
        fixture.putFlow(sameRoute, 3_000);

        assertRefused(otherRoute, "e");
        assertInstalled(sameRoute);
    }

    /** Flows of different queue classes, or from different domains, have different routes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void heapLimitsHopsButAdmitsFlowsThatShareRoute(int intervalMs) {
        long heapBytes = 16 << 10;
        int maxHopCount = FlowLimits.DOMAIN_HOPS.computeMaxFlowCount(heapBytes);
        // After the Hellos, so that the parent admits every flow.
        fixture.runForMs(2_000);
        fixture.scheduler.setMaxHeapBytes(heapBytes);
        List<FlowSpec> flows = IntStream.range(0, 4)
                .mapToObj(index -> createFlow(1 + index, index < 2 ? "b" : "c", "e").toBuilder()
                        .setPriority(7 * (index % 2))
                        .build())
                .toList();
        flows.forEach(flow -> fixture.putFlow(flow, intervalMs));
        fixture.runForMs(5_000);
        List<FlowSpec> installed = flows.stream().filter(this::isInstalled).toList();
        assertThat(installed).hasSize(maxHopCount).allMatch(fixture::deliversPacket);
        flows.stream().filter(flow -> !isInstalled(flow)).forEach(flow -> assertRefused(flow, "e"));
        assertThat(fixture.simulation.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .contains("hop_limit_reached");
        FlowSpec sameRoute =
                installed.get(0).toBuilder().setId("same-route").setPort(9).build();
        fixture.putFlow(sameRoute, 3_000);
        assertInstalled(sameRoute);

        fixture.simulation.getOperator().deleteFlow(installed.get(1).getId());
        fixture.runForMs(20_000);

        assertThat(flows).filteredOn(this::isInstalled).hasSize(maxHopCount).allMatch(fixture::deliversPacket);
    }

    @Test
    void refusesDiversityWhileOnlyActiveEntryFits() {
        fixture.runForMs(2_000);
        setFreeCount("a", 0, INGRESS_TABLE, 1);
        FlowSpec flow =
                createFlow(1, "a", "a").toBuilder().addDiversity(Diversity.LINK).build();

        fixture.putFlow(flow, 3_000);
        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
        assertThat(fixture.deliversPacket(flow)).isTrue();

        setFreeCount("a", 0, INGRESS_TABLE, 1);
        fixture.runForMs(3_000);
        assertInstalled(flow);
    }

    @Test
    void flowForwardsWithoutExitCounterUntilItFits() {
        fixture.runForMs(2_000);
        setFreeCount("a", 3, EXIT_TABLE, 0);
        FlowSpec flow = createFlow(1, "a", "e");

        fixture.putFlow(flow, 30_000);
        assertInstalled(flow);
        assertThat(listAlarms()).containsExactly(ALARM);

        int ruleCount = getSwitch("a", 3).countRules();
        setFreeCount("a", 3, EXIT_TABLE, 100);
        fixture.runForMs(6_000);
        assertThat(getSwitch("a", 3).countRules()).isEqualTo(ruleCount + 1);
        assertThat(listAlarms()).isEmpty();
    }

    private void assertInstalled(FlowSpec flow) {
        assertThat(isInstalled(flow)).as("%s", fixture.getRecord(flow)).isTrue();
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void refusesStreamForItsFullLastSwitchUntilLimitIsRaised(String destinationDomain) {
        FlowSpec unicast = createFlow(1, "a", destinationDomain);
        FlowSpec stream = createFlow(2, "a", destinationDomain).toBuilder()
                .setGroupIp(239 << 24)
                .build();
        fixture.installFlow(unicast);
        setFreeCount(destinationDomain, 3, LABEL_TABLE, 0);

        fixture.putFlow(stream, 15_000);
        assertRefused(stream, destinationDomain);
        FlowSpec laterUnicast = createFlow(3, "a", destinationDomain);
        fixture.putFlow(laterUnicast, 1_000);
        assertInstalled(laterUnicast);

        setFreeCount(destinationDomain, 3, LABEL_TABLE, 100);
        fixture.runForMs(12_000);
        assertInstalled(stream);
    }

    private void assertRefused(FlowSpec flow, String fullDomain) {
        assertThat(fixture.simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
        assertThat(fixture.getRecord(flow).getRefusal().getDetail()).contains("a switch in " + fullDomain);
    }

    private boolean isInstalled(FlowSpec flow) {
        return fixture.simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED;
    }

    private List<String> listAlarms() {
        return Objects.requireNonNull(fixture.simulation.getOperator().findOverview()).getAlarmsList().stream()
                .map(alarm -> alarm.getKind())
                .toList();
    }

    private List<Wire> getWires(FlowSpec flow) {
        return TestNetworks.getActiveWires(fixture.simulation, flow);
    }

    private SwitchNode getSwitch(String domainId, int index) {
        return fixture.simulation.fabric().getDomainSwitches(domainId).get(index);
    }

    private void setFreeCount(String domainId, int switchIndex, int resource, int freeCount) {
        SwitchNode node = getSwitch(domainId, switchIndex);
        SwitchTables tables = node.getTables();
        if (resource == METERS) {
            tables.getMeters().setMaxMeterCount(node.countRules() - tables.getEntryCount() + freeCount);
        } else {
            tables.setMaxEntryCount(resource, tables.getFlowTable(resource).getEntryCount() + freeCount);
        }
    }

    private static FlowSpec createFlow(int port, String sourceDomain, String destinationDomain) {
        return TestNetworks.createFlow(port, 1_000).toBuilder()
                .setSource(getEndpointId(sourceDomain, 0))
                .setDestination(getEndpointId(destinationDomain, 3))
                .build();
    }

    /** Domain a reaches e through b, or more slowly through c. In each, switch 0 reaches 3 through 1, or through 2. */
    private static Network createNetwork() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = addDomain(builder, "a");
        List<Switch> destination = addDomain(builder, "e");
        for (String id : List.of("b", "c")) {
            List<Switch> transit = addDomain(builder, id);
            builder.addLink(source.get(3), transit.get(0), id.equals("b") ? 500 : 2_000, WIDE_KBPS, List.of());
            builder.addLink(transit.get(3), destination.get(0), 500, WIDE_KBPS, List.of());
        }
        return builder.build();
    }

    private static List<Switch> addDomain(NetworkBuilder builder, String id) {
        List<Switch> switches = builder.addDomain(id, 4);
        for (int branch = 1; branch <= 2; branch++) {
            builder.addLink(switches.get(0), switches.get(branch), 100 * branch, WIDE_KBPS, List.of());
            builder.addLink(switches.get(branch), switches.get(3), 100 * branch, WIDE_KBPS, List.of());
        }
        return switches;
    }
}
