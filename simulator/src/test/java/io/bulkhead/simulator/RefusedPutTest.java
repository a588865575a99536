package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.Protection;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused put leaves a flow's paths with the protection, the priority and the consent to preemption that they were placed for. */
class RefusedPutTest {
    private Simulation simulation;

    /** The flow to a is placed by that domain, and the one to e by the top group or by the region. */
    @ParameterizedTest
    @CsvSource({
        "a, false, true", "a, false, false", "e, false, true", "e, false, false",
        "a, true, true", "a, true, false", "e, true, true", "e, true, false"
    })
    void pathsKeepTheirPolicyThroughFailoversAndLostDisks(String destination, boolean hasRegion, boolean isDuplicated) {
        start(hasRegion);
        FlowSpec flow = createFlow(destination, isDuplicated, 7);
        TestNetworks.installFlow(simulation, flow);
        simulation.scheduler().runFor(5_000 * MS);
        long tableChangeCount = simulation.checker().getTableChangeCount();

        simulation
                .getOperator()
                .putFlow(createFlow(destination, !isDuplicated, 0).toBuilder()
                        .setMaxLatencyUs(1)
                        .build());
        simulation.scheduler().runFor(5_000 * MS);
        assertThat(simulation.checker().getTableChangeCount()).isEqualTo(tableChangeCount);
        assertRefusedWithPathsOf(flow);
        simulation.cluster().getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 0, false));
        simulation.scheduler().runFor(10_000 * MS);
        assertRefusedWithPathsOf(flow);
        simulation.cluster().getGroup("a").loseDisks(false, 100 * MS);
        simulation.scheduler().runFor(10_000 * MS);

        assertThat(isSecondCopySent(flow)).isEqualTo(isDuplicated);
        assertThat(getRecord(flow).getPathsList())
                .extracting(path -> path.getPolicy().getIsDuplicated())
                .containsExactly(isDuplicated, isDuplicated);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "e, false", "a, true", "e, true"})
    void acceptedPutChangesThePolicyOnTheSameLinks(String destination, boolean hasRegion) {
        start(hasRegion);
        TestNetworks.installFlow(simulation, createFlow(destination, false, 0));
        FlowSpec flow = createFlow(destination, true, 7);

        TestNetworks.installFlow(simulation, flow);

        assertPathsOf(flow);
    }

    /** A child lists its request for an orphan after a restore, and repairs a local flow by it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawalOfOnePathSendsTheRequestWithItsOwnRevision(boolean hasRegion) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegion ? Map.of("a", "west") : Map.of(),
                "200/1000 a b e",
                "900 a c e",
                "100 a a",
                "100 e e");
        Map<Long, Set<FlowSpec>> specsByRevision = new HashMap<>();
        FlowSpec.Builder flow = fixture.createFlow("a", "e")
                .setBandwidthKbps(800)
                .setPreemptible(true)
                .addDiversity(Diversity.LINK);
        fixture.liar.getScript("a").commandFilter = commands -> {
            commands.getIngressesList()
                    .forEach(ingress -> specsByRevision
                            .computeIfAbsent(ingress.getRevision(), unused -> new HashSet<>())
                            .add(ingress.getSpec()));
            return commands;
        };
        long revision = fixture.getRecord(fixture.putFlow(flow, 1_000)).getRevision();
        FlowSpec refused = fixture.putFlow(flow.setMaxLatencyUs(1), 3_000);

        FlowSpec urgent = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setBandwidthKbps(800)
                        .setPriority(7)
                        .addExcludeDomains("c"),
                5_000);

        assertThat(fixture.isRoutedThrough(urgent, "b")).isTrue();
        assertThat(fixture.isRoutedThrough(refused, "c")).isTrue();
        assertThat(fixture.getRecord(refused).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getRecord(refused).getPathsRevision()).isEqualTo(revision);
        assertThat(specsByRevision.values()).allMatch(specs -> specs.size() == 1);
    }

    /** The refused put would make the flow on the full link preemptible, or less urgent than the other. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 7"})
    void refusedPutGivesNoConsentToPreemption(boolean wasPreemptible, int earlierPriority) {
        ChainFixture fixture = new ChainFixture("200/1000 a e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setBandwidthKbps(1_000)
                        .setPreemptible(wasPreemptible)
                        .setPriority(earlierPriority),
                1_000);
        fixture.putFlow(flow.toBuilder().setPreemptible(true).setPriority(0).setMaxLatencyUs(1), 3_000);

        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "e").setPriority(6), 10_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(urgent).getState()).isEqualTo(FlowState.REFUSED);
    }

    /** The entry of a flow within one switch outlasts the switch's outage, so its status must show a path again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowWithinOneSwitchShowsItsPathAfterTheSwitchReturns(boolean isPlacedByParent) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "a")
                        .setSource(getEndpointId("a", 0))
                        .setDestination(ChainFixture.TWIN_ENDPOINT)
                        .setPreemptible(isPlacedByParent),
                1_000);
        fixture.putFlow(flow.toBuilder().addExcludeDomains("a"), 3_000);
        SwitchNode ingress = fixture.getWire("a").from();

        fixture.fabric.setSwitchDown(ingress, true, 0);
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
        fixture.fabric.setSwitchDown(ingress, false, 0);
        fixture.runForMs(10_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getRecord(flow).getPathsList()).hasSize(1);
    }

    private void start(boolean hasRegion) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        Switch destination = builder.addDomain("e", 1).get(0);
        for (int index = 1; index <= 2; index++) {
            builder.addLink(source.get(0), source.get(1), 100 * index, WIDE_KBPS, List.of());
            builder.addLink(source.get(1), destination, 100 * index, WIDE_KBPS, List.of());
        }
        simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                hasRegion ? Map.of("a", "west", "e", "west") : Map.of(),
                DomainWrapper.NONE,
                ParentMode.MODEL);
    }

    private static FlowSpec createFlow(String destination, boolean isDuplicated, int priority) {
        return TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(getEndpointId(destination, destination.equals("a") ? 1 : 0))
                .addDiversity(Diversity.LINK)
                .setProtection(isDuplicated ? Protection.ONE_PLUS_ONE : Protection.RESTORATION)
                .setPriority(priority)
                .build();
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(flow.getId()));
    }

    private boolean isSecondCopySent(FlowSpec flow) {
        return Objects.requireNonNull(simulation.fabric().walkTables(FlowKey.of(flow), true))
                .isDuplicate();
    }

    private void assertRefusedWithPathsOf(FlowSpec flow) {
        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertPathsOf(flow);
    }

    private void assertPathsOf(FlowSpec flow) {
        assertThat(isSecondCopySent(flow)).isEqualTo(FlowSpecs.isDuplicated(flow));
        assertThat(getRecord(flow).getPathsList())
                .extracting(PathRecord::getPolicy)
                .containsExactly(PathPolicies.fromSpec(flow), PathPolicies.fromSpec(flow));
    }
}
