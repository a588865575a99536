package io.bulkhead.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RerouteTimelineTest {
    private final RerouteTimeline timeline = new RerouteTimeline("""
            # TYPE bulkhead_reroute_phase_flows gauge
            bulkhead_reroute_phase_flows{phase="committed"} 400.0
            bulkhead_reroute_phase_flows{phase="refused"} 0.0
            bulkhead_reroute_phase_flows{phase="reported"} 500.0
            bulkhead_reroute_phase_seconds{fraction="0.01",phase="committed"} 0.05
            bulkhead_reroute_phase_seconds{fraction="0.5",phase="committed"} 0.1
            bulkhead_reroute_phase_seconds{fraction="0.9",phase="committed"} 0.15
            bulkhead_reroute_phase_seconds{fraction="0.99",phase="committed"} 0.2
            bulkhead_reroute_phase_seconds{fraction="1.0",phase="committed"} 0.9
            bulkhead_reroute_phase_seconds{fraction="0.99",phase="reported"} 0.003
            bulkhead_reroute_phase_seconds{fraction="1.0",phase="reported"} 0.004
            bulkhead_reroute_start_timestamp_seconds 1.800000005007E9
            """.lines().toList());

    @Test
    void countsFromTheLatestCutBeforeTheFirstReport() {
        List<String> lines = timeline.formatLines(List.of(1_800_000_001_000L, 1_800_000_005_000L, 1_800_000_009_000L));

        assertThat(lines.stream().skip(2).map(line -> line.strip().replaceAll(" +", " ")))
                .containsExactly("reported 500 7 7 7 10 11", "committed 400 57 107 157 207 907");
    }

    @Test
    void isEmptyWithoutAnEarlierCut() {
        assertThat(timeline.formatLines(List.of(1_800_000_009_000L))).isEmpty();
    }
}
