package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An absent child raises an alarm, and a new leader clears none that only that child could repeat. */
class AbsentChildAlarmTest {
    private static final int CAPACITY_KBPS = 1_000_000;
    private static final long SECOND_NS = 1_000_000_000L;

    @ParameterizedTest
    @CsvSource({
        "interior_link_down, false, a b, " + Network.PARENT_GROUP,
        "interior_link_down, true, a b, r1",
        "interior_link_down, true, r1, " + Network.PARENT_GROUP,
        "link_down, false, a b, " + Network.PARENT_GROUP,
        "link_down, true, a b, r1",
        "link_down, true, r1, " + Network.PARENT_GROUP
    })
    void alarmLastsUntilTheRepair(String kind, boolean hasRegions, String absentGroups, String restartedGroup) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        Switch neighbour = builder.addDomain("b", 1).get(0);
        builder.addLink(switches.get(0), switches.get(1), 100, CAPACITY_KBPS, List.of());
        builder.addLink(switches.get(0), neighbour, 100, CAPACITY_KBPS, List.of());
        builder.addLink(switches.get(0), builder.addDomain("c", 1).get(0), 100, CAPACITY_KBPS, List.of());
        String link = builder.addLink(
                switches.get(0),
                kind.startsWith("interior") ? switches.get(1) : neighbour,
                100,
                CAPACITY_KBPS,
                List.of());
        Simulation simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                hasRegions ? Map.of("a", "r1", "b", "r1") : Map.of(),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        OperationsClient client = new OperationsClient(simulation);
        simulation.scheduler().runFor(3 * SECOND_NS);
        simulation.fabric().setLinkCut(link, true, 0);
        simulation.scheduler().runFor(3 * SECOND_NS);

        for (String id : absentGroups.split(" ", -1)) {
            simulation.cluster().getGroup(id).injectFault(Group.Fault.PAUSE, 30 * SECOND_NS, true);
        }
        simulation.cluster().getGroup(restartedGroup).injectFault(Group.Fault.KILL, SECOND_NS, true);
        simulation.scheduler().runFor(45 * SECOND_NS);
        assertThat(listClearedFlags(client, kind)).containsExactly(false);

        simulation.fabric().setLinkCut(link, false, 0);
        simulation.scheduler().runFor(10 * SECOND_NS);
        assertThat(listClearedFlags(client, kind)).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyADomainThatStaysAwayIsUnreachable(boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        builder.addLink(
                builder.addDomain("a", 1).get(0), builder.addDomain("b", 1).get(0), 100, CAPACITY_KBPS, List.of());
        Simulation simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                hasRegions ? Map.of("a", "r1") : Map.of(),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        OperationsClient client = new OperationsClient(simulation);
        simulation.scheduler().runFor(5 * SECOND_NS);
        List<Boolean> initialFlags = listClearedFlags(client, "domain_unreachable");

        // The phases cover the interval of the alarms' updates.
        for (int index = 0; index < 10; index++) {
            simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 0, false);
            simulation.scheduler().runFor(3_100_000_000L);
        }
        assertThat(listClearedFlags(client, "domain_unreachable")).isEqualTo(initialFlags);

        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        simulation.scheduler().runFor(3 * SECOND_NS);
        assertThat(listClearedFlags(client, "domain_unreachable")).containsOnlyOnce(false);
    }

    private static List<Boolean> listClearedFlags(OperationsClient client, String kind) {
        return client
                .askParent(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .getAlarmList()
                .getAlarmsList()
                .stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .map(alarm -> alarm.getClearedAtMs() != 0)
                .toList();
    }
}
