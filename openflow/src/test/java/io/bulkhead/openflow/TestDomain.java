package io.bulkhead.openflow;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Four software switches in a full mesh, on one event queue. Port {@code 1 + n} of each switch leads to switch n. The
 * first and the last switch each have a boundary port and endpoints.
 */
final class TestDomain {
    record Output(int switchNumber, int port, int queueId, byte[] frame) {}

    static final int SWITCH_COUNT = 4;
    static final int FIRST = 0;
    static final int LAST = 3;
    static final int BOUNDARY_SWITCH_PORT = 9;
    static final int FIRST_BOUNDARY = 70;
    static final int LAST_BOUNDARY = 71;
    static final AccessPort SOURCE = createEndpoint(0, FIRST, 10);
    static final AccessPort LOCAL_DESTINATION = createEndpoint(1, FIRST, 11);
    static final AccessPort DESTINATION = createEndpoint(2, LAST, 12);
    static final FlowMatch MATCH = new FlowMatch(SOURCE.getNumber(), DESTINATION.getIp(), IpProtocol.UDP, 4713);
    static final DomainInventory INVENTORY = createInventory();

    final Queue<Runnable> events = new ArrayDeque<>();
    final List<OpenFlowSwitch> switches = new ArrayList<>();

    final List<Output> transmissionLog = new ArrayList<>();
    long timeNs;
    private final Queue<Output> transmissions = new ArrayDeque<>();
    private Runnable invariant = () -> {};

    TestDomain() {
        this(SwitchLimits.NONE);
    }

    TestDomain(SwitchLimits limits) {
        for (SwitchLayout layout : SwitchLayout.fromInventory(INVENTORY)) {
            int number = layout.getEntry().getNumber();
            OpenFlowSwitch device = new OpenFlowSwitch(
                    layout.getEntry().getDatapathId(),
                    limits,
                    (port, frame, nowNs) -> transmissions.add(
                            new Output(number, port.getNumber(), frame.getQueueId(), frame.toByteArray())));
            layout.getPorts().forEach(port -> device.addPort(port, 1_000_000));
            switches.add(device);
        }
    }

    static int getPortTo(int switchNumber) {
        return 1 + switchNumber;
    }

    /** Sets a check that runs after each event. */
    void setInvariant(Runnable invariant) {
        this.invariant = invariant;
    }

    void runEvents() {
        while (!events.isEmpty()) {
            events.remove().run();
            invariant.run();
        }
    }

    List<Output> sendFlowPacket() {
        return sendFrame(
                FIRST,
                SOURCE.getSwitchPort(),
                TestFrames.createUdpFrame(SOURCE.getIp(), MATCH.destinationIp(), MATCH.port()));
    }

    /** Returns what leaves the domain. */
    List<Output> sendFrame(int switchNumber, int port, byte[] frame) {
        receiveFrame(switchNumber, port, frame);
        return takeOutputs();
    }

    List<Output> takeOutputs() {
        List<Output> outputs = new ArrayList<>();
        while (!transmissions.isEmpty()) {
            Output output = transmissions.remove();
            transmissionLog.add(output);
            if (output.port() <= SWITCH_COUNT) {
                receiveFrame(output.port() - 1, getPortTo(output.switchNumber()), output.frame());
            } else {
                outputs.add(output);
            }
        }
        return outputs;
    }

    List<Integer> getEntryCounts() {
        return switches.stream()
                .map(device -> device.getTables().getEntryCount())
                .toList();
    }

    private void receiveFrame(int switchNumber, int port, byte[] frame) {
        OpenFlowSwitch device = switches.get(switchNumber);
        device.receiveFrame(device.getPort(port), new Frame(frame), timeNs);
    }

    private static AccessPort createEndpoint(int number, int switchNumber, int port) {
        return AccessPort.newBuilder()
                .setNumber(number)
                .setSwitchNumber(switchNumber)
                .setSwitchPort(port)
                .setIp(0xc0a80001 + number)
                .setMac(0x020000000001L + number)
                .build();
    }

    private static BoundaryPort createBoundaryPort(int number, int switchNumber) {
        return BoundaryPort.newBuilder()
                .setNumber(number)
                .setSwitchNumber(switchNumber)
                .setSwitchPort(BOUNDARY_SWITCH_PORT)
                .build();
    }

    private static DomainInventory createInventory() {
        DomainInventory.Builder inventory = DomainInventory.newBuilder()
                .setId("north")
                .addAllEndpoints(List.of(SOURCE, LOCAL_DESTINATION, DESTINATION))
                .addPorts(createBoundaryPort(FIRST_BOUNDARY, FIRST))
                .addPorts(createBoundaryPort(LAST_BOUNDARY, LAST));
        for (int number = 0; number < SWITCH_COUNT; number++) {
            inventory.addSwitches(SwitchEntry.newBuilder()
                    .setNumber(number)
                    .setId("s" + number)
                    .setDatapathId(100 + number));
            for (int peer = 0; peer < number; peer++) {
                inventory.addLinks(InteriorLink.newBuilder()
                        .setSwitchA(number)
                        .setPortA(getPortTo(peer))
                        .setSwitchB(peer)
                        .setPortB(getPortTo(number)));
            }
        }
        return inventory.build();
    }
}
