package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPacerTest {
    @ParameterizedTest
    @CsvSource({"1, 0, 250", "50, 0, 40", "1, 2000, 1000"})
    void rateFollowsTheVoteDelayAndTheLeaderData(long voteDelayMs, int leaderDataBytes, int expectedCount) {
        BatchPacer pacer = new BatchPacer();
        Batch batch = Batch.newBuilder()
                .setLeaderData(ByteString.copyFrom(new byte[leaderDataBytes]))
                .build();
        int count = 0;
        for (long nowNs = 0; nowNs < SECONDS.toNanos(1); nowNs = Math.max(nowNs, pacer.getAllowedNs())) {
            pacer.recordBatch(batch, nowNs);
            pacer.recordVoteDelay(MILLISECONDS.toNanos(voteDelayMs));
            count++;
        }

        assertThat(count).isBetween(expectedCount, expectedCount + 15);
    }
}
