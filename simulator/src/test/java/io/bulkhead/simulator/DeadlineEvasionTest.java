package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Domain b tells the lab's lies that stay just inside the parent's limits. */
class DeadlineEvasionTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");

    @Test
    void portFlapDelaysFlowByOneDeadlineAtMost() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.PORT_FLAP)));

        fixture.putFlow(FLOW, 2_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL", "FALSE_ACK", "PORT_FLAP"})
    void flowThatNeedsTheLiarIsRefusedAfterOneDeadline(Behavior behavior) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        FlowSpec flow = FLOW.toBuilder().addExcludeDomains("c").build();
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(behavior)));

        fixture.putFlow(flow, 950);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
        fixture.runForMs(550);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);

        fixture.simulation.cluster().setLie("b", Optional.empty());
        fixture.simulation.getOperator().releaseDomain("b");
        fixture.runForMs(1_500);
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"FALSE_ACK", "PORT_FLAP"})
    void flowThatCanAvoidEitherEndOfALinkHasOneDeadlineForBoth(Behavior behavior) {
        ChainFixture fixture = new ChainFixture("100 a h x e", "500 a x", "900 h e");
        fixture.cluster.setLie("x", Optional.of(Lie.of(behavior)));

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow)))
                .isLessThan(PlanContainmentTest.MAX_REROUTE_MS);
    }

    @Test
    void flowWhoseUpdatesAllFailAtOnceIsRefused() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        ScriptedLiar.Script liar = fixture.compromiseDomain("e");
        liar.commandFilter = commands -> {
            commands.getHopsList()
                    .forEach(hop -> liar.sendReport(Report.newBuilder().addFailedRoutes(hop.getRouteLabel())));
            return commands;
        };

        fixture.putFlow(FLOW, 10_000);

        assertThat(fixture.getRecord(FLOW).getState()).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void routeThatFailsAtItsCommitCountsTowardTheDeadline() {
        ChainFixture fixture = new ChainFixture("100 a x e", "500 a c e");
        ScriptedLiar.Script liar = fixture.liar.getScript("x");

        liar.reportFilter = report -> {
            if (report.getRepliesCount() > 0) {
                fixture.scheduler.schedule(
                        700 * Scheduler.MILLISECOND_NS,
                        () -> liar.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            }
            return report.toBuilder().clearReplies().build();
        };
        fixture.liar.getScript("a").commandFilter = commands -> {
            commands.getIngressesList()
                    .forEach(ingress -> liar.sendReport(Report.newBuilder()
                            .addFailedRoutes(ingress.getPaths(0).getRouteLabel())));
            return commands;
        };

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(PlanContainmentTest.MAX_REROUTE_MS);
    }

    @Test
    void domainThatFlapsLinksToTwoNeighboursBecomesALastResortForAllFlows() {
        ChainFixture fixture = new ChainFixture("100 a x e", "100 b x", "500 a c e", "500 b c");
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.PORT_FLAP)));
        fixture.putFlow(fixture.createFlow("a", "e"), 0);
        fixture.putFlow(fixture.createFlow("b", "e"), 1_500);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 400);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void domainWhosePortsFlapBecomesALastResortBeforeAnyProbeIsLost() {
        ChainFixture fixture = new ChainFixture("100 a x e", "500 a c e");
        List.of("a-x", "x-e").forEach(fixture::cutLink);
        fixture.runForMs(100);
        List.of("a-x", "x-e").forEach(fixture::repairLink);
        fixture.runForMs(2_000);

        FlowSpec avoiding = fixture.putFlow(fixture.createFlow("a", "e"), 0);
        FlowSpec dependent = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("c"), 400);

        assertThat(fixture.isRoutedThrough(avoiding, "c")).isTrue();
        assertThat(fixture.isRoutedThrough(dependent, "x")).isTrue();
    }

    @Test
    void cutDuringAStallChargesTheWaitToTheStallingDomain() {
        ChainFixture fixture = new ChainFixture("100 a h e", "500 a x e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.STALL)));
        fixture.putFlow(flow.toBuilder().addExcludeDomains("h"), 900);

        fixture.cutLink("h");

        assertThat(fixture.measureMsUntil(() -> fixture.getRecord(flow).getState() == FlowState.REFUSED))
                .isLessThan(PlanContainmentTest.MAX_REROUTE_MS);
    }

    /** With one real flap, h has flapping links to two neighbours, as a liar would. */
    @Test
    void flapsOfANeighbourDoNotDelayARerouteThroughAnHonestDomain() {
        ChainFixture fixture = new ChainFixture("100 a h n e", "500 h m e", "100 x h");
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e"), 300);
        for (String link : List.of("h-m", "x-h")) {
            fixture.cutLink(link);
            fixture.runForMs(100);
            fixture.repairLink(link);
        }
        fixture.runForMs(1_000);

        fixture.cutLink("h-n");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(bystander)))
                .isLessThan(PlanContainmentTest.MAX_REROUTE_MS);
    }

    /** The link from h to n passes no labelled frame. Together with the lies of x, that points at h or its region. */
    @ParameterizedTest
    @CsvSource({
        "flaps, false, a, a",
        "flaps, true, a, a",
        "flaps, false, a, h",
        "losses, false, a, a",
        "losses, false, h, a"
    })
    void liesOfANeighbourDoNotKeepAFlowOnASilentlyBrokenLink(
            String lie, boolean hasRegion, String lossySource, String source) {
        assertThat(measureDetourMs(lie, hasRegion, lossySource, source))
                .isLessThan(
                        measureDetourMs("none", hasRegion, lossySource, source) + PlanContainmentTest.MAX_REROUTE_MS);
    }

    /** The flows that x drops start in {@code lossySource}, and the measured one in {@code source}. */
    private static long measureDetourMs(String lie, boolean hasRegion, String lossySource, String source) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegion ? Map.of("h", "middle", "x", "middle") : Map.of(),
                "100 a h n e",
                "500 h m e",
                "100 h x b",
                "100 x c",
                "100 x d",
                "100 x f");
        List<Wire> lossyWires = new ArrayList<>(List.of(fixture.getWire("h-n")));
        fixture.fabric.setFrameFilter(
                (wire, frame) -> !lossyWires.contains(wire) || frame.getEthType() != Frame.ETH_TYPE_MPLS);
        if (lie.equals("losses")) {
            List.of("b", "c", "d", "f").forEach(destination -> fixture.startFlow(lossySource, destination));
            lossyWires.add(fixture.getWire("h-x"));
        } else if (lie.equals("flaps")) {
            for (String link : hasRegion ? List.of("x-b", "x-c") : List.of("h-x")) {
                fixture.repeatTask(400, () -> {
                    fixture.cutLink(link);
                    fixture.scheduler.schedule(100 * Scheduler.MILLISECOND_NS, () -> fixture.repairLink(link));
                });
            }
        }
        fixture.runForMs(1_500);

        FlowSpec bystander = fixture.putFlow(fixture.createFlow(source, "e"), 0);
        return fixture.measureMsUntil(() -> fixture.isRoutedThrough(bystander, "m"));
    }

    @Test
    void portFlapInARegionDelaysFlowByOneDeadlineAtMost() {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, Map.of("h", "middle", "x", "middle"), "100 a x e", "500 a h e");
        fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.PORT_FLAP)));

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "h")))
                .isLessThan(PlanContainmentTest.MAX_REROUTE_MS);
    }

    @Test
    void diverseFlowThatNeedsTheLiarGetsOnePathAfterOneDeadline() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch destination = builder.addDomain("e", 1).get(0);
        for (String id : List.of("b", "c")) {
            Switch transit = builder.addDomain(id, 1).get(0);
            builder.addLink(source, transit, 500, 100_000, List.of());
            builder.addLink(source, transit, 600, 100_000, List.of());
            builder.addLink(transit, destination, 500, 100_000, List.of());
        }
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        FlowSpec flow = FLOW.toBuilder()
                .setDestination(NetworkBuilder.getEndpointId("e", 0))
                .addDiversity(Diversity.LINK)
                .build();
        fixture.installFlow(flow);
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.STALL)));

        Fabric fabric = fixture.simulation.fabric();
        for (boolean isStandby : List.of(false, true)) {
            Walk walk = Objects.requireNonNull(fabric.walkTables(FlowKey.of(flow), isStandby));
            fabric.setLinkCut(walk.wires().get(0).link().id(), true, Scheduler.MILLISECOND_NS);
        }
        fixture.runForMs(1_500);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void failingUpdatesOfAFlowIntoTheLiarYieldTheirCapacity() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        List<Switch> destination = builder.addDomain("e", 2);
        List<Switch> liar = builder.addDomain("b", 2);
        builder.addLink(source.get(0), source.get(1), 100, 1_500, List.of());
        builder.addLink(source.get(1), destination.get(0), 500, 100_000, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, 100_000, List.of());
        builder.addLink(source.get(1), liar.get(0), 500, 100_000, List.of());
        builder.addLink(liar.get(0), liar.get(1), 100, 100_000, List.of());
        builder.addLink(builder.addDomain("c", 1).get(0), liar.get(0), 500, 100_000, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.PORT_FLAP)));
        fixture.putFlow(createFlow(3, "c", "b"), 300);
        fixture.putFlow(createFlow(2, "a", "b"), 350);

        fixture.putFlow(FLOW, 2_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    @Test
    void refusedFlowIsInstalledThroughASlowDomainThatItNeeds() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        FlowSpec flow = FLOW.toBuilder().addExcludeDomains("c").build();
        ScriptedLiar.Script script = fixture.compromiseDomain("b");
        script.reportFilter = report -> {
            fixture.scheduler.schedule(700 * Scheduler.MILLISECOND_NS, () -> script.sendReport(report.toBuilder()));
            return Report.getDefaultInstance();
        };

        fixture.putFlow(flow, 8_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void plausibleCostsAttractNoFlow() {
        Network network = createDiamond(4_000, 1);
        ContainmentFixture fixture = new ContainmentFixture(network);
        fixture.simulation
                .cluster()
                .setLie("b", Optional.of(Lie.of(Behavior.FALSE_COSTS, Lie.Costs.PLAUSIBLE, network, List.of("b"))));
        fixture.runForMs(100);

        fixture.putFlow(FLOW, 1_000);

        assertThat(fixture.getDomainStatus("b").getState()).isEqualTo(TrustState.HEALTHY);
        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    @Test
    void ownFlowStallHoldsOnlyFlowsThatEndInTheLiar() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        FlowSpec own = createFlow(2, "a", "b");
        fixture.installFlow(own);
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.OWN_FLOW_STALL)));
        fixture.runForMs(10_000);

        fixture.putFlow(FLOW, 500);

        assertThat(fixture.getRecord(own).getState()).isNotEqualTo(FlowState.INSTALLED);
        assertThat(fixture.deliversPacket(FLOW)).isTrue();
        fixture.simulation.cluster().setLie("b", Optional.empty());
        fixture.simulation.getOperator().releaseDomain("b");
        fixture.simulation.quiescence().waitUntilResolved();
        assertThat(fixture.deliversPacket(own)).isTrue();
    }
}
