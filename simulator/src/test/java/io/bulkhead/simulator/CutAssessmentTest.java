package io.bulkhead.simulator;

import static io.bulkhead.simulator.PlanFixture.FLOW_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Contingency;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test assesses a cut, makes it, and compares the results. */
class CutAssessmentTest {
    private enum Result {
        REROUTED,
        DEGRADED,
        STRANDED
    }

    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.of(140, 654, 686, 1218),
                LongStream.rangeClosed(1, Long.getLong("bulkhead.operations.seeds", 60)));
    }

    /** Capacity is ample, so that the order of the searches does not matter. Odd seeds have plans. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void assessmentEqualsRandomCut(long seed) {
        Scheduler scheduler = new Scheduler(seed, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(seed % 2 == 0 ? 0 : 20, 1)));
        Network network = RandomNetwork.generate(scheduler, 2, 100);
        Simulation simulation = Simulation.start(scheduler, network, DomainWrapper.NONE);
        RandomRequests requests = new RandomRequests(simulation);
        for (int count = 0; count < 25; count++) {
            requests.createFlow();
        }
        scheduler.runFor(4 * SECOND_NS);
        simulation.quiescence().waitUntilResolved();
        Fabric fabric = simulation.fabric();
        Link link = scheduler.drawElement(network.links());
        SwitchNode node = fabric.getSwitch(link.a());

        Map<String, Result> expected;
        if (seed % 3 == 0) {
            expected = assessCut(simulation, new Target(Element.Kind.SWITCH, link.a(), node.getDomain()));
            fabric.setSwitchDown(node, true, MILLISECOND_NS);
        } else {
            String domain = network.isBoundary(link) ? null : node.getDomain();
            expected = assessCut(simulation, new Target(Element.Kind.LINK, link.id(), domain));
            fabric.setLinkCut(link.id(), true, MILLISECOND_NS);
        }

        assertResults(simulation, expected);
    }

    /** Without domain b, only the 3,000 kbit/s inside c are within the latency bound. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void assessmentSharesOutInteriorCapacity(int planBudget) {
        PlanFixture fixture = new PlanFixture(1, 3 * FLOW_KBPS, TestNetworks.WIDE_KBPS, planBudget);
        for (int index = 0; index < 5; index++) {
            fixture.addFlow(fixture.createFlow("a").setMaxLatencyUs(2_200).setPriority(planBudget == 0 ? index : 0));
        }
        fixture.waitUntilPlanned();

        Map<String, Result> expected = assessCut(fixture.simulation, new Target(Element.Kind.SRLG, "duct", null));
        fixture.cutLinks("a-b", "f-b");

        assertThat(Collections.frequency(expected.values(), Result.STRANDED)).isEqualTo(2);
        assertResults(fixture.simulation, expected);
        fixture.deleteFlows();
    }

    /** The plan leads through c, the only detour within the latency bound. At 0 ms it has had no time to change. */
    @ParameterizedTest
    @CsvSource({"LINK, c-e, 0", "LINK, c-e, 3000", "DOMAIN, c, 0"})
    void assessmentAvoidsElementThatIsDrainedAfterPlanning(Element.Kind kind, String name, int delayMs) {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a").setMaxLatencyUs(2_200));
        fixture.waitUntilPlanned();
        String id = kind == Element.Kind.LINK ? fixture.getLinkId(name) : name;
        new OperationsClient(fixture.simulation).setDrain(new Target(kind, id, null), true);
        fixture.simulation.scheduler().runFor(delayMs * MILLISECOND_NS);

        Map<String, Result> expected = assessCut(fixture.simulation, new Target(Element.Kind.SRLG, "duct", null));
        fixture.cutLinks("a-b", "f-b");

        assertThat(expected).isEqualTo(Map.of(flow.getId(), Result.STRANDED));
        assertResults(fixture.simulation, expected);
    }

    @Test
    void planAvoidsLinkThatIsDrainedAfterPlanning() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a"));
        fixture.waitUntilPlanned();
        new OperationsClient(fixture.simulation)
                .setDrain(new Target(Element.Kind.LINK, fixture.getLinkId("c-e"), null), true);
        fixture.waitUntilPlanned();

        fixture.cutLinks("a-b", "f-b");
        fixture.waitUntilResolved();

        assertThat(fixture.findTransitDomain(flow)).isEqualTo("d");
        assertThat(fixture.getLegRequestCount()).isZero();
    }

    @Test
    void assessmentReservesBothDirectionsAndChangesNoSwitch() {
        PlanFixture fixture = new PlanFixture(1, FLOW_KBPS, TestNetworks.WIDE_KBPS, 0);
        FlowSpec bidirectional = fixture.addFlow(fixture.createFlow("a")
                .setMaxLatencyUs(2_200)
                .setBidirectional(true)
                .setPriority(7));
        FlowSpec opposite = fixture.addFlow(fixture.createFlow("a")
                .setMaxLatencyUs(2_200)
                .setSource(bidirectional.getDestination())
                .setDestination(bidirectional.getSource()));
        FlowSpec pinned = fixture.addFlow(fixture.createFlow("a").setPinned(true));
        fixture.waitUntilPlanned();
        long tableChangeCount = fixture.simulation.checker().getTableChangeCount();

        Map<String, Result> expected =
                assessCut(fixture.simulation, new Target(Element.Kind.LINK, fixture.getLinkId("b"), "b"));
        fixture.waitUntilResolved();

        assertThat(fixture.simulation.checker().getTableChangeCount()).isEqualTo(tableChangeCount);
        assertThat(expected).containsEntry(pinned.getId(), Result.STRANDED);
        assertThat(List.of(bidirectional, opposite))
                .map(flow -> expected.get(flow.getId()))
                .containsExactlyInAnyOrder(Result.REROUTED, Result.STRANDED);
        fixture.cutLinks("b");
        assertResults(fixture.simulation, expected);
    }

    @Test
    void reportListsEachRiskWithItsPlan() {
        PlanFixture fixture = new PlanFixture(1, TestNetworks.WIDE_KBPS, TestNetworks.WIDE_KBPS, 1);
        fixture.addFlow(fixture.createFlow("a"));
        fixture.addFlow(fixture.createFlow("f"));
        fixture.waitUntilPlanned();

        List<Contingency> contingencies = new OperationsClient(fixture.simulation)
                .sendQuery(OperationQuery.newBuilder().setListContingencies(true))
                .getContingencies()
                .getContingenciesList();

        assertThat(contingencies)
                .extracting(Contingency::getPathCount, Contingency::getPlanState, Contingency::getPlannedFlowCount)
                .containsExactly(
                        tuple(2, Contingency.PlanState.READY, 2),
                        tuple(2, Contingency.PlanState.NONE, 0),
                        tuple(2, Contingency.PlanState.NONE, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 6})
    void assessmentOutlastsACrash(int delayMs) {
        PlanFixture fixture = new PlanFixture(1, TestNetworks.WIDE_KBPS, TestNetworks.WIDE_KBPS, 0);
        FlowSpec flow = fixture.addFlow(fixture.createFlow("a"));
        fixture.waitUntilResolved();
        fixture.simulation.scheduler().schedule(delayMs * MILLISECOND_NS, () -> fixture.killLeader("c"));

        assertThat(assessCut(fixture.simulation, new Target(Element.Kind.DOMAIN, "b", null)))
                .isEqualTo(Map.of(flow.getId(), Result.REROUTED));
        fixture.deleteFlows();
    }

    private static Map<String, Result> assessCut(Simulation simulation, Target target) {
        CutAssessment assessment = new OperationsClient(simulation).assessCut(target);
        Map<String, Result> results = new TreeMap<>();
        assessment.getReroutedFlowsList().forEach(id -> results.put(id, Result.REROUTED));
        assessment.getDegradedFlowsList().forEach(id -> results.put(id, Result.DEGRADED));
        assessment.getStrandedFlowsList().forEach(id -> results.put(id, Result.STRANDED));
        return results;
    }

    private static void assertResults(Simulation simulation, Map<String, Result> expected) {
        simulation.scheduler().runFor(10 * SECOND_NS);
        expected.forEach((id, result) -> {
            FlowRecord record = Objects.requireNonNull(simulation.getOperator().findRecord(id));
            assertThat(classifyRecord(record))
                    .as(record.toString().replaceAll("\\s+", " "))
                    .isEqualTo(result);
        });
    }

    /** A flow whose ingress switch is down keeps its paths, since nothing can confirm their removal. */
    private static Result classifyRecord(FlowRecord record) {
        if (record.getPathsCount() == 0 || record.hasHealth()) {
            return Result.STRANDED;
        }
        return record.getState() == FlowState.INSTALLED ? Result.REROUTED : Result.DEGRADED;
    }
}
