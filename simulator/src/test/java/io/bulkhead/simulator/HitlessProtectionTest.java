package io.bulkhead.simulator;

import static io.bulkhead.model.network.Network.PARENT_GROUP;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Protection;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code one_plus_one} flow from a to e, through b and c. The slower d is spare. */
class HitlessProtectionTest {
    private static final String[] TWO_PATHS = {"200 a b e", "400 a c e"};
    private static final String[] THREE_PATHS = {"200 a b e", "400 a c e", "600 a d e"};
    private static final List<String> LINKS = List.of("a-b", "c", "b-e", "a-c", "b", "c-e");

    private ChainFixture fixture;
    private FlowSpec flow;

    /** For each packet, the number of its copies that have arrived. */
    private final IntList copyCounts = new IntArrayList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNothingInTwentyCuts(boolean hasRegions) {
        startFlow(hasRegions, 1, TWO_PATHS);

        for (int index = 0; index < 10; index++) {
            fixture.cutLink(LINKS.get(index % LINKS.size()));
            waitUntilPathCount(1);
            fixture.repairLink(LINKS.get(index % LINKS.size()));
            waitUntilPathCount(2);
        }
        fixture.cluster.getGroups().forEach(group -> group.injectFault(Fault.KILL, 60_000 * MS, true));
        for (int index = 0; index < 10; index++) {
            Wire cut = fixture.getWire(LINKS.get(index % LINKS.size()));
            fixture.fabric.setFrameFilter((wire, frame) -> !wire.equals(cut));
            assertThat(countCopiesDuring(500)).containsOnly(1);
            fixture.fabric.setFrameFilter((wire, frame) -> true);
            assertThat(countCopiesDuring(500)).containsOnly(2);
        }

        assertNothingWasLost();
    }

    @ParameterizedTest
    @CsvSource({"b, false", "c, false", "a-b, true", "c-e, true"})
    void lostPathIsReplaced(String link, boolean hasRegions) {
        startFlow(hasRegions, 1, THREE_PATHS);

        fixture.cutLink(link);
        fixture.runForMs(2_000);

        assertThat(countCopiesDuring(100)).containsOnly(2);
        assertHealth(FlowHealth.Level.OK, FlowHealth.Cause.NONE);
        assertNothingWasLost();
    }

