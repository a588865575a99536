package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.projectfloodlight.openflow.protocol.OFType.BARRIER_REQUEST;
import static org.projectfloodlight.openflow.protocol.OFType.FLOW_MOD;
import static org.projectfloodlight.openflow.protocol.OFType.ROLE_REQUEST;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;

/** Which messages a change costs. */
class SwitchWritesTest {
    private static final int SEGMENT = 600;
    private static final IngressEntry ACTIVE = createEntry(1);
    private static final IngressEntry STANDBY = createEntry(2);

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);

    @Test
    void switchoverRequestsNoReplyUntilTheNextGeneration() {
        DataPlane dataPlane = replica.startTerm(1);
        dataPlane.putIngress(MATCH, STANDARD, 1_000, ACTIVE, STANDBY);
        dataPlane.setGeneration(2);
        flush(dataPlane);
        dataPlane.setGeneration(3);
        takeTypes(FIRST);

        dataPlane.putIngress(MATCH, STANDARD, 1_000, STANDBY, null);
        dataPlane.sendSwitchovers();
        flush(dataPlane);

        assertThat(takeTypes(FIRST)).containsExactly(FLOW_MOD, FLOW_MOD);
        assertThat(domain.sendFlowPacket())
                .extracting(output -> TestFrames.getLabels(output.frame()))
                .containsExactly(List.of(new TestFrames.Label(502, 0, 255)));

        dataPlane.setGeneration(4);
        flush(dataPlane);
        assertThat(takeTypes(FIRST)).endsWith(ROLE_REQUEST, BARRIER_REQUEST);
    }

    @Test
    void additionAndRemovalOfASegmentNeedTheGeneration() {
        DataPlane dataPlane = replica.startTerm(1);
        dataPlane.putSegment(1, SEGMENT, NO_LABEL, getPortTo(LAST));
        flush(dataPlane);
        takeTypes(1);
        dataPlane.setGeneration(2);
        flush(dataPlane);
        assertThat(takeTypes(1)).containsExactly(ROLE_REQUEST, BARRIER_REQUEST);

        dataPlane.removeSegment(1, SEGMENT);
        flush(dataPlane);
        takeTypes(1);
        dataPlane.setGeneration(3);
        flush(dataPlane);
        assertThat(takeTypes(1)).containsExactly(ROLE_REQUEST, BARRIER_REQUEST);
    }

    private DataPlane startTermWithTwentySwitches() {
        DomainInventory.Builder inventory = TestDomain.INVENTORY.toBuilder();
        for (int number = TestDomain.SWITCH_COUNT; number < 20; number++) {
            inventory.addSwitches(SwitchEntry.newBuilder()
                    .setNumber(number)
                    .setId("s" + number)
                    .setDatapathId(100 + number));
            domain.switches.add(new OpenFlowSwitch(100 + number, SwitchLimits.NONE, (port, frame, nowNs) -> {}));
        }
        replica.driver.setInventory(inventory.build());
        IntStream.range(TestDomain.SWITCH_COUNT, 20).forEach(replica::connect);
        DataPlane dataPlane = replica.startTerm(1);
        IntStream.range(0, 20).forEach(this::takeTypes);
        return dataPlane;
    }

    @Test
    void switchesOfTheLatestBatchCountTowardsTheEight() {
        DataPlane dataPlane = startTermWithTwentySwitches();
        IntStream.range(0, 5).forEach(dataPlane::markChanged);
        dataPlane.setGeneration(2);
        flush(dataPlane);
        IntStream.range(0, 20).forEach(this::takeTypes);

        for (int expectedCount : new int[] {3, 8, 4, 0}) {
            replica.advanceTime(500);
            assertThat(IntStream.range(0, 20).filter(number -> takeTypes(number).contains(ROLE_REQUEST)))
                    .hasSize(expectedCount);
        }
    }

    @Test
    void eachTickGivesTheGenerationToEightOtherSwitches() {
        DataPlane dataPlane = startTermWithTwentySwitches();

        dataPlane.setGeneration(2);

        for (int expectedCount : new int[] {8, 8, 4, 0}) {
            replica.advanceTime(500);
            assertThat(IntStream.range(0, 20).filter(number -> takeTypes(number).contains(ROLE_REQUEST)))
                    .hasSize(expectedCount);
        }
    }

    private void flush(DataPlane dataPlane) {
        dataPlane.flush(() -> {});
        domain.runEvents();
    }

    private List<OFType> takeTypes(int switchNumber) {
        List<OFMessage> messages = replica.connections.get(switchNumber).sentMessages;
        List<OFType> types = messages.stream().map(OFMessage::getType).toList();
        messages.clear();
        return types;
    }

    private static IngressEntry createEntry(int version) {
        return new IngressEntry(version, new LegStart(500 + version, 0, NO_LABEL, BOUNDARY_SWITCH_PORT), false);
    }
}
