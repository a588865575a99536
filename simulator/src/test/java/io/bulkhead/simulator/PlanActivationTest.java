package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.PlanFixture.FLOW_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.RewritingHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PlanReport;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.PlanFixture.Step;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts that have a contingency plan. Packets flow, and the checker tests every invariant. */
class PlanActivationTest {
    private static final long SEED = Long.getLong("bulkhead.simulator.planSeed", 1);

    /** Before the step has any effect, while its record is being logged, and after that. */
    private static final List<Long> DELAYS_NS = List.of(0L, 400_000L, 2 * MILLISECOND_NS, 6 * MILLISECOND_NS);

    @ParameterizedTest
    @ValueSource(strings = {"a-b f-b", "b-e", "b"})
    void plannedCutNeedsNoLegRequest(String links) {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();

        fixture.cutLinks(links.split(" ", -1));

        assertReroutedByPlan(fixture);
        fixture.deleteFlows();
    }

    @Test
    void activationDoesNotWaitForDomainWhoseSessionHasEnded() {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();
        AtomicBoolean isClosed = new AtomicBoolean();
        fixture.scheduleAction(Step.ACTIVATE, 0, fixture.simulation.cluster().getGroup("c")::closeConnections);
        fixture.scheduleAction(Step.CLOSE, 0, () -> isClosed.set(true));

        fixture.cutLinks("b");
        fixture.simulation.scheduler().runFor(150 * MILLISECOND_NS);

        assertThat(isClosed).isTrue();
        assertAllInstalled(fixture);
    }

    @Test
    void activatedStandbyStaysWhileItsSourceCannotSendProbes() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a").addDiversity(Diversity.LINK));
        fixture.waitUntilPlanned();
        fixture.scheduleAction(Step.ACTIVATE, 0, () -> fixture.dropsProbes = true);

        fixture.cutLinks("c");
        fixture.simulation.scheduler().runFor(4 * SECOND_NS);

