package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An alarm says whether its element is drained. */
class DrainedAlarmTest {
    private static final int CAPACITY_KBPS = 1_000_000;
    private static final long REPORT_DELAY_NS = 3_000_000_000L;

    @ParameterizedTest
    @CsvSource({"link_down, false", "interior_link_down, false", "link_down, true", "interior_link_down, true"})
    void cutOfDrainedLinkIsMarkedUntilTheUndrain(String kind, boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        Switch neighbour = builder.addDomain("b", 1).get(0);
        builder.addLink(switches.get(0), switches.get(1), 100, CAPACITY_KBPS, List.of());
        builder.addLink(switches.get(0), neighbour, 100, CAPACITY_KBPS, List.of());
        builder.addLink(switches.get(0), builder.addDomain("c", 1).get(0), 100, CAPACITY_KBPS, List.of());
        boolean isInterior = kind.startsWith("interior");
        String link = builder.addLink(
                switches.get(0), isInterior ? switches.get(1) : neighbour, 100, CAPACITY_KBPS, List.of());
        Simulation simulation = Simulation.start(
                new Scheduler(1, null),
                builder.build(),
                hasRegions ? Map.of("a", "r1", "b", "r1") : Map.of(),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        OperationsClient client = new OperationsClient(simulation);
        Target target = new Target(Element.Kind.LINK, link, isInterior ? "a" : null);
        client.setDrain(target, true);

        simulation.fabric().setLinkCut(link, true, 0);
        simulation.scheduler().runFor(REPORT_DELAY_NS);
        assertThat(listDrainedFlags(client, kind)).containsExactly(true);

        client.setDrain(target, false);
        simulation.scheduler().runFor(REPORT_DELAY_NS);
        assertThat(listDrainedFlags(client, kind))
                .as("a new alarm, and the one it replaced")
                .containsExactly(false, true);
    }

    private static List<Boolean> listDrainedFlags(OperationsClient client, String kind) {
        return client
                .askParent(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .getAlarmList()
                .getAlarmsList()
                .stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .map(AlarmRecord::getDrained)
                .toList();
    }
}
