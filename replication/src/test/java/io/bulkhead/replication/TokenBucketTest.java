package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private final TokenBucket bucket = new TokenBucket(2, 10);

    @Test
    void permitsABurstAndThenOneEventForEachInterval() {
        assertThat(LongStream.of(-50, -50, -50, -41, -40, -40).mapToObj(bucket::tryAcquire))
                .containsExactly(true, true, false, false, true, false);
        assertThat(bucket.isFull(-21)).isFalse();
        assertThat(bucket.isFull(-20)).isTrue();
    }

    @Test
    void repaysADebtByTimeAndByAddedTokens() {
        bucket.addTokens(100);
        bucket.chargeTokens(6, 0);
        bucket.addTokens(1);

        assertThat(bucket.hasToken(39)).isFalse();
        assertThat(bucket.hasToken(40)).isTrue();
    }
}
