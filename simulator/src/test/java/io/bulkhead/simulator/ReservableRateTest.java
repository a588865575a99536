package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link a-b, or the interior link of b, has three flows of 300 kbit/s when its limit falls from 1,000 to 600. */
class ReservableRateTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "west", "c", "east");

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void linkAboveItsLimitEvictsNothingAdmitsNothingAndRaisesAnAlarm(boolean isInterior, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? REGIONS : Map.of(),
                isInterior ? new String[] {"100/1000 b", "200 a b c"} : new String[] {"200/1000 a b", "200 b c"});
        List<FlowSpec> flows = List.of(putFlow(fixture, 300), putFlow(fixture, 300), putFlow(fixture, 300));
        List<List<PathRecord>> paths = listPaths(fixture, flows);
        String kind = isInterior ? "interior_link_overcommitted" : "link_overcommitted";
        assertThat(listAlarmKinds(fixture)).isEmpty();

        lowerLimit(fixture, isInterior ? "b" : hasRegions ? "west" : Network.PARENT_GROUP, isInterior);
        fixture.runForMs(30_000);

        assertThat(flows).allMatch(fixture::isForwarding);
        assertThat(listPaths(fixture, flows)).isEqualTo(paths);
        assertThat(listAlarmKinds(fixture)).containsExactly(kind);
        FlowSpec narrow = putFlow(fixture, 10);
        assertThat(fixture.getRecord(narrow).getState()).isEqualTo(FlowState.REFUSED);

        fixture.deleteFlow(flows.get(0), 15_000);
        assertThat(listAlarmKinds(fixture)).isEmpty();
        assertThat(fixture.getRecord(narrow).getState()).isEqualTo(FlowState.REFUSED);

        fixture.deleteFlow(flows.get(1), 15_000);
        assertThat(fixture.isForwarding(narrow)).isTrue();
    }

    private static void lowerLimit(ChainFixture fixture, String group, boolean isInterior) {
        if (isInterior) {
            fixture.cluster.changeDomainInventory(
                    group,
                    inventory ->
                            inventory.getLinksBuilder(0).setReservableKbps(600).setFormerReservableKbps(1_000));
        } else {
            fixture.cluster.changeParentInventory(
                    group,
                    inventory -> inventory
                            .getBoundaryLinksBuilder(0)
                            .setReservableKbps(600)
                            .setFormerReservableKbps(1_000));
        }
        fixture.cluster.getGroup(group).injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
    }

    private static FlowSpec putFlow(ChainFixture fixture, int bandwidthKbps) {
        return fixture.putFlow(fixture.createFlow("a", "c").setBandwidthKbps(bandwidthKbps), 3_000);
    }

    private static List<List<PathRecord>> listPaths(ChainFixture fixture, List<FlowSpec> flows) {
        return flows.stream()
                .map(fixture::getRecord)
                .map(FlowRecord::getPathsList)
                .toList();
    }

    private static List<String> listAlarmKinds(ChainFixture fixture) {
        return Objects.requireNonNull(fixture.cluster.getOperator().findOverview()).getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }
}
