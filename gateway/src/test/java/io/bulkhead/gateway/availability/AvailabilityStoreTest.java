package io.bulkhead.gateway.availability;

import static io.bulkhead.gateway.availability.ServiceState.ABSENT;
import static io.bulkhead.gateway.availability.ServiceState.DEGRADED;
import static io.bulkhead.gateway.availability.ServiceState.DOWN;
import static io.bulkhead.gateway.availability.ServiceState.INSTALLING;
import static io.bulkhead.gateway.availability.ServiceState.OK;
import static io.bulkhead.gateway.availability.ServiceState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.gateway.availability.Availability.Outage;
import io.bulkhead.gateway.availability.AvailabilityStore.Batch;
import io.bulkhead.gateway.availability.AvailabilityStore.Observation;
import io.bulkhead.gateway.availability.Coverage.Interval;
import io.bulkhead.protocol.FlowHealth;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvailabilityStoreTest {
    @TempDir
    private Path directory;

    @Test
    void dividesThePeriodAndClipsOutages() throws Exception {
        write(
                1_000,
                2_000,
                observe("f", 1_100, INSTALLING),
                observe("f", 1_200, OK),
                observe("f", 1_300, DOWN),
                observe("f", 1_350, DEGRADED),
                observe("f", 1_500, UNKNOWN),
                observe("f", 1_600, INSTALLING),
                observe("f", 1_900, ABSENT));

        assertThat(read("f", 0, 2_000))
                .isEqualTo(new Availability(
                        "f",
                        100,
                        150,
                        350,
                        100,
                        0,
                        List.of(
                                new Outage(1_300, 1_350L, 50, "path_failed"),
                                new Outage(1_600, 1_900L, 300, "path_failed"))));
        assertThat(read("f", 1_320, 1_700).outages())
                .containsExactly(
                        new Outage(1_300, 1_350L, 30, "path_failed"), new Outage(1_600, null, 100, "path_failed"));
        assertThat(read("f", 0, 2_000).computePercent()).hasToString("41.666666");
    }

    @Test
    void gapIsUnknownWhateverPrecedesAndFollowsIt() throws Exception {
        write(1_000, 2_000, observe("old", 500, OK), observe("down", 1_900, DOWN), observe("deleted", 1_000, OK));
        write(
                5_000,
                6_000,
                observe("old", 500, OK),
                observe("down", 1_900, DOWN),
                observe("new", 4_000, OK),
                observe("later", 5_500, OK));

        assertThat(read("old", 0, 6_000)).isEqualTo(new Availability("old", 2_000, 0, 0, 4_000, 0, List.of()));
        assertThat(read("down", 0, 6_000))
                .isEqualTo(new Availability(
                        "down", 0, 0, 1_100, 3_000, 0, List.of(new Outage(1_900, null, 1_100, "path_failed"))));
        assertThat(read("new", 0, 6_000)).isEqualTo(new Availability("new", 1_000, 0, 0, 3_000, 0, List.of()));
        assertThat(read("later", 0, 6_000)).isEqualTo(new Availability("later", 500, 0, 0, 0, 0, List.of()));
        assertThat(read("deleted", 1_000, 6_000))
                .isEqualTo(new Availability("deleted", 1_000, 0, 0, 3_000, 0, List.of()));
    }

    @Test
    void unknownHealthDoesNotSplitAnOutage() throws Exception {
        write(
                1_000,
                2_000,
                observe("f", 1_000, DOWN),
                observe("f", 1_100, UNKNOWN),
                observe("f", 1_300, DOWN),
                observe("f", 1_500, OK));

        assertThat(read("f", 0, 2_000).outages()).containsExactly(new Outage(1_000, 1_500L, 300, "path_failed"));
        assertThat(read("f", 1_200, 1_400).outages()).containsExactly(new Outage(1_000, null, 100, "path_failed"));
    }

    @Test
    void olderRecordsAndAnEarlierClockChangeNoObservedTime() throws Exception {
        write(1_000, 2_000, observe("f", 1_000, OK));
        write(1_500, 3_000, observe("f", 1_200, DOWN));

        assertThat(read("f", 1_000, 3_000))
                .returns(1_000L, Availability::okMs)
                .returns(1_000L, Availability::downMs)
                .returns(0L, Availability::unknownMs);
    }

    @Test
    void flappingFlowLosesOnlyItsOwnOldestHistoryWhichBecomesUnknown() throws Exception {
        List<Observation> observations =
                new ArrayList<>(List.of(observe("quiet", 1_000, DOWN), observe("quiet", 1_010, OK)));
        for (int index = 0; index < 10_000; index++) {
            observations.add(observe("flapping", 1_000 + index, index % 2 == 0 ? OK : DOWN));
        }
        write(1_000, 11_000, observations.toArray(Observation[]::new));

        Availability flapping = read("flapping", 1_000, 11_000);
        assertThat(flapping.okMs() + flapping.downMs()).isEqualTo(Timeline.MAX_TRANSITION_COUNT - 1);
        assertThat(flapping.unknownMs()).isEqualTo(10_001 - Timeline.MAX_TRANSITION_COUNT);
        assertThat(read("quiet", 1_000, 11_000).downMs()).isEqualTo(10);
    }

    @Test
    void keepsOnlyTheLatestDeletedFlows() throws Exception {
        List<Observation> observations = new ArrayList<>();
        for (int index = 0; index <= AvailabilityStore.MAX_DELETED_FLOW_COUNT; index++) {
            observations.addAll(List.of(observe("f" + index, 1_000, OK), observe("f" + index, 2_000 + index, ABSENT)));
        }
        write(1_000, 500_000, observations.toArray(Observation[]::new));

        assertThat(read("f0", 0, 500_000)).isNull();
        assertThat(read("f1", 1_000, 500_000).okMs()).isEqualTo(1_001);
    }

    private static Observation observe(String id, long timeMs, ServiceState state) {
        return new Observation(id, new Transition(timeMs, state, FlowHealth.Cause.PATH_FAILED_VALUE, false));
    }

    private void write(long startMs, long endMs, Observation... observations) throws Exception {
        try (AvailabilityStore store = new AvailabilityStore(directory.resolve("a b?.db"))) {
            store.writeBatch(new Batch(List.of(observations), true, List.of(new Interval(startMs, endMs))));
        }
    }

    private Availability read(String id, long fromMs, long toMs) throws Exception {
        try (AvailabilityStore store = new AvailabilityStore(directory.resolve("a b?.db"))) {
            return store.readFlow(id, fromMs, toMs);
        }
    }
}
