package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A domain that fails many urgent flows shares a region, but no domain, with a flow that needs a preemption. */
class RegionPreemptionTest {
    private static final int URGENT = 7;

    @Test
    void failedFlowsOfOneDomainDelayAPreemptionInItsRegionByOneDeadline() {
        long controlMs = measurePreemptingRerouteMs(0);
        checkState(controlMs < 2_000, "the control took %s ms", controlMs);

        assertThat(measurePreemptingRerouteMs(1_500)).isLessThanOrEqualTo(controlMs + 1_000);
    }

    /** The flows from c lose their path just before the urgent one, and their detour has no room. */
    private static long measurePreemptingRerouteMs(int otherFlowCount) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("a", "west", "b", "west", "c", "west", "d", "west", "g", "west", "e", "east", "f", "east"),
                "100 a d e",
                "200/1000 a b e",
                "200 c f",
                "300/10 c g f",
                "900 f e");
        FlowSpec urgent = fixture.putFlow(
                fixture.createFlow("a", "e").setBandwidthKbps(800).setPriority(URGENT), 1_500);
        fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setBandwidthKbps(800)
                        .setPriority(0)
                        .setPreemptible(true)
                        .addExcludeDomains("d"),
                1_500);
        for (int count = 0; count < otherFlowCount; count++) {
            fixture.putFlow(fixture.createFlow("c", "f").setBandwidthKbps(20).setPriority(URGENT), 0);
        }
        fixture.runForMs(5_000);
        checkState(fixture.isRoutedThrough(urgent, "d"));

        fixture.cutLink("c-f");
        fixture.runForMs(200);
        fixture.cutLink("a-d");
        return fixture.measureMsUntil(() -> fixture.isForwarding(urgent));
    }
}
