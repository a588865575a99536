package io.bulkhead.softswitch.link;

import static io.bulkhead.softswitch.OpenFlowMessages.applyActions;
import static io.bulkhead.softswitch.OpenFlowMessages.createForwardingEntry;
import static io.bulkhead.softswitch.OpenFlowMessages.outputTo;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.OpenFlowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;

/** Endpoint 0, switch 0, one link, switch 1, endpoint 1. Port 1 is the link, and port 2 the endpoint. */
final class FabricTest {
    private static final long MS = 1_000_000;
    private static final int LATENCY_US = 500;
    private static final Wiring WIRING = new Wiring(new Network(
            List.of(new Domain("d", null, null)),
            List.of(new Switch("a", "d"), new Switch("b", "d")),
            List.of(new Link("l", "a", "b", LATENCY_US, 8000, List.of()).withCapacityKbps(8000)),
            List.of(new Endpoint("x", "a", 1), new Endpoint("y", "b", 2))));

    private final List<Fabric> fabrics = new ArrayList<>();
    private final List<Long> deliveryTimesNs = new ArrayList<>();
    private final List<DropReason> drops = new ArrayList<>();
    private final List<OFMessage> portStatuses = new ArrayList<>();
    private long nowNs;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void delaysFramesBySerializationAndLatency(int partitionCount) {
        createFabrics(partitionCount);

        sendFrames(2, 1000);
        runUntil(10 * MS);

        assertThat(deliveryTimesNs)
                .extracting(timeNs -> timeNs / 1000)
                .containsExactly(1000L + LATENCY_US, 2000L + LATENCY_US);
    }

    @Test
    void sendsLowestQueueFirstAndLimitsEachQueueSeparately() throws OpenFlowException {
        createFabrics(1);
        putEntry(0, 2, applyActions(FACTORY.actions().setQueue(2), outputTo(1)));
        sendFrames(7000, 1000);
        int dropCount = drops.size();
        putEntry(0, 2, applyActions(FACTORY.actions().setQueue(1), outputTo(1)));

        sendFrames(1, 100);
        runUntil(3 * MS);

        assertThat(drops).isNotEmpty().hasSize(dropCount);
        assertThat(deliveryTimesNs)
                .extracting(timeNs -> timeNs / 1000 - LATENCY_US)
                .containsExactly(1000L, 1100L, 2100L);
    }

    @Test
    void metersFramesOfPausedPartitionAsIfTheyWereOnTime() throws OpenFlowException {
        createFabrics(2);
        OFMessage meter = FACTORY.buildMeterMod()
                .setCommand(OFMeterModCommand.ADD)
                .setMeterId(1)
                .setFlags(Set.of(OFMeterFlags.PKTPS, OFMeterFlags.BURST))
                .setMeters(List.of(FACTORY.meterBands().drop(100, 10)))
                .build();
        getSwitch(1).getTables().applyChange(Messages.encode(meter), 0);
        putEntry(1, 1, FACTORY.instructions().meter(1), applyActions(outputTo(2)));
        for (int index = 0; index < 300; index++) {
            fabrics.get(0).schedule(index * 10L * MS, () -> sendFrames(1, 100));
        }

        fabrics.get(1).advanceTime(2000 * MS);
        nowNs = 2000 * MS;
        runUntil(5000 * MS);
        assertThat(deliveryTimesNs).hasSize(300);

        sendFrames(50, 100);
        runUntil(6000 * MS);
        assertThat(drops).hasSize(40).containsOnly(DropReason.METERED);
    }

    private void putEntry(int switchIndex, int inPort, OFInstruction... instructions) throws OpenFlowException {
        OFMessage entry = createForwardingEntry(inPort, 1)
                .createBuilder()
                .setInstructions(List.of(instructions))
                .build();
        getSwitch(switchIndex).getTables().applyChange(Messages.encode(entry), 0);
    }

