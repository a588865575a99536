package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long MS = 1_000_000;

    private final FailureDetector detector = new FailureDetector(Tuning.DEFAULT);

    @Test
    void toleratesLongerSilenceOnlyWhileTheMachineIsOverloaded() {
        detector.recordContact("leader", 0);
        assertThat(detector.getLiveLeaderId(500 * MS)).isEqualTo("leader");
        assertThat(detector.getLiveLeaderId(2000 * MS)).isEmpty();

        detector.recordSleep(100 * MS, 200 * MS);
        assertThat(detector.getLiveLeaderId(2000 * MS)).isEqualTo("leader");

        detector.recordSleep(20_000 * MS, 20_000 * MS);
        assertThat(detector.getLiveLeaderId(2000 * MS)).isEmpty();
    }

    @Test
    void ignoresTheDisconnectionOfAFollower() {
        detector.recordContact("leader", 0);

        detector.recordDisconnection("follower");
        assertThat(detector.getLiveLeaderId(0)).isEqualTo("leader");

        detector.recordDisconnection("leader");
        assertThat(detector.getLiveLeaderId(0)).isEmpty();
    }
}
