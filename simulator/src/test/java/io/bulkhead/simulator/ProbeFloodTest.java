package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.simulator.network.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The liar b has four links to c, and floods routes that share the link from c to e with the routes of c. */
class ProbeFloodTest {
    private static final FlowSpec BYSTANDER = createFlow(9, "c", "e");

    private final ContainmentFixture chain = new ContainmentFixture(createChain());
    private final List<Runnable> senders = new ArrayList<>();

    private static Network createChain() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> previous = List.of();
        for (String id : List.of("b", "c", "e")) {
            List<Switch> switches = builder.addDomain(id, 2);
            builder.addLink(switches.get(0), switches.get(1), 100, TestNetworks.WIDE_KBPS, List.of());
            for (int index = 0; !previous.isEmpty() && index < (id.equals("c") ? 4 : 1); index++) {
                builder.addLink(
                        previous.get(1),
                        switches.get(0),
                        100,
                        id.equals("c") ? 6_000 : TestNetworks.WIDE_KBPS,
                        List.of());
            }
            previous = switches;
        }
        return builder.build();
    }

    /** Two routes end at the entry switch of e, and two behind it. */
    @BeforeEach
    void installFlowsOfLiar() {
        chain.simulation.checker().setPacketInterval(60_000 * MILLISECOND_NS);
        for (int port = 1; port <= 4; port++) {
            FlowSpec flow = createFlow(port, "b", "e").toBuilder()
                    .setDestination(NetworkBuilder.getEndpointId("e", port % 2))
                    .setBandwidthKbps(6_000)
                    .build();
            chain.installFlow(flow);
            Wire exit = TestNetworks.getActiveWires(chain.simulation, flow).get(1);
            senders.add(() -> chain.simulation
                    .fabric()
                    .injectFrame(
                            exit,
                            Frames.encodeProbe(
                                    chain.getRecord(flow).getPathsCount() == 0 ? 0 : chain.getRouteLabel(flow), 0)));
        }
    }

    /** Sends 40,000 probes a second. */
    private void sendFlood(int durationMs) {
        chain.compromiseDomain("b").reportFilter =
                report -> report.toBuilder().clearCounters().build();
        for (int count = 0; count < 10 * durationMs; count++) {
            senders.forEach(Runnable::run);
            chain.scheduler.runFor(MILLISECOND_NS / 10);
        }
    }

    @Test
    void floodFailsNoRouteOfOthers() {
        chain.installFlow(BYSTANDER);
        int label = chain.getRouteLabel(BYSTANDER);

        sendFlood(12_000);

        assertThat(chain.getRouteLabel(BYSTANDER)).isEqualTo(label);
    }

    @Test
    void floodDelaysNoNewRouteOfOthers() {
        sendFlood(1_000);

        chain.putFlow(BYSTANDER, 0);
        sendFlood(100);

        assertThat(chain.isRoutedThrough(BYSTANDER, "e")).isTrue();
    }

    @Test
    void routeWhoseProbesOnlyReachItsLastCounterIsNotCommitted() {
        chain.compromiseDomain("e").reportFilter =
                report -> report.toBuilder().clearReceivedProbes().build();

        chain.putFlow(BYSTANDER, 1_500);

        assertThat(chain.getRecord(BYSTANDER).getPathsList()).isEmpty();
    }
}
