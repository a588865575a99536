package io.bulkhead.cli.switchcheck;

import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.ADD_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.EXIT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_ABOVE_REGISTER;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.JUMP_IF_NOT_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_HALF_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.LOAD_WORD;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_CONSTANT;
import static io.bulkhead.openflow.pipeline.BpfProgram.Opcode.MOVE_REGISTER;

import io.bulkhead.openflow.pipeline.BpfProgram;

/**
 * An XDP program that drops the frames above an MTU. Open vSwitch accepts frames that its output port cannot send, and gives up
 * the rest of a batch at such a frame, including other flows' frames. Its socket gets a frame before any tc filter does.
 */
record LengthFilter(int mtu) {
    private static final int ETHER_TYPE_OFFSET = 12;
    private static final int ETHERNET_HEADER_BYTES = 14;
    private static final int VLAN_TAG_BYTES = 4;
    private static final int XDP_DROP = 1;
    private static final int XDP_PASS = 2;

    String getName() {
        return "bulkhead_" + mtu;
    }

    String getObjectFile() {
        return "/run/" + getName() + ".o";
    }

    /** Returns the command that writes {@link #getObjectFile}. */
    String createCommand() {
        return "bulkhead switch filter --mtu " + mtu + " " + getObjectFile();
    }

    /** Register 2 has the frame's start, 3 its end, and 4 the end of the shortest frame that is too long. */
    BpfProgram createProgram() {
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
