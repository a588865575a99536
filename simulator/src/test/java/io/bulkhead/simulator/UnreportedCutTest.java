package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Link;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.simulator.cluster.Group;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cuts of interior links that no switch reports to a controller. A failed set-up throws no AssertionError. */
class UnreportedCutTest {

    /** Without BFD, the ports of a link that drops all frames stay live. */
    @Test
    void flowOnACutLinkWithoutBfdIsNotOk() {
        checkState(!isOkAfterCut(true));

        assertThat(isOkAfterCut(false))
                .as("the flow shows ok 5 s after the cut")
                .isFalse();
    }

    private static boolean isOkAfterCut(boolean hasBfd) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        if (hasBfd) {
            fixture.cutLink("a");
        } else {
            Link link = fixture.getWire("a").link();
            fixture.dropPackets(false, wire -> wire.link().equals(link));
        }
        fixture.runForMs(5_000);
        FlowRecord record = fixture.getRecord(flow);
        return record.getState() == FlowState.INSTALLED && record.getHealth().getLevel() == FlowHealth.Level.OK;
    }

    /** The ingress switch itself sees the cut, of its link to b. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowFromADomainWithoutControllersSwitchesToItsStandby() {
        checkState(isForwardingAfterCutAtSource(true));

        assertThat(isForwardingAfterCutAtSource(false)).isTrue();
    }

    private static boolean isForwardingAfterCutAtSource(boolean hasControllers) {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(getEndpointId("a", 1))
                        .setDestination(getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK),
                1_000);
        checkState(fixture.isRoutedThrough(flow, "b") && fixture.getRecord(flow).getPathsCount() == 2);
        if (!hasControllers) {
            fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }

        fixture.cutLink("a-b");
        fixture.runForMs(10_000);
        return fixture.isForwarding(flow);
    }

    /** No live controller observes the last leg, so all have the same inputs with and without the cut. */
    @Test
    void flowOnACutLinkInADestinationDomainWithoutControllersIsUnknown() {
        assertThat(cutLinkInDestination(true)).isEqualTo(Map.entry(true, FlowHealth.Level.OK));
        assertThat(cutLinkInDestination(false)).isEqualTo(Map.entry(false, FlowHealth.Level.UNKNOWN));
    }

    /** The flow's standby has the other boundary link, and the other interior link of e. Returns whether it forwards, and its level. */
    private static Map.Entry<Boolean, FlowHealth.Level> cutLinkInDestination(boolean hasControllers) {
        ChainFixture fixture = new ChainFixture("200 a e", "400 a e", "900 e e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e").setSource(getEndpointId("a", 1)).addDiversity(Diversity.LINK), 1_000);
        fixture.startTraffic(flow);
        checkState(fixture.isForwarding(flow));
        if (!hasControllers) {
            fixture.cluster.getGroup("e").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }

        fixture.cutLink("e");
        fixture.runForMs(20_000);
        return Map.entry(
                fixture.isForwarding(flow), fixture.getRecord(flow).getHealth().getLevel());
    }
}
