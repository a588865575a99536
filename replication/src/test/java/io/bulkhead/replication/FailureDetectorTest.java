package io.bulkhead.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void suspectsAPunctualLeaderWithinThreeHeartbeats() {
        long lastNs = recordHeartbeats(0);

        assertThat(detector.getLiveLeaderId(lastNs + 240 * MS)).isEqualTo("leader");
        assertThat(detector.getLiveLeaderId(lastNs + 300 * MS)).isEmpty();
    }

    @Test
    void toleratesALeaderThatHasRecentlyBeenLate() {
        long lateNs = recordHeartbeats(0) + 220 * MS;
        detector.recordContact("leader", lateNs);

        assertThat(detector.getLiveLeaderId(lateNs + 550 * MS)).isEqualTo("leader");
        assertThat(detector.getLiveLeaderId(recordHeartbeats(lateNs) + 300 * MS))
                .isEmpty();
    }

    @Test
    void toleratesAPauseThatTheLeaderHasAnnounced() {
        long lastNs = recordHeartbeats(0);
        detector.recordPauseWarning("follower");
        assertThat(detector.getLiveLeaderId(lastNs + 300 * MS)).isEmpty();

        detector.recordPauseWarning("leader");

        assertThat(detector.getLiveLeaderId(lastNs + 900 * MS)).isEqualTo("leader");
        assertThat(detector.getLiveLeaderId(recordHeartbeats(lastNs) + 300 * MS))
                .isEmpty();
    }

    /** The collection runs on the leader's starved host, so the follower's own threads are punctual. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void toleratesAnAnnouncedCollectionOfTwoSeconds() {
        long lastNs = recordHeartbeats(0);
        detector.recordPauseWarning("leader");

        assertThat(detector.getLiveLeaderId(lastNs + 2_000 * MS)).isEqualTo("leader");
    }

    @Test
    void allowsTheWholeTimeoutOnAStarvedMachine() {
        long lateNs = recordHeartbeats(0) + 130 * MS;
        detector.recordContact("leader", lateNs);
        detector.recordSleep(100 * MS, 115 * MS);

        assertThat(detector.getLiveLeaderId(lateNs + 1_000 * MS)).isEqualTo("leader");
    }

    @Test
    void backsOffForTenMinutesAfterALeaderWasReplacedForItsSilence() {
        detector.recordContact("predecessor", 0);
        detector.recordContact("predecessor", 2_000 * MS);

        long lastNs = recordHeartbeats(3_000 * MS);
        assertThat(detector.getLiveLeaderId(lastNs + 900 * MS)).isEqualTo("leader");

        while (lastNs < 610_000 * MS) {
            lastNs = recordHeartbeats(lastNs);
        }
        assertThat(detector.getLiveLeaderId(lastNs + 300 * MS)).isEmpty();
    }

    @Test
    void doesNotBackOffAfterALeadersCrash() {
        detector.recordContact("predecessor", 0);
        detector.recordContact("predecessor", 2_000 * MS);
        detector.recordDisconnection("predecessor");

        assertThat(detector.getLiveLeaderId(recordHeartbeats(3_000 * MS) + 300 * MS))
                .isEmpty();
    }

    @Test
    void doesNotCountItsOwnStallAsSilence() {
        long lastNs = recordHeartbeats(0);

        detector.recordSleep(250 * MS, 3_000 * MS);

        assertThat(detector.getLiveLeaderId(lastNs + 3_000 * MS)).isEqualTo("leader");
    }

    @Test
    void doesNotCountItsOwnDiskAsLateness() {
        long lastNs = recordHeartbeats(0);
        detector.setRequestRunning(true);
        detector.recordContact("leader", lastNs + 500 * MS);
        detector.setRequestRunning(false);

        assertThat(detector.getLiveLeaderId(lastNs + 800 * MS)).isEmpty();
    }

    /** Returns the time of the last of 20 s of punctual heartbeats. */
    private long recordHeartbeats(long startNs) {
        long endNs = startNs + 20_000 * MS;
        for (long nowNs = startNs;
                nowNs <= endNs;
                nowNs += Tuning.DEFAULT.heartbeatInterval().toNanos()) {
            detector.recordContact("leader", nowNs);
        }
        return endNs;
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
