package io.bulkhead.openflow.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.openflow.DataPlane;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgeMarkersTest {
    private static final int ROUND_COUNT = 2_000;

    private final AgeMarkers markers = new AgeMarkers();

    /** {@code visibleRounds} gives, for each round, the last one whose marker the switch's counts include. */
    private void assertAgeIsMeasured(IntUnaryOperator visibleRounds) {
        long[] byteCounts = new long[ROUND_COUNT];
        for (int round = 1; round < ROUND_COUNT; round++) {
            byteCounts[round] = byteCounts[round - 1] + markers.createMarker(round).length;
            int visibleRound = visibleRounds.applyAsInt(round);
            assertThat(markers.findAsOfRound(visibleRound, byteCounts[visibleRound]))
                    .isEqualTo(visibleRound);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 80})
    void measuresConstantLag(int lagRoundCount) {
        assertAgeIsMeasured(round -> Math.max(0, round - lagRoundCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 80})
    void measuresPeriodicRefresh(int periodRoundCount) {
        assertAgeIsMeasured(round -> round / periodRoundCount * periodRoundCount);
    }

    @Test
    void markersOfAnEarlierLeaderMakeOnlyTheFirstAgeUnknown() {
        markers.createMarker(1);
        assertThat(markers.findAsOfRound(500, 70_000)).isEqualTo(DataPlane.UNKNOWN_ROUND);

        assertThat(markers.findAsOfRound(501, 70_000L + markers.createMarker(2).length))
                .isEqualTo(2);
    }
}
