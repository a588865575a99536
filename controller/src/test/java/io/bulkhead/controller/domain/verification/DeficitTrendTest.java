package io.bulkhead.controller.domain.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each counter is a function of the time in milliseconds. */
class DeficitTrendTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long NOT_DETECTED = -1;

    private final SplittableRandom random = new SplittableRandom(1);

    /** Ten packets pass in each millisecond, and one in a second is lost. */
    @ParameterizedTest
    @CsvSource({"1, 80000", "5, 900000"})
    void findsLossThatOutgrowsTheSkew(int skewBoundMs, long deadlineMs) {
        assertThat(findLossTimeMs(
                        timeMs -> 10 * timeMs, timeMs -> 10 * (timeMs - random.nextInt(skewBoundMs)) - timeMs / 1000))
                .isBetween(0L, deadlineMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 2_000})
    void randomSkewIsNoLoss(int skewBoundMs) {
        for (int run = 0; run < 2_000; run++) {
            assertThat(findLossTimeMs(timeMs -> timeMs, timeMs -> timeMs - random.nextInt(skewBoundMs)))
                    .isEqualTo(NOT_DETECTED);
        }
    }

    /** At some periods, the phase of the refreshes drifts slowly against rounds of exactly 5 s. */
    @Test
    void cachedCounterIsNoLoss() {
        for (int refreshMs = 20; refreshMs <= 2_000; refreshMs++) {
            for (int phaseMs = 0; phaseMs < refreshMs; phaseMs += refreshMs / 20) {
                int periodMs = refreshMs;
                int offsetMs = phaseMs;
                assertThat(findLossTimeMs(timeMs -> timeMs, timeMs -> timeMs - (timeMs + offsetMs) % periodMs))
                        .as("refreshMs=%s, phaseMs=%s", refreshMs, phaseMs)
                        .isEqualTo(NOT_DETECTED);
            }
        }
    }

    @Test
    void risingRateAtALaggingCounterIsNoLoss() {
        LongUnaryOperator counts = timeMs -> (timeMs + 2_000) * (timeMs + 2_000) / 100_000;

        assertThat(findLossTimeMs(counts, timeMs -> counts.applyAsLong(timeMs - 1_900)))
                .isEqualTo(NOT_DETECTED);
    }

    @Test
    void separateBurstsOfLossAreNoTrend() {
        assertThat(findLossTimeMs(timeMs -> timeMs, timeMs -> timeMs - timeMs / 60_000 * 100))
                .isEqualTo(NOT_DETECTED);
    }

    /** Reads the counters as {@link LegCounters} does. */
    private long findLossTimeMs(LongUnaryOperator sentCounts, LongUnaryOperator receivedCounts) {
        DeficitTrend trend = new DeficitTrend();
        long sentCount = sentCounts.applyAsLong(0);
        long receivedCount = receivedCounts.applyAsLong(0);
        for (long timeMs = 0; timeMs < HOUR_MS; ) {
            long durationMs = (trend.isSuspect() ? 5_000 : 10_000) + trend.getJitterNs() / 1_000_000;
            timeMs += durationMs;
            long newSentCount = sentCounts.applyAsLong(timeMs);
            long newReceivedCount = receivedCounts.applyAsLong(timeMs);
            trend.addInterval(newSentCount - sentCount, newReceivedCount - receivedCount, durationMs * 1_000_000);
            if (trend.showsLoss()) {
                return timeMs;
            }
            sentCount = newSentCount;
            receivedCount = newReceivedCount;
        }
        return NOT_DETECTED;
    }
}
