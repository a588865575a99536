package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.BULK;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestFrames.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFMeterStatsReply;

/** A route's count while its rate changes, on switches that restart a meter's counters at each modification. */
class CounterRestartTest {
    private static final int ROUTE = 500;
    private static final int PACKETS_PER_CHANGE = 5;
    private static final LegStart START = new LegStart(NO_LABEL, DESTINATION.getNumber(), NO_LABEL, getPortTo(LAST));

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    CounterRestartTest() {
        domain.switches.forEach(device -> device.getTables().enableMeterCounterRestarts());
    }

    /** The other hops make each batch large, so the first four changes are not measured. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void countIsContinuous(int otherHopCount) {
        List<Long> counts = readCountsAfterChanges(otherHopCount).subList(4, 10);

        assertThat(counts)
                .containsExactlyElementsOf(LongStream.range(0, 6)
                        .mapToObj(index -> counts.get(0) + PACKETS_PER_CHANGE * index)
                        .toList());
    }

    @Test
    void firstLargeBatchIsReadOnceARestartHasBeenSeen() {
        long packetCount = readCountsAfterChanges(0).get(9) + PACKETS_PER_CHANGE;

        for (long reservedKbps : List.of(100L, 200L)) {
            for (int index = 1; index <= 40; index++) {
                dataPlane.putHop(
                        FIRST_BOUNDARY, ROUTE + index, BULK, QueueModel.getHopLimit(reservedKbps, BULK), START);
            }
            dataPlane.putHop(FIRST_BOUNDARY, ROUTE, BULK, QueueModel.getHopLimit(reservedKbps, BULK), START);
            dataPlane.flush(() -> {});
            domain.runEvents();
        }
        dataPlane.requestHopCounters(11, null);
        domain.runEvents();

        assertThat(replica.countersByRound.get(11L))
                .contains(new DataPlane.HopCounter(FIRST_BOUNDARY, ROUTE, packetCount));
    }

    @Test
    void countRestartsIfPacketsMayHavePassedBetweenTheReadings() {
        replica.connections.get(FIRST).replyFilter = reply -> reply instanceof OFMeterStatsReply statistics
                ? statistics
                        .createBuilder()
                        .setEntries(statistics.getEntries().stream()
                                .map(meter -> meter.createBuilder()
                                        .setDurationSec(reply.getXid() % 1_000)
                                        .build())
                                .toList())
                        .build()
                : reply;

        assertThat(readCountsAfterChanges(0)).containsOnly(0L);
    }

    private List<Long> readCountsAfterChanges(int otherHopCount) {
        List<Long> counts = new ArrayList<>();
        for (long round = 1; round <= 10; round++) {
            for (int index = 0; index <= otherHopCount; index++) {
                dataPlane.putHop(
                        FIRST_BOUNDARY, ROUTE + index, BULK, QueueModel.getHopLimit(700 + 10 * round, BULK), START);
            }
            dataPlane.flush(() -> {});
            domain.runEvents();
            dataPlane.requestHopCounters(round, null);
            domain.runEvents();
            replica.countersByRound.get(round).stream()
                    .filter(counter -> counter.routeLabel() == ROUTE)
                    .forEach(counter -> counts.add(counter.packetCount()));
            for (int index = 0; index < PACKETS_PER_CHANGE; index++) {
                domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, TestFrames.createLabelledFrame(new Label(ROUTE, 0, 64)));
            }
            domain.timeNs += 100_000_000;
        }
        return counts;
    }
}
