package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain x knows how the update engine works, and tries to delay or starve a flow from a to e that need not cross it. */
class UpdateContainmentTest {
    private static final long MAX_OUTAGE_MS = 2_000;

    @ParameterizedTest
    @ValueSource(strings = {"silence", "port_flap", "reconnect", "route_failure", "late_answers"})
    void transitDomainHasOneDeadlineForAllAttempts(String tactic) {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a x e", "600 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        ScriptedLiar.Script liar = fixture.liar.getScript("x");
        liar.withholdsHops = true;
        switch (tactic) {
            case "port_flap" -> {
                // The next Hello has the ports' present tokens.
                liar.getConnection().close("again");
                fixture.runForMs(500);
                PortStatus port = liar.helloReport.getPorts(0);
                fixture.repeatTask(
                        800,
                        () -> liar.sendReport(Report.newBuilder()
                                .addPorts(port.toBuilder().setDown(true))
                                .addPorts(port)));
            }
            case "reconnect" ->
                fixture.repeatTask(900, () -> liar.getConnection().close("again"));
            case "route_failure" -> failNewRoutes(fixture, 900);
            case "late_answers" -> delayReplies(fixture, 950);
            default -> {}
        }
        fixture.runForMs(400);

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_OUTAGE_MS);
    }

    @Test
    void unavoidableNeighbourOfTheLiarDoesNotBringItBack() {
        ChainFixture fixture = new ChainFixture("200 a h b e", "400 h x e", "600 h c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        fixture.liar.getScript("x").withholdsHops = true;
        String link = fixture.getWire("h-x").link().id();
        fixture.repeatTask(800, () -> {
            fixture.cutLink("h-x");
            fixture.scheduler.schedule(
                    10 * ChainFixture.MS, () -> fixture.fabric.setLinkCut(link, false, ChainFixture.MS));
        });
        fixture.runForMs(400);

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_OUTAGE_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void groupMemberThatEndsInTheLiarDoesNotBlockTheOthers(int priority) {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e", "200 s x");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e").setDiversityGroup("g").setPriority(6), 500);
        FlowSpec own = fixture.putFlow(
                fixture.createFlow("s", "x").setDiversityGroup("g").setPriority(priority), 3_000);
        delayReplies(fixture, 2_700);
        failNewRoutes(fixture, 0);
        fixture.liar.getScript("x").sendReport(Report.newBuilder().addFailedRoutes(fixture.getRouteLabel(own)));
        fixture.runForMs(200);

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_OUTAGE_MS);
    }

    @Test
    void sourceThatKeepsEveryVersionHoldsItsBandwidthOnce() {
        ChainFixture fixture = new ChainFixture("200 a b e", "600 a c", "200 x c", "600/10000 c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(7_000), 500);
        FlowSpec own = fixture.putFlow(
                fixture.createFlow("x", "e").setBandwidthKbps(3_000).addExcludeDomains("b"), 500);
        keepEveryVersion(fixture, fixture.getRecord(own));
        fixture.runForMs(2_000);

        assertThat(fixture.getParentMetric("bulkhead_boundary_reserved_kbps")).isEqualTo(2 * (7_000 + 3_000));
        fixture.cutLink("b");
        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_OUTAGE_MS);
    }

    @Test
    void quarantineAndDeleteFreeTheCapacityOfASourceThatConfirmsNothing() {
        ChainFixture fixture = new ChainFixture("200 x c e");
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "e"), 500);
        keepEveryVersion(fixture, fixture.getRecord(own));

        fixture.quarantineDomain("x");
        fixture.deleteFlow(own, 5_000);

        assertThat(fixture.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
        assertThat(fixture.getRecord(own).getState()).isEqualTo(FlowState.PENDING);
    }

    /** The two flows fill the link from c to e. The source never answers the commit, and floods both its paths. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceThatSendsOnTwoVersionsCausesNoLossForOthers(boolean changesRoute) {
        ChainFixture fixture = new ChainFixture("200 x p c", "400 x q c", "200 a c", "200/10000 c e");
        fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(4_000), 500);
        FlowSpec own = fixture.putFlow(fixture.createFlow("x", "e").setBandwidthKbps(6_000), 500);
        Map<Integer, Hop> hopsByLabel = new HashMap<>();
        hopsByLabel.put(
                fixture.getRouteLabel(own), Hop.newBuilder().setRateKbps(6_000).build());
        fixture.liar.getScript("c").commandFilter = commands -> {
            commands.getHopsList().forEach(hop -> hopsByLabel.put(hop.getRouteLabel(), hop));
            return commands;
        };
        fixture.liar.getScript("x").commandFilter =
                commands -> commands.toBuilder().clearIngresses().build();

        fixture.putFlow(own.toBuilder().addExcludeDomains(changesRoute ? "p" : "q"), 2_000);

        assertThat(hopsByLabel).hasSize(changesRoute ? 2 : 1);
        assertThat(hopsByLabel.values().stream()
                        .filter(hop -> !hop.getIsOverbooked())
                        .mapToLong(Hop::getRateKbps)
                        .sum())
                .as("the rate that competes with other flows")
                .isEqualTo(6_000);
    }

    private static void delayReplies(ChainFixture fixture, long delayMs) {
        ScriptedLiar.Script liar = fixture.liar.getScript("x");
        liar.reportFilter = report -> {
            if (report.getRepliesCount() > 0) {
                fixture.scheduler.schedule(
                        delayMs * ChainFixture.MS,
                        () -> liar.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            }
            return report.toBuilder().clearReplies().build();
        };
    }

    private static void failNewRoutes(ChainFixture fixture, long delayMs) {
        ScriptedLiar.Script liar = fixture.liar.getScript("x");
        liar.commandFilter = commands -> {
            commands.getHopsList().stream()
                    .filter(hop -> hop.getRateKbps() > 0)
                    .forEach(hop -> fixture.scheduler.schedule(
                            delayMs * ChainFixture.MS,
                            () -> liar.sendReport(Report.newBuilder().addFailedRoutes(hop.getRouteLabel()))));
            return commands;
        };
    }

    /** Has x call its flow's first two versions broken, go on listing them, and answer nothing else. */
    private static void keepEveryVersion(ChainFixture fixture, FlowRecord record) {
        ScriptedLiar.Script liar = fixture.liar.getScript("x");
        long oldestVersion = record.getPaths(0).getVersion();
        BrokenPath.Builder broken = BrokenPath.newBuilder().setFlowKey(record.getKey());
        liar.reportFilter = report ->
                report.toBuilder().clearIngresses().clearRemovedFlows().build();
        liar.commandFilter = commands -> {
            for (Ingress commit : commands.getIngressesList()) {
                long version = commit.getPaths(0).getVersion();
                if (commit.getEpoch() == record.getEpoch() + 1) {
                    liar.sendReport(Report.newBuilder()
                            .addIngresses(IngressStatus.newBuilder()
                                    .setFlowKey(record.getKey())
                                    .setEpoch(commit.getEpoch())
                                    .addPaths(LivePath.newBuilder().setVersion(version))
                                    .addPaths(LivePath.newBuilder().setVersion(oldestVersion)))
                            .addBrokenPaths(broken.setVersion(version)));
                }
            }
            return commands;
        };
        liar.sendReport(Report.newBuilder().addBrokenPaths(broken.setVersion(oldestVersion)));
    }
}
