package io.bulkhead.softswitch.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EventQueueTest {
    @Test
    void returnsEventsInTimeOrderWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        EventQueue<Long> queue = new EventQueue<>();
        PriorityQueue<Long> expected = new PriorityQueue<>();

        for (int step = 0; step < 20_000; step++) {
            if (expected.isEmpty() || random.nextInt(20_000) > step) {
                long dueNs = random.nextLong(-1000, 1000);
                queue.addEvent(dueNs, dueNs);
                expected.add(dueNs);
            } else {
                assertThat(queue.getFirstDueNs()).isEqualTo(expected.element());
                assertThat(queue.removeFirst()).isEqualTo(expected.remove());
            }
        }
    }
}
