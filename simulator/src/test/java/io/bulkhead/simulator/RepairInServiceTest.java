package io.bulkhead.simulator;

import static io.bulkhead.model.network.Network.PARENT_GROUP;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Protection;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Links get other latencies and SRLGs, and an operator selects a standby, while the checker follows the flows' packets. Three
 * parallel links of increasing latency join the two switches of a, and three more lead on to e.
 */
class RepairInServiceTest {
    private static final int BOUND_US = 5_000;

    private final List<String> interiorLinks = new ArrayList<>();
    private final List<String> boundaryLinks = new ArrayList<>();
    private Simulation simulation;
    private String boundaryGroup;

    /** The flow to a is placed by that domain, and the one to e by the top group or by the region. */
    @ParameterizedTest
    @CsvSource({"a, none", "e, none", "a, both", "e, both", "e, source"})
    void flowLeavesAnInteriorLinkThatHasBecomeTooSlow(String destination, String region) {
        start(region);
        FlowSpec tight = installFlow(createFlow(1, destination));
        FlowSpec loose = installFlow(createFlow(2, destination).setMaxLatencyUs(10 * BOUND_US));

        changeDomain(domain -> domain.getLinksBuilder(0).setLatencyUs(BOUND_US + 1));

        assertInstalledOn(tight, interiorLinks, 1);
        assertInstalledOn(loose, interiorLinks, 0);
        assertThat(getRecord(loose).getPaths(0).getLatencyUs()).isGreaterThan(BOUND_US);
    }

