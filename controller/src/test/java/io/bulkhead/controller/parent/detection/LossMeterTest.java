package io.bulkhead.controller.parent.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.state.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One route with 50 packets a second, which is read, probed and read again every 250 ms. */
class LossMeterTest {
    private static final long START_MS = 10_000;
    private static final long FAULT_MS = 12_000;
    private static final long STEP_MS = 25;
    private static final Observer SENDER = new Observer(timeMs -> timeMs / 20);

    /** {@code counts} gives the true count at a time, and {@code asOfTimesMs} the time whose count a read returns. */
    private record Observer(LongUnaryOperator counts, LongUnaryOperator asOfTimesMs) {
        Observer(LongUnaryOperator counts) {
            this(counts, LongUnaryOperator.identity());
        }
    }

    private long probeDelayMs = 1;

    /** Returns the first losses that are found within {@code durationMs}. */
    private List<Loss> findLosses(long durationMs, Observer... observers) {
        LossMeter meter = new LossMeter(observers.length);
        List<Long> probeTimesMs = new ArrayList<>();
        for (long timeMs = START_MS; timeMs < START_MS + durationMs; timeMs += 250) {
            if (timeMs % 10_000 == 0) {
                meter.endMeasurement(timeMs * Timing.MS);
            }
            readCounters(meter, observers, timeMs);
            meter.addProbe(timeMs + STEP_MS, (timeMs + STEP_MS) * Timing.MS);
            probeTimesMs.add(timeMs + STEP_MS);
            while (!probeTimesMs.isEmpty() && getArrivalMs(probeTimesMs.get(0)) < timeMs + 2 * STEP_MS) {
                long sentMs = probeTimesMs.remove(0);
                meter.addProbeArrival(sentMs, getArrivalMs(sentMs) * Timing.MS);
            }
            readCounters(meter, observers, timeMs + 2 * STEP_MS);
            List<Loss> losses = meter.findLosses(LossMeter.Timeouts.NONE, LossMeter.Timeouts.NONE);
            if (!losses.isEmpty()) {
                return losses;
            }
        }
        return List.of();
    }

    private long getArrivalMs(long sentMs) {
        return sentMs + (sentMs > FAULT_MS ? probeDelayMs : 1);
    }

    private static void readCounters(LossMeter meter, Observer[] observers, long timeMs) {
        for (int index = 0; index < observers.length; index++) {
            long asOfMs = observers[index].asOfTimesMs().applyAsLong(timeMs);
            meter.addReading(
                    index,
                    new LossMeter.Reading(
                            observers[index].counts().applyAsLong(asOfMs),
                            asOfMs * Timing.MS,
                            timeMs * Timing.MS,
                            (timeMs + STEP_MS - 1) * Timing.MS,
                            0,
                            0));
        }
    }

    @Test
    void countersReadAtDifferentInstantsShowNoLoss() {
        Random random = new Random(1);
        Observer jittery = new Observer(timeMs -> 10 * (timeMs + random.nextLong(STEP_MS)));
        Observer offset = new Observer(timeMs -> jittery.counts().applyAsLong(timeMs) - 1_000);

        assertThat(findLosses(600_000, jittery, offset, jittery)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 500, 1_000, 2_000, 5_000})
    void cachedCountersShowNoLoss(long periodMs) {
        for (int percent = 0; percent < 100; percent++) {
            long phaseMs = periodMs * percent / 100;
            Observer upstream = new Observer(SENDER.counts(), timeMs -> timeMs / periodMs * periodMs);
            Observer downstream =
                    new Observer(SENDER.counts(), timeMs -> (timeMs - phaseMs) / periodMs * periodMs + phaseMs);

            assertThat(findLosses(600_000, upstream, downstream))
                    .as("phase %d ms", phaseMs)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 10, 12, 30, 60})
    void steadyLossIsLocated(int percent) {
        Observer lossy = new Observer(timeMs -> timeMs / 20 * (100 - percent) / 100);

        assertThat(findLosses(60_000, SENDER, SENDER, lossy))
                .first()
                .extracting(Loss::kind, Loss::fromIndex, Loss::toIndex)
                .containsExactly(Loss.Kind.STEADY, 1, 2);
    }

    @Test
    void rareLossIsTolerated() {
        assertThat(findLosses(600_000, SENDER, new Observer(timeMs -> timeMs / 20 * 999 / 1_000)))
                .isEmpty();
    }

    @Test
    void oneBurstIsNotSteadyLoss() {
        Observer lossy = new Observer(timeMs -> timeMs / 20 - (timeMs > FAULT_MS + 100 ? 8 : 0));

        assertThat(findLosses(600_000, SENDER, lossy)).isEmpty();
    }

    @Test
    void packetsThatAreDelayedWithTheirProbesAreNotLost() {
        probeDelayMs = 2_000;
        Observer stalled = new Observer(timeMs -> Math.max(Math.min(timeMs, FAULT_MS), timeMs - probeDelayMs) / 20);

        assertThat(findLosses(60_000, SENDER, stalled)).isEmpty();
    }

    @Test
    void observerThatKeepsResettingCannotHideALoss() {
        Observer resetting = new Observer(timeMs -> 1_000_000 - timeMs);
        Observer silent = new Observer(timeMs -> Math.min(timeMs, FAULT_MS) / 20);

        assertThat(findLosses(3_000, SENDER, resetting, silent))
                .singleElement()
                .extracting(Loss::fromIndex, Loss::toIndex)
                .containsExactly(0, 2);
    }

    @Test
    void restartedCounterIsNoLoss() {
        assertThat(findLosses(60_000, SENDER, new Observer(timeMs -> timeMs % 7_000 / 20), SENDER))
                .isEmpty();
    }

    @Test
    void probesInFlightFromThePreviousMeasurementAreNoData() {
        LossMeter meter = new LossMeter(2);
        for (int nonce = 0; nonce < 4; nonce++) {
            meter.addProbe(nonce, nonce * 80 * Timing.MS);
        }
        meter.addProbeArrival(0, 300 * Timing.MS);
        meter.endMeasurement(310 * Timing.MS);

        for (int index = 0; index < 2; index++) {
            long asOfNs = (320 + 400 * index) * Timing.MS;
            meter.addReading(
                    1,
                    new LossMeter.Reading(
                            1 + 3 * index,
                            asOfNs,
                            asOfNs,
                            asOfNs + 300 * Timing.MS,
                            4,
                            meter.countProbesInFlight(asOfNs)));
        }

        assertThat(meter.hasCountedData(1)).isFalse();
    }

    @Test
    void dataFromBeforeASurveyIsNoDelivery() {
        LossMeter meter = new LossMeter(2);
        Observer silent = new Observer(timeMs -> Math.min(timeMs, FAULT_MS) / 20);

        for (long timeMs = START_MS; timeMs <= FAULT_MS + 250; timeMs += 250) {
            readCounters(meter, new Observer[] {SENDER, silent}, timeMs);
        }

        assertThat(meter.hasForwardedData(1, START_MS * Timing.MS)).isTrue();
        assertThat(meter.hasForwardedData(1, FAULT_MS * Timing.MS)).isFalse();
    }
}
