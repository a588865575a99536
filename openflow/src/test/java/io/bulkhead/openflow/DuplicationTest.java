package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestDomain.Output;
import io.bulkhead.openflow.TestFrames.Label;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Ingress entries that send each packet on two paths. */
class DuplicationTest {
    private static final int ROUTE = 500;
    private static final int SEGMENT = 600;
    private static final LegStart TO_OWN_BOUNDARY = new LegStart(ROUTE, 0, NO_LABEL, BOUNDARY_SWITCH_PORT);
    private static final LegStart TO_LAST_BOUNDARY = new LegStart(ROUTE + 1, 0, SEGMENT, getPortTo(LAST));

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    @Test
    void deliversTwoEqualFrames() {
        dataPlane.putSegment(1, SEGMENT, NO_LABEL, getPortTo(LAST));
        putPaths(
                new LegStart(NO_LABEL, DESTINATION.getNumber(), SEGMENT, getPortTo(1)),
                new LegStart(NO_LABEL, DESTINATION.getNumber(), NO_LABEL, getPortTo(LAST)));

        List<Output> outputs = domain.sendFlowPacket();

        assertThat(outputs).extracting(Output::port).hasSize(2).containsOnly(DESTINATION.getSwitchPort());
        assertThat(outputs.get(0).frame()).isEqualTo(outputs.get(1).frame());
    }

    @Test
    void eachCopyLeavesWithItsOwnRouteLabel() {
        dataPlane.putSegment(LAST, SEGMENT, NO_LABEL, BOUNDARY_SWITCH_PORT);
        putPaths(TO_LAST_BOUNDARY, TO_OWN_BOUNDARY);

        assertThat(domain.sendFlowPacket())
                .extracting(Output::switchNumber, output -> TestFrames.getLabels(output.frame()))
                .containsExactlyInAnyOrder(
                        tuple(FIRST, List.of(new Label(ROUTE, 0, 255))),
                        tuple(LAST, List.of(new Label(ROUTE + 1, 0, 255))));
    }

    @Test
    void meterPassesBothCopiesOrNeither() {
        dataPlane.putSegment(LAST, SEGMENT, NO_LABEL, BOUNDARY_SWITCH_PORT);
        putPaths(TO_OWN_BOUNDARY, TO_LAST_BOUNDARY);

        assertThat(IntStream.range(0, 1_000)
                        .mapToObj(index -> domain.sendFlowPacket().size()))
                .containsOnly(0, 2);
    }

    @Test
    void exitCounterIncludesTheCopiesBetweenTwoReadings() {
        dataPlane.putExitCounter(FIRST_BOUNDARY, ROUTE);
        putPaths(TO_OWN_BOUNDARY, TO_LAST_BOUNDARY);
        domain.sendFlowPacket();
        assertThat(readExitCount(1, null)).isZero();

        domain.sendFlowPacket();
        domain.sendFlowPacket();
        assertThat(readExitCount(2, null)).isEqualTo(2);

        domain.sendFlowPacket();
        assertThat(readExitCount(3, IntSet.of(ROUTE))).isEqualTo(3);

        dataPlane.putIngress(MATCH, STANDARD, 64, new IngressEntry(1, TO_OWN_BOUNDARY), null);
        flush();
        domain.sendFlowPacket();
        assertThat(readExitCount(4, null)).isEqualTo(4);
    }

    private long readExitCount(long round, @Nullable IntSet routeLabels) {
        dataPlane.requestHopCounters(round, routeLabels);
        domain.runEvents();
        return replica.countersByRound.getOrDefault(round, List.of()).stream()
                .mapToLong(HopCounter::packetCount)
                .sum();
    }

    private void putPaths(LegStart first, LegStart second) {
        dataPlane.putIngress(MATCH, STANDARD, 64, new IngressEntry(1, first), new IngressEntry(2, second, true));
        flush();
    }

    private void flush() {
        dataPlane.flush(() -> {});
        domain.runEvents();
        assertThat(replica.unavailableReasons).isEmpty();
    }
}
