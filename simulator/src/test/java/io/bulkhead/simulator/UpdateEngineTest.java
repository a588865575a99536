package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between an update and a failure or a request, and what clients see meanwhile. */
class UpdateEngineTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e", "600 a c e");

    @Test
    void routeKeepsItsEntriesWhileACommitNamesIt() {
        List<Ingress> commits = new ArrayList<>();
        fixture.liar.getScript("a").commandFilter = commands -> {
            commits.addAll(commands.getIngressesList());
            return commands.toBuilder().clearIngresses().build();
        };
        fixture.putFlow(fixture.createFlow("a", "e"), 500);
        assertThat(commits).hasSize(1);

        fixture.cutLink("e");
        fixture.runForMs(5_000);

        assertThat(countHops("b")).isEqualTo(1);
        fixture.liar.getScript("a").getConnection().close("the next Hello shows that the commit never arrived");
        fixture.runForMs(2_000);
        assertThat(countHops("b")).isZero();
    }

    @Test
    void healthIsUnknownWhileTheSourceHasNoController() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 5_000 * ChainFixture.MS, true);
        fixture.runForMs(3_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    @Test
    void flowIsNotDeletedWhileItsPredecessorForwards() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);

        fixture.deleteFlow(flow, 5_000);
        fixture.putFlow(flow.toBuilder(), 5_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);
        fixture.deleteFlow(flow, 5_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
        ingress.setIsolated(false);
        fixture.runForMs(10_000);
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }

    @Test
    void flowThatChangesFasterThanItInstallsGetsAPath() {
        FlowSpec.Builder flow = fixture.createFlow("a", "e");
        ScriptedLiar.Script destination = fixture.liar.getScript("e");
        destination.reportFilter = report -> {
            fixture.scheduler.schedule(
                    50 * ChainFixture.MS,
                    () -> destination.sendReport(Report.newBuilder().addAllReplies(report.getRepliesList())));
            return report.toBuilder().clearReplies().build();
        };

        fixture.repeatTask(
                20,
                () -> fixture.cluster
                        .getOperator()
                        .putFlow(
                                flow.setMaxLatencyUs(flow.getMaxLatencyUs() + 1).build()));

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow.build())))
                .isLessThan(1_000);
    }

    /** The cut lasts 300 ms, and all that b says of it arrives after the repair. */
    @Test
    void lateReportLeavesARepairedPath() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("c"), 500);
        int label = fixture.getRouteLabel(flow);
        ScriptedLiar.Script transit = fixture.liar.getScript("b");
        List<Report> reports = new ArrayList<>();
        transit.reportFilter = report -> {
            reports.add(report);
            return Report.getDefaultInstance();
        };
        Map<byte[], Wire> frames = new LinkedHashMap<>();
        fixture.fabric.setControlFrameFilter(
                (wire, frame) -> !wire.to().getDomain().equals("a")
                        || !wire.from().getDomain().equals("b")
                        || frames.put(frame.toByteArray(), wire) != null);
        fixture.cutLink("b");
        fixture.runForMs(300);
        fixture.fabric.setLinkCut(fixture.getWire("b").link().id(), false, ChainFixture.MS);
        fixture.runForMs(2_000);

        transit.reportFilter = report -> report;
        fixture.fabric.setControlFrameFilter((wire, frame) -> true);
        reports.forEach(report -> transit.sendReport(report.toBuilder()));
        frames.forEach((bytes, wire) -> fixture.fabric.injectFrame(wire, bytes));

        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(flow)).isTrue());
        fixture.runForMs(3_000);
        assertThat(fixture.getRouteLabel(flow)).isEqualTo(label);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    /** The groups are paused from before a cut until long after its repair. */
    @ParameterizedTest
    @ValueSource(strings = {"a b", "a parent"})
    void stalledGroupLeavesARepairedPath(String groupIds) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("c"), 500);
        for (String id : groupIds.split(" ", -1)) {
            fixture.cluster.getGroup(id).injectFault(Group.Fault.PAUSE, 2_000 * ChainFixture.MS, true);
        }
        fixture.cutLink("a-b");
        fixture.runForMs(100);
        fixture.fabric.setLinkCut(fixture.getWire("a-b").link().id(), false, ChainFixture.MS);

        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(flow)).isTrue());
        fixture.runForMs(4_000);
    }

    @Test
    void flowWithinACutOffSwitchKeepsItsEntryAtATakeover() {
        FlowSpec.Builder request = fixture.createFlow("a", "a");
        FlowSpec flow = fixture.putFlow(request.setDestination(ChainFixture.TWIN_ENDPOINT), 500);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);
        fixture.cutLink("a");
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, false);
        fixture.runForMs(3_000);

        ingress.setIsolated(false);

        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(flow)).isTrue());
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    private double countHops(String domain) {
        return fixture.cluster.getGroup(domain).collectMetrics().get("bulkhead_domain_hops");
    }

    @Test
    void repeatsDelegationWhoseEpochAnActivationHasBegun() {
        ContainmentFixture fixture = new ContainmentFixture(ContainmentFixture.createDiamond(100, 1));
        FlowSpec flow = ContainmentFixture.createFlow(1, "a", "a");
        fixture.installFlow(flow);
        long oldRevision = fixture.getRecord(flow).getRevision();

        // The domain begins the epoch with its old request, as after a failover during an activation.
        ScriptedLiar.Script script = fixture.liar.getScript("a");
        script.reportFilter = report -> report.toBuilder().clearIngresses().build();
        script.commandFilter = commands -> {
            var changed = commands.toBuilder();
            changed.getIngressesBuilderList()
                    .forEach(ingress -> ingress.setSpec(flow).setRevision(oldRevision));
            return changed.build();
        };
        fixture.putFlow(flow.toBuilder().setBandwidthKbps(2_000).build(), 200);
        script.commandFilter = UnaryOperator.identity();
        script.reportFilter = UnaryOperator.identity();
        fixture.simulation.cluster().getGroup("a").closeConnections();
        fixture.runForMs(2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }
}
