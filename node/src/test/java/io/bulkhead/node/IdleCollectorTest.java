package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleCollectorTest {
    /** Returns the samples at which it would collect. */
    private static List<Long> listCollections(long capacityMib, long... usedMib) {
        IdleCollector collector = new IdleCollector();
        return Arrays.stream(usedMib)
                .filter(mib -> collector.recordSample(mib << 20, capacityMib << 20))
                .boxed()
                .toList();
    }

    @Test
    void collectsOnlyAfterABurstHasEnded() {
        assertThat(listCollections(1_600, 200, 400, 420, 440, 460, 700, 720, 740, 760, 780, 10, 30))
                .containsExactly(780L);
    }

    @Test
    void collectionInABurstIsNoQuietSample() {
        assertThat(listCollections(1_600, 1_500, 1_520, 1_540, 1_560, 400, 420)).isEmpty();
    }

    @Test
    void collectsSlowGarbageOnceItLimitsAStorm() {
        assertThat(listCollections(1_600, 220, 240, 260, 280, 300, 320, 340)).containsExactly(340L);
    }

    @Test
    void leavesASmallEdenAlone() {
        assertThat(listCollections(512, 400, 401, 402, 403, 404, 405)).isEmpty();
    }
}
