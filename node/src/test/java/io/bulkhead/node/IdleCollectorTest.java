package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

final class IdleCollectorTest {
    private static final long EDEN_MIB = 100;

    private long usedMib;
    private int collectionCount;
    private boolean isUrgent;

    /** Each reading allocates 1 MiB, which stands for the filler. */
    private final IdleCollector collector = new IdleCollector(
            () -> {
                if (++usedMib == EDEN_MIB) {
                    usedMib = 0;
                    collectionCount++;
                }
                return new MemoryUsage(0, usedMib << 20, EDEN_MIB << 20, EDEN_MIB << 20);
            },
            () -> isUrgent,
            Runnable::run);

    @Test
    void collectsOnlyAfterTheReroute() {
        usedMib = 50;
        isUrgent = true;
        collector.poll();
        assertThat(collectionCount).isZero();

        isUrgent = false;
        for (int count = 1; count < IdleCollector.MIN_CALM_POLL_COUNT; count++) {
            collector.poll();
        }
        assertThat(collectionCount).isZero();

        collector.poll();
        assertThat(collectionCount).isOne();
    }

    @Test
    void collectsWhileBackgroundWorkAllocatesQuickly() {
        for (int count = 1; count <= 3; count++) {
            usedMib += 40;
            collector.poll();
            assertThat(collectionCount).isEqualTo(count);
        }
    }

    @Test
    void leavesNearlyEmptyEdenAlone() {
        collector.poll();
        collector.poll();

        assertThat(collectionCount).isZero();
    }
}
