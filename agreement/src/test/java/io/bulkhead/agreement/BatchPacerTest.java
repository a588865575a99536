package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPacerTest {
    @ParameterizedTest
    @CsvSource({"1, 100", "50, 40"})
    void rateFollowsTheVoteDelay(long voteDelayMs, int expectedCount) {
        BatchPacer pacer = new BatchPacer();

        int count = 0;
        for (long nowNs = 0; nowNs < SECONDS.toNanos(1); nowNs = Math.max(nowNs, pacer.getAllowedNs())) {
            pacer.recordBatch(nowNs);
            pacer.recordVoteDelay(MILLISECONDS.toNanos(voteDelayMs));
            count++;
        }

        assertThat(count).isBetween(expectedCount, expectedCount + 15);
    }

    @Test
    void exemptBatchesDelayNoLaterOne() {
        BatchPacer pacer = new BatchPacer();
        for (int count = 0; count < 1_000; count++) {
            pacer.recordBatch(0);
        }

        assertThat(pacer.getAllowedNs()).isEqualTo(MILLISECONDS.toNanos(10));
    }
}
