package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class RoutingWarmUpTest {
    @Test
    void mostNegotiationsAgreeAndSomeAreRefused() {
        RoutingWarmUp.Result result = RoutingWarmUp.run(2);

        assertThat(result.refusedCount()).isPositive().isLessThan(result.agreedCount());
        assertThat(RoutingWarmUp.run(2)).isEqualTo(result);
    }

    @Test
    void negotiatesOverARegionWithoutAnInvalidAnswer() {
        assertThatCode(() -> RoutingWarmUp.runRegion(2)).doesNotThrowAnyException();
    }
}
