package io.bulkhead.openflow;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static io.bulkhead.openflow.TestFrames.createLabelledFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestDomain.Output;
import io.bulkhead.openflow.TestFrames.Label;
import io.bulkhead.openflow.pipeline.Frames;
import io.bulkhead.openflow.pipeline.Queues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A flow and a transit route share a leg from the first switch to the last one's boundary port. */
class QueueAndMeterTest {
    private static final int ROUTE = 500;
    private static final int SEGMENT = 600;
    private static final int MIN_FRAME_BYTES = 60;
    private static final int UNPADDED_FRAME_BYTES = 42;
    private static final int ETHERNET_OVERHEAD_BYTES = 24;
    private static final Map<Integer, Integer> QUEUE_IDS =
            Map.of(QueueClasses.EXPEDITED, 1, QueueClasses.STANDARD, 2, QueueClasses.BULK, 3);
    private static final long SECOND_NS = 1_000_000_000;
    private static final long DURATION_S = 20;

    private final TestDomain domain = new TestDomain();
    private final DataPlane dataPlane = new TestReplica(domain).startTerm(1);
    private final byte[] flowFrame = TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port());

    /** The limits are those of docs/switches.md, with the labels that the switch pushes. */
    @ParameterizedTest
    @CsvSource({
        "16, true, 20300, 91000",
        "16, false, 18200, 16000",
        "240, true, 281700, 1098000",
        "240, false, 272100, 100000",
        "1000, true, 1170200, 4516000",
        "1000, false, 1133400, 186000"
    })
    void floodOfShortestFramesStaysWithinItsMeterWithItsLabels(
            int reservedKbps, boolean isFromNeighbour, long maxBitsPerSecond, long maxBurstBits) {
        Flood flood = sendFlood(reservedKbps, isFromNeighbour, MIN_FRAME_BYTES, 0);

        assertThat(flood.bitsPerSecond()).isBetween(1000L * reservedKbps, maxBitsPerSecond);
        assertThat(flood.burstBits()).isBetween(8L * 1518, maxBurstBits);
    }

    /** Below 50 kbit/s, a route's rounding and its 1 kbit/s for probes may exceed the headroom. */
    @Test
    void floodOfShortestFramesStaysWithinItsShareOfAnEthernetLink() {
        for (int reservedKbps : List.of(50, 53, 64, 240, 1000)) {
            for (boolean isFromNeighbour : List.of(true, false)) {
                Flood flood = new QueueAndMeterTest()
                        .sendFlood(reservedKbps, isFromNeighbour, MIN_FRAME_BYTES, ETHERNET_OVERHEAD_BYTES);

                assertThat(flood.bitsPerSecond()).isLessThanOrEqualTo(getLineShareBits(reservedKbps));
            }
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void floodOfASlowRouteStaysWithinItsShareOfAnEthernetLink() {
        Flood flood = sendFlood(8, true, MIN_FRAME_BYTES, ETHERNET_OVERHEAD_BYTES);

        assertThat(flood.bitsPerSecond()).isLessThanOrEqualTo(getLineShareBits(8));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void floodOfUnpaddedFramesStaysWithinItsShareOfAnEthernetLink() {
        Flood flood = sendFlood(1000, false, UNPADDED_FRAME_BYTES, ETHERNET_OVERHEAD_BYTES);

        assertThat(flood.bitsPerSecond()).isLessThanOrEqualTo(getLineShareBits(1000));
    }

    @Test
    void floodOfUnpaddedFramesStaysWithinItsShareOfAVirtualLink() {
        for (int reservedKbps : List.of(16, 240, 1000)) {
            for (boolean isFromNeighbour : List.of(true, false)) {
                Flood flood = new QueueAndMeterTest().sendFlood(reservedKbps, isFromNeighbour, UNPADDED_FRAME_BYTES, 0);

                assertThat(flood.bitsPerSecond()).isLessThanOrEqualTo(getLineShareBits(reservedKbps));
            }
        }
    }

    /**
     * A hop's burst holds an honest backlog, and a neighbour can send as much at will. Even if it has reserved a whole link, in
     * the shortest frames, that fits the queue of its class, and no higher class waits for it.
     */
    @ParameterizedTest
    @CsvSource({QueueClasses.EXPEDITED + ", 2000", QueueClasses.STANDARD + ", 4500", QueueClasses.BULK + ", 4500"})
    void burstOfANeighbourHasABoundedDelay(int queueClass, long maxDelayMs) {
        for (int reservedKbps : List.of(240, 1000)) {
            QueueAndMeterTest test = new QueueAndMeterTest();
            test.putRules(queueClass, reservedKbps);
            long burstBits =
                    test.sendUntilMetered(BOUNDARY_SWITCH_PORT, test.createFrame(true, 128), ETHERNET_OVERHEAD_BYTES);

            assertThat(burstBits * 1000 / getLineShareBits(reservedKbps)).isLessThanOrEqualTo(maxDelayMs);
            assertThat(test.domain.transmissionLog).extracting(Output::queueId).containsOnly(QUEUE_IDS.get(queueClass));
        }
    }

    /** Other domains' flows wait for it. It excludes {@link #hopPassesBacklogOfItsClassAtOnce} while they share its queue. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void burstOfANeighbourLastsUnderASecond() {
        putRules(QueueClasses.STANDARD, 1000);

        long burstBits = sendUntilMetered(BOUNDARY_SWITCH_PORT, createFrame(true, 128), ETHERNET_OVERHEAD_BYTES);

        assertThat(burstBits).isLessThan(getLineShareBits(1000));
    }

    private static long getLineShareBits(int reservedKbps) {
        return 100_000L * reservedKbps / LinkCapacities.DEFAULT_RESERVABLE_PERCENT;
    }

    private byte[] createFrame(boolean isFromNeighbour, int frameBytes) {
        return Arrays.copyOf(isFromNeighbour ? createLabelledFrame(new Label(ROUTE, 0, 64)) : flowFrame, frameBytes);
    }

    private record Flood(long burstBits, long bitsPerSecond) {}

    private Flood sendFlood(int reservedKbps, boolean isFromNeighbour, int frameBytes, int overheadBytes) {
        putRules(QueueClasses.STANDARD, reservedKbps);
        int port = isFromNeighbour ? BOUNDARY_SWITCH_PORT : SOURCE.getSwitchPort();
        byte[] frame = createFrame(isFromNeighbour, frameBytes);

        long burstBits = sendUntilMetered(port, frame, overheadBytes);
        long sustainedBits = 0;
        while (domain.timeNs < DURATION_S * SECOND_NS) {
            domain.timeNs += SECOND_NS / 20;
            sustainedBits += sendUntilMetered(port, frame, overheadBytes);
        }
        return new Flood(burstBits, sustainedBits / DURATION_S);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 8, 17, 64})
    void slowFlowPassesItsBandwidthBesideProbes(int bandwidthKbps) {
        putRules(QueueClasses.EXPEDITED, bandwidthKbps);
        long intervalNs = 8L * MIN_FRAME_BYTES * 1_000_000 / bandwidthKbps;
        long probeNs = 0;
        for (; domain.timeNs < 300 * SECOND_NS; domain.timeNs += intervalNs) {
            for (; probeNs <= domain.timeNs; probeNs += QueueModel.PROBE_INTERVAL_NS) {
                domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, Frames.encodeProbe(ROUTE, 1));
            }
            assertThat(sendThroughBothMeters(MIN_FRAME_BYTES)).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {QueueClasses.EXPEDITED, QueueClasses.STANDARD, QueueClasses.BULK})
    void hopPassesBacklogOfItsClassAtOnce(int queueClass) {
        assertHopPassesBacklog(queueClass, QueueModel.getMaxDelayMs(queueClass));
    }

    private void assertHopPassesBacklog(int queueClass, long delayMs) {
        putRules(queueClass, 4000);
        List<Output> backlog = new ArrayList<>();
        while (domain.timeNs <= delayMs * 1_000_000) {
            List<Output> outputs = domain.sendFrame(FIRST, SOURCE.getSwitchPort(), flowFrame);
            backlog.addAll(outputs);
            domain.timeNs += outputs.isEmpty() ? SECOND_NS / 1000 : 0;
        }

        assertThat(backlog)
                .allMatch(output -> !domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, output.frame())
                        .isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {UNPADDED_FRAME_BYTES, MIN_FRAME_BYTES, 1000})
    void flowPassesItsWholeBandwidth(int frameBytes) {
        putRules(QueueClasses.STANDARD, 1000);
        for (; domain.timeNs < DURATION_S * SECOND_NS; domain.timeNs += 8_000L * frameBytes) {
            assertThat(sendThroughBothMeters(frameBytes)).hasSize(1);
        }
    }

    /**
     * Flows with the largest bursts fill a link's reservable rate, in frames of 128 bytes, and all burst at once. The link serves
     * them in strict priority, and the hop after it must pass the backlog of the one flow of {@code queueClass}.
     */
    @ParameterizedTest
    @ValueSource(ints = {QueueClasses.EXPEDITED, QueueClasses.STANDARD, QueueClasses.BULK})
    void hopPassesTheLongestBacklogOfAFullLink(int queueClass) {
        int frameBytes = 128;
        int reservedKbps = 16;
        putRules(queueClass, reservedKbps);
        int port = SOURCE.getSwitchPort();
        long burstBits = sendUntilMetered(port, createFrame(false, frameBytes), ETHERNET_OVERHEAD_BYTES);
        long sustainedBits = 0;
        while (domain.timeNs < DURATION_S * SECOND_NS) {
            domain.timeNs += SECOND_NS / 20;
            sustainedBits += sendUntilMetered(port, createFrame(false, frameBytes), ETHERNET_OVERHEAD_BYTES);
        }
        long overtakingBitsPerSecond = queueClass == QueueClasses.EXPEDITED ? 0 : sustainedBits / DURATION_S;
        long delayMs = burstBits * 1000 / (getLineShareBits(reservedKbps) - overtakingBitsPerSecond);

        assertThat(delayMs)
                .isBetween(QueueModel.getMaxDelayMs(queueClass) * 3 / 4, QueueModel.getMaxDelayMs(queueClass));
        new QueueAndMeterTest().assertHopPassesBacklog(queueClass, delayMs);
    }

    /** A switch sees no port in a fragment, so a flow that passed them unasked would open every port of its destination. */
    @ParameterizedTest
    @ValueSource(shorts = {0x2000, 0x2064, 0x00c8})
    void flowPassesFragmentsOnlyIfItAllowsThem(short flagsAndOffset) {
        putRules(QueueClasses.STANDARD, 1000);
        ByteBuffer.wrap(flowFrame).putShort(20, flagsAndOffset);
        assertThat(domain.sendFrame(FIRST, SOURCE.getSwitchPort(), flowFrame)).isEmpty();

        PacketMatch packets = PacketMatch.newBuilder()
                .addSources(Prefixes.fromIp(SOURCE.getIp()))
                .addDestinations(Prefixes.fromIp(MATCH.destinationIp()))
                .setIpProtocol(IpProtocols.UDP)
                .setPort(MATCH.port())
                .setAllowsFragments(true)
                .build();
        IngressEntry path = new IngressEntry(2, new LegStart(ROUTE, 0, SEGMENT, getPortTo(1)));
        dataPlane.removeIngress(MATCH);
        dataPlane.putIngress(
                new DataPlane.FlowMatch(SOURCE.getNumber(), packets), QueueClasses.STANDARD, 1000, path, null);
        dataPlane.flush(() -> {});
        domain.runEvents();

        assertThat(domain.sendFrame(FIRST, SOURCE.getSwitchPort(), flowFrame)).hasSize(1);
        assertThat(domain.sendFlowPacket()).hasSize(1);
        byte[] otherPort = TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port() + 1);
        assertThat(domain.sendFrame(FIRST, SOURCE.getSwitchPort(), otherPort)).isEmpty();
    }

    @Test
    void queuedProbeLeavesInQueueOfItsClass() {
        dataPlane.sendQueuedProbe(FIRST_BOUNDARY, ROUTE, QueueClasses.BULK, 1);
        dataPlane.sendProbe(FIRST_BOUNDARY, ROUTE, 2);
        domain.runEvents();

        List<Output> outputs = domain.takeOutputs();
        assertThat(outputs).extracting(Output::queueId).containsExactly(3, 0);
        assertThat(TestFrames.getDestinationMac(outputs.get(0).frame())).isEqualTo(Queues.getMac(3));
    }

    private List<Output> sendThroughBothMeters(int frameBytes) {
        List<Output> outputs = domain.sendFrame(FIRST, SOURCE.getSwitchPort(), Arrays.copyOf(flowFrame, frameBytes));
        assertThat(outputs).hasSize(1);
        return domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, outputs.get(0).frame());
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 1000})
    void conformingFlowPassesBothMetersInBunchesOf100Ms(int frameBytes) {
        putRules(QueueClasses.STANDARD, 1000);
        long sentBits = 0;
        for (; domain.timeNs < DURATION_S * SECOND_NS; domain.timeNs += SECOND_NS / 10) {
            for (; sentBits < 1_000_000 * domain.timeNs / SECOND_NS; sentBits += 8L * frameBytes) {
                assertThat(sendThroughBothMeters(frameBytes)).hasSize(1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        QueueClasses.EXPEDITED + ",1",
        QueueClasses.STANDARD + ",2",
        QueueClasses.BULK + ",3",
        QueueClasses.OVERBOOKED + ",4"
    })
    void classSelectsQueueOnEveryLinkWhateverTheSenderMarks(int queueClass, int expectedQueueId) {
        putRules(queueClass, 1000);
        ByteBuffer.wrap(flowFrame).putLong(Queues.getMac(1) << 16);
        domain.sendFrame(FIRST, SOURCE.getSwitchPort(), flowFrame);
        for (int trafficClass = 0; trafficClass < 8; trafficClass++) {
            byte[] frame = createLabelledFrame(new Label(ROUTE, trafficClass, 64));
            ByteBuffer.wrap(frame).putLong(Queues.getMac(1) << 16);
            domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, frame);
        }

        assertThat(domain.transmissionLog)
                .extracting(Output::queueId)
                .hasSize(9 * 3)
                .containsOnly(expectedQueueId);
    }

    /** Returns the bits that entered the first link. */
    private long sendUntilMetered(int port, byte[] frame, int overheadBytes) {
        long bitCount = 0;
        domain.transmissionLog.clear();
        while (!domain.sendFrame(FIRST, port, frame).isEmpty()) {
            bitCount += 8L * (domain.transmissionLog.get(0).frame().length + overheadBytes);
        }
        return bitCount;
    }

    private void putRules(int queueClass, long reservedKbps) {
        LegStart start = new LegStart(ROUTE, 0, SEGMENT, getPortTo(1));
        dataPlane.putSegment(1, SEGMENT, SEGMENT, getPortTo(LAST));
        dataPlane.putSegment(LAST, SEGMENT, NO_LABEL, BOUNDARY_SWITCH_PORT);
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, queueClass, QueueModel.getHopLimit(reservedKbps, queueClass), start);
        dataPlane.putIngress(MATCH, queueClass, reservedKbps, new IngressEntry(1, start), null);
        dataPlane.flush(() -> {});
        domain.runEvents();
    }
}