        assertThat(fixture.getRecord(flow).getPathsList()).hasSize(2);
        assertThat(fixture.getPingCount()).isPositive();
    }

    @Test
    void activatedStandbyStaysWhileItsExitSwitchIsDisconnected() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a").addDiversity(Diversity.LINK));
        fixture.waitUntilPlanned();
        fixture.scheduleAction(Step.ACTIVATE, 0, () -> fixture.dropsProbes = true);
        fixture.cutLinks("c");
        fixture.simulation.scheduler().runFor(100 * MILLISECOND_NS);
        assertThat(fixture.getRecord(flow).getPathsList()).hasSize(2);

        var exitHost =
                fixture.simulation.fabric().getEndpointSwitch(flow.getSource()).getHost();
        exitHost.closeConnections();
        fixture.simulation.scheduler().runFor(2 * MILLISECOND_NS);
        exitHost.setIsolated(true);
        fixture.dropsProbes = false;
        fixture.simulation.scheduler().runFor(8 * SECOND_NS);

        assertThat(fixture.getRecord(flow).getPathsList()).hasSize(2);
        assertThat(fixture.getPingCount()).isPositive();
    }

    @Test
    void partialCutMovesOnlyTheBrokenFlows() {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();

        fixture.cutLinks("a-b");
        fixture.waitUntilResolved();

        assertThat(fixture.flows).map(fixture::findTransitDomain).containsExactly("c", "c", "c", "b", "b", "b");
        assertThat(fixture.getParentMetric("plan_commits_total")).isEqualTo(4);
        assertThat(fixture.getLegRequestCount()).isZero();
        fixture.deleteFlows();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "c-e", "a-c", "b-e", "d"})
    void doubleCutLeavesEveryFlowAPath(String secondLink) {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();

        fixture.cutLinks("a-b", "f-b", secondLink);
        fixture.waitUntilResolved();

        assertThat(fixture.flows).allMatch(flow -> fixture.getRecord(flow).getPathsCount() > 0);
        fixture.deleteFlows();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "f", "c", "d", "e", Network.PARENT_GROUP})
    void leaderCrashesAfterTwoConsecutiveActivations(String groupId) {
        PlanFixture fixture = new PlanFixture(SEED);
        fixture.installPlannedFlows();
        fixture.scheduleAction(Step.ACTIVATE, 0, () -> fixture.cutLinks("b-e"));
        fixture.scheduleAction(
                Step.CLOSE, 0, () -> fixture.scheduleAction(Step.GO, 0, () -> fixture.killLeader(groupId)));

        fixture.cutLinks("a-c");
        fixture.waitUntilResolved();

        assertThat(fixture.flows).allMatch(flow -> fixture.getRecord(flow).getPathsCount() > 0);
        fixture.deleteFlows();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3, 18", "6, 36"})
    void budgetLimitsTheEntries(int planBudget, int entryCount) {
        PlanFixture fixture = new PlanFixture(1, 6 * FLOW_KBPS, 6 * FLOW_KBPS, planBudget);
        fixture.installPlannedFlows();
        assertThat(fixture.getParentMetric("plan_entries")).isBetween(entryCount * 3L / 4, (long) entryCount);

        fixture.cutLinks("b");

        assertAllInstalled(fixture);
    }

    @Test
    void plansShrinkWhenTheFlowsFillTheHeap() {
        PlanFixture fixture = new PlanFixture(1, 6 * FLOW_KBPS, 6 * FLOW_KBPS, 3);
        fixture.installPlannedFlows();
        int flowCount = fixture.flows.size();
        assertThat(fixture.getParentMetric("plan_entries")).isGreaterThan(flowCount);

        fixture.simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSubmit(Submit.newBuilder().setMaxFlowCount(flowCount)),
                        reply -> {});
        fixture.simulation.scheduler().runFor(SECOND_NS);

        assertThat(fixture.getParentMetric("plan_entries")).isLessThanOrEqualTo(flowCount / 2);
    }

    @Test
    void localFlowStaysRefusedAfterItsPlannedRefusal() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        Switch neighbour = builder.addDomain("b", 1).get(0);
        String linkId = builder.addLink(switches.get(0), switches.get(1), 100, 4 * FLOW_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 200, 4 * FLOW_KBPS, List.of());
        builder.addLink(switches.get(1), neighbour, 200, 4 * FLOW_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(20, 1)));
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        FlowSpec flow = TestNetworks.createFlow(1, FLOW_KBPS).toBuilder()
                .setDestination(getEndpointId("a", 1))
                .addDiversity(Diversity.LINK)
                .build();
        TestNetworks.installFlow(simulation, flow);
        TestNetworks.installFlow(
                simulation,
                TestNetworks.createFlow(2, FLOW_KBPS).toBuilder()
                        .setDestination(getEndpointId("b", 0))
                        .build());
        scheduler.runFor(5 * SECOND_NS);

        simulation.fabric().setLinkCut(linkId, true, MILLISECOND_NS);
        List<FlowState> states = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            scheduler.runFor(MILLISECOND_NS / 10);
            states.add(simulation.getOperator().findState(flow.getId()));
        }

        assertThat(states.indexOf(FlowState.REFUSED)).isGreaterThan(states.lastIndexOf(FlowState.INSTALLED));
    }

    @Test
    void detourOfALocalFlowSharesNoSrlgWithItsSurvivor() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        Switch detour = builder.addDomain("b", 1).get(0);
        String linkId = builder.addLink(switches.get(0), switches.get(1), 100, 2 * FLOW_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 200, 2 * FLOW_KBPS, List.of("duct"));
        builder.addLink(switches.get(0), detour, 200, 2 * FLOW_KBPS, List.of());
        builder.addLink(detour, switches.get(1), 200, 2 * FLOW_KBPS, List.of("duct"));
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(20, 1)));
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        FlowSpec flow = TestNetworks.createFlow(1, FLOW_KBPS).toBuilder()
                .setDestination(getEndpointId("a", 1))
                .addDiversity(Diversity.SRLG)
                .build();
        TestNetworks.installFlow(simulation, flow);
        scheduler.runFor(5 * SECOND_NS);

        simulation.fabric().setLinkCut(linkId, true, MILLISECOND_NS);
        scheduler.runFor(SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.REFUSED);
    }

    /** Domain b reports the route that fills a-b just before the risk whose plan needs that link. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void routeThatFailedJustBeforeIsShutBeforeGo(int seed) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> a = builder.addDomain("a", 1);
        List<Switch> b = builder.addDomain("b", 3);
        List<String> cutLinkIds = List.of(
                builder.addLink(b.get(0), b.get(1), 100, 9 * FLOW_KBPS, List.of("duct")),
                builder.addLink(b.get(0), b.get(2), 100, 9 * FLOW_KBPS, List.of("duct")));
        builder.addLink(a.get(0), b.get(0), 100, FLOW_KBPS, List.of());
        builder.addLink(b.get(2), a.get(0), 900, FLOW_KBPS, List.of());
        Scheduler scheduler = new Scheduler(seed, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(20, 1)));
        Simulation simulation = Simulation.start(scheduler, builder.build(), new DomainWrapper() {
            @Override
            public PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
                    String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
                List<ChildMessage> heldReports = new ArrayList<>();
                return new RewritingHandler<>(
                        handler,
                        (message, receiver) -> receiver.accept(message),
                        (message, connection) -> sendPlanReportsLast(message, connection, heldReports));
            }
        });
        FlowSpec entering = TestNetworks.createFlow(1, FLOW_KBPS).toBuilder()
                .setDestination(getEndpointId("b", 1))
                .build();
        FlowSpec local = TestNetworks.createFlow(2, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId("b", 2))
                .setDestination(getEndpointId("b", 0))
                .build();
        TestNetworks.installFlow(simulation, entering);
        TestNetworks.installFlow(simulation, local);
        scheduler.runFor(5 * SECOND_NS);

        cutLinkIds.forEach(id -> simulation.fabric().setLinkCut(id, true, 0));
        scheduler.runFor(SECOND_NS);

        assertThat(simulation.cluster().getGroup(Network.PARENT_GROUP).collectMetrics())
                .containsEntry("bulkhead_plan_commits_total", 1.0);
        assertThat(simulation.getOperator().findState(local.getId())).isEqualTo(FlowState.INSTALLED);
    }

    private static void sendPlanReportsLast(
            ChildMessage message, Connection<ChildMessage> connection, List<ChildMessage> heldReports) {
        if (message.getReport().getPlansList().stream()
                .anyMatch(plan ->
                        plan.getState() == PlanReport.State.DAMAGED || plan.getState() == PlanReport.State.FAILED)) {
            heldReports.add(message);
        } else {
            connection.send(message);
            heldReports.forEach(connection::send);
            heldReports.clear();
        }
    }

    @Test
    void requestAfterAPlannedCutIsNotPartOfItsTimeline() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a"));
        fixture.waitUntilPlanned();
        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        fixture.simulation
                .getOperator()
                .putFlow(flow.toBuilder().setBandwidthKbps(2 * FLOW_KBPS).build());
        fixture.waitUntilResolved();

        assertThat(fixture.getParentMetric("reroute_phase_flows{phase=\"committed\"}"))
                .isOne();
        assertThat(fixture.getParentMetric("reroute_phase_flows{phase=\"started\"}"))
                .isZero();
    }

    @Test
    void secondCutHasANewPlan() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a"));
        fixture.waitUntilPlanned();
        fixture.cutLinks("b-e");
        fixture.waitUntilPlanned();

        fixture.cutLinks("c-e");
        fixture.waitUntilResolved();

        assertThat(fixture.findTransitDomain(flow)).isEqualTo("d");
        assertThat(fixture.getLegRequestCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 10, 20, 50, 100, 200, 2_000})
    void requestsBeforeTheCutOverrideThePlan(int intervalMs) {
        PlanFixture fixture = new PlanFixture(intervalMs, 6 * FLOW_KBPS, 6 * FLOW_KBPS, 20);
        fixture.installPlannedFlows();
        sendRequests(fixture);
        fixture.simulation.scheduler().runFor(intervalMs * MILLISECOND_NS);

        fixture.cutLinks("a-b", "f-b");

        assertAllInstalled(fixture);
        fixture.deleteFlows();
    }

    @Test
    void planFollowsRequests() {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();
        sendRequests(fixture);
        fixture.waitUntilPlanned();

        fixture.cutLinks("a-b", "f-b");

        assertReroutedByPlan(fixture);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parent", "a", "b", "c", "e"})
    void planIsReadyAgainAfterAChangeOfLeader(String groupId) {
        PlanFixture fixture = new PlanFixture(1);
        fixture.installPlannedFlows();
        fixture.killLeader(groupId);
        fixture.waitUntilPlanned();

        fixture.cutLinks("a-b", "f-b");

        assertReroutedByPlan(fixture);
        fixture.deleteFlows();
    }

    static Stream<Arguments> listInstants() {
        return Stream.of(Step.values()).flatMap(step -> DELAYS_NS.stream().map(delayNs -> Arguments.of(step, delayNs)));
    }

    static Stream<Arguments> listCrashes() {
        return Stream.of("parent", "a", "c", "e", "parent a")
                .flatMap(groupIds ->
                        listInstants().map(instant -> Arguments.of(instant.get()[0], instant.get()[1], groupIds)));
    }

    @ParameterizedTest
    @MethodSource("listCrashes")
    void activationSurvivesACrash(Step step, long delayNs, String groupIds) {
        PlanFixture fixture =
                cutDuct(step, delayNs, cut -> List.of(groupIds.split(" ", -1)).forEach(cut::killLeader));

        assertAllInstalled(fixture);
        fixture.deleteFlows();
    }

    @ParameterizedTest
    @MethodSource("listInstants")
    void requestsDuringAnActivationTakeEffect(Step step, long delayNs) {
        PlanFixture fixture = cutDuct(step, delayNs, PlanActivationTest::sendRequests);

        assertAllInstalled(fixture);
        fixture.deleteFlows();
    }

    @ParameterizedTest
    @MethodSource("listInstants")
    void plannedPathMayFailDuringTheActivation(Step step, long delayNs) {
        PlanFixture fixture = cutDuct(step, delayNs, cut -> cut.cutLinks("c"));

        fixture.waitUntilResolved();

        assertThat(fixture.flows).map(fixture::findTransitDomain).containsOnly("d");
        fixture.deleteFlows();
    }

    /** The planned paths fill domain c. */
    private static PlanFixture cutDuct(Step step, long delayNs, Consumer<PlanFixture> action) {
        PlanFixture fixture = new PlanFixture(SEED + delayNs, 6 * FLOW_KBPS, 6 * FLOW_KBPS, 20);
        fixture.installPlannedFlows();
        fixture.scheduleAction(step, delayNs, () -> action.accept(fixture));
        fixture.cutLinks("a-b", "f-b");
        return fixture;
    }

    /** Changes one flow's bandwidth and another's destination, adds a flow that needs domain c or d, and deletes one. */
    private static void sendRequests(PlanFixture fixture) {
        Operator operator = fixture.simulation.getOperator();
        List<FlowSpec> flows = fixture.flows;
        flows.set(0, flows.get(0).toBuilder().setBandwidthKbps(2 * FLOW_KBPS).build());
        flows.set(
                3,
                flows.get(3).toBuilder().setDestination(getEndpointId("e", 1)).build());
        operator.putFlow(flows.get(0));
        operator.putFlow(flows.get(3));
        fixture.addFlow(fixture.createFlow("a").addExcludeDomains("b"));
        operator.deleteFlow(flows.remove(1).getId());
    }

    private static void assertAllInstalled(PlanFixture fixture) {
        fixture.waitUntilResolved();
        assertThat(fixture.flows)
                .map(flow -> fixture.getRecord(flow).getState())
                .containsOnly(FlowState.INSTALLED);
    }

    private static void assertReroutedByPlan(PlanFixture fixture) {
        assertAllInstalled(fixture);
        assertThat(fixture.flows).map(fixture::findTransitDomain).containsOnly("c");
        assertThat(fixture.getParentMetric("plan_activations_total")).isEqualTo(1);
        assertThat(fixture.getLegRequestCount()).isZero();
    }
}
