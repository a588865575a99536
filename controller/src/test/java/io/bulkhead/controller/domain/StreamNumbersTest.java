package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.DESTINATION;
import static io.bulkhead.controller.domain.DomainFixture.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.StreamTable;
import io.bulkhead.controller.domain.state.StreamTable.Delivery;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.StreamRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A switch that has no free stream number rejects further streams. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamNumbersTest {
    private static final int NUMBER_COUNT = 4;

    private final FakeEnvironment environment = new FakeEnvironment();
    private final Delivery excess = createDelivery(DESTINATION, NUMBER_COUNT);
    private StreamTable streams;

    private static Delivery createDelivery(int endpoint, int index) {
        return new Delivery(
                endpoint, EthernetHeader.newBuilder().setDestinationMac(index).build());
    }

    @BeforeEach
    void fillSwitch() {
        environment.startTerm();
        streams = new StreamTable(
                new DomainContext(DomainFixture.INVENTORY, environment, new FakeDataPlane()), NUMBER_COUNT);
        IntStream.range(0, NUMBER_COUNT).forEach(index -> streams.acquire(createDelivery(DESTINATION, index)));
    }

    @Test
    void excessStreamWaitsForAFreeNumber() {
        streams.acquire(excess);

        assertThat(streams.isRejected(excess)).isTrue();
        assertThat(streams.canDeliver(excess)).isFalse();
        assertThat(streams.canDeliver(createDelivery(DESTINATION, 0))).isTrue();
        assertThat(streams.canDeliver(createDelivery(SOURCE, 0))).isTrue();
        int number = streams.redirectLeg(new LegStart(DataPlane.NO_LABEL, DESTINATION, DataPlane.NO_LABEL, 1), excess)
                .endpoint();
        assertThat(number).isNotEqualTo(DESTINATION);
        assertThat(streams.findDelivery(DomainFixture.LAST_SWITCH, number)).isNull();

        streams.release(createDelivery(DESTINATION, 0));
        streams.removeDrainedRules(Long.MAX_VALUE / 2);

        assertThat(streams.hasEntry(excess)).isTrue();
    }

    @Test
    void streamThatAnAdoptedEntryDisplacesIsRejected() {
        Delivery displaced = streams.findDelivery(DomainFixture.LAST_SWITCH, DataPlane.FIRST_STREAM);

        streams.adoptRules(List.of(new StreamRule(DataPlane.FIRST_STREAM, DESTINATION, excess.header())));

        assertThat(streams.hasEntry(excess)).isTrue();
        assertThat(streams.isRejected(displaced)).isTrue();
    }
}
