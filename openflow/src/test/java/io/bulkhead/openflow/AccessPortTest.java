package io.bulkhead.openflow;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.LOCAL_DESTINATION;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static io.bulkhead.openflow.TestFrames.createLabelledFrame;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.TestDomain.Output;
import io.bulkhead.openflow.TestFrames.Label;
import io.bulkhead.openflow.pipeline.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPortTest {
    private static final int ROUTE = 500;
    private static final int PRIORITY_TAG = 4 << 13;
    private static final String BULK_MAC = "06:42:48:00:01:03";

    private final TestDomain domain = new TestDomain();
    private final DataPlane dataPlane = new TestReplica(domain).startTerm(1);
    private final byte[] frame = TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void packetWithAPriorityTagIsForwardedAsAnUntaggedOne(boolean isClassified) {
        PacketMatch.Builder packets = PacketMatch.newBuilder()
                .addSources(Prefixes.fromIp(SOURCE.getIp()))
                .addDestinations(Prefixes.fromIp(DESTINATION.getIp()));
        putFlow(
                isClassified ? new FlowMatch(SOURCE.getNumber(), packets.build()) : MATCH,
                QueueClasses.BULK,
                DESTINATION);

        assertThat(sendFromSource(addTag(frame, PRIORITY_TAG)))
                .usingRecursiveComparison()
                .isEqualTo(sendFromSource(frame));
    }

    @Test
    void arpRequestWithAPriorityTagIsAnswered() {
        byte[] request = TestFrames.createArpRequest(Frames.GATEWAY_IP.getInt());

        assertThat(sendFromSource(addTag(request, PRIORITY_TAG)).frame())
                .isEqualTo(sendFromSource(request).frame());
    }

    /** The filter turns OFPP_TABLE into the invalid port 0. */
    @Test
    void switchThatRejectsTheOutputToItsTableIsNotAskedAgain() {
        TestReplica replica = new TestReplica(new TestDomain());
        HexFormat hex = HexFormat.of();
        replica.connections.get(FIRST).requestFilter =
                message -> hex.parseHex(hex.formatHex(message).replace("00000010fffffff9", "0000001000000000"));
        replica.startTerm(1);
        replica.takeChanges();

        replica.advanceTime(70_000);

        assertThat(replica.readySwitches).contains(FIRST);
        assertThat(replica.capacities.get(FIRST).rejectedRules()).hasSize(2);
        assertThat(replica.takeChanges()).isEmpty();
    }

    @Test
    void priorityTagAdmitsNothingElse() {
        putFlow(MATCH, QueueClasses.BULK, DESTINATION);
        putHop(QueueClasses.BULK, DESTINATION.getNumber());
        byte[] labelled = createLabelledFrame(new Label(ROUTE, 0, 64));

        assertThat(List.of(addTag(frame, 5), addTag(addTag(frame, 5), 0), addTag(addTag(frame, 0), 0)))
                .allMatch(tagged ->
                        domain.sendFrame(FIRST, SOURCE.getSwitchPort(), tagged).isEmpty());
        assertThat(List.of(addTag(frame, 0), addTag(labelled, 0)))
                .allMatch(tagged ->
                        domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, tagged).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({
        QueueClasses.EXPEDITED + ", 1, 06:42:48:00:00:01",
        QueueClasses.STANDARD + ", 2, 06:42:48:00:01:02",
        QueueClasses.BULK + ", 3, " + BULK_MAC
    })
    void deliveredPacketHasTheQueueAndTheMarkOfItsClass(int queueClass, int queueId, String sourceMac) {
        List<Output> outputs = new ArrayList<>();
        for (AccessPort destination : List.of(DESTINATION, LOCAL_DESTINATION)) {
            putFlow(MATCH, queueClass, destination);
            outputs.add(sendFromSource(frame));
        }
        dataPlane.putStream(new DataPlane.StreamRule(
                DataPlane.FIRST_STREAM,
                DESTINATION.getNumber(),
                EthernetHeader.newBuilder()
                        .setDestinationMac(0x0100_5e01_0101L)
                        .setEtherType(PacketMatches.IPV4_ETHER_TYPE)
                        .build()));
        for (int endpointOrStream : List.of(DESTINATION.getNumber(), DataPlane.FIRST_STREAM)) {
            putHop(queueClass, endpointOrStream);
            outputs.add(sendFromNeighbour(0));
        }

        assertThat(outputs).extracting(Output::queueId).containsOnly(queueId);
        assertThat(outputs).extracting(AccessPortTest::getSourceMac).containsOnly(Addresses.parseMac(sourceMac));
    }

    @Test
    void neighbourGetsNoHigherMarkByAnotherTrafficClass() {
        putHop(QueueClasses.BULK, DESTINATION.getNumber());

        assertThat(getSourceMac(sendFromNeighbour(7))).isEqualTo(Addresses.parseMac(BULK_MAC));
    }

    private static long getSourceMac(Output output) {
        return ByteBuffer.wrap(output.frame()).getLong(6) >>> Short.SIZE;
    }

    private static byte[] addTag(byte[] untagged, int tag) {
        return ByteBuffer.allocate(untagged.length + 4)
                .put(untagged, 0, 12)
                .putInt(0x8100_0000 | tag)
                .put(untagged, 12, untagged.length - 12)
                .array();
    }

    private Output sendFromSource(byte[] sent) {
        return Iterables.getOnlyElement(domain.sendFrame(FIRST, SOURCE.getSwitchPort(), sent));
    }

    private Output sendFromNeighbour(int trafficClass) {
        byte[] sent = createLabelledFrame(new Label(ROUTE, trafficClass, 64));
        return Iterables.getOnlyElement(domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, sent));
    }

    private void putFlow(FlowMatch match, int queueClass, AccessPort destination) {
        int outPort = destination.getSwitchNumber() == FIRST ? destination.getSwitchPort() : getPortTo(LAST);
        LegStart start = new LegStart(NO_LABEL, destination.getNumber(), NO_LABEL, outPort);
        dataPlane.putIngress(match, queueClass, 1000, new IngressEntry(1, start), null);
        dataPlane.flush(() -> {});
        domain.runEvents();
    }

    private void putHop(int queueClass, int endpointOrStream) {
        LegStart start = new LegStart(NO_LABEL, endpointOrStream, NO_LABEL, getPortTo(LAST));
        dataPlane.putHop(FIRST_BOUNDARY, ROUTE, queueClass, QueueModel.getHopLimit(1000, queueClass), start);
        dataPlane.flush(() -> {});
        domain.runEvents();
    }
}
