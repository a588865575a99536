package io.bulkhead.simulator;

import static io.bulkhead.model.network.Network.PARENT_GROUP;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.StoredRequests;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.routing.BoundaryFilter;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stored requests meet another inventory. In a, two LANs share a port. In e, three do, and two of those a VLAN. The top group
 * begins with an earlier inventory.
 */
class StoredRequestTest {
    private static final String HOST = getEndpointId("a", 0);
    private static final String SERVER = getEndpointId("e", 0);
    private static final String OTHER_SERVER = getEndpointId("e", 1);
    private static final String RELAYS = "relays";
    private static final String BAY = "bay";
    private static final String OFFICE = "office";
    private static final String RACK = "rack";
    private static final String TAGGED = "tagged";

    private final Scheduler scheduler = new Scheduler(1, null);
    private final ScriptedLiar liar = new ScriptedLiar();
    private Fabric fabric;
    private Cluster cluster;

    @ParameterizedTest
    @CsvSource({"true, rack, INVALID", "true, tagged, INVALID", "false, rack, INVALID", "false, tagged, ACCEPTED"})
    void putRejectsReceiversThatWouldGetEachFrameTwice(boolean isEthernet, String receiver, Outcome.Code expected) {
        start(false, endpoint -> {});
        FlowSpec.Builder stream = createStream("goose", HOST, OFFICE, receiver);

        Outcome outcome = submitPut(
                isEthernet
                        ? stream
                        : stream.clearEthernet().setGroupIp(239 << 24).setPort(4713));

        assertThat(outcome.getCode()).isEqualTo(expected);
    }

    @Test
    void applyListsTheStreamsThatAMoveWouldMakeInvalid() {
        ParentInventory earlier = start(false, StoredRequestTest::separatePort);
        putFlow(createStream("trip", RELAYS, SERVER));
        putFlow(createStream("unplaced", BAY, OTHER_SERVER).setMaxLatencyUs(1));
        putFlow(createStream("twice", HOST, OFFICE, RACK));
        putFlow(createStream("loop", OFFICE, RACK));
        putFlow(createStream("valid", SERVER, OFFICE));

        assertThat(StoredRequests.listErrors(
                        earlier,
                        cluster.getParentInventories().get(PARENT_GROUP),
                        cluster.getGroup(PARENT_GROUP)::copyStore))
                .map(error -> error.split(":", -1)[0])
                .containsExactly("flow loop", "flow twice", "flow unplaced");
    }

