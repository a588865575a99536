package io.bulkhead.controller.parent.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.detection.LossMeter.Certainty;
import io.bulkhead.controller.parent.state.Timing;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LossMeterTest {
    private static final long MISSING = -1;
    private static final int[] EXITS = {0, 1, 3};
    private static final long ROUND_NS = 200 * Timing.MS;

    private final LossMeter meter = new LossMeter(new int[] {0, 2}, 0);
    private long nowNs;
    private long congestionNs;

    private LossMeter.@Nullable Loss closeRound(long... counts) {
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != MISSING) {
                meter.recordCount(EXITS[index], counts[index]);
            }
        }
        nowNs += ROUND_NS;
        return meter.closeRound(new LossMeter.RoundTimes(nowNs, nowNs - ROUND_NS, congestionNs));
    }

    @Test
    void countersReadAtDifferentInstantsShowNoLoss() {
        Random random = new Random(1);
        long roundStartCount = 0;
        for (int round = 0; round < 10_000; round++) {
            int sentCount = random.nextInt(3) == 0 ? 0 : random.nextInt(1_000);
            long[] counts = new long[3];
            for (int index = 0; index < counts.length; index++) {
                long offset = 1_000L * index;
                counts[index] =
                        random.nextInt(10) == 0 ? MISSING : offset + roundStartCount + random.nextInt(sentCount + 1);
            }
            assertThat(closeRound(counts)).as("round %d", round).isNull();
            roundStartCount += sentCount;
        }
    }

    @Test
    void oneLostPacketIsLocated() {
        closeRound(5, 7, 9);
        closeRound(5, 7, 9);
        assertThat(closeRound(6, 8, 9)).isNull();
        assertThat(closeRound(6, 8, 9)).isEqualTo(new LossMeter.Loss(1, 2, 1, 1, Certainty.LATE));
        assertThat(closeRound(6, 8, 9)).isEqualTo(new LossMeter.Loss(1, 2, 1, 1, Certainty.OVERDUE));
    }

    @Test
    void lossIsConfirmedLaterUnderCongestion() {
        congestionNs = ROUND_NS;
        closeRound(0, 0, 0);
        closeRound(0, 0, 0);
        closeRound(3, 3, 0);
        assertThat(Stream.generate(() ->
                                Objects.requireNonNull(closeRound(3, 3, 0)).certainty())
                        .limit(4))
                .containsExactly(Certainty.LATE, Certainty.LATE, Certainty.OVERDUE, Certainty.CONFIRMED);
    }

    @Test
    void delayedPacketsAreNeverOverdue() {
        closeRound(0, 0, 0);
        closeRound(0, 0, 0);
        for (int round = 1; round < 20; round++) {
            LossMeter.Loss loss = closeRound(10L * round, 10L * round, 10L * Math.max(0, round - 2));
            assertThat(loss == null ? Certainty.LATE : loss.certainty()).isEqualTo(Certainty.LATE);
        }
    }

    @Test
    void observersStraddleASilentDomain() {
        closeRound(0, MISSING, 0);
        closeRound(0, MISSING, 0);
        closeRound(4, MISSING, 0);
        assertThat(closeRound(8, MISSING, 0)).isEqualTo(new LossMeter.Loss(0, 2, 4, 4, Certainty.LATE));
    }

    @Test
    void observerThatKeepsResettingCannotHideALoss() {
        closeRound(0, 9, 0);
        closeRound(0, 8, 0);
        closeRound(4, 7, 0);
        assertThat(closeRound(8, 6, 0)).isEqualTo(new LossMeter.Loss(0, 2, 4, 4, Certainty.LATE));
    }

    @Test
    void observerIsSilentOnlyAfterTwoRounds() {
        closeRound(MISSING, 1, 0);
        assertThat(meter.findFirstSilentObserver()).isEqualTo(-1);
        closeRound(MISSING, 1, 0);
        assertThat(meter.findFirstSilentObserver()).isEqualTo(2);
    }

    @Test
    void recreatedCounterIsNoLoss() {
        closeRound(50, 50, 50);
        closeRound(50, 50, 50);
        for (int count = 0; count < 5; count++) {
            assertThat(closeRound(50 + count, count, 50 + count)).isNull();
        }
    }
}
