package io.bulkhead.openflow;

import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFMessage;

class SynFilterTest {
    private static final int FIN = 0x01;
    private static final int SYN = 0x02;
    private static final int RST = 0x04;
    private static final int ACK = 0x10;
    private static final int SSH_PORT = 22;
    private static final int OTHER_PORT = 3389;

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replyDirectionPassesEverySegmentButAConnectionRequest(boolean isClassified) {
        putFlow(createMatch(SSH_PORT, true, isClassified));

        assertThat(List.of(SYN | ACK, ACK, FIN | ACK, RST, RST | ACK)).allMatch(this::isForwarded);
        assertThat(List.of(SYN, SYN | FIN)).noneMatch(this::isForwarded);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectionRequestOfAnotherFlowPassesFromTheSamePort(boolean isClassified) {
        putFlow(createMatch(SSH_PORT, true, isClassified));
        putFlow(createMatch(OTHER_PORT, false, isClassified));

        assertThat(isForwarded(SYN)).isTrue();
    }

    @Test
    void filterEndsWithTheLastReplyDirection() {
        List<Integer> initialCounts = domain.getEntryCounts();
        FlowMatch first = createMatch(SSH_PORT + 1, true, false);
        FlowMatch second = createMatch(SSH_PORT, true, false);
        putFlow(first);
        putFlow(second);

        removeFlow(first);
        assertThat(isForwarded(SYN)).isFalse();

        removeFlow(second);
        assertThat(domain.getEntryCounts()).isEqualTo(initialCounts);
    }

    /** Release 0.5.0 wrote the same entry with the priority 199, and no filter. */
    @Test
    void newLeaderAddsTheFilterAboveAnEntryOfThePreviousReleaseWithoutLoss() throws OpenFlowException {
        FlowMatch match = createMatch(SSH_PORT, true, false);
        replica.takeChanges();
        putFlow(match);
        List<OFMessage> changes = replica.takeChanges();
        removeFlow(match);
        for (OFMessage change : changes) {
            if (!(change instanceof OFFlowAdd entry)) {
                applyChange(change);
            } else if (!entry.getInstructions().isEmpty()) {
                applyChange(entry.createBuilder().setPriority(199).build());
            }
        }
        assertThat(isForwarded(SYN)).isTrue();
        domain.setInvariant(() -> assertThat(isForwarded(ACK)).isTrue());

        TestReplica successor = new TestReplica(domain);
        DataPlane nextDataPlane = successor.driver.openDataPlane();
        stageFlow(nextDataPlane, match);
        nextDataPlane.start(2, successor);
        domain.runEvents();

        assertThat(isForwarded(SYN)).isFalse();
    }

    private void applyChange(OFMessage change) throws OpenFlowException {
        domain.switches.get(FIRST).getTables().applyChange(Messages.encode(change), 0);
    }

    private static FlowMatch createMatch(int port, boolean isSourcePort, boolean isClassified) {
        return isClassified
                ? new FlowMatch(
                        SOURCE.getNumber(),
                        PacketMatch.newBuilder()
                                .addSources(Prefixes.fromIp(SOURCE.getIp()))
                                .addDestinations(Prefixes.fromIp(DESTINATION.getIp()))
                                .setIpProtocol(IpProtocols.TCP)
                                .setPort(port)
                                .setIsSourcePort(isSourcePort)
                                .build())
                : new FlowMatch(SOURCE.getNumber(), DESTINATION.getIp(), IpProtocol.TCP, port, isSourcePort);
    }

    private static void stageFlow(DataPlane target, FlowMatch match) {
        LegStart start = new LegStart(500, 0, NO_LABEL, BOUNDARY_SWITCH_PORT);
        target.putIngress(match, QueueClasses.STANDARD, 1_000_000_000, new IngressEntry(1, start), null);
    }

    private void putFlow(FlowMatch match) {
        stageFlow(dataPlane, match);
        dataPlane.flush(() -> {});
        domain.runEvents();
    }

    private void removeFlow(FlowMatch match) {
        dataPlane.removeIngress(match);
        dataPlane.flush(() -> {});
        domain.runEvents();
    }

    /** Sends a segment from {@link #SSH_PORT} to {@link #OTHER_PORT}. */
    private boolean isForwarded(int flags) {
        ByteBuffer frame = ByteBuffer.wrap(TestFrames.createUdpFrame(SOURCE.getIp(), DESTINATION.getIp(), OTHER_PORT));
        frame.put(23, (byte) IpProtocols.TCP).putShort(34, (short) SSH_PORT).putShort(46, (short) (0x5000 | flags));
        return !domain.sendFrame(FIRST, SOURCE.getSwitchPort(), frame.array()).isEmpty();
    }
}
