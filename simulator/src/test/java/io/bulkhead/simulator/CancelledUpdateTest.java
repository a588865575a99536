package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import org.junit.jupiter.api.Test;

/** A domain's deadline for a flow runs across all attempts, whatever has cancelled them. */
class CancelledUpdateTest {
    /** Each deletion of the other member cancels the flow's negotiation, before x has used up one deadline. */
    @Test
    void flowAvoidsAStallingDomainAlthoughEachAttemptIsCancelled() {
        ChainFixture fixture = new ChainFixture("200 a x e", "900 a c e", "200 s t");
        fixture.liar.getScript("x").reportFilter =
                report -> report.toBuilder().clearReplies().build();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setDiversityGroup("group"), 0);

        for (int count = 0; count < 3; count++) {
            fixture.deleteFlow(fixture.putFlow(fixture.createFlow("s", "t").setDiversityGroup("group"), 400), 300);
        }

        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
    }
}
