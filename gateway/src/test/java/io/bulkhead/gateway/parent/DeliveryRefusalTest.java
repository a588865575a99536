package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowFeed;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import org.junit.jupiter.api.Test;

class DeliveryRefusalTest {
    @Test
    void flowShowsTheRefusalAndKeepsForwarding() {
        FlowMirror mirror = new FlowMirror();
        Refusal refusal =
                Refusal.newBuilder().setReason(RefusalReason.INVALID_REQUEST).build();

        mirror.applyFeed(FlowFeed.newBuilder()
                .setSequence(1)
                .addFlows(FlowRecord.newBuilder()
                        .setSpec(FlowSpec.newBuilder().setId("f"))
                        .setSequence(1)
                        .setState(FlowState.INSTALLED)
                        .setDeliveryRefusal(refusal)
                        .addPaths(PathRecord.getDefaultInstance()))
                .build());

        FlowRecord flow = mirror.findFlow("f");
        assertThat(flow.getState()).isEqualTo(FlowState.REFUSED);
        assertThat(flow.getRefusal()).isEqualTo(refusal);
        assertThat(FlowHealths.isForwarding(FlowHealths.computeHealth(flow))).isTrue();
    }
}