    @ParameterizedTest
    @CsvSource({"a, none", "e, none", "a, both", "e, both", "e, source"})
    void lowerLatencyShowsWithoutAMove(String destination, String region) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, destination));
        PathRecord before = getRecord(flow).getPaths(0);

        changeDomain(domain -> domain.getLinksBuilder(0).setLatencyUs(60));

        assertThat(getRecord(flow).getPaths(0).getVersion()).isEqualTo(before.getVersion());
        assertThat(getRecord(flow).getPaths(0).getLatencyUs()).isEqualTo(before.getLatencyUs() - 40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "both", "source"})
    void absentDomainLowersNoLatency(String region) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, "e"));
        PathRecord before = getRecord(flow).getPaths(0);

        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 20_000 * MILLISECOND_NS, true);
        restartGroup("e");

        assertThat(getRecord(flow).getPaths(0)).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedSrlgShowsWithoutAMove(boolean staysOnAnotherLink) {
        start("none");
        FlowSpec flow = installFlow(createFlow(1, "e"));
        PathRecord before = getRecord(flow).getPaths(0);
        addSharedSrlg();
        assertThat(getRecord(flow).getPaths(0).getSharedSrlgsList()).containsExactly(0);

        simulation.cluster().changeParentInventory(PARENT_GROUP, parent -> {
            if (staysOnAnotherLink) {
                parent.addSharedSrlgs(SharedSrlg.newBuilder().setId("duct"))
                        .getBoundaryLinksBuilder(1)
                        .addSharedSrlgs(0);
            }
        });
        restartGroup(PARENT_GROUP);

        assertThat(getRecord(flow).getPaths(0)).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "both", "source"})
    void flowLeavesABoundaryLinkThatHasBecomeTooSlow(String region) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, "e"));

        simulation
                .cluster()
                .changeParentInventory(
                        boundaryGroup,
                        parent -> parent.getBoundaryLinksBuilder(0).setLatencyUs(BOUND_US));
        restartGroup(boundaryGroup);

        assertInstalledOn(flow, boundaryLinks, 1);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "e, false", "a, true", "e, true"})
    void flowWithoutACompliantPathIsRefusedAndKeepsForwarding(String destination, boolean isPinned) {
        start("none");
        FlowSpec flow = installFlow(createFlow(1, destination).setPinned(isPinned));

        changeDomain(domain -> domain.getLinksBuilderList()
                .subList(0, isPinned ? 1 : 3)
                .forEach(link -> link.setLatencyUs(BOUND_US + 1)));

        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(getRecord(flow).getRefusal().getReason())
                .isEqualTo(isPinned ? RefusalReason.PINNED : RefusalReason.LATENCY_BOUND);
        assertThat(listLinkIndexes(flow, interiorLinks)).containsExactly(0);

        changeDomain(domain -> domain.getLinksBuilder(0).setLatencyUs(100));
        if (isPinned) {
            new OperationsClient(simulation).reoptimizeFlows(flow.getId());
            simulation.quiescence().waitUntilResolved();
        }

        assertInstalledOn(flow, interiorLinks, 0);
    }

    /** A drain has the group above place both paths, and the domain then replaces the one that is cut. */
    @ParameterizedTest
    @CsvSource({
        "none, false, true",
        "none, true, true",
        "both, false, true",
        "both, true, true",
        "none, false, false",
        "none, true, false"
    })
    void pathsOfTwoTiersAreCheckedTogether(String region, boolean addsSrlg, boolean hasAlternative) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, "a").addDiversity(Diversity.SRLG));
        OperationsClient.Target firstLink = new OperationsClient.Target(Element.Kind.LINK, interiorLinks.get(0), "a");
        OperationsClient client = new OperationsClient(simulation);
        client.setDrain(firstLink, true);
        simulation.scheduler().runFor(5_000 * MILLISECOND_NS);
        client.setDrain(firstLink, false);
        simulation.fabric().setLinkCut(interiorLinks.get(2), true, MILLISECOND_NS);
        simulation.scheduler().runFor(3_000 * MILLISECOND_NS);
        simulation.fabric().setLinkCut(interiorLinks.get(2), !hasAlternative, MILLISECOND_NS);
        simulation.scheduler().runFor(10_000 * MILLISECOND_NS);
        assertInstalledOn(flow, interiorLinks, 1, 0);

        changeDomain(
                addsSrlg
                        ? RepairInServiceTest::addPrivateSrlg
                        : domain -> domain.getLinksBuilder(0).setLatencyUs(BOUND_US + 1));

        if (hasAlternative) {
            assertInstalledOn(flow, interiorLinks, 1, 2);
        } else {
            assertThat(getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        }
    }

    @ParameterizedTest
    @CsvSource({"none, false", "none, true", "both, false", "both, true"})
    void flowStaysRefusedWhenItsDomainAdoptsIt(String region, boolean addsSrlg) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, "a").addDiversity(Diversity.SRLG));
        changeDomain(domain -> domain.addPrivateSrlgs("duct")
                .getLinksBuilderList()
                .forEach(link -> {
                    if (addsSrlg) {
                        link.addPrivateSrlgs(0);
                    } else {
                        link.setLatencyUs(BOUND_US + 1);
                    }
                }));

        simulation.cluster().getGroup("a").loseDisks(false, 100 * MILLISECOND_NS);
        simulation.scheduler().runFor(15_000 * MILLISECOND_NS);

        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(listLinkIndexes(flow, interiorLinks)).containsExactly(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"a, none", "e, none", "a, both", "e, both", "e, source"})
    void secondPathLeavesAPrivateSrlgOfTheFirst(String destination, String region) {
        start(region);
        FlowSpec flow = installFlow(
                createFlow(1, destination).addDiversity(Diversity.SRLG).setProtection(Protection.ONE_PLUS_ONE));
        FlowSpec unaffected = installFlow(createFlow(2, destination).addDiversity(Diversity.LINK));

        changeDomain(RepairInServiceTest::addPrivateSrlg);

        assertInstalledOn(flow, interiorLinks, 0, 2);
        assertInstalledOn(unaffected, interiorLinks, 0, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "source"})
    void standbyLeavesASharedSrlgOfTheActivePath(String region) {
        start(region);
        FlowSpec flow = installFlow(createFlow(1, "e").addDiversity(Diversity.SRLG));

        addSharedSrlg();

        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(listLinkIndexes(flow, boundaryLinks)).hasSize(2).contains(2);
    }

    @ParameterizedTest
    @CsvSource({"false, none", "true, none", "false, source", "false, both"})
    void oneMemberOfAGroupLeavesTheSrlgOfAnother(boolean isShared, String region) {
        start(region);
        FlowSpec first = installFlow(createMember(1, isShared));
        FlowSpec second = installFlow(createMember(2, isShared));

        if (isShared) {
            addSharedSrlg();
        } else {
            changeDomain(RepairInServiceTest::addPrivateSrlg);
        }

        assertInstalledOn(first, isShared ? boundaryLinks : interiorLinks, 0);
        assertInstalledOn(second, isShared ? boundaryLinks : interiorLinks, 2);
    }

    @ParameterizedTest
    @CsvSource({
        "a, none, false",
        "e, none, false",
        "e, none, true",
        "a, both, false",
        "e, both, false",
        "e, source, true"
    })
    void switchoverExchangesThePathsAndOutlastsFailovers(String destination, String region, boolean isBidirectional) {
        start(region);
        FlowSpec flow = installFlow(
                createFlow(1, destination).addDiversity(Diversity.LINK).setBidirectional(isBidirectional));

        Outcome outcome = switchOver(flow.getId());
        simulation.quiescence().waitUntilResolved();
        simulation.cluster().getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 0, false));
        simulation.scheduler().runFor(8_000 * MILLISECOND_NS);

        assertThat(getRecord(flow).getPaths(0).getVersion()).isEqualTo(outcome.getRevision());
        assertInstalledOn(flow, interiorLinks, 1, 0);

        switchOver(flow.getId());
        simulation.quiescence().waitUntilResolved();

        assertInstalledOn(flow, interiorLinks, 0, 1);
    }

    @Test
    void conditionalSwitchoverFailsAfterAnotherOne() {
        start("none");
        FlowSpec flow = installFlow(createFlow(1, "e").addDiversity(Diversity.LINK));
        OperationCommand.Builder command = OperationCommand.newBuilder()
                .setSwitchOver(flow.getId())
                .setUnchangedSinceMs(getRecord(flow).getChangedAtMs());

        assertThat(sendCommand(command).getCode()).isEqualTo(Outcome.Code.ACCEPTED);
        assertThat(sendCommand(command).getCode()).isEqualTo(Outcome.Code.REVISION_MISMATCH);
        assertInstalledOn(flow, interiorLinks, 1, 0);
    }

    @Test
    void switchoverNeedsAStandby() {
        start("none");
        FlowSpec single = installFlow(createFlow(1, "e"));
        FlowSpec duplicated =
                installFlow(createFlow(2, "e").addDiversity(Diversity.LINK).setProtection(Protection.ONE_PLUS_ONE));

        assertThat(Stream.of(single.getId(), duplicated.getId(), "other").map(this::switchOver))
                .extracting(Outcome::getCode)
                .containsExactly(Outcome.Code.WRONG_STATE, Outcome.Code.WRONG_STATE, Outcome.Code.NOT_FOUND);
    }

    /** {@code region} says which of the two domains are in a region: none, the source, or both. */
    private void start(String region) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        Switch destination = builder.addDomain("e", 1).get(0);
        for (int index = 1; index <= 3; index++) {
            interiorLinks.add(builder.addLink(source.get(0), source.get(1), 100 * index, WIDE_KBPS, List.of()));
            boundaryLinks.add(builder.addLink(source.get(1), destination, 100 * index, WIDE_KBPS, List.of()));
        }
        Map<String, String> regionIds = switch (region) {
            case "both" -> Map.of("a", "west", "e", "west");
            case "source" -> Map.of("a", "west");
            default -> Map.of();
        };
        boundaryGroup = regionIds.getOrDefault("e", PARENT_GROUP);
        simulation = Simulation.start(
                new Scheduler(1, null), builder.build(), regionIds, DomainWrapper.NONE, ParentMode.MODEL);
        simulation.checker().setPacketInterval(5 * MILLISECOND_NS);
    }

    private static FlowSpec.Builder createFlow(int port, String destination) {
        return TestNetworks.createFlow(port, 1_000).toBuilder()
                .setDestination(getEndpointId(destination, destination.equals("a") ? 1 : 0))
                .setMaxLatencyUs(BOUND_US);
    }

    /** Members share only their end switches, so each crosses either an interior link or a boundary link. */
    private static FlowSpec.Builder createMember(int port, boolean crossesBoundary) {
        return createFlow(port, crossesBoundary ? "e" : "a")
                .setSource(getEndpointId("a", crossesBoundary ? 1 : 0))
                .setDiversityGroup("pair");
    }

    private FlowSpec installFlow(FlowSpec.Builder flow) {
        TestNetworks.installFlow(simulation, flow.build());
        return flow.build();
    }

    private static void addPrivateSrlg(DomainInventory.Builder domain) {
        domain.addPrivateSrlgs("duct").getLinksBuilderList().subList(0, 2).forEach(link -> link.addPrivateSrlgs(0));
    }

    private void addSharedSrlg() {
        if (simulation.cluster().getParentInventories().containsKey("west")) {
            simulation
                    .cluster()
                    .changeParentInventory(
                            "west",
                            region -> region.addSharedSrlgs(
                                    SharedSrlg.newBuilder().setId("duct")));
            restartGroup("west");
        }
        simulation
                .cluster()
                .changeParentInventory(
                        PARENT_GROUP,
                        parent -> parent.addSharedSrlgs(SharedSrlg.newBuilder().setId("duct"))
                                .getBoundaryLinksBuilderList()
                                .subList(0, 2)
                                .forEach(link -> link.addSharedSrlgs(0)));
        restartGroup(PARENT_GROUP);
    }

    private void changeDomain(Consumer<DomainInventory.Builder> edit) {
        simulation.cluster().changeDomainInventory("a", edit);
        restartGroup("a");
    }

    private void restartGroup(String groupId) {
        simulation.checker().permitMoves();
        simulation.cluster().getGroup(groupId).injectFault(Group.Fault.KILL, 0, false);
        simulation.scheduler().runFor(10_000 * MILLISECOND_NS);
    }

    private Outcome switchOver(String flowId) {
        return sendCommand(OperationCommand.newBuilder().setSwitchOver(flowId));
    }

    private Outcome sendCommand(OperationCommand.Builder command) {
        List<Outcome> outcomes = new ArrayList<>();
        simulation.checker().permitMoves();
        simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setCommand(command), reply -> outcomes.add(reply.getOutcome()));
        simulation.scheduler().runFor(500 * MILLISECOND_NS);
        return outcomes.get(0);
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(flow.getId()));
    }

    /** Returns which of {@code links} each path takes, the active one first. */
    private List<Integer> listLinkIndexes(FlowSpec flow, List<String> links) {
        return Stream.of(false, true)
                .map(isStandby -> simulation.fabric().walkTables(FlowKey.of(flow), isStandby))
                .filter(Objects::nonNull)
                .filter(Walk::isOpen)
                .flatMap(walk -> walk.wires().stream())
                .map(wire -> links.indexOf(wire.link().id()))
                .filter(index -> index >= 0)
                .toList();
    }

    private void assertInstalledOn(FlowSpec flow, List<String> links, Integer... expectedIndexes) {
        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(listLinkIndexes(flow, links)).containsExactly(expectedIndexes);
    }
}