    /** Probes pass, so only the counters at the flow's ingress switch and at the next domain's entry show the loss. */
    @ParameterizedTest
    @ValueSource(strings = {"a-b", "a-c"})
    void lossOfEitherCopyIsFoundAndRepaired(String link) {
        startFlow(false, 20, THREE_PATHS);

        fixture.dropPackets(true, fixture.getWire(link)::equals);
        fixture.runForMs(15_000);

        assertThat(countCopiesDuring(100)).containsOnly(2);
        assertNothingWasLost();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b-e", "c-e"})
    void flowIsDegradedWhileEitherPathIsLossy(String link) {
        startFlow(false, 20, TWO_PATHS);

        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire(link)) && copyCounts.size() % 2 == 0);
        fixture.runForMs(15_000);
        assertHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.PACKET_LOSS);

        // The estimate of the loss takes two windows of 10 s.
        fixture.runForMs(20_000);

        assertHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.PACKET_LOSS);
        assertThat(fixture.getRecord(flow).getMeasurement().getLossPpm()).isPositive();
        assertNothingWasLost();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void unverifiedPathOnlyDegradesTheFlow(String domain) {
        startFlow(false, 20, TWO_PATHS);

        fixture.fabric.getDomainSwitches(domain).get(1).getHost().setIsolated(true);
        fixture.runForMs(20_000);

        assertHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.PATH_UNVERIFIED);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "west, true", "e, false"})
    void groupWithEmptyDisksKeepsBothCopies(String groupId, boolean hasRegions) {
        startFlow(hasRegions, 5, THREE_PATHS);
        List<Long> versions = listVersions();

        fixture.cluster.getGroup(groupId).loseDisks(false, 500 * MS);

        assertThat(countCopiesDuring(15_000)).containsOnly(2);
        assertThat(listVersions()).isEqualTo(versions);
        assertHealth(FlowHealth.Level.OK, FlowHealth.Cause.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orphanKeepsBothCopiesUntilItIsRequestedAgain(boolean hasRegions) {
        startFlow(hasRegions, 5, THREE_PATHS);
        List<Long> versions = listVersions();

        fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, 500 * MS));

        assertThat(countCopiesDuring(15_000)).containsOnly(2);
        assertThat(new OrphanClient(fixture).listOrphans())
                .singleElement()
                .satisfies(orphan -> assertThat(orphan.getVersionsList()).isEqualTo(versions));
        fixture.cluster.getOperator().putFlow(flow);
        assertThat(countCopiesDuring(5_000)).containsOnly(2);
        assertHealth(FlowHealth.Level.OK, FlowHealth.Cause.NONE);
    }

    @Test
    void protectionChangesInService() {
        startFlow(false, 1, TWO_PATHS);

        fixture.putFlow(flow.toBuilder().setProtection(Protection.RESTORATION), 500);
        assertThat(countCopiesDuring(100)).containsOnly(1);
        fixture.putFlow(flow.toBuilder(), 500);
        assertThat(countCopiesDuring(100)).containsOnly(2);

        assertNothingWasLost();
    }

    @Test
    void plannedRepairRestoresBothCopies() {
        PlanFixture plans = new PlanFixture(1);
        FlowSpec spec = createFlow().build();
        TestNetworks.installFlow(plans.simulation, spec);
        plans.simulation.scheduler().runFor(10_000 * MS);
        Wire first = TestNetworks.getActiveWires(plans.simulation, spec).get(0);

        plans.simulation.fabric().setLinkCut(first.link().id(), true, MS);
        plans.simulation.quiescence().waitUntilResolved();

        assertThat(plans.simulation.cluster().getGroup(PARENT_GROUP).collectMetrics())
                .containsEntry("bulkhead_plan_activations_total", 1.0);
        assertThat(plans.simulation.fabric().walkTables(FlowKey.of(spec), true))
                .matches(walk -> walk.isDuplicate() && walk.isOpen());
    }

    private static FlowSpec.Builder createFlow() {
        return TestNetworks.createFlow(1, 1_000).toBuilder()
                .setSource(getEndpointId("a", 1))
                .setDestination(getEndpointId("e", 0))
                .addDiversity(Diversity.LINK)
                .setProtection(Protection.ONE_PLUS_ONE);
    }

    private void startFlow(boolean hasRegions, long packetIntervalMs, String... chains) {
        Map<String, String> regionIds = Map.of("a", "west", "b", "west", "e", "east");
        fixture = new ChainFixture(Conditions.FAST, hasRegions ? regionIds : Map.of(), chains);
        flow = fixture.putFlow(createFlow(), 1_000);
        fixture.repeatTask(packetIntervalMs, () -> {
            int number = copyCounts.size();
            copyCounts.add(0);
            fixture.fabric.sendPacket(
                    FlowKey.of(flow),
                    (wires, outcome) -> copyCounts.set(
                            number, copyCounts.getInt(number) + (outcome.equals(Packet.DELIVERED) ? 1 : 0)));
        });
        assertThat(countCopiesDuring(3_000)).containsOnly(2);
    }

    /** Leaves out the packets that are in flight at either end of the time. */
    private List<Integer> countCopiesDuring(long durationMs) {
        int firstNumber = copyCounts.size();
        fixture.runForMs(durationMs);
        int endNumber = copyCounts.size();
        fixture.runForMs(10);
        return List.copyOf(copyCounts.subList(firstNumber, endNumber));
    }

    private void assertNothingWasLost() {
        int sentCount = copyCounts.size();
        fixture.runForMs(10);
        assertThat(copyCounts.subList(0, sentCount).contains(0))
                .as("a packet of %d was lost", sentCount)
                .isFalse();
    }

    private void waitUntilPathCount(int expectedCount) {
        fixture.measureMsUntil(() -> listVersions().size() == expectedCount);
        assertThat(listVersions()).hasSize(expectedCount);
    }

    private List<Long> listVersions() {
        return fixture.getRecord(flow).getPathsList().stream()
                .map(PathRecord::getVersion)
                .toList();
    }

    private void assertHealth(FlowHealth.Level expectedLevel, FlowHealth.Cause expectedCause) {
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).getHealth())
                .extracting(FlowHealth::getLevel, FlowHealth::getCause)
                .containsExactly(expectedLevel, expectedCause);
    }
}
