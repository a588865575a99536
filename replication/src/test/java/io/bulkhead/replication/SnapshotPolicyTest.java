package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
    private static final int MIB = 1 << 20;

    private final SnapshotPolicy policy = new SnapshotPolicy(Tuning.DEFAULT);

    @Test
    void snapshotIsDueWhenTheLogReachesTheSizeOfTheStore() {
        policy.recordSnapshotSize(MIB);
        for (int second = 1; second < 128; second++) {
            policy.recordEntry(MIB / 128 - 256);
            assertThat(policy.pollIsDue()).isFalse();
        }
        policy.recordEntry(MIB / 128);
        assertThat(policy.pollIsDue()).isTrue();

        policy.recordSnapshotStart();
        assertThat(policy.pollIsDue()).isFalse();
    }

    @Test
    void burstPostponesASnapshotUntilItEnds() {
        policy.recordEntry(10 * MIB);
        assertThat(policy.isOverdue()).isFalse();
        assertThat(policy.pollIsDue()).isFalse();
        assertThat(policy.pollIsDue()).isTrue();
    }

    @Test
    void endlessBurstCannotGrowTheLogWithoutBound() {
        policy.recordEntry(33 * MIB);
        assertThat(policy.isOverdue()).isTrue();
    }
}
