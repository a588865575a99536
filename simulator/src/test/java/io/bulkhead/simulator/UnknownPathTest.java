package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingress has a path that its parent has given up. */
class UnknownPathTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "middle", "c", "middle", "e", "east");

    /** Has domain a report that {@code flow} has no path, and reserve no other until its filter is reset. */
    private static Script denyPaths(ContainmentFixture fixture, FlowSpec flow) {
        Script script = fixture.compromiseDomain("a");
        script.commandFilter = commands ->
                commands.toBuilder().clearReserves().clearIngresses().build();
        FlowRecord record = fixture.getRecord(flow);
        script.sendReport(Report.newBuilder()
                .addIngresses(IngressStatus.newBuilder()
                        .setFlowKey(record.getKey())
                        .setEpoch(1)
                        .setRevision(record.getPathsRevision())));
        fixture.runForMs(100);
        return script;
    }

    @Test
    void keepsOtherFlowsOnTheRouteOfAnUnknownPath() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1));
        FlowSpec denied = createFlow(1, "a", "e");
        FlowSpec bystander = createFlow(2, "a", "e");
        fixture.installFlow(denied);
        fixture.installFlow(bystander);
        List<PathRecord> expectedPaths = fixture.getRecord(bystander).getPathsList();

        Script script = denyPaths(fixture, denied);
        script.commandFilter = UnaryOperator.identity();
        fixture.simulation.cluster().getGroup(Network.PARENT_GROUP).closeConnections();
        fixture.runForMs(3_000);

        assertThat(fixture.getRecord(bystander).getPathsList()).isEqualTo(expectedPaths);
        assertThat(fixture.deliversPacket(denied)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheWithdrawalOfAnUnknownInteriorPath(boolean hasRegions) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(100, 1), hasRegions ? REGIONS : Map.of());
        FlowSpec flow =
                createFlow(1, "a", "a").toBuilder().setDiversityGroup("group").build();
        fixture.installFlow(flow);
        fixture.installFlow(flow.toBuilder().setMaxLatencyUs(1).build());

        Script script = denyPaths(fixture, flow);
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
