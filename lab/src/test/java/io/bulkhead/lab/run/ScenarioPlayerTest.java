package io.bulkhead.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ScenarioPlayerTest {
    @Test
    void extendsRunByDelayOfLastEvent() {
        EventRecord punctual = new EventRecord(2_000_000, new Event(2_000, new Action.Recover("west")));
        EventRecord delayed = new EventRecord(21_700_000, new Event(15_000, new Action.Recover("east")));

        assertThat(ScenarioPlayer.computeEndMs(19_000, List.of())).isEqualTo(19_000);
        assertThat(ScenarioPlayer.computeEndMs(19_000, List.of(punctual))).isEqualTo(19_000);
        assertThat(ScenarioPlayer.computeEndMs(19_000, List.of(punctual, delayed)))
                .isEqualTo(25_700);
    }
}
