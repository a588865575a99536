package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Protection;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Flows that were stored before a rule applied to them. */
class DeliveryRulesTest {
    private final FlowMirror mirror = new FlowMirror();

    @ParameterizedTest
    @CsvSource({"1500, 1, INSTALLED", "9000, 89, REFUSED", "9000, 90, INSTALLED"})
    void flowIsRefusedIfItsMeterPassesNoPacketOfTheHostMtu(int hostMtu, int bandwidthKbps, FlowState expectedState) {
        mirror.setHostMtu(hostMtu);

        assertThat(installFlow(createSpec().setBandwidthKbps(bandwidthKbps)).getState())
                .isEqualTo(expectedState);
    }

    @Test
    void duplicatedFlowWithoutAPortIsRefusedAndKeepsForwarding() {
        FlowRecord flow = installFlow(
                createSpec().setProtocol(IpProtocol.ANY).clearPort().setProtection(Protection.ONE_PLUS_ONE));

        assertThat(flow.getState()).isEqualTo(FlowState.REFUSED);
        assertThat(flow.getRefusal().getReason()).isEqualTo(RefusalReason.INVALID_REQUEST);
        assertThat(FlowHealths.isForwarding(FlowHealths.computeHealth(flow))).isTrue();
    }

    @Test
    void newHostMtuStartsANewCopy() {
        installFlow(createSpec());

        mirror.setHostMtu(9_000);

        assertThat(mirror.getSequence()).isZero();
    }

    private static FlowSpec.Builder createSpec() {
        return FlowSpec.newBuilder().setId("f").setPort(1).setBandwidthKbps(64);
    }

    private FlowRecord installFlow(FlowSpec.Builder spec) {
        mirror.applyFeed(FlowFeed.newBuilder()
                .setSequence(1)
                .addFlows(FlowRecord.newBuilder()
                        .setSpec(spec)
                        .setSequence(1)
                        .setState(FlowState.INSTALLED)
                        .addPaths(PathRecord.getDefaultInstance()))
                .build());
        return mirror.findFlow("f");
    }
}
