package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingress has a path that its parent has given up. */
class UnknownPathTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "middle", "c", "middle", "e", "east");

    /** Has domain a or its region report that {@code flow} has no path, and reserve no other until its filter is reset. */
    private static Script denyPaths(ContainmentFixture fixture, String groupId, FlowSpec flow) {
        fixture.compromiseDomain("a");
        Script script = fixture.liar.getScript(groupId);
        script.commandFilter = commands ->
                commands.toBuilder().clearReserves().clearIngresses().build();
        script.sendReport(Report.newBuilder().addIngresses(createStatus(fixture.getRecord(flow))));
        fixture.runForMs(100);
        return script;
    }

    private static IngressStatus.Builder createStatus(FlowRecord record) {
        return IngressStatus.newBuilder()
                .setFlowKey(record.getKey())
                .setEpoch(1)
                .setRevision(record.getPathsRevision());
    }

    @Test
    void keepsOtherFlowsOnTheRouteOfAnUnknownPath() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1));
        FlowSpec denied = createFlow(1, "a", "e");
        FlowSpec bystander = createFlow(2, "a", "e");
        fixture.installFlow(denied);
        fixture.installFlow(bystander);
        List<PathRecord> expectedPaths = fixture.getRecord(bystander).getPathsList();

        Script script = denyPaths(fixture, "a", denied);
        script.commandFilter = UnaryOperator.identity();
        fixture.simulation.cluster().getGroup(Network.PARENT_GROUP).closeConnections();
        fixture.runForMs(3_000);

        assertThat(fixture.getRecord(bystander).getPathsList()).isEqualTo(expectedPaths);
        assertThat(fixture.deliversPacket(denied)).isTrue();
    }

    /** A released region ends its children's sessions just before or after it gets the withdrawal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawsUnknownPathWhenChildOfReleasedRegionReconnects(boolean isReleaseFirst) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1), REGIONS);
        FlowSpec denied = createFlow(1, "a", "e");
        FlowSpec bystander = createFlow(2, "a", "e");
        fixture.installFlow(denied);
        fixture.installFlow(bystander);
        List<PathRecord> expectedPaths = fixture.getRecord(bystander).getPathsList();
        Script script = denyPaths(fixture, "west", denied);

        AtomicInteger messageIndex = new AtomicInteger(Integer.MIN_VALUE);
        script.helloFilter = hello -> {
            messageIndex.set(0);
            return hello;
        };
        Decision release = Decision.newBuilder()
                .setRevision(Long.MAX_VALUE)
                .setReleasedRegion("west")
                .build();
        script.commandFilter = commands -> commands.toBuilder()
                .clearReserves()
                .clearDecisions()
                .addAllDecisions(
                        messageIndex.getAndIncrement() == (isReleaseFirst ? 0 : 1) ? List.of(release) : List.of())
                .build();
        fixture.simulation
                .cluster()
                .getGroup("a")
                .injectFault(Group.Fault.PAUSE, 300 * Scheduler.MILLISECOND_NS, false);
        fixture.simulation.getOperator().releaseDomain("west");
        fixture.runForMs(800);

        assertThat(fixture.simulation.checker().findActivePath(denied)).isNull();

        script.commandFilter = UnaryOperator.identity();
        fixture.runForMs(6_000);

        assertThat(fixture.deliversPacket(denied)).isTrue();
        assertThat(fixture.getRecord(bystander).getPathsList()).isEqualTo(expectedPaths);
    }

    @Test
    void withdrawsUnknownPathDuringStalledUpdate() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1));
        FlowSpec denied = createFlow(1, "a", "e");
        fixture.installFlow(denied);
        fixture.installFlow(createFlow(2, "a", "e"));
        FlowRecord record = fixture.getRecord(denied);
        Script script = denyPaths(fixture, "a", denied);

        script.commandFilter = commands -> commands.toBuilder().clearReserves().build();
        script.sendReport(Report.newBuilder()
                .addIngresses(createStatus(record)
                        .addPaths(LivePath.newBuilder()
                                .setVersion(record.getPaths(0).getVersion())
                                .setRouteLabel(record.getPaths(0).getRoute().getLabel()))));
        fixture.runForMs(300);

        assertThat(fixture.simulation.checker().findActivePath(denied)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheWithdrawalOfAnUnknownInteriorPath(boolean hasRegions) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1), hasRegions ? REGIONS : Map.of());
        FlowSpec flow =
                createFlow(1, "a", "a").toBuilder().setDiversityGroup("group").build();
        fixture.installFlow(flow);
        fixture.installFlow(flow.toBuilder().setMaxLatencyUs(1).build());

        Script script = denyPaths(fixture, "a", flow);
        fixture.simulation.cluster().getGroup("a").closeConnections();
        script.commandFilter = commands -> {
            var changed = commands.toBuilder();
            changed.getIngressesBuilderList().forEach(Ingress.Builder::clearWithdrawsPaths);
            return changed.build();
        };
        fixture.runForMs(2_000);
        script.commandFilter = UnaryOperator.identity();
        fixture.runForMs(2_000);

        assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
        assertThat(fixture.simulation.checker().findActivePath(flow)).isNull();
    }

    @Test
    void ignoresRouteLabelOnPathThatDomainClaimsToHavePlaced() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1));
        Script script = fixture.compromiseDomain("a");
        script.reportFilter = report -> {
            var changed = report.toBuilder();
            changed.getIngressesBuilderList()
                    .forEach(status -> status.getPathsBuilderList().forEach(path -> path.setRouteLabel(22)));
            return changed.build();
        };
        FlowSpec flow = createFlow(1, "a", "a");

        fixture.putFlow(flow, 500);

        assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
    }
}
