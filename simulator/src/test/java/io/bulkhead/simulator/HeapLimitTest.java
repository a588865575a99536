package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Lan;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetIngressUsage;
import io.bulkhead.protocol.MemberStatuses;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain a reports a heap that holds only a few flows. */
class HeapLimitTest {
    private static final long HEAP_BYTES = 24 << 10;
    private static final int MAX_FLOW_COUNT = FlowLimits.DOMAIN.computeMaxFlowCount(HEAP_BYTES);
    private static final List<String> RECEIVERS =
            IntStream.range(10, 26).mapToObj(index -> "r".repeat(62) + index).toList();
    private static final Map<String, String> REGION_IDS = Map.of("a", "west", "b", "west", "c", "east", "e", "east");

    @Test
    void flowBeyondTheHeapOfItsDomainIsRejected() {
        assertThat(checkFlows(createFixture(Map.of()), "a", MAX_FLOW_COUNT + 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
    }

    @Test
    void flowBeyondTheHeapOfADomainInARegionIsRejected() {
        ContainmentFixture fixture = createFixture(REGION_IDS);

        assertThat(checkFlows(fixture, "a", MAX_FLOW_COUNT + 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
        assertThat(checkFlows(fixture, "a", MAX_FLOW_COUNT)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    @Test
    void domainInARegionCountsItsStoredFlowsUntilTheirDelete() {
        ContainmentFixture fixture = createFixture(REGION_IDS);
        for (int index = 0; index < MAX_FLOW_COUNT; index++) {
            fixture.putFlow(createFlow(100 + index, "a", "e"), 500);
        }
        fixture.simulation.cluster().getGroup("parent").injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(5_000);
        assertThat(checkFlows(fixture, "a", 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
        assertThat(checkFlows(fixture, "b", MAX_FLOW_COUNT + 1)).isEqualTo(Outcome.Code.ACCEPTED);

        fixture.simulation.getOperator().deleteFlow(createFlow(100, "a", "e").getId());
        fixture.runForMs(1_000);

        assertThat(checkFlows(fixture, "a", 1)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"false, a, parent", "true, a, west", "true, west, parent"})
    void newLeaderKeepsTheLimitOfAnAbsentChild(boolean hasRegions, String absentGroup, String restartedGroup) {
        ContainmentFixture fixture = createFixture(hasRegions ? REGION_IDS : Map.of());
        fixture.simulation.cluster().getGroup(absentGroup).injectFault(Group.Fault.KILL, SECONDS.toNanos(60), true);
        fixture.simulation.cluster().getGroup(restartedGroup).injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(10_000);

        assertThat(checkFlows(fixture, "a", MAX_FLOW_COUNT + 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
        assertThat(checkFlows(fixture, "a", MAX_FLOW_COUNT)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"false, a", "true, west"})
    void raisedHeapReplacesTheStoredLimit(boolean hasRegions, String absentGroup) {
        ContainmentFixture fixture = createFixture(hasRegions ? REGION_IDS : Map.of());
        reportHeap(fixture, "a", 2 * HEAP_BYTES);
        fixture.simulation.cluster().getGroup(absentGroup).injectFault(Group.Fault.KILL, SECONDS.toNanos(60), true);
        fixture.simulation.cluster().getGroup("parent").injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(10_000);

        assertThat(checkFlows(fixture, "a", 2 * MAX_FLOW_COUNT + 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
        assertThat(checkFlows(fixture, "a", 2 * MAX_FLOW_COUNT)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    /** A region needs about 2 KiB for each route, and each destination has its own. */
    @Test
    void routesBeyondTheHeapOfARegionAreNotInstalled() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), REGION_IDS);
        reportHeap(fixture, "east", 2 << 10);
        fixture.putFlow(createFlow(100, "a", "c"), 1_000);
        FlowSpec second = createFlow(101, "a", "e");

        if (checkFlows(fixture, "a", 1) == Outcome.Code.ACCEPTED) {
            fixture.putFlow(second, 1_000);
        }

        assertThat(fixture.simulation.getOperator().findState(second.getId())).isNotEqualTo(FlowState.INSTALLED);
    }

    @Test
    void fullRegionAdmitsFlowsThatShareARouteOrReplaceOne() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), REGION_IDS);
        reportHeap(fixture, "east", 8 << 10);
        List<FlowSpec> flows = List.of(createFlow(1, "a", "c"), createFlow(2, "a", "c"), createFlow(3, "a", "e"));
        flows.forEach(flow -> fixture.putFlow(flow, 2_000));
        assertThat(listFlows(fixture, flows, FlowState.INSTALLED)).isEqualTo(flows.subList(0, 2));
        assertRefusedForHeap(fixture, flows.get(2));

        flows.subList(0, 2).forEach(flow -> fixture.simulation.getOperator().deleteFlow(flow.getId()));
        fixture.runForMs(8_000);

        assertThat(fixture.deliversPacket(flows.get(2))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void flowAvoidsAFullTransitRegion(String fullId) {
        ContainmentFixture fixture = new ContainmentFixture(
                createDiamond(500, 1), Map.of("a", "west", "b", "north", "c", "south", "e", "east"));
        reportHeap(fixture, fullId, 2 << 10);
        FlowSpec flow = createFlow(1, "a", "e");

        fixture.putFlow(flow, 1_000);

        assertThat(fixture.deliversPacket(flow)).isTrue();
        assertThat(fixture.simulation.cluster().getGroup(fullId).collectMetrics())
                .containsEntry("bulkhead_region_inherited_routes", 0.0);
    }

    @ParameterizedTest
    @CsvSource({"false, e", "true, e", "false, a", "true, a"})
    void sourceGetsNoMoreFlowsThanTheHeapThatItReportsLater(boolean hasRegions, String destination) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), hasRegions ? REGION_IDS : Map.of());
        fixture.simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, SECONDS.toNanos(15), true);
        reportHeap(fixture, "a", HEAP_BYTES);
        List<FlowSpec> flows = IntStream.rangeClosed(1, MAX_FLOW_COUNT + 2)
                .mapToObj(port -> createFlow(port, "a", destination))
                .toList();
        flows.forEach(fixture.simulation.getOperator()::putFlow);
        fixture.runForMs(25_000);

        List<FlowSpec> installed = listFlows(fixture, flows, FlowState.INSTALLED);
        assertThat(installed).hasSize(MAX_FLOW_COUNT);
        assertThat(listFlows(fixture, flows, FlowState.REFUSED))
                .hasSize(2)
                .allSatisfy(flow -> assertRefusedForHeap(fixture, flow));
        fixture.simulation.getOperator().deleteFlow(installed.get(0).getId());
        fixture.runForMs(10_000);
        assertThat(listFlows(fixture, flows, FlowState.INSTALLED)).hasSize(MAX_FLOW_COUNT);
    }

    private static List<FlowSpec> listFlows(ContainmentFixture fixture, List<FlowSpec> flows, FlowState state) {
        return flows.stream()
                .filter(flow -> fixture.simulation.getOperator().findState(flow.getId()) == state)
                .toList();
    }

    private static void assertRefusedForHeap(ContainmentFixture fixture, FlowSpec flow) {
        assertThat(fixture.simulation
                        .getOperator()
                        .findRecord(flow.getId())
                        .getRefusal()
                        .getDetail())
                .contains("the heap of");
    }

    @Test
    void regionCannotLimitTheFlowsOfAnother() {
        ContainmentFixture fixture = createFixture(REGION_IDS);
        fixture.simulation.getOperator().putFlow(createFlow(100, "b", "e"));
        MemberStatuses.Builder members = MemberStatuses.newBuilder();
        for (String id : List.of("b", "e")) {
            members.addMembersBuilder()
                    .setId(id)
                    .addAllEndpoints(IntStream.range(-1, 100).boxed().toList());
        }
        fixture.liar.getScript("east").reportFilter =
                report -> report.toBuilder().setMembers(members).build();
        fixture.runForMs(3_000);

        assertThat(checkFlows(fixture, "c", 1)).isEqualTo(Outcome.Code.FLOW_LIMIT);
        assertThat(checkFlows(fixture, "b", 1)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    /** Each receiver has all the long names, and so counts as 4. */
    @ParameterizedTest
    @CsvSource({"127, FLOW_LIMIT", "128, ACCEPTED"})
    void namesOfEarlierChangesInABatchCountAgainstTheLimit(int maxFlowCount, Outcome.Code expected) {
        ContainmentFixture fixture = new ContainmentFixture(createWideDiamond());
        Submit.Builder submit = Submit.newBuilder().setDryRun(true).setMaxFlowCount(maxFlowCount);
        for (int port = 1; port <= 2; port++) {
            submit.addChanges(FlowChange.newBuilder().setPut(createStream(port)));
        }

        assertThat(submitChanges(fixture, submit)).isEqualTo(expected);
    }

    /** A flow between the two LANs has 64 classifiers, and counts as 8 in its domain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void classifiersCountAgainstTheLimitOfTheirDomain(boolean hasRegions) {
        ContainmentFixture fixture = new ContainmentFixture(createWideDiamond(), hasRegions ? REGION_IDS : Map.of());
        reportHeap(fixture, "a", 10 * HEAP_BYTES);
        int plainCount = 10 * MAX_FLOW_COUNT;
        FlowSpec wide = createFlow(100, "a", "e").toBuilder()
                .setSource("lan-a")
                .setDestination("lan-e")
                .build();
        fixture.putFlow(wide, 1_000);
        fixture.simulation.cluster().getGroup("parent").injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(5_000);
        assertThat(checkFlows(fixture, "a", plainCount - 8)).isEqualTo(Outcome.Code.ACCEPTED);
        assertThat(checkFlows(fixture, "a", plainCount - 7)).isEqualTo(Outcome.Code.FLOW_LIMIT);

        fixture.simulation.getOperator().deleteFlow(wide.getId());
        fixture.runForMs(2_000);
        assertThat(checkFlows(fixture, "a", plainCount)).isEqualTo(Outcome.Code.ACCEPTED);
    }

    @Test
    void replacementsThatAnAbsentSourceNeverGotDoNotCount() {
        ChainFixture fixture = new ChainFixture("200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, SECONDS.toNanos(20), true);
        fixture.runForMs(2_000);
        for (int port = 2; port <= 50; port++) {
            fixture.putFlow(flow.toBuilder().setPort(port), 20);
        }
        assertThat(readFlowCount(fixture)).isEqualTo(2);

        fixture.runForMs(25_000);
        assertThat(readFlowCount(fixture)).isEqualTo(1);
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.isForwarding(flow.toBuilder().setPort(50).build())).isTrue();
    }

    @Test
    void usageCountsAReplacedFlowWhoseRemovalIsUnconfirmed() {
        ChainFixture fixture = new ChainFixture("200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        fixture.fabric.getDomainSwitches("a").forEach(node -> node.getHost().setIsolated(true));
        fixture.putFlow(fixture.createFlow("b", "c").setId(flow.getId()), 5_000);

        assertThat(readFlowCount(fixture)).isEqualTo(2);
    }

    private static int readFlowCount(ChainFixture fixture) {
        List<Integer> flowCounts = new ArrayList<>();
        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setGetIngressUsage(GetIngressUsage.getDefaultInstance()),
                        reply -> flowCounts.add(reply.getIngressUsage().getFlowCount()));
        fixture.runForMs(1_000);
        return Iterables.getOnlyElement(flowCounts);
    }

    @Test
    void deletedFlowsStayWithinTheFlowLimit() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        submitChanges(
                fixture,
                Submit.newBuilder()
                        .setDryRun(true)
                        .setMaxFlowCount(2)
                        .addChanges(FlowChange.newBuilder().setPut(createFlow(1, "a", "e"))));

        for (int port = 1; port <= 5; port++) {
            fixture.installFlow(createFlow(port, "a", "e"));
            fixture.simulation.getOperator().deleteFlow("flow-" + port);
            fixture.runForMs(1_000);
        }

        assertThat(FlowRecords.readRecords(
                        fixture.simulation.cluster().getGroup("parent").copyStore()))
                .extracting(record -> record.getSpec().getId())
                .containsExactlyInAnyOrder("flow-4", "flow-5");
    }

    @Test
    void deletedWideFlowsStayWithinTheFlowLimit() {
        ContainmentFixture fixture = new ContainmentFixture(createWideDiamond());
        Submit.Builder submit = Submit.newBuilder().setDryRun(true).setMaxFlowCount(4 * RECEIVERS.size());
        submitChanges(fixture, submit.addChanges(FlowChange.newBuilder().setPut(createStream(1))));
        for (int port = 1; port <= 3; port++) {
            fixture.putFlow(createStream(port).build(), 1_000);
            fixture.simulation.getOperator().deleteFlow("flow-" + port);
            fixture.runForMs(1_000);
        }

        assertThat(FlowRecords.readRecords(
                        fixture.simulation.cluster().getGroup("parent").copyStore()))
                .hasSize(RECEIVERS.size());
    }

    private static FlowSpec.Builder createStream(int port) {
        return createFlow(port, "a", "e").toBuilder()
                .clearDestination()
                .setGroupIp(0xef01_0101)
                .addAllDestinations(RECEIVERS);
    }

    /** Adds {@link #RECEIVERS} to domain e, and a LAN of 8 prefixes to a and to e. */
    private static Network createWideDiamond() {
        Network diamond = createDiamond(500, 1);
        List<Endpoint> endpoints = new ArrayList<>(diamond.endpoints());
        for (String domain : List.of("a", "e")) {
            String switchId =
                    diamond.getEndpoint(NetworkBuilder.getEndpointId(domain, 0)).switchId();
            int address = 0xc000_0000 | endpoints.size() << 16;
            List<Prefix> prefixes = IntStream.range(0, 8)
                    .mapToObj(index -> Prefixes.create(address | index << 9, 24))
                    .toList();
            endpoints.add(new Endpoint(
                    "lan-" + domain,
                    switchId,
                    0,
                    Network.UNASSIGNED,
                    Network.UNASSIGNED,
                    new Lan(prefixes, address + 1, List.of(), 0x0600_0000_0001L, 0)));
            for (String id : domain.equals("e") ? RECEIVERS : List.<String>of()) {
                endpoints.add(new Endpoint(
                        id,
                        switchId,
                        0xac10_0000 + endpoints.size(),
                        Network.UNASSIGNED,
                        Network.UNASSIGNED,
                        Lan.NONE));
            }
        }
        return new Network(diamond.domains(), diamond.switches(), diamond.links(), endpoints);
    }

    private static ContainmentFixture createFixture(Map<String, String> regionIds) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), regionIds);
        reportHeap(fixture, "a", HEAP_BYTES);
        return fixture;
    }

    private static void reportHeap(ContainmentFixture fixture, String groupId, long heapBytes) {
        fixture.liar.getScript(groupId).helloFilter = message -> message.toBuilder()
                .setHello(message.getHello().toBuilder().setMaxHeapBytes(heapBytes))
                .build();
        fixture.simulation.cluster().getGroup(groupId).closeConnections();
        fixture.runForMs(3_000);
    }

    /** Returns the outcome of the last flow in a dry run. */
    private static Outcome.Code checkFlows(ContainmentFixture fixture, String sourceDomain, int flowCount) {
        Submit.Builder submit = Submit.newBuilder().setDryRun(true);
        for (int port = 1; port <= flowCount; port++) {
            submit.addChanges(FlowChange.newBuilder().setPut(createFlow(port, sourceDomain, "e")));
        }
        return submitChanges(fixture, submit);
    }

    /** Returns the outcome of the last change. */
    private static Outcome.Code submitChanges(ContainmentFixture fixture, Submit.Builder submit) {
        List<Outcome> outcomes = new ArrayList<>();
        fixture.simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder().setSubmit(submit),
                        reply -> outcomes.addAll(reply.getSubmitReply().getOutcomesList()));
        fixture.runForMs(1_000);
        return outcomes.get(submit.getChangesCount() - 1).getCode();
    }
}
