package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.LAST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LOCAL_DESTINATION;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static io.bulkhead.openflow.TestFrames.createLabelledFrame;
import static io.bulkhead.openflow.TestFrames.createUdpFrame;
import static io.bulkhead.openflow.TestFrames.getLabels;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestDomain.Output;
import io.bulkhead.openflow.TestFrames.Label;
import io.bulkhead.openflow.pipeline.Frames;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks where packets come out. */
class ForwardingTest {
    private static final int ROUTE = 500;
    private static final int SEGMENT = 600;
    private static final long RATE_KBPS = 64;
    private static final LegStart TO_DESTINATION =
            new LegStart(NO_LABEL, DESTINATION.getNumber(), SEGMENT, getPortTo(1));
    private static final LegStart TO_BOUNDARY = new LegStart(ROUTE, 0, SEGMENT, getPortTo(1));

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    @Test
    void deliversLocalFlowWithEndpointMac() {
        putLegToLastSwitch();
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, TO_DESTINATION), null);
        flush();

        Output output = getOnlyOutput(domain.sendFlowPacket(), LAST, DESTINATION.getSwitchPort());
        assertThat(getLabels(output.frame())).isEmpty();
        assertThat(TestFrames.getDestinationMac(output.frame())).isEqualTo(DESTINATION.getMac());
    }

    @Test
    void deliversBetweenEndpointsOfOneSwitch() {
        LegStart start = new LegStart(NO_LABEL, LOCAL_DESTINATION.getNumber(), NO_LABEL, 11);
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, start), null);
        flush();

        Output output = getOnlyOutput(domain.sendFlowPacket(), FIRST, LOCAL_DESTINATION.getSwitchPort());
        assertThat(TestFrames.getDestinationMac(output.frame())).isEqualTo(LOCAL_DESTINATION.getMac());
    }

    @Test
    void flowLeavesWithOnlyItsRouteLabelInDataClass() {
        putLegToLastBoundary();
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, TO_BOUNDARY), null);
        flush();

        Output output = getOnlyOutput(domain.sendFlowPacket(), LAST, BOUNDARY_SWITCH_PORT);
        assertThat(getLabels(output.frame())).containsExactly(new Label(ROUTE, 0, 255));
    }

    @Test
    void transitResetsTtl() {
        putTransitHop();

        Output output = getOnlyOutput(sendFromBoundary(new Label(ROUTE, 0, 1)), LAST, BOUNDARY_SWITCH_PORT);
        assertThat(getLabels(output.frame())).containsExactly(new Label(ROUTE, 0, 255));
    }

    @Test
    void boundaryPortDropsEverythingButItsRoutes() {
        putTransitHop();
        Label route = new Label(ROUTE, 0, 64);
        Label endpoint = new Label(DataPlane.MIN_LABEL + SOURCE.getNumber(), 0, 64);
        dataPlane.putSegment(FIRST, SEGMENT, SEGMENT, getPortTo(1));
        flush();

        assertThat(sendFromBoundary(new Label(ROUTE + 1, 0, 64))).isEmpty();
        assertThat(sendFromBoundary(route, endpoint)).isEmpty();
        assertThat(sendFromBoundary(new Label(SEGMENT, 0, 64), route)).isEmpty();
        assertThat(sendFromBoundary(endpoint)).isEmpty();
        assertThat(domain.sendFrame(LAST, BOUNDARY_SWITCH_PORT, createLabelledFrame(route)))
                .isEmpty();
        assertThat(domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, createUdpFrame(1, SOURCE.getIp(), 1)))
                .isEmpty();
    }

    @Test
    void accessPortDropsEverythingButItsFlows() {
        putLegToLastSwitch();
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, TO_DESTINATION), null);
        flush();
        int port = SOURCE.getSwitchPort();
        byte[] flowFrame = createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port());
        Label endpoint = new Label(DataPlane.MIN_LABEL + LOCAL_DESTINATION.getNumber(), 0, 64);

        assertThat(domain.sendFrame(FIRST, port, createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), 1)))
                .isEmpty();
        assertThat(domain.sendFrame(FIRST, port, createUdpFrame(1, MATCH.destinationIp(), MATCH.port())))
                .isEmpty();
        assertThat(domain.sendFrame(FIRST, LOCAL_DESTINATION.getSwitchPort(), flowFrame))
                .isEmpty();
        assertThat(domain.sendFrame(FIRST, port, createLabelledFrame(endpoint))).isEmpty();
    }

    @Test
    void ttlEndsSegmentLoop() {
        dataPlane.putSegment(1, SEGMENT, SEGMENT, getPortTo(2));
        dataPlane.putSegment(2, SEGMENT, SEGMENT, getPortTo(LAST));
        dataPlane.putSegment(LAST, SEGMENT, SEGMENT, getPortTo(1));
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, TO_DESTINATION), null);
        flush();

        assertThat(domain.sendFlowPacket()).isEmpty();
    }

    @Test
    void hopCountsOnlyWhatItsMeterPasses() {
        putTransitHop();
        int passedCount = 0;
        for (int index = 0; index < 100; index++) {
            passedCount += sendFromBoundary(new Label(ROUTE, 0, 64)).size();
        }
        dataPlane.requestHopCounters(7, null);
        domain.runEvents();

        assertThat(passedCount).isEqualTo(35);
        assertThat(replica.countersByRound.get(7L)).containsExactly(new HopCounter(FIRST_BOUNDARY, ROUTE, passedCount));
    }

    @Test
    void readOfOneRouteReturnsOnlyItsCurrentCounter() {
        putTransitHop();
        dataPlane.putExitCounter(FIRST_BOUNDARY, ROUTE + 1);
        flush();
        sendFromBoundary(new Label(ROUTE, 0, 64));

        dataPlane.requestHopCounters(7, IntSet.of(ROUTE));
        dataPlane.requestHopCounters(8, null);
        domain.runEvents();

        assertThat(replica.countersByRound.get(7L)).containsExactly(new HopCounter(FIRST_BOUNDARY, ROUTE, 1));
        assertThat(replica.countersByRound.get(8L)).hasSize(2);
        assertThat(replica.asOfRounds).containsExactly(7L, 8L);
    }

    @Test
    void exitCounterCountsDataAndProbes() {
        putLegToLastBoundary();
        dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(1, TO_BOUNDARY), null);
        dataPlane.putExitCounter(LAST_BOUNDARY, ROUTE);
        flush();

        getOnlyOutput(domain.sendFlowPacket(), LAST, BOUNDARY_SWITCH_PORT);
        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE, 1);
        dataPlane.requestHopCounters(1, null);
        domain.runEvents();

        assertThat(replica.countersByRound.get(1L)).containsExactly(new HopCounter(LAST_BOUNDARY, ROUTE, 2));
    }

    @Test
    void exitCounterOmitsProbeThatTheConnectionLost() {
        dataPlane.putExitCounter(LAST_BOUNDARY, ROUTE);
        flush();

        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE, 1);
        replica.disconnect(LAST);
        replica.connect(LAST);
        domain.runEvents();
        dataPlane.requestHopCounters(1, null);
        domain.runEvents();

        assertThat(replica.countersByRound.get(1L)).containsExactly(new HopCounter(LAST_BOUNDARY, ROUTE, 0));
    }

    @Test
    void dormantHopPassesOnlyDormantProbes() {
        putLegToLastSwitch();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, DataPlane.DORMANT_LIMIT, TO_DESTINATION);
        flush();

        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE, 1);
        assertThat(loopBoundaryOutput()).isEmpty();
        dataPlane.sendDormantProbe(LAST_BOUNDARY, ROUTE, 2);
        assertThat(loopBoundaryOutput()).isEmpty();

        assertThat(replica.probes).containsExactly(2L);
    }

    /** The flood is on one route, and continues after the second sweep, which shows its drops. */
    @ParameterizedTest
    @ValueSource(ints = {Frames.MIN_FRAME_LENGTH, 1500})
    void floodOfDormantProbesDropsNoProbeOfAnotherRoute(int frameBytes) {
        dataPlane.putSegment(LAST, SEGMENT, NO_LABEL, BOUNDARY_SWITCH_PORT);
        LegStart transit = new LegStart(ROUTE, 0, SEGMENT, getPortTo(LAST));
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, DataPlane.DORMANT_LIMIT, transit);
        flush();
        byte[] flood = Arrays.copyOf(Frames.encodeDormantProbe(ROUTE, 0), frameBytes);

        long passedBytes = 0;
        for (int round = 1; round <= 3; round++) {
            passedBytes = 0;
            for (int count = 0; count < 6_000; count++) {
                passedBytes += (long) frameBytes
                        * domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, flood).size();
            }
            domain.timeNs += round < 3 ? 1_000_000_000 : 0;
            dataPlane.requestHopCounters(round, null);
            domain.runEvents();
        }
        LegStart atEntrySwitch = new LegStart(NO_LABEL, SOURCE.getNumber(), NO_LABEL, SOURCE.getSwitchPort());
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE + 1, STANDARD, DataPlane.DORMANT_LIMIT, atEntrySwitch);
        flush();
        dataPlane.sendDormantProbe(LAST_BOUNDARY, ROUTE + 1, 7);
        loopBoundaryOutput();

        assertThat(replica.probes).containsExactly(7L);
        assertThat(passedBytes).isLessThanOrEqualTo(30L * Frames.MIN_FRAME_LENGTH);
    }

    @Test
    void probeGoesToControllerAtDestinationSwitch() {
        putLegToLastSwitch();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, QueueModel.getHopLimit(RATE_KBPS, STANDARD), TO_DESTINATION);
        LegStart atEntrySwitch = new LegStart(NO_LABEL, SOURCE.getNumber(), NO_LABEL, SOURCE.getSwitchPort());
        dataPlane.putHop(
                FIRST_BOUNDARY, ROUTE + 1, STANDARD, QueueModel.getHopLimit(RATE_KBPS, STANDARD), atEntrySwitch);
        flush();

        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE, -5);
        assertThat(loopBoundaryOutput()).isEmpty();
        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE + 1, 6);
        assertThat(loopBoundaryOutput()).isEmpty();

        assertThat(replica.probes).containsExactly(-5L, 6L);
        getOnlyOutput(sendFromBoundary(new Label(ROUTE + 1, 0, 64)), FIRST, SOURCE.getSwitchPort());
    }

    @Test
    void floodedLastHopsGetOwnProbeMetersAfterTheirCounters() {
        putLegToLastSwitch();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), TO_DESTINATION);
        LegStart atEntrySwitch = new LegStart(NO_LABEL, SOURCE.getNumber(), NO_LABEL, SOURCE.getSwitchPort());
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE + 1, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), atEntrySwitch);
        flush();

        for (int count = 0; count < 24_000; count++) {
            dataPlane.sendProbe(LAST_BOUNDARY, ROUTE + count % 2, count);
            loopBoundaryOutput();
        }
        dataPlane.requestHopCounters(1, null);
        domain.runEvents();

        // The port's threshold, and for each route the probe that exceeds it and the burst of its own meter.
        assertThat(replica.probes.size()).isEqualTo(2_500 + 2 * (1 + 30));
        assertThat(replica.countersByRound.get(1L))
                .extracting(HopCounter::packetCount)
                .containsExactly(12_000L, 12_000L);
    }

    @Test
    void floodOfTruncatedProbesGetsOwnProbeMeter() {
        putLegToLastSwitch();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), TO_DESTINATION);
        dataPlane.putHop(
                FIRST_BOUNDARY, ROUTE + 1, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), TO_DESTINATION);
        flush();

        for (int count = 0; count < 12_000; count++) {
            domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, Arrays.copyOf(Frames.encodeProbe(ROUTE, 0), 20));
            domain.runEvents();
        }
        dataPlane.sendProbe(LAST_BOUNDARY, ROUTE + 1, 7);
        loopBoundaryOutput();

        assertThat(replica.probes).containsExactly(7L);
    }

    @Test
    void portMeterLimitsProbesThatPrecedeTheRouteMeter() {
        putLegToLastSwitch();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), TO_DESTINATION);
        flush();

        // The route's meter waits for the flush of this change.
        dataPlane.putHop(
                FIRST_BOUNDARY, ROUTE + 1, STANDARD, QueueModel.getHopLimit(100_000, STANDARD), TO_DESTINATION);

        for (int count = 0; count < 12_000; count++) {
            dataPlane.sendProbe(LAST_BOUNDARY, ROUTE, count);
            loopBoundaryOutput();
        }

        assertThat(replica.probes.size()).isEqualTo(10_000);
    }

    @Test
    void neighbourMessageCrossesBoundaryLink() {
        dataPlane.sendToNeighbour(LAST_BOUNDARY, new byte[] {1, 2, 3});
        loopBoundaryOutput();

        assertThat(replica.neighbourMessages).containsOnlyKeys(FIRST_BOUNDARY);
        assertThat(replica.neighbourMessages.get(FIRST_BOUNDARY)).containsExactly(1, 2, 3);
    }

    @Test
    void neighbourMessageWithFalseLengthIsIgnored() {
        byte[] frame = Frames.encodeNeighbourMessage(new byte[3]);
        ByteBuffer.wrap(frame).putShort(14, (short) 1000);
        domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, frame);
        domain.runEvents();

        assertThat(replica.neighbourMessages).isEmpty();
    }

    @Test
    void switchAnswersArpForGatewayWithoutController() {
        replica.disconnect(FIRST);
        byte[] request = TestFrames.createArpRequest(Frames.GATEWAY_IP.getInt());

        byte[] reply =
                getOnlyOutput(domain.sendFrame(FIRST, 10, request), FIRST, 10).frame();
        assertThat(ByteBuffer.wrap(reply).getLong(20)).isEqualTo(2L << 48 | Frames.GATEWAY_MAC.getLong());
        assertThat(domain.sendFrame(FIRST, 10, TestFrames.createArpRequest(DESTINATION.getIp())))
                .isEmpty();
    }

    @Test
    void rejectsLabelOutsideMplsRange() {
        assertThatThrownBy(() -> dataPlane.putSegment(1, 1 << 20, NO_LABEL, 1)).hasMessageContaining("label 1048576");
    }

    private void putLegToLastSwitch() {
        dataPlane.putSegment(1, SEGMENT, SEGMENT + 1, getPortTo(2));
        dataPlane.putSegment(2, SEGMENT + 1, NO_LABEL, getPortTo(LAST));
    }

    private void putLegToLastBoundary() {
        dataPlane.putSegment(1, SEGMENT, SEGMENT + 1, getPortTo(LAST));
        dataPlane.putSegment(LAST, SEGMENT + 1, NO_LABEL, BOUNDARY_SWITCH_PORT);
    }

    private void putTransitHop() {
        putLegToLastBoundary();
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, STANDARD, QueueModel.getHopLimit(RATE_KBPS, STANDARD), TO_BOUNDARY);
        flush();
    }

    private void flush() {
        dataPlane.flush(() -> {});
        domain.runEvents();
        assertThat(replica.unavailableReasons).isEmpty();
    }

    private List<Output> sendFromBoundary(Label... labels) {
        return domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, createLabelledFrame(labels));
    }

    /** Feeds the frame that left by the last boundary port into the first. */
    private List<Output> loopBoundaryOutput() {
        domain.runEvents();
        Output output = getOnlyOutput(domain.takeOutputs(), LAST, BOUNDARY_SWITCH_PORT);
        List<Output> outputs = domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, output.frame());
        domain.runEvents();
        return outputs;
    }

    private static Output getOnlyOutput(List<Output> outputs, int expectedSwitch, int expectedPort) {
        assertThat(outputs)
                .extracting(output -> List.of(output.switchNumber(), output.port()))
                .containsExactly(List.of(expectedSwitch, expectedPort));
        return outputs.get(0);
    }
}
