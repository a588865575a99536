package io.bulkhead.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RankedHoldsTest {
    private static final long SECOND_NS = 1_000_000_000;

    private record TestHold(int rank, long bandwidthKbps, int link) implements RankedHolds.Hold {
        @Override
        public int getOrder() {
            return RankedHolds.computeOrder(rank, bandwidthKbps);
        }

        @Override
        public int[] getLinks() {
            return new int[] {link};
        }

        @Override
        public long getBandwidthKbps() {
            return bandwidthKbps;
        }
    }

    private final RankedHolds<TestHold> holds = new RankedHolds<>(2);

    private TestHold addHold(int rank, long bandwidthKbps, int link) {
        TestHold hold = new TestHold(rank, bandwidthKbps, link);
        holds.add(hold);
        return hold;
    }

    @Test
    void excessIsTheLeastUrgentAndThenTheWidestOnTheFullLink() {
        TestHold narrow = addHold(3, 10, 0);
        TestHold wide = addHold(3, 40, 0);
        TestHold last = addHold(5, 10, 0);
        TestHold elsewhere = addHold(9, 10, 1);
        TestHold first = addHold(1, 50, 0);

        assertThat(holds).containsExactly(first, narrow, wide, last, elsewhere);
        assertThat(holds.findExcess(link -> 80, 0)).containsExactly(last, wide);
    }

    @Test
    void onlyALastingLossOfCapacityDisplacesAHold() {
        TestHold hold = addHold(0, 50, 0);

        assertThat(holds.findExcess(link -> 50, 0)).isEmpty();
        assertThat(holds.findExcess(link -> 40, SECOND_NS / 2)).isEmpty();
        assertThat(holds.findExcess(link -> 40, SECOND_NS)).containsExactly(hold);
    }
}