    @Test
    void dropsTheFramesThatExceedTheQueue() {
        createFabrics(1);

        sendFrames(300, 1024);
        runUntil(1000 * MS);

        assertThat(deliveryTimesNs).hasSize(256);
        assertThat(drops).hasSize(44).containsOnly(DropReason.QUEUE_FULL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void losesAFrameInFlightAndReportsACutAtOnce(int partitionCount) {
        createFabrics(partitionCount);
        sendFrames(1, 100);

        fabrics.forEach(fabric -> fabric.setLinkCondition(0, Condition.DOWN));

        assertThat(portStatuses).hasSize(2);
        runUntil(1000 * MS);
        assertThat(drops).containsExactly(DropReason.LINK_DOWN);
        assertThat(getLinkPortStates()).containsExactly(false, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void detectsASilentCutAfter100To200MsAndItsRepairWithin100Ms(int partitionCount) {
        createFabrics(partitionCount);
        runUntil(150 * MS);

        fabrics.forEach(fabric -> fabric.setLinkCondition(0, Condition.SILENTLY_DOWN));
        runUntil(250 * MS);
        assertThat(portStatuses).isEmpty();
        runUntil(350 * MS);
        assertThat(getLinkPortStates()).containsExactly(false, false);

        fabrics.forEach(fabric -> fabric.setLinkCondition(0, Condition.UP));
        runUntil(450 * MS);
        assertThat(getLinkPortStates()).containsExactly(true, true);
        assertThat(portStatuses).hasSize(4);
    }

    @Test
    void deliversALateFrameThatWouldHaveArrivedBeforeTheCut() {
        createFabrics(2);
        fabrics.get(1).advanceTime(60 * MS);
        fabrics.get(1).setLinkCondition(0, Condition.DOWN);

        sendFrames(1, 100);
        fabrics.get(1).advanceTime(61 * MS);

        assertThat(drops).isEmpty();
        assertThat(deliveryTimesNs).hasSize(1);
    }

    @Test
    void raisesNoAlarmWhileTheOtherPartitionIsPaused() {
        createFabrics(2);

        fabrics.get(0).advanceTime(20_000 * MS);
        fabrics.get(1).advanceTime(20_000 * MS);

        assertThat(portStatuses).isEmpty();
    }

    @Test
    void takesTheLinksOfADeadPartitionDown() {
        createFabrics(2);

        fabrics.get(0).advanceTime(31_000 * MS);

        assertThat(getLinkPortStates()).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rebootsARepairedSwitchWithEmptyTables(int partitionCount) {
        createFabrics(partitionCount);

        fabrics.forEach(fabric -> fabric.setSwitchCondition(1, Condition.DOWN));
        sendFrames(1, 100);
        runUntil(1000 * MS);
        assertThat(portStatuses).as("only the neighbour reports").hasSize(1);

        fabrics.forEach(fabric -> fabric.setSwitchCondition(1, Condition.UP));
        sendFrames(1, 100);
        runUntil(1100 * MS);
        assertThat(drops).containsExactly(DropReason.LINK_DOWN, DropReason.NO_RULE);
        assertThat(getLinkPortStates()).containsExactly(true, true);
    }

    private void createFabrics(int partitionCount) {
        int[] partitionBySwitch = {0, partitionCount - 1};
        for (int index = 0; index < partitionCount; index++) {
            PartitionAdapter adapter = new PartitionAdapter(index);
            fabrics.add(new Fabric(
                    WIRING, new Fabric.Scope(index, partitionBySwitch), SwitchLimits.NONE, adapter, adapter, 0));
        }
        for (int index = 0; index < 2; index++) {
            OpenFlowSwitch device = getSwitch(index);
            ControllerSession session = device.connect(message -> {
                if (Messages.decode(message).getType() == OFType.PORT_STATUS) {
                    portStatuses.add(Messages.decode(message));
                }
            });
            device.receiveMessage(session, Messages.encode(FACTORY.buildHello().build()), 0);
            device.receiveMessage(
                    session,
                    Messages.encode(index == 0 ? createForwardingEntry(2, 1) : createForwardingEntry(1, 2)),
                    0);
        }
    }

    private OpenFlowSwitch getSwitch(int index) {
        return fabrics.get(Math.min(index, fabrics.size() - 1)).getSwitch(index);
    }

    private List<Boolean> getLinkPortStates() {
        return List.of(getSwitch(0).getPort(1).isUp(), getSwitch(1).getPort(1).isUp());
    }

    private void sendFrames(int count, int length) {
        for (int index = 0; index < count; index++) {
            fabrics.get(0).sendFromEndpoint(0, new Frame(new byte[length]));
        }
    }

    private void runUntil(long endNs) {
        while (nowNs < endNs) {
            nowNs += MS;
            fabrics.forEach(fabric -> fabric.advanceTime(nowNs));
        }
    }

    /** Connects one fabric to the other, and to the test's records. */
    private final class PartitionAdapter implements Uplink, FabricObserver {
        private final int localPartition;

        PartitionAdapter(int localPartition) {
            this.localPartition = localPartition;
        }

        @Override
        public void sendFrame(int partition, int linkEnd, Frame frame, long arrivalNs) {
            fabrics.get(partition).receiveRemoteFrame(linkEnd, frame, arrivalNs);
        }

        @Override
        public void sendHello(int partition, int linkEnd) {
            fabrics.get(partition).receiveHello(linkEnd);
        }

        @Override
        public void sendRoundEnd(int partition) {
            fabrics.get(partition).finishHelloRound(localPartition);
        }

        @Override
        public void onDelivered(Frame frame, int endpointIndex) {
            deliveryTimesNs.add(fabrics.get(localPartition).getTimeNs());
        }

        @Override
        public void onDropped(Frame frame, DropReason reason) {
            drops.add(reason);
        }
    }
}
