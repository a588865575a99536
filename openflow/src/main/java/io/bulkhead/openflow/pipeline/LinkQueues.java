package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.ADD_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.ADD_REGISTER;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.EXIT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_ABOVE_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_ABOVE_REGISTER;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_NOT_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_BYTE;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_HALF_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_REGISTER;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.STORE_CONSTANT_HALF_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.STORE_WORD;

import io.bulkhead.model.QueueModel;
import io.bulkhead.model.network.Network;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.types.MacAddress;

/**
 * The {@code tc} commands that limit a Linux interface to its line rate, with the {@link Queues} in strict priority. Open
 * vSwitch's userspace datapath does not pass {@code set_queue} to the kernel, so filters select the queue by the destination
 * address alone: the pipeline overwrites that, while the sender chooses the rest of the frame.
 */
public final class LinkQueues {
    public static final int LABEL_BYTES = 4;

    /** Leaves room for labels on a full-size packet. */
    private static final int LINK_MTU = 1600;

    /** Charges each frame for its padding, preamble, frame check sequence and interframe gap. */
    public static final String ETHERNET_FRAMING = "overhead 24 mpu 84";

    /** For the ingress of every port: a classic BPF program that returns TC_ACT_SHOT. Open vSwitch's socket gets each frame before this filter does. */
    public static final String DROP_PROGRAM = "bytecode '1,6 0 0 2'";

    /**
     * For the egress of an access port, whose frames have their receivers' addresses. It selects queue 2 or 3 by the {@linkplain
     * Queues#getSourceMac source address}, and restores the gateway's there. Other frames, such as GOOSE, take queue 1.
     */
    public static final BpfProgram ACCESS_PROGRAM = createAccessProgram();

    /** The qdisc of each queue of a port, and its limit in {@code unit}. */
    public record Buffer(String kind, long limit, String unit) {}

    /** The daemon's one sending socket is charged for every queued frame. Four access queues of this size fit it. */
    private static final long MAX_ACCESS_BUFFER_BYTES = 75_000_000;

    /** The destination addresses of queue 0. The first is that of Open vSwitch's BFD. */
    private static final List<MacAddress> CONTROL_MACS =
            List.of(MacAddress.of("00:23:20:00:00:01"), Frames.GATEWAY_MAC);

    /** HTB serves by priority only among the classes that are within their own rates, so the inner classes never exceed theirs. */
    private static final String UNLIMITED_RATE = "rate 1tbit burst 1g cburst 1g";

    private static final long MAX_BUFFER_BYTES = 2_000_000_000;

    private LinkQueues() {}

