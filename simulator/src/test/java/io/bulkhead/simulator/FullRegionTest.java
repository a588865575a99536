package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Region east reports a heap that holds one entering route. A failed set-up throws no AssertionError. */
class FullRegionTest {

    @Test
    void flowSharesALongerRouteIntoAFullRegion() {
        checkState(installSecondFlow(true) == FlowState.INSTALLED);

        assertThat(installSecondFlow(false)).isEqualTo(FlowState.INSTALLED);
    }

    /** The first flow has the only route, through c. The path through b is shorter. */
    private static FlowState installSecondFlow(boolean excludesShorterPath) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("e", "east"), "200 a b e", "400 a c e");
        fixture.liar.getScript("east").helloFilter = message -> message.toBuilder()
                .setHello(message.getHello().toBuilder().setMaxHeapBytes(8 << 10))
                .build();
        fixture.cluster.getGroup("east").closeConnections();
        fixture.runForMs(3_000);
        FlowSpec first = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("b"), 2_000);
        checkState(fixture.isRoutedThrough(first, "c"));

        FlowSpec second = fixture.putFlow(
                fixture.createFlow("a", "e").addAllExcludeDomains(excludesShorterPath ? List.of("b") : List.of()),
                10_000);
        return fixture.getRecord(second).getState();
    }
}
