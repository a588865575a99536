package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Domain b loses its disks while one of its switches is disconnected, so it cannot adopt the hops that reach that switch. */
class UnreadHopHealthTest {
    private ChainFixture chain;

    @ParameterizedTest
    @CsvSource({
        "1, '', b",
        "0, '', b",
        "1, b, b",
        "0, b, b",
        "1, a b c, b",
        "1, b, b region",
        "0, b, b region",
        "1, b c, b region"
    })
    void flowsThroughTheSwitchAreUnknownUntilItIsRead(int switchIndex, String regionMembers, String lostGroups) {
        Map<String, String> regionIds = new TreeMap<>();
        Arrays.stream(regionMembers.split(" ", -1))
                .filter(id -> !id.isEmpty())
                .forEach(id -> regionIds.put(id, "region"));
        chain = new ChainFixture(Conditions.FAST, regionIds, "200 a b c");
        List<FlowSpec> flows = List.of(startFlow("b", 1), startFlow("c", 0));
        FlowSpec toOtherSwitch = startFlow("b", 0);
        Host unread =
                chain.fabric.getEndpointSwitch(getEndpointId("b", switchIndex)).getHost();
        unread.setIsolated(true);
        chain.measureMsUntil(() -> flows.stream()
                .allMatch(flow -> chain.getRecord(flow).getHealth().getLevel() == Level.UNKNOWN));

        for (String groupId : lostGroups.split(" ", -1)) {
            chain.cluster.getGroup(groupId).loseDisks(false, SECOND_NS);
        }
        assertLevelDuring(flows, Level.UNKNOWN, 20_000);
        chain.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, SECOND_NS, false);
        assertLevelDuring(flows, Level.UNKNOWN, 15_000);
        assertLevelDuring(List.of(toOtherSwitch), switchIndex == 0 ? Level.UNKNOWN : Level.OK, 0);

        unread.setIsolated(false);
        chain.runForMs(15_000);
        assertLevelDuring(flows, Level.OK, 1_000);
    }

    private FlowSpec startFlow(String domain, int endpointIndex) {
        FlowSpec flow = chain.putFlow(
                chain.createFlow("a", domain).setDestination(getEndpointId(domain, endpointIndex)), 1_000);
        chain.startTraffic(flow);
        return flow;
    }

    private void assertLevelDuring(List<FlowSpec> flows, Level expected, long durationMs) {
        for (long elapsedMs = 0; elapsedMs <= durationMs; elapsedMs += 20) {
            for (FlowSpec flow : flows) {
                assertThat(chain.getRecord(flow).getHealth().getLevel())
                        .as("flow to %s after %d of %d ms", flow.getDestination(), elapsedMs, durationMs)
                        .isEqualTo(expected);
            }
            chain.runForMs(20);
        }
    }
}