    /** Release 0.5.0 admitted the move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overlappingStreamWithoutPathsIsRefusedAndTheOtherKeepsItsFrames(boolean hasRegions) {
        start(hasRegions, StoredRequestTest::separatePort);
        FlowSpec unplaced = putFlow(createStream("unplaced", BAY, OTHER_SERVER).setMaxLatencyUs(1));
        FlowSpec trip = putFlow(createStream("trip", RELAYS, SERVER));

        restartParent(endpoint -> {});

        assertInvalid(unplaced, "flow trip takes the same stream");
        assertDelivered(trip);
        assertThat(submitPut(unplaced.toBuilder()).getCode()).isEqualTo(Outcome.Code.DUPLICATE_MATCH);
        cluster.getOperator().deleteFlow(trip.getId());
        assertDelivered(putFlow(unplaced.toBuilder().setMaxLatencyUs(50_000)));
    }

    @Test
    void earlierOfTwoInstalledStreamsGetsItsFramesBack() {
        start(false, StoredRequestTest::separatePort);
        FlowSpec trip = putFlow(createStream("trip", RELAYS, SERVER));
        FlowSpec later = putFlow(createStream("later", BAY, OTHER_SERVER));

        restartParent(endpoint -> {});

        assertInvalid(later, "flow trip takes the same stream");
        assertDelivered(trip);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void restoreKeepsTheOverlappingStreamThatStillForwards(boolean hasRegions, boolean keepsLater) {
        start(hasRegions, StoredRequestTest::separatePort);
        FlowSpec first = putFlow(createStream("first", RELAYS, SERVER));
        FlowSpec second = putFlow(createStream("second", BAY, OTHER_SERVER));
        cluster.getGroup(PARENT_GROUP).saveBackup();
        // As after a delete by an earlier release. With a record of it, the flow would be withheld.
        for (String id : List.of("a", "west")) {
            liar.getScript(id).commandFilter =
                    commands -> commands.toBuilder().clearDeletions().build();
        }
        deleteFlow(keepsLater ? first : second);
        restartParent(endpoint -> {});

        restoreParent();

        assertInvalid(keepsLater ? first : second, "takes the same stream");
        assertDelivered(keepsLater ? second : first);
    }

    @Test
    void secondReceiverOnAPortIsRefusedAndTheFirstStays() {
        start(false, StoredRequestTest::separatePort);
        List<FlowSpec> receivers = Receivers.listFlows(putFlow(createStream("goose", HOST, SERVER, OFFICE, RACK)));

        restartParent(endpoint -> {});

        assertDelivered(receivers.get(0));
        assertDelivered(receivers.get(1));
        assertInvalid(receivers.get(2), "is on the port of office");
        assertThat(fabric.walkTables(FlowKey.of(receivers.get(2)), false)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreRefusesAFlowWhosePrefixHasMoved(boolean hasRegions) {
        Prefix moved = Prefixes.parsePrefix("11.4.128.0/24");
        start(hasRegions, endpoint -> {
            if (endpoint.getId().equals(OFFICE)) {
                endpoint.addPrefixes(moved);
            }
        });
        FlowSpec old = putFlow(
                createFlow("old", HOST).setDestination(OFFICE).setPort(4713).setDestinationPrefix(moved));
        cluster.getGroup(PARENT_GROUP).saveBackup();
        deleteFlow(old);
        restartParent(endpoint -> {});
        FlowSpec successor = putFlow(old.toBuilder().setId("new").setDestination(TAGGED));

        restoreParent();
        putFlow(successor.toBuilder());
        cluster.getGroup("a").injectFault(Group.Fault.KILL, 100 * MS, true);
        scheduler.runFor(8_000 * MS);

        assertInvalid(old, "destination_prefix '11.4.128.0/24': must be within");
        assertDelivered(successor);
        deleteFlow(old);
        assertThat(getRecord(old).getState()).isEqualTo(FlowState.DELETED);
        assertDelivered(successor);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredReceiverThatHasLeftStaysRefusedUntilAPut(boolean hasRegions) {
        start(hasRegions, endpoint -> {});
        FlowSpec stream = putFlow(createStream("goose", HOST, SERVER, OTHER_SERVER));
        FlowSpec receiver = Receivers.listFlows(stream).get(1);
        cluster.getGroup(PARENT_GROUP).saveBackup();
        deleteFlow(stream);
        restartParent(endpoint -> endpoint.setId(endpoint.getId().replace(OTHER_SERVER, "spare")));

        restoreParent();
        assertInvalid(receiver, "is not a known endpoint");
        restartParent(endpoint -> {});
        assertInvalid(receiver, "put the flow again");
        putFlow(stream.toBuilder());

        Receivers.listFlows(stream).forEach(this::assertDelivered);
    }

    @Test
    void restoredFlowWhoseSourceHasLeftCanBeDeleted() {
        start(false, endpoint -> {});
        FlowSpec flow = putFlow(
                createFlow("pmu", HOST).setDestination(SERVER).setPort(4713).setBidirectional(true));
        cluster.getGroup(PARENT_GROUP).saveBackup();
        deleteFlow(flow);
        restartParent(endpoint -> endpoint.setId(endpoint.getId().replace(HOST, "spare")));

        restoreParent();
        assertInvalid(flow, "source '" + HOST + "': is not a known endpoint");
        deleteFlow(flow);

        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }

    /** Returns the top group's inventory, whose endpoints have {@code edit}. */
    private ParentInventory start(boolean hasRegions, Consumer<EndpointEntry.Builder> edit) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(source, destination.get(0), 100, 100_000, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, 100_000, List.of());
        Network hosts = builder.build();
        List<Endpoint> endpoints = new ArrayList<>(hosts.endpoints());
        endpoints.add(createLan(RELAYS, source, 0, 0));
        endpoints.add(createLan(BAY, source, 1, 20));
        endpoints.add(createLan(OFFICE, destination.get(1), 2, 0));
        endpoints.add(createLan(RACK, destination.get(1), 3, 0));
        endpoints.add(createLan(TAGGED, destination.get(1), 4, 10));
        fabric = new Fabric(scheduler, new Network(hosts.domains(), hosts.switches(), hosts.links(), endpoints));
        Map<String, String> regionIds = hasRegions ? Map.of("a", "west", "e", "east") : Map.of();
        cluster = new Cluster(scheduler, fabric, regionIds, liar, ParentMode.MODEL);
        hideEarlierEndpoints();
        restartParent(edit);
        ParentInventory.Builder inventory = cluster.getParentInventories().get(PARENT_GROUP).toBuilder();
        inventory.getEndpointsBuilderList().forEach(edit);
        return inventory.build();
    }

    /** The children have the final inventory throughout, and would take no flow at an endpoint that their parent knows differently. */
    private void hideEarlierEndpoints() {
        BoundaryTopology topology =
                new BoundaryTopology(cluster.getParentInventories().get(PARENT_GROUP));
        for (DomainEntry child : topology.getInventory().getDomainsList()) {
            ChildBoundary boundary = BoundaryFilter.createBoundary(topology, child.getNumber());
            liar.getScript(child.getId()).welcomeFilter =
                    welcome -> welcome.toBuilder().setBoundary(boundary).build();
        }
    }

    private static Endpoint createLan(String id, Switch element, int index, int vlanId) {
        return RandomStations.createLan(id, new Endpoint(id, element.id(), 0, 20, 0, Lan.NONE), index, vlanId);
    }

    private static void separatePort(EndpointEntry.Builder endpoint) {
        endpoint.clearPortGroup().clearVlanGroup();
    }

    private void restartParent(Consumer<EndpointEntry.Builder> edit) {
        cluster.changeParentInventory(
                PARENT_GROUP, inventory -> inventory.getEndpointsBuilderList().forEach(edit));
        cluster.getGroup(PARENT_GROUP).injectFault(Group.Fault.KILL, 0, false);
        scheduler.runFor(8_000 * MS);
    }

    private void restoreParent() {
        cluster.getGroup(PARENT_GROUP).restoreBackup(100 * MS);
        scheduler.runFor(10_000 * MS);
    }

    private static FlowSpec.Builder createFlow(String id, String source) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource(source)
                .setBandwidthKbps(200)
                .setMaxLatencyUs(50_000);
    }

    private static FlowSpec.Builder createStream(String id, String source, String... receivers) {
        FlowSpec.Builder stream = createFlow(id, source)
                .setEthernet(EthernetHeader.newBuilder()
                        .setDestinationMac(0x010c_cd01_0001L)
                        .setEtherType(0x88b8));
        return receivers.length == 1
                ? stream.setDestination(receivers[0])
                : stream.addAllDestinations(List.of(receivers));
    }

    private Outcome submitPut(FlowSpec.Builder flow) {
        List<Outcome> outcomes = new ArrayList<>();
        cluster.getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSubmit(Submit.newBuilder()
                                        .addChanges(FlowChange.newBuilder().setPut(flow))),
                        reply -> outcomes.add(reply.getSubmitReply().getOutcomes(0)));
        scheduler.runFor(3_000 * MS);
        return outcomes.get(0);
    }

    private FlowSpec putFlow(FlowSpec.Builder flow) {
        cluster.getOperator().putFlow(flow.build());
        scheduler.runFor(3_000 * MS);
        return flow.build();
    }

    private void deleteFlow(FlowSpec flow) {
        cluster.getOperator().deleteFlow(flow.getId());
        scheduler.runFor(3_000 * MS);
    }

    private FlowRecord getRecord(FlowSpec flow) {
        return Objects.requireNonNull(cluster.getOperator().findRecord(flow.getId()), "the request is not stored");
    }

    private void assertInvalid(FlowSpec flow, String expectedDetail) {
        FlowRecord record = getRecord(flow);
        assertThat(record.getState()).isEqualTo(FlowState.REFUSED);
        assertThat(record.getRefusal().getReason()).isEqualTo(RefusalReason.INVALID_REQUEST);
        assertThat(record.getRefusal().getDetail()).contains(expectedDetail);
        assertThat(record.getSpec()).isEqualTo(flow);
        assertThat(record.getPathsList()).isEmpty();
        assertThat(record.hasHealth()).isFalse();
    }

    private void assertDelivered(FlowSpec flow) {
        List<String> outcomes = new ArrayList<>();
        fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> outcomes.add(outcome));
        scheduler.runFor(10 * MS);
        assertThat(outcomes).containsExactly(Packet.DELIVERED);
        assertThat(getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }
}