    /** Register 1 has the packet's metadata, 2 the frame's start, and 3 its end. HTB takes a priority that is a class ID. */
    private static BpfProgram createAccessProgram() {
        int priorityOffset = 32;
        int startOffset = 76;
        int endOffset = 80;
        int firstClassId = 0x10_0001;
        ByteBuffer mark =
                ByteBuffer.wrap(MacAddress.of(Queues.getMac(0)).getBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return new BpfProgram("bulkhead_queue", "tc")
                .add(MOVE_CONSTANT, 0, 0, 0, firstClassId + 1)
                .add(LOAD_WORD, 2, 1, startOffset, 0)
                .add(LOAD_WORD, 3, 1, endOffset, 0)
                .add(MOVE_REGISTER, 4, 2, 0, 0)
                .add(ADD_CONSTANT, 4, 0, 0, 12)
                .add(JUMP_IF_ABOVE_REGISTER, 4, 3, 11, 0)
                .add(LOAD_HALF_WORD, 4, 2, 6, 0)
                .add(JUMP_IF_NOT_CONSTANT, 4, 0, 9, mark.getShort(0))
                .add(LOAD_HALF_WORD, 4, 2, 8, 0)
                .add(JUMP_IF_NOT_CONSTANT, 4, 0, 7, mark.getShort(2))
                .add(LOAD_BYTE, 4, 2, 10, 0)
                .add(JUMP_IF_NOT_CONSTANT, 4, 0, 5, mark.get(4))
                // The last byte is the queue.
                .add(LOAD_BYTE, 4, 2, 11, 0)
                .add(ADD_CONSTANT, 4, 0, 0, -1)
                .add(JUMP_IF_ABOVE_CONSTANT, 4, 0, 2, 2)
                .add(ADD_REGISTER, 0, 4, 0, 0)
                .add(STORE_CONSTANT_HALF_WORD, 2, 0, 10, Short.reverseBytes((short) Frames.GATEWAY_MAC.getLong()))
                .add(STORE_WORD, 1, 0, priorityOffset, 0)
                // TC_ACT_OK
                .add(MOVE_CONSTANT, 0, 0, 0, 0)
                .add(EXIT, 0, 0, 0, 0);
    }

    /** Returns the arguments of the command that attaches {@link #ACCESS_PROGRAM} from {@code objectFile}. The port needs a clsact qdisc. */
    public static String createAccessCommand(String interfaceName, String objectFile) {
        return "filter add dev %s egress bpf direct-action object-file %s section tc"
                .formatted(interfaceName, objectFile);
    }

    /** A packet has up to two labels. */
    public static int computeLinkMtu(int hostMtu) {
        return Math.max(LINK_MTU, hostMtu + 2 * LABEL_BYTES);
    }

    public static String getClassId(int queueId) {
        return "10:" + (queueId + 1);
    }

    public static List<MacAddress> listAddresses(int queueId) {
        return queueId == 0 ? CONTROL_MACS : List.of(MacAddress.of(Queues.getMac(queueId)));
    }

    public static long computeBufferBytes(long capacityKbps) {
        return Math.min(capacityKbps * QueueModel.BUFFER_MS / Byte.SIZE, MAX_BUFFER_BYTES);
    }

    public static Buffer createLinkBuffer(long capacityKbps) {
        return new Buffer("bfifo", computeBufferBytes(capacityKbps), "bytes");
    }

    /**
     * No admission keeps an access port's queues from filling. Any other FIFO then returns an error, at which Open vSwitch drops the
     * rest of its batch, with the frames of other queues. One frame for each kbit/s holds 0.5 s in the shortest frames: the bursts
     * of flows that reserve 60% of the port.
     */
    public static Buffer createAccessBuffer(long capacityKbps, int hostMtu) {
        long maxFrameCount = MAX_ACCESS_BUFFER_BYTES / Math.max(Network.DEFAULT_HOST_MTU, hostMtu);
        return new Buffer("pfifo_head_drop", Math.min(capacityKbps, maxFrameCount), "frames");
    }

    /** Returns the arguments of each command for a link. With {@code isPhysical}, the shaper counts {@link #ETHERNET_FRAMING}. */
    public static List<String> createCommands(String interfaceName, long capacityKbps, boolean isPhysical) {
        return createCommands(interfaceName, capacityKbps, isPhysical, createLinkBuffer(capacityKbps));
    }

    public static List<String> createCommands(
            String interfaceName, long capacityKbps, boolean isPhysical, Buffer buffer) {
        // The default burst suits only exact timers; this one lasts 1 ms.
        long burstBytes = capacityKbps / Byte.SIZE + LINK_MTU;
        List<String> commands = new ArrayList<>();
        commands.add("qdisc replace dev %s root handle 1: htb default 1".formatted(interfaceName));
        commands.add("class add dev %s parent 1: classid 1:1 htb rate %dkbit burst %d cburst %d quantum %d%s"
                .formatted(
                        interfaceName,
                        capacityKbps,
                        burstBytes,
                        burstBytes,
                        LINK_MTU,
                        isPhysical ? " " + ETHERNET_FRAMING : ""));
        commands.add("qdisc add dev %s parent 1:1 handle 10: htb default %d".formatted(interfaceName, Queues.COUNT));
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            String classId = getClassId(queueId);
            commands.add("class add dev %s parent 10: classid %s htb prio %d %s quantum %d"
                    .formatted(interfaceName, classId, queueId, UNLIMITED_RATE, LINK_MTU));
            commands.add("qdisc add dev %s parent %s %s limit %d"
                    .formatted(interfaceName, classId, buffer.kind, buffer.limit));
            for (MacAddress address : listAddresses(queueId)) {
                commands.add("filter add dev %s parent 10: protocol all prio 1 u32 match ether dst %s flowid %s"
                        .formatted(interfaceName, address, classId));
            }
        }
        return commands;
    }
}
