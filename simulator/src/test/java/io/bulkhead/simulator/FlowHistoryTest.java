package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHistory;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetHistory;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowHistoryTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e");

    @Test
    void changeOfHealthAddsNoEntry() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        FlowHistory expected = readHistory(flow);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 5_000 * ChainFixture.MS, true);
        fixture.runForMs(4_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
        assertThat(readHistory(flow).getEntriesList()).isNotEmpty().isEqualTo(expected.getEntriesList());
    }

    @Test
    void adoptedPathGetsItsLatency() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        Group parent = fixture.cluster.getGroup("parent");
        parent.saveBackup();
        fixture.putFlow(flow.toBuilder().setPriority(7), 5_000);

        parent.restoreBackup(1_000 * ChainFixture.MS);
        fixture.runForMs(15_000);
        new OrphanClient(fixture).discardAllOrphans();
        fixture.runForMs(5_000);

        assertThat(readHistory(flow).getEntriesList())
                .flatMap(FlowHistory.Entry::getPathsList)
                .map(FlowHistory.Path::getLatencyUs)
                .hasSizeGreaterThan(1)
                .doesNotContain(0);
    }

    @Test
    void localPathKeepsItsDomainWhenTheSourceChanges() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("b", "b"), 1_000);
        fixture.putFlow(fixture.createFlow("e", "e").setId(flow.getId()), 1_000);

        assertThat(readHistory(flow).getEntriesList())
                .filteredOn(entry -> entry.getPathsCount() > 0)
                .map(FlowHistory.Entry::getSourceDomain)
                .containsExactly(1, 2);
    }

    @Test
    void revisionThatIsReplacedInItsStepHasAnEntry() {
        FlowSpec flow = fixture.createFlow("a", "e").build();
        Submit submit = Submit.newBuilder()
                .addChanges(FlowChange.newBuilder().setPut(flow))
                .addChanges(FlowChange.newBuilder().setPut(flow.toBuilder().setBandwidthKbps(200)))
                .addChanges(FlowChange.newBuilder().setPut(flow.toBuilder().setPort(999)))
                .addChanges(FlowChange.newBuilder().setDelete(flow.getId()))
                .addChanges(FlowChange.newBuilder().setPut(flow))
                .addChanges(FlowChange.newBuilder().setDelete(flow.getId()))
                .build();
        List<Outcome> outcomes = new ArrayList<>();
        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setSubmit(submit),
                        reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        fixture.runForMs(1_000);

        assertThat(readHistory(flow).getEntriesList().stream()
                        .map(FlowHistory.Entry::getRevision)
                        .distinct())
                .hasSize(submit.getChangesCount())
                .containsExactlyElementsOf(
                        outcomes.stream().map(Outcome::getRevision).toList());
    }

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "b, false", "b, true"})
    void historyHasTheCauseOfAChildsMove(String destinationDomain, boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        Switch neighbour = builder.addDomain("b", 1).get(0);
        boolean isLocal = destinationDomain.equals("a");
        List<String> links = IntStream.rangeClosed(1, 4)
                .mapToObj(index -> builder.addLink(
                        switches.get(0),
                        isLocal ? switches.get(1) : neighbour,
                        100 * index,
                        TestNetworks.WIDE_KBPS,
                        List.of()))
                .toList();
        builder.addLink(switches.get(1), isLocal ? neighbour : switches.get(0), 100, TestNetworks.WIDE_KBPS, List.of());
        builder.addLink(neighbour, builder.addDomain("e", 1).get(0), 100, TestNetworks.WIDE_KBPS, List.of());
        ContainmentFixture network = new ContainmentFixture(
                builder.build(), hasRegions ? Map.of("a", "west", "b", "west", "e", "east") : Map.of());
        FlowSpec flow = TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId(destinationDomain, isLocal ? 1 : 0))
                .build();
        network.installFlow(flow);

        network.simulation.fabric().setLinkCut(links.get(0), true, 0);
        network.runForMs(5_000);
        new OperationsClient(network.simulation)
                .setDrain(new Target(Element.Kind.LINK, links.get(1), isLocal ? "a" : null), true);
        network.runForMs(10_000);
        network.simulation.fabric().setLinkCut(links.get(2), true, 0);
        network.runForMs(5_000);

        assertThat(readHistory(network.simulation.cluster(), network.simulation.scheduler(), flow)
                        .getEntriesList())
                .filteredOn(entry -> entry.getState() == FlowState.INSTALLED)
                .map(FlowHistory.Entry::getCause)
                .containsExactly(
                        ChangeCause.REQUEST,
                        ChangeCause.PATH_FAILURE,
                        ChangeCause.MAINTENANCE,
                        ChangeCause.PATH_FAILURE);
    }

    @Test
    void historyHasTheCauseOfADrainInARegionWithoutASession() {
        assertThat(readCauseOfRegionDrain(Group.Fault.ISOLATE)).isEqualTo(ChangeCause.MAINTENANCE);
    }

    @Test
    void historyHasTheCauseOfADrainInARegionDuringARestartOfTheParent() {
        assertThat(readCauseOfRegionDrain(Group.Fault.KILL)).isEqualTo(ChangeCause.MAINTENANCE);
    }

    @Test
    void historyHasTheCauseOfADrainInARegionWithASession() {
        assertThat(readCauseOfRegionDrain(null)).isEqualTo(ChangeCause.MAINTENANCE);
    }

    /** When the region receives the drain, the top group loses its connections and has {@code fault} for 5 s. */
    private static ChangeCause readCauseOfRegionDrain(Group.@Nullable Fault fault) {
        ChainFixture chain = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "west", "e", "east"), "200 a b e", "400 a c b");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 2_000);
        checkState(chain.isForwarding(flow) && !chain.isRoutedThrough(flow, "c"));
        Group parent = chain.cluster.getGroup(Network.PARENT_GROUP);
        ScriptedLiar.Script script = chain.liar.getScript("west");
        script.commandFilter = commands -> {
            if (fault != null && commands.getDecisionsCount() > 0) {
                script.commandFilter = UnaryOperator.identity();
                // After the region's step that applies the decision, and before it can have moved the flow.
                chain.scheduler.schedule(ChainFixture.MS, () -> {
                    parent.injectFault(fault, 5_000 * ChainFixture.MS, true);
                    parent.closeConnections();
                });
            }
            return commands;
        };

        Target target =
                new Target(Element.Kind.LINK, chain.getWire("a-b").link().id(), null);
        RegionDrain.Builder drain =
                RegionDrain.newBuilder().setRegion("west").setChange(OperationsClient.createChange(target, true));
        chain.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder().setSetRegionDrain(drain)),
                        reply -> {});
        chain.runForMs(4_000);
        checkState(chain.isRoutedThrough(flow, "c"));
        checkState(parent.hasReachableLeader() == (fault == null));
        chain.runForMs(10_000);

        List<FlowHistory.Entry> entries = readHistory(chain.cluster, chain.scheduler, flow).getEntriesList().stream()
                .filter(entry -> entry.getState() == FlowState.INSTALLED)
                .toList();
        checkState(entries.size() == 2, "expected the installation and one move, but got %s", entries);
        return entries.get(1).getCause();
    }

    private FlowHistory readHistory(FlowSpec flow) {
        return readHistory(fixture.cluster, fixture.scheduler, flow);
    }

    private static FlowHistory readHistory(Cluster cluster, Scheduler scheduler, FlowSpec flow) {
        List<FlowHistory> histories = new ArrayList<>();
        cluster.getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setGetHistory(GetHistory.newBuilder().setFlowId(flow.getId())),
                        reply -> histories.add(reply.getFlowHistory()));
        scheduler.runFor(100 * ChainFixture.MS);
        return histories.get(0);
    }
}
