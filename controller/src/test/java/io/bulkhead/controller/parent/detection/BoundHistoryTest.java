package io.bulkhead.controller.parent.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.state.Timing;
import org.junit.jupiter.api.Test;

/** The route carries 50 packets a second. A lost packet raises the bound by 512, and each packet lowers it by 1. */
class BoundHistoryTest {
    private final BoundHistory history = new BoundHistory();

    private void addMeasurement(int timeS, int missingCount) {
        history.addBound(512L * missingCount - 50L * timeS, 50L * timeS, timeS * 1_000 * Timing.MS);
    }

    @Test
    void packetsCountFromTheLastLossAfterThirtySeconds() {
        for (int timeS = 0; timeS < 40; timeS += 2) {
            addMeasurement(timeS, 10 * Math.min(timeS, 10));
            assertThat(history.countLossFreePackets()).isZero();
        }

        addMeasurement(40, 100);

        assertThat(history.countLossFreePackets()).isEqualTo(1_500);
    }

    @Test
    void looseBoundsDoNotHideASteadyLoss() {
        for (int timeS = 0; timeS < 600; timeS += 2) {
            addMeasurement(timeS, timeS / 2 + (timeS % 20 == 0 ? 0 : 100));
            assertThat(history.countLossFreePackets()).isZero();
        }
    }

    @Test
    void pauseAfterALooseBoundIsNoEvidence() {
        addMeasurement(0, 100);
        addMeasurement(60, 30);

        assertThat(history.countLossFreePackets()).isZero();
    }
}
