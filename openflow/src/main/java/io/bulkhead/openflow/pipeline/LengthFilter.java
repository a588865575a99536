package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.ADD_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.EXIT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_ABOVE_REGISTER;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_NOT_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_HALF_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_REGISTER;

/**
 * An XDP program that drops the frames above an MTU. Open vSwitch accepts frames that its output port cannot send, and gives up
 * the rest of a batch at such a frame, including other flows' frames. Its socket gets a frame before any tc filter does.
 */
public record LengthFilter(int mtu) {
    private static final int ETHER_TYPE_OFFSET = 12;
    private static final int ETHERNET_HEADER_BYTES = 14;
    private static final int VLAN_TAG_BYTES = 4;
    private static final int XDP_DROP = 1;
    private static final int XDP_PASS = 2;

    /** A packet has one label on a boundary link. */
    public static LengthFilter forBoundaryPort(int hostMtu) {
        return new LengthFilter(hostMtu + LinkQueues.LABEL_BYTES);
    }

    public String getName() {
        return "bulkhead_" + mtu;
    }

    /** Returns the object file of this program and of {@link LinkQueues#ACCESS_PROGRAM}. */
    public byte[] encodeObject() {
        return BpfProgram.encodeObject(createProgram(), LinkQueues.ACCESS_PROGRAM);
    }

    /** Returns the arguments of the {@code ip} command that attaches the program from {@code objectFile}. */
    public static String createCommand(String interfaceName, String objectFile) {
        return "link set dev %s xdpgeneric object %s section xdp".formatted(interfaceName, objectFile);
    }

    /** Register 2 has the frame's start, 3 its end, and 4 the end of the shortest frame that is too long. */
    private BpfProgram createProgram() {
        return new BpfProgram(getName(), "xdp")
                .add(MOVE_CONSTANT, 0, 0, 0, XDP_PASS)
                .add(LOAD_WORD, 2, 1, 0, 0)
                .add(LOAD_WORD, 3, 1, Integer.BYTES, 0)
                .add(MOVE_REGISTER, 4, 2, 0, 0)
                .add(ADD_CONSTANT, 4, 0, 0, ETHERNET_HEADER_BYTES + mtu + 1)
                .add(JUMP_IF_ABOVE_REGISTER, 4, 3, 5, 0)
                .add(LOAD_HALF_WORD, 5, 2, ETHER_TYPE_OFFSET, 0)
                .add(JUMP_IF_NOT_CONSTANT, 5, 0, 2, Short.reverseBytes((short) 0x8100))
                .add(ADD_CONSTANT, 4, 0, 0, VLAN_TAG_BYTES)
                .add(JUMP_IF_ABOVE_REGISTER, 4, 3, 1, 0)
                .add(MOVE_CONSTANT, 0, 0, 0, XDP_DROP)
                .add(EXIT, 0, 0, 0, 0);
    }
}
