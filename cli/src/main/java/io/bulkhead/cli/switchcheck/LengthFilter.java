package io.bulkhead.cli.switchcheck;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An XDP program that drops the frames above an MTU. Open vSwitch accepts frames that its output port cannot send, and gives up
 * the rest of a batch at such a frame, including other flows' frames. Its socket gets a frame before any tc filter does.
 *
 * <p>The object file is written here, so that a switch's host needs no compiler.
 */
record LengthFilter(int mtu) {
    private static final int ETHER_TYPE_OFFSET = 12;
    private static final int ETHERNET_HEADER_BYTES = 14;
    private static final int VLAN_TAG_BYTES = 4;
    private static final int XDP_DROP = 1;
    private static final int XDP_PASS = 2;

    // The eBPF opcodes.
    private static final int LOAD_WORD = 0x61;
    private static final int LOAD_HALF_WORD = 0x69;
    private static final int MOVE_CONSTANT = 0xb7;
    private static final int MOVE_REGISTER = 0xbf;
    private static final int ADD_CONSTANT = 0x07;
    private static final int JUMP_IF_ABOVE_REGISTER = 0x2d;
    private static final int JUMP_IF_NOT_CONSTANT = 0x55;
    private static final int EXIT = 0x95;

    // The layout of a 64-bit ELF file.
    private static final int HEADER_BYTES = 64;
    private static final int SYMBOL_BYTES = 24;
    private static final int SECTION_COUNT = 4;
    private static final int NAME_SECTION = 1;
    private static final int CODE_SECTION = 2;

    /** Returns the name under which {@code ip link} shows the loaded program. The kernel keeps 15 characters. */
    String getName() {
        return "bulkhead_" + mtu;
    }

    /** Returns a relocatable object for a little-endian host, with the program in the section {@code xdp}. */
    byte[] encodeObject() {
        String names = "\0.strtab\0xdp\0.symtab\0" + getName() + "\0";
        byte[] nameTable = Arrays.copyOf(names.getBytes(US_ASCII), HEADER_BYTES);
        byte[] code = encodeProgram();
        int namesOffset = HEADER_BYTES * (1 + SECTION_COUNT);
        int codeOffset = namesOffset + nameTable.length;
        int symbolsOffset = codeOffset + code.length;
        ByteBuffer file = ByteBuffer.allocate(symbolsOffset + 2 * SYMBOL_BYTES).order(ByteOrder.LITTLE_ENDIAN);

        // ELFCLASS64, ELFDATA2LSB and EV_CURRENT; then ET_REL and EM_BPF.
        file.put(new byte[] {0x7f, 'E', 'L', 'F', 2, 1, 1}).position(16);
        file.putShort((short) 1).putShort((short) 247).putInt(1);
        file.putLong(0).putLong(0).putLong(HEADER_BYTES).putInt(0);
        for (int size : new int[] {HEADER_BYTES, 0, 0, HEADER_BYTES, SECTION_COUNT, NAME_SECTION}) {
            file.putShort((short) size);
        }

        // After the null section: SHT_STRTAB, SHT_PROGBITS with SHF_ALLOC and SHF_EXECINSTR, and SHT_SYMTAB.
        file.position(2 * HEADER_BYTES);
        startSection(file, names.indexOf(".strtab"), 3, 0, namesOffset, nameTable.length);
        file.putInt(0).putInt(0).putLong(1).putLong(0);
        startSection(file, names.indexOf("xdp"), 1, 6, codeOffset, code.length);
        file.putInt(0).putInt(0).putLong(Long.BYTES).putLong(0);
        startSection(file, names.indexOf(".symtab"), 2, 0, symbolsOffset, 2 * SYMBOL_BYTES);
        file.putInt(NAME_SECTION).putInt(1).putLong(Long.BYTES).putLong(SYMBOL_BYTES);
        file.put(nameTable).put(code);

        // After the null symbol: STB_GLOBAL and STT_FUNC.
        file.position(symbolsOffset + SYMBOL_BYTES);
        file.putInt(names.indexOf(getName())).put((byte) 0x12).put((byte) 0).putShort((short) CODE_SECTION);
        return file.putLong(0).putLong(code.length).array();
    }

    private static void startSection(ByteBuffer file, int nameOffset, int type, long flags, long offset, long size) {
        file.putInt(nameOffset)
                .putInt(type)
                .putLong(flags)
                .putLong(0)
                .putLong(offset)
                .putLong(size);
    }

    /** Register 2 has the frame's start, 3 its end, and 4 the end of the shortest frame that is too long. */
    private byte[] encodeProgram() {
        int[][] instructions = {
            // Opcode, destination, source, offset, constant.
            {MOVE_CONSTANT, 0, 0, 0, XDP_PASS},
            {LOAD_WORD, 2, 1, 0, 0},
            {LOAD_WORD, 3, 1, Integer.BYTES, 0},
            {MOVE_REGISTER, 4, 2, 0, 0},
            {ADD_CONSTANT, 4, 0, 0, ETHERNET_HEADER_BYTES + mtu + 1},
            {JUMP_IF_ABOVE_REGISTER, 4, 3, 5, 0},
            {LOAD_HALF_WORD, 5, 2, ETHER_TYPE_OFFSET, 0},
            {JUMP_IF_NOT_CONSTANT, 5, 0, 2, Short.reverseBytes((short) 0x8100)},
            {ADD_CONSTANT, 4, 0, 0, VLAN_TAG_BYTES},
            {JUMP_IF_ABOVE_REGISTER, 4, 3, 1, 0},
            {MOVE_CONSTANT, 0, 0, 0, XDP_DROP},
            {EXIT, 0, 0, 0, 0}
        };
        ByteBuffer code = ByteBuffer.allocate(instructions.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int[] fields : instructions) {
            code.put((byte) fields[0]).put((byte) (fields[2] << 4 | fields[1]));
            code.putShort((short) fields[3]).putInt(fields[4]);
        }
        return code.array();
    }
}
