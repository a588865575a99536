package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;
import org.junit.jupiter.api.Test;

/** A description is stored with its flow, and affects no path. */
class FlowDescriptionTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");

    @Test
    void newDescriptionMovesNoPathAndReachesNoChild() {
        fixture.cutLink("a-b");
        fixture.runForMs(1_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setDescription("first"), 1_000);
        fixture.repairLink("a-b");
        fixture.runForMs(30_000);
        FlowRecord before = fixture.getRecord(flow);
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();

        fixture.putFlow(flow.toBuilder().setDescription("second"), 1_000);

        FlowRecord after = fixture.getRecord(flow);
        assertThat(after.getAnnotation().getDescription()).isEqualTo("second");
        assertThat(after.getAnnotation().getRevision()).isGreaterThan(before.getRevision());
        assertThat(after.getSpec().getDescription())
                .as("in the spec that children get")
                .isEmpty();
        assertThat(after.getEpoch()).as("the latest command to the ingress").isEqualTo(before.getEpoch());
        assertThat(after.getPathsList()).isEqualTo(before.getPathsList());
        assertThat(after.getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void equalPutKeepsTheRevisionAndOtherRulesStillApply() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setDescription("first"), 1_000);
        FlowRecord before = fixture.getRecord(flow);

        fixture.putFlow(flow.toBuilder(), 1_000);
        assertThat(fixture.getRecord(flow).getSequence()).isEqualTo(before.getSequence());

        fixture.putFlow(flow.toBuilder().clearDescription().addExcludeDomains("b"), 1_000);
        assertThat(fixture.getRecord(flow).getAnnotation().getDescription()).isEmpty();
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }
}
