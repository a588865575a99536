package io.bulkhead.controller.domain.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds the detectors of one link with synthetic samples. */
class LinkDetectorTest {
    private static final int ROUND_MS = 2500;
    private static final int HOUR_MS = 3_600_000;
    private static final int NOT_DETECTED = -1;
    private static final long MILLISECOND_NS = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"50, 15000", "10, 60000", "1, 600000"})
    void provesSteadyLoss(int lossPercent, int deadlineMs) {
        assertThat(findLossTimeMs(timeMs -> timeMs, timeMs -> timeMs - (long) timeMs * lossPercent / 100))
                .isBetween(0, deadlineMs);
    }

    /** 20 packets a second, each of which is lost with a probability of 1%. */
    @Test
    void provesRandomLossOfFewPackets() {
        for (int run = 0; run < 50; run++) {
            long[] receivedCounts = new long[HOUR_MS / 50];
            for (int index = 1; index < receivedCounts.length; index++) {
                receivedCounts[index] = receivedCounts[index - 1] + (random.nextInt(100) == 0 ? 0 : 1);
            }
            assertThat(findLossTimeMs(timeMs -> timeMs / 50, timeMs -> receivedCounts[timeMs / 50]))
                    .isBetween(0, 750_000);
        }
    }

    @Test
    void ignoresOneBurstOfLoss() {
        assertThat(findLossTimeMs(timeMs -> timeMs, timeMs -> timeMs - Math.min(Math.max(0, timeMs - 61_000), 7000)))
                .isEqualTo(NOT_DETECTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 2000, 10_000, 30_000})
    void infrequentlyRefreshedCountersProveNoLoss(int refreshMs) {
        long[] counts = createBurstyCounts();
        for (int phaseMs = 0; phaseMs < refreshMs; phaseMs += refreshMs / 20) {
            int offsetMs = phaseMs;
            assertThat(findLossTimeMs(
                            timeMs -> counts[timeMs - timeMs % refreshMs],
                            timeMs -> counts[Math.max(0, timeMs - (timeMs + offsetMs) % (refreshMs + 7))]))
                    .isEqualTo(NOT_DETECTED);
        }
    }

    @Test
    void receiveCounterThatLagsByTwoSecondsProvesNoLoss() {
        long[] counts = createBurstyCounts();

        assertThat(findLossTimeMs(timeMs -> counts[timeMs], timeMs -> counts[Math.max(0, timeMs - 2000)]))
                .isEqualTo(NOT_DETECTED);
    }

    @Test
    void stallsOfOverloadedSwitchesMakeNoLinkSlow() {
        LinkDelayDetector.NoiseFloor noiseFloor = new LinkDelayDetector.NoiseFloor();
        List<LinkDelayDetector> healthy = Stream.generate(() -> new LinkDelayDetector(noiseFloor))
                .limit(400)
                .toList();
        LinkDelayDetector slow = new LinkDelayDetector(noiseFloor);
        for (long nowNs = 0; nowNs < HOUR_MS * MILLISECOND_NS; nowNs += ROUND_MS * MILLISECOND_NS) {
            for (LinkDelayDetector detector : healthy) {
                detector.addSample(random.nextBoolean() ? random.nextLong(30 * MILLISECOND_NS) : 0, nowNs);
                assertThat(detector.getExcessUs()).isZero();
            }
            slow.addSample(100 * MILLISECOND_NS, nowNs);
        }
        assertThat(slow.getExcessUs()).isEqualTo(100_000);
    }

    /** Returns the packets sent up to each millisecond, at a rate that changes every few seconds. */
    private long[] createBurstyCounts() {
        long[] counts = new long[HOUR_MS];
        long packetsPerMs = 1;
        for (int timeMs = 1; timeMs < HOUR_MS; timeMs++) {
            packetsPerMs = random.nextInt(4000) == 0 ? 1L << random.nextInt(10) : packetsPerMs;
            counts[timeMs] = counts[timeMs - 1] + packetsPerMs;
        }
        return counts;
    }

    private static int findLossTimeMs(IntToLongFunction sentCounts, IntToLongFunction receivedCounts) {
        LinkLossDetector detector = new LinkLossDetector();
        for (int timeMs = 0; timeMs < HOUR_MS; timeMs += ROUND_MS) {
            long nowNs = timeMs * MILLISECOND_NS;
            detector.addSample(sentCounts.applyAsLong(timeMs), receivedCounts.applyAsLong(timeMs), nowNs, nowNs, true);
            if (detector.isLossy()) {
                return timeMs;
            }
        }
        return NOT_DETECTED;
    }
}
