package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which flows leave a domain that loses packets, and how soon. Only the busy flows send any. */
class BlackholeTest {
    private static final int SIDE_COUNT = 4;

    private final List<FlowSpec> busyFlows = new ArrayList<>();

    /** Sources s0 to s3 and destinations d0 to d3, joined through b and, more slowly, through c. */
    private static Network createHubs() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> fast = addDomain(builder, "b", 100);
        List<Switch> slow = addDomain(builder, "c", 2_000);
        for (int index = 0; index < SIDE_COUNT; index++) {
            List<Switch> source = addDomain(builder, "s" + index, 100);
            List<Switch> destination = addDomain(builder, "d" + index, 100);
            for (List<Switch> hub : List.of(fast, slow)) {
                builder.addLink(source.get(1), hub.get(0), 500, WIDE_KBPS, List.of());
                builder.addLink(hub.get(1), destination.get(0), 500, WIDE_KBPS, List.of());
            }
        }
        return builder.build();
    }

    private static List<Switch> addDomain(NetworkBuilder builder, String id, int latencyUs) {
        List<Switch> switches = builder.addDomain(id, 2);
        builder.addLink(switches.get(0), switches.get(1), latencyUs, WIDE_KBPS, List.of());
        return switches;
    }

    private static ContainmentFixture createFixture(Network network) {
        ContainmentFixture fixture = new ContainmentFixture(network);
        fixture.simulation.checker().setPacketInterval(60_000 * MILLISECOND_NS);
        return fixture;
    }

    private static FlowSpec installFlow(ContainmentFixture fixture, int source, int destination) {
        FlowSpec flow = createFlow(1 + source * SIDE_COUNT + destination, "s" + source, "d" + destination);
        fixture.installFlow(flow);
        return flow;
    }

    private void runTraffic(ContainmentFixture fixture, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
            busyFlows.forEach(flow -> fixture.simulation.fabric().sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
            fixture.runForMs(20);
        }
    }

    @Test
    void idleFlowsLeaveWithTheBusyOnes() {
        ContainmentFixture fixture = createFixture(createHubs());
        IntStream.range(0, SIDE_COUNT).forEach(index -> busyFlows.add(installFlow(fixture, index, index)));
        FlowSpec idle = installFlow(fixture, 0, 1);
        runTraffic(fixture, 1_000);

        fixture.compromiseDomain("b");
        fixture.dropData(wire -> wire.from().getDomain().equals("b"));
        runTraffic(fixture, 900);

        assertThat(fixture.getDomainStatus("b").getState()).isEqualTo(TrustState.SUSPECT);
        assertThat(busyFlows).allMatch(flow -> fixture.isRoutedThrough(flow, "c"));
        assertThat(fixture.isRoutedThrough(idle, "c")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 400, 500, 600})
    void lossFromBeforeAReleaseIsNoEvidence(int lossMs) {
        ContainmentFixture fixture = createFixture(createHubs());
        IntStream.range(0, SIDE_COUNT).forEach(index -> busyFlows.add(installFlow(fixture, index, index)));
        runTraffic(fixture, 1_000);
        fixture.compromiseDomain("b");
        fixture.dropData(wire -> wire.from().getDomain().equals("b"));
        runTraffic(fixture, lossMs);

        fixture.dropData(wire -> false);
        fixture.simulation.getOperator().releaseDomain("b");
        fixture.runForMs(1_500);

        assertThat(fixture.getDomainStatus("b").getState()).isEqualTo(TrustState.HEALTHY);
    }

    @Test
    void colludingNeighboursMoveNoFlowThatAvoidsThem() {
        ContainmentFixture fixture = createFixture(createHubs());
        for (int index = 0; index < SIDE_COUNT; index++) {
            busyFlows.add(installFlow(fixture, index, index % 2));
        }
        FlowSpec bystander = installFlow(fixture, 2, 3);
        runTraffic(fixture, 1_000);

        fixture.compromiseDomain("d0");
        fixture.compromiseDomain("d1");
        fixture.dropData(
                wire -> wire.from().getDomain().equals("b") && wire.to().wasCompromised());
        runTraffic(fixture, 2_000);

        assertThat(fixture.getDomainStatus("b").getState()).isEqualTo(TrustState.SUSPECT);
        assertThat(fixture.isRoutedThrough(bystander, "b")).isTrue();
    }

    @Test
    void domainThatLosesSomeRoutesKeepsTheOthers() {
        ContainmentFixture fixture = createFixture(createHubs());
        for (int index = 0; index < SIDE_COUNT; index++) {
            busyFlows.add(installFlow(fixture, index, index));
        }
        FlowSpec working = installFlow(fixture, 0, 1);
        FlowSpec idle = installFlow(fixture, 1, 2);
        List<Integer> lossyLabels =
                busyFlows.stream().map(fixture::getRouteLabel).toList();
        busyFlows.add(working);
        runTraffic(fixture, 1_000);

        fixture.compromiseDomain("b");
        fixture.simulation
                .fabric()
                .setFrameFilter((wire, frame) -> wire.to().wasCompromised()
                        || !wire.from().getDomain().equals("b")
                        || !lossyLabels.contains(ContainmentFixture.getTopLabel(frame)));
        runTraffic(fixture, 2_000);

        assertThat(busyFlows)
                .filteredOn(flow -> fixture.isRoutedThrough(flow, "b"))
                .containsExactly(working);
        assertThat(fixture.isRoutedThrough(idle, "b")).isTrue();
    }

    @Test
    void lossesInUnrelatedDomainsAreEachAttributed() {
        ContainmentFixture fixture = createFixture(createHubs());
        for (int index = 0; index < SIDE_COUNT; index++) {
            busyFlows.add(installFlow(fixture, index, index));
            FlowSpec slow = createFlow(100 + index, "s" + index, "d" + index).toBuilder()
                    .addExcludeDomains("b")
                    .build();
            fixture.installFlow(slow);
            busyFlows.add(slow);
        }
        runTraffic(fixture, 1_000);

        List.of("b", "c").forEach(fixture::compromiseDomain);
        fixture.dropData(wire -> Set.of("b", "c").contains(wire.from().getDomain()));
        runTraffic(fixture, 2_000);

        assertThat(List.of("b", "c")).allMatch(id -> fixture.getDomainStatus(id).getState() == TrustState.SUSPECT);
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isEqualTo(2);
    }

    @Test
    void domainThatWithholdsItsCountersAndForwardsProbesIsEvacuatedAtOnce() {
        ContainmentFixture fixture = createFixture(createHubs());
        IntStream.range(0, SIDE_COUNT).forEach(index -> busyFlows.add(installFlow(fixture, index, index)));
        runTraffic(fixture, 1_000);

        fixture.compromiseDomain("b").reportFilter =
                report -> report.toBuilder().clearCounters().build();
        fixture.dropData(wire -> wire.from().getDomain().equals("b"));
        runTraffic(fixture, 900);

        assertThat(busyFlows).allMatch(flow -> fixture.isRoutedThrough(flow, "c"));
    }

    @Test
    void domainThatWithholdsItsCountersIsEvacuatedOnlyAfterALongStall() {
        ContainmentFixture fixture = createFixture(createHubs());
        IntStream.range(0, SIDE_COUNT).forEach(index -> busyFlows.add(installFlow(fixture, index, index)));
        runTraffic(fixture, 1_000);

        fixture.compromiseDomain("b").reportFilter =
                report -> report.toBuilder().clearCounters().build();
        fixture.simulation
                .fabric()
                .setFrameFilter((wire, frame) -> !wire.from().getDomain().equals("b"));
        runTraffic(fixture, 2_500);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();

        runTraffic(fixture, 1_500);
        assertThat(busyFlows).allMatch(flow -> fixture.isRoutedThrough(flow, "c"));
    }

    @Test
    void flowDoesNotJoinRouteThatHasStoppedForwarding() {
        ContainmentFixture fixture = createFixture(createDiamond(500, 1));
        fixture.installFlow(createFlow(1, "a", "e"));
        fixture.runForMs(1_000);
        fixture.compromiseDomain("b");
        fixture.simulation
                .fabric()
                .setFrameFilter((wire, frame) -> !wire.from().getDomain().equals("b"));

        FlowSpec flow = createFlow(2, "a", "e");
        fixture.putFlow(flow, 200);
        assertThat(fixture.isRoutedThrough(flow, "b")).isFalse();
        fixture.runForMs(1_500);
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }

    @Test
    void idleFlowLeavesCutInDomainWithoutControllers() {
        ContainmentFixture fixture = createFixture(createDiamond(500, 1));
        FlowSpec flow = createFlow(1, "a", "e");
        fixture.installFlow(flow);
        String link = TestNetworks.getActiveWires(fixture.simulation, flow)
                .get(2)
                .link()
                .id();
        fixture.simulation.cluster().getGroup("b").injectFault(Group.Fault.KILL, 60_000 * MILLISECOND_NS, true);
        fixture.runForMs(2_000);

        fixture.simulation.fabric().setLinkCut(link, true, MILLISECOND_NS);
        fixture.runForMs(1_500);

        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }
}
