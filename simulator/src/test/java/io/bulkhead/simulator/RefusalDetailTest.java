package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Switch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalDetailTest {
    @ParameterizedTest
    @CsvSource({"a, 1, 2 ms, 9 ms", "e, 0, 3 ms, 10 ms"})
    void detailFollowsTheLeastLatency(String destinationDomain, int switchIndex, String before, String after) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        String directLink = builder.addLink(switches.get(0), switches.get(1), 2_000, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 9_000, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), builder.addDomain("e", 1).get(0), 1_000, WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        FlowSpec flow = TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId(destinationDomain, switchIndex))
                .setMaxLatencyUs(1_000)
                .build();
        fixture.putFlow(flow, 2_000);
        assertThat(fixture.getRecord(flow).getRefusal().getDetail()).contains("least latency is " + before);

        fixture.simulation.fabric().setLinkCut(directLink, true, 0);
        fixture.runForMs(5_000);

        assertThat(fixture.getRecord(flow).getRefusal().getDetail()).contains("least latency is " + after);
    }
}
