package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Station LANs in domain a, and a control centre in e, joined through b or the slower c. A packet counts as delivered only with the
 * exact bytes that its receiver must get.
 */
class StationTrafficTest {
    /** On one port of a's first switch, the second in a VLAN. */
    private static final String STATION = "station";

    private static final String FEEDER = "feeder";

    /** A host on that switch. */
    private static final String RELAY = "host-a0";

    /** A LAN on a's second switch. */
    private static final String NEIGHBOUR = "neighbour";

    /** A LAN in a VLAN, and a host, on e's second switch. */
    private static final String CENTRE = "centre";

    private static final String SERVER = "host-e1";

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<FlowSpec> watchedFlows = new ArrayList<>();
    private Fabric fabric;
    private Cluster cluster;
    private final ScriptedLiar liar = new ScriptedLiar();
    private String fastLink;
    private int flowCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyKindIsReroutedAndLeavesNoEntry(boolean hasRegions) {
        start(hasRegions);
        List<Integer> idleCounts = countEntries();
        List<FlowSpec> flows = putEveryKind();

        fabric.setLinkCut(fastLink, true, MS);
        runForMs(3_000);
        assertHealthy(flows);

        flows.forEach(flow -> cluster.getOperator().deleteFlow(flow.getId()));
        runForMs(30_000);
        assertThat(countEntries()).isEqualTo(idleCounts);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "e, false", "a, true", "e, true", "west, true", "east, true"})
    void groupThatFailsOverOrLosesItsDisksChangesNoPath(String groupId, boolean hasRegions) {
        start(hasRegions);
        List<FlowSpec> flows = putEveryKind();
        watchedFlows.addAll(flows);
        List<Walk> walks = listWalks(flows);

        cluster.getGroup(groupId).injectFault(Group.Fault.KILL, 500 * MS, true);
        runForMs(8_000);
        cluster.getGroup(groupId).loseDisks(false, 500 * MS);
        runForMs(20_000);

        assertHealthy(flows);
        assertThat(listWalks(flows)).isEqualTo(walks);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void putsTakeOverTheOrphansOfEveryKind(boolean hasRegions, boolean losesAllGroups) {
        start(hasRegions);
        cluster.getGroups().forEach(Group::saveBackup);
        List<FlowSpec> flows = putEveryKind();
        watchedFlows.addAll(flows);

        (losesAllGroups ? cluster.getGroups() : List.of(cluster.getGroup(Network.PARENT_GROUP)))
                .forEach(group -> group.restoreBackup(1_000 * MS));
        runForMs(20_000);
        assertThat(listOrphans()).hasSize(listWalks(flows).size());
        if (!losesAllGroups) {
            assertThat(listOrphans())
                    .filteredOn(Orphan::hasSpec)
                    .map(Orphan::getSpec)
                    .hasSameElementsAs(flows);
        }

        flows.forEach(cluster.getOperator()::putFlow);
        runForMs(15_000);
        assertThat(listOrphans()).isEmpty();
        assertHealthy(flows);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void flowWaitsForTheOrphanThatOverlapsIt(boolean hasRegions, boolean isInBackup) {
        start(hasRegions);
        FlowSpec narrow = createFlow(RELAY, SERVER).setPort(102).build();
        if (isInBackup) {
            putFlows(List.of(narrow));
        }
        cluster.getGroups().forEach(Group::saveBackup);
        if (isInBackup) {
            // As after a delete by an earlier release. With a record of it, the flow would be withheld.
            for (String id : List.of("a", "west")) {
                liar.getScript(id).commandFilter =
                        commands -> commands.toBuilder().clearDeletions().build();
            }
            cluster.getOperator().deleteFlow(narrow.getId());
        }
        FlowSpec wide = createFlow(RELAY, SERVER).setProtocol(IpProtocol.ANY).build();
        putFlows(List.of(wide));
        watchedFlows.add(wide);
        cluster.getGroup(Network.PARENT_GROUP).restoreBackup(1_000 * MS);
        runForMs(12_000);

        if (!isInBackup) {
            cluster.getOperator().putFlow(narrow);
        }
        runForMs(5_000);
        assertThat(getRecord(narrow).getRefusal().getReason()).isEqualTo(RefusalReason.ORPHAN);

        watchedFlows.clear();
        new OrphanClient(scheduler, cluster).discardAllOrphans();
        runForMs(8_000);
        assertHealthy(List.of(narrow));
        assertThat(fabric.walkTables(FlowKey.of(wide), false)).isNull();
    }

    /** The entry's match does not name the receiver, so the domain must not keep the adopted one. */
    @ParameterizedTest
    @CsvSource({"neighbour, host-a1", "host-a0, neighbour", "neighbour, centre", "centre, host-a0", "centre, host-e1"})
    void putGivesAnOrphanedStreamAnotherReceiver(String lostReceiver, String receiver) {
        start(false);
        cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec lost = createStream(STATION, lostReceiver).build();
        putFlows(List.of(lost));
        cluster.getGroups().forEach(group -> group.restoreBackup(1_000 * MS));
        runForMs(15_000);

        FlowSpec moved = lost.toBuilder().setDestination(receiver).build();
        cluster.getOperator().putFlow(moved);
        runForMs(10_000);

        assertHealthy(List.of(moved));
    }

    /** The parent places a member's path, and the domain then takes the flow over. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowWithinOneSwitchLeavesItsGroupAndNeedsNoStandby(boolean hasRegions) {
        start(hasRegions);
        FlowSpec member = createFlow(RELAY, STATION)
                .setPort(102)
                .setDiversityGroup("pair")
                .build();
        putFlows(List.of(member));
        watchedFlows.add(member);

        putFlows(List.of(member.toBuilder()
                .clearDiversityGroup()
                .addDiversity(Diversity.NODE)
                .build()));
    }

    @Test
    void replacementKeepsTheClassifierThatItSharesWithItsPredecessor() {
        start(false);
        FlowSpec flow = createFlow(STATION, CENTRE).setPort(4713).build();
        FlowSpec fragmented = flow.toBuilder().setAllowFragments(true).build();
        putFlows(List.of(flow));

        putFlows(List.of(fragmented));
        assertThat(isDelivered(FlowKey.of(flow))).isTrue();
        putFlows(List.of(flow));
        assertThat(isDelivered(FlowKey.of(fragmented))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {STATION, FEEDER})
    void droppedFragmentDegradesTheFlowOfALan(String source) {
        start(false);
        FlowSpec flow = createFlow(source, CENTRE).setPort(4713).build();
        putFlows(List.of(flow));

        assertThat(isDelivered(
                        FlowKey.of(flow.toBuilder().setAllowFragments(true).build())))
                .isFalse();
        runForMs(5_000);

        assertThat(getRecord(flow).getHealth().getCause()).isEqualTo(FlowHealth.Cause.FRAGMENTS_DROPPED);
    }

    /** Neither the packets of the port's other endpoint nor those to an address without a device are a leg's loss. */
    @Test
    void countersOfASharedPortBalance() {
        start(false);
        List<FlowSpec> flows = Stream.of(STATION, FEEDER)
                .map(lan -> createFlow(lan, SERVER)
                        .setProtocol(IpProtocol.ANY)
                        .setBidirectional(true)
                        .build())
                .toList();
        putFlows(flows);
        List<Walk> walks = listWalks(flows);
        Endpoint server = fabric.getNetwork().getEndpoint(SERVER);
        Endpoint station = fabric.getNetwork().getEndpoint(STATION);
        FlowSpec sweep = FlowSpec.newBuilder()
                .setProtocol(IpProtocol.ICMP)
                .setDestinationPrefix(Prefixes.fromIp(station.lan().gatewayIp() + 100))
                .build();

        for (int count = 0; count < 3_000; count++) {
            flows.forEach(
                    flow -> FlowKey.listKeys(flow).forEach(key -> fabric.sendPacket(key, (wires, outcome) -> {})));
            fabric.injectFrame(server, new SampleFrame(sweep, false, server, station).getSent());
            runForMs(20);
        }

        assertHealthy(flows);
        assertThat(listWalks(flows)).isEqualTo(walks);
    }

    @Test
    void portThatIsDownShowsInTheFlowsOfEachOfItsEndpoints() {
        start(false);
        List<FlowSpec> flows = Stream.of(STATION, FEEDER)
                .map(lan -> createFlow(SERVER, lan).setPort(102).build())
                .toList();
        putFlows(flows);

        fabric.setAccessPortUp(STATION, false);
        runForMs(5_000);

        assertThat(flows)
                .map(flow -> getRecord(flow).getHealth().getCause())
                .containsOnly(FlowHealth.Cause.ACCESS_PORT_DOWN);
    }

    /** No probe passes a classifier or a stream's entry, so only the switch's error shows that one is missing. */
    @ParameterizedTest
    @CsvSource({"station, 0, centre", "station, 1, centre", "centre, 2, centre", "neighbour, 2, neighbour"})
    void streamIsNotInstalledUntilItsEntriesFit(String fullEndpoint, int table, String receiver) {
        start(false);
        FlowSpec bystander = createFlow(STATION, receiver).setPort(102).build();
        putFlows(List.of(bystander));
        watchedFlows.add(bystander);
        SwitchTables tables = fabric.getEndpointSwitch(fullEndpoint).getTables();
        tables.setMaxEntryCount(table, tables.getFlowTable(table).getEntryCount());
        FlowSpec stream = createStream(STATION, receiver).build();

        cluster.getOperator().putFlow(stream);
        for (int count = 0; count < 3_000; count++) {
            runForMs(10);
            assertThat(cluster.getOperator().findState(stream.getId())).isNotEqualTo(FlowState.INSTALLED);
        }
        assertThat(getRecord(stream).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
        assertHealthy(List.of(bystander));

        tables.setMaxEntryCount(table, 10_000);
        runForMs(40_000);
        assertHealthy(List.of(stream, bystander));
    }

    @Test
    void replacedDeviceGetsThePacketsOfItsFlows() {
        start(false);
        FlowSpec flow =
                createFlow(STATION, SERVER).setPort(2404).setBidirectional(true).build();
        FlowSpec bystander = createFlow(STATION, CENTRE).setPort(2404).build();
        putFlows(List.of(flow, bystander));
        watchedFlows.add(bystander);
        long mac = fabric.getNetwork().getEndpoint(SERVER).mac();

        changeServerMac(mac + 2);
        assertThat(isDelivered(FlowKey.of(flow)))
                .as("delivery to the former address")
                .isFalse();
        changeServerMac(mac);
        assertHealthy(List.of(flow));
    }

    private void changeServerMac(long mac) {
        cluster.changeDomainInventory(
                "e",
                inventory -> inventory.getEndpointsBuilderList().stream()
                        .filter(endpoint -> endpoint.getId().equals(SERVER))
                        .forEach(endpoint -> endpoint.setMac(mac)));
        cluster.getGroup("e").injectFault(Group.Fault.KILL, 100 * MS, false);
        runForMs(8_000);
    }

    private List<FlowSpec> putEveryKind() {
        List<FlowSpec.Builder> flows = new ArrayList<>(List.of(
                createFlow(STATION, CENTRE).setProtocol(IpProtocol.ANY).setBidirectional(true),
                createFlow(FEEDER, CENTRE).setProtocol(IpProtocol.ICMP).setBidirectional(true),
                createFlow(FEEDER, CENTRE).setProtocol(IpProtocol.NUMBERED).setProtocolNumber(50),
                createFlow(FEEDER, SERVER)
                        .setProtocol(IpProtocol.TCP)
                        .setPort(2404)
                        .setBidirectional(true),
                createFlow(RELAY, SERVER).setPort(4713).setAllowFragments(true),
                createFlow(RELAY, SERVER).setPort(4714),
                createFlow(STATION, NEIGHBOUR)
                        .setPort(161)
                        .setSourcePrefix(Prefixes.parsePrefix("11.0.64.0/18"))
                        .setDestinationPrefix(Prefixes.parsePrefix("11.2.0.3")),
                createFlow(STATION, FEEDER).setProtocol(IpProtocol.ANY).setBidirectional(true),
                createFlow(RELAY, FEEDER).setPort(123).setBidirectional(true)));
        for (String receiver : List.of(CENTRE, SERVER, NEIGHBOUR, RELAY)) {
            flows.add(createStream(FEEDER, receiver));
            flows.add(createFlow(STATION, receiver).setPort(4713).setGroupIp(239 << 24 | flowCount));
        }
        flows.add(createFlow(STATION, FEEDER).setPort(4713).setGroupIp(239 << 24));
        List<FlowSpec> specs = flows.stream().map(FlowSpec.Builder::build).toList();
        putFlows(specs);
        return specs;
    }

    private FlowSpec.Builder createFlow(String source, String destination) {
        return FlowSpec.newBuilder()
                .setId("flow-" + ++flowCount)
                .setSource(source)
                .setDestination(destination)
                .setBandwidthKbps(200)
                .setMaxLatencyUs(50_000);
    }

    private FlowSpec.Builder createStream(String source, String destination) {
        EthernetHeader.Builder header = EthernetHeader.newBuilder()
                .setDestinationMac(0x010c_cd01_0000L + flowCount)
                .setEtherType(0x88b8);
        return createFlow(source, destination)
                .setEthernet(flowCount % 4 == 1 ? header : header.setVlanId(10).setPcp(4));
    }

    private void putFlows(List<FlowSpec> flows) {
        flows.forEach(cluster.getOperator()::putFlow);
        runForMs(2_000);
        assertHealthy(flows);
    }

    private void assertHealthy(List<FlowSpec> flows) {
        for (FlowSpec flow : flows) {
            assertThat(getRecord(flow).getState()).as("%s", getRecord(flow)).isEqualTo(FlowState.INSTALLED);
            assertThat(getRecord(flow).getHealth().getCause()).as("%s", flow).isEqualTo(FlowHealth.Cause.NONE);
            assertThat(FlowKey.listKeys(flow)).allMatch(this::isDelivered);
        }
    }

    private boolean isDelivered(FlowKey key) {
        List<String> outcomes = new ArrayList<>();
        fabric.sendPacket(key, (wires, outcome) -> outcomes.add(outcome));
        runForMs(10);
        return outcomes.equals(List.of(Packet.DELIVERED));
    }

    private List<Walk> listWalks(List<FlowSpec> flows) {
        return flows.stream()
                .flatMap(flow -> FlowKey.listKeys(flow).stream())
                .map(key -> fabric.walkTables(key, false))
                .toList();
    }

    private List<Integer> countEntries() {
        return fabric.getSwitches().stream()
                .map(node -> node.getTables().getEntryCount())
                .toList();
    }

    private List<Orphan> listOrphans() {
        return new OrphanClient(scheduler, cluster).listOrphans();
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return cluster.getOperator().findRecord(flow.getId());
    }

    private void runForMs(long durationMs) {
        scheduler.runFor(durationMs * MS);
    }

    private void watchFlows() {
        assertThat(listWalks(watchedFlows)).allMatch(walk -> walk != null && walk.isOpen());
        scheduler.schedule(5 * MS, this::watchFlows);
    }

    private void start(boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> a = builder.addDomain("a", 2);
        List<Switch> e = builder.addDomain("e", 2);
        Switch b = builder.addDomain("b", 1).get(0);
        Switch c = builder.addDomain("c", 1).get(0);
        builder.addLink(a.get(0), a.get(1), 100, 100_000, List.of());
        builder.addLink(e.get(0), e.get(1), 100, 100_000, List.of());
        builder.addLink(a.get(1), b, 200, 100_000, List.of());
        fastLink = builder.addLink(b, e.get(0), 200, 100_000, List.of());
        builder.addLink(a.get(0), c, 900, 100_000, List.of());
        builder.addLink(c, e.get(1), 900, 100_000, List.of());
        Network hosts = builder.build();
        List<Endpoint> endpoints = new ArrayList<>(hosts.endpoints());
        endpoints.add(createLan(STATION, a.get(0), 0, 0));
        endpoints.add(createLan(FEEDER, a.get(0), 1, 20));
        endpoints.add(createLan(NEIGHBOUR, a.get(1), 2, 0));
        endpoints.add(createLan(CENTRE, e.get(1), 3, 10));
        fabric = new Fabric(scheduler, new Network(hosts.domains(), hosts.switches(), hosts.links(), endpoints));
        Map<String, String> regionIds =
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "e", "east") : Map.of();
        cluster = new Cluster(scheduler, fabric, regionIds, liar, ParentMode.MODEL);
        runForMs(4_000);
        watchFlows();
    }

    private static Endpoint createLan(String id, Switch element, int index, int vlanId) {
        return RandomStations.createLan(id, new Endpoint(id, element.id(), 0, 20, 0, Lan.NONE), index, vlanId);
    }
}
