package io.bulkhead.openflow.pipeline;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An eBPF program for a port of Open vSwitch. Its object file is written here, so that a switch's host needs no compiler. */
public final class BpfProgram {
    public enum Opcode {
        LOAD_BYTE(0x71),
        LOAD_HALF_WORD(0x69),
        LOAD_WORD(0x61),
        STORE_CONSTANT_HALF_WORD(0x6a),
        STORE_WORD(0x63),
        MOVE_CONSTANT(0xb7),
        MOVE_REGISTER(0xbf),
        ADD_CONSTANT(0x07),
        ADD_REGISTER(0x0f),
        JUMP_IF_ABOVE_CONSTANT(0x25),
        JUMP_IF_ABOVE_REGISTER(0x2d),
        JUMP_IF_NOT_CONSTANT(0x55),
        EXIT(0x95);

        private final int code;

        Opcode(int code) {
            this.code = code;
        }
    }

    // The layout of a 64-bit ELF file.
    private static final int HEADER_BYTES = 64;
    private static final int SYMBOL_BYTES = 24;
    private static final int NAME_SECTION = 1;
    private static final int FIRST_CODE_SECTION = 3;

    private final String name;
    private final String section;
    private final List<Long> instructions = new ArrayList<>();

    /** {@code ip link} and {@code tc filter} show the first 15 characters of {@code name}. */
    public BpfProgram(String name, String section) {
        this.name = name;
        this.section = section;
    }

    public String getName() {
        return name;
    }

    /** {@code destination} and {@code source} are registers. The {@code offset} of a jump is the count of skipped instructions. */
    public BpfProgram add(Opcode opcode, int destination, int source, int offset, int constant) {
        instructions.add(
                (long) constant << 32 | (offset & 0xffffL) << 16 | source << 12 | destination << 8 | opcode.code);
        return this;
    }

    /** Returns a relocatable object for a little-endian host, with a section for each of {@code programs}. */
    public static byte[] encodeObject(BpfProgram... programs) {
        StringBuilder names = new StringBuilder("\0.strtab\0.symtab\0");
        int codeBytes = 0;
        for (BpfProgram program : programs) {
            names.append(program.section).append('\0').append(program.name).append('\0');
            codeBytes += program.getCodeBytes();
        }
        byte[] nameTable = Arrays.copyOf(names.toString().getBytes(US_ASCII), HEADER_BYTES * programs.length);
        int sectionCount = FIRST_CODE_SECTION + programs.length;
        int namesOffset = HEADER_BYTES * (1 + sectionCount);
        int symbolsOffset = namesOffset + nameTable.length;
        int symbolsBytes = SYMBOL_BYTES * (1 + programs.length);
        int codeOffset = symbolsOffset + symbolsBytes;
        ByteBuffer file = ByteBuffer.allocate(codeOffset + codeBytes).order(ByteOrder.LITTLE_ENDIAN);

        // ELFCLASS64, ELFDATA2LSB and EV_CURRENT; then ET_REL and EM_BPF.
        file.put(new byte[] {0x7f, 'E', 'L', 'F', 2, 1, 1}).position(16);
        file.putShort((short) 1).putShort((short) 247).putInt(1);
        file.putLong(0).putLong(0).putLong(HEADER_BYTES).putInt(0);
        for (int size : new int[] {HEADER_BYTES, 0, 0, HEADER_BYTES, sectionCount, NAME_SECTION}) {
            file.putShort((short) size);
        }

        // After the null section: SHT_STRTAB, SHT_SYMTAB, and SHT_PROGBITS with SHF_ALLOC and SHF_EXECINSTR.
        file.position(2 * HEADER_BYTES);
        startSection(file, findName(names, ".strtab"), 3, 0, namesOffset, nameTable.length);
        file.putInt(0).putInt(0).putLong(1).putLong(0);
        startSection(file, findName(names, ".symtab"), 2, 0, symbolsOffset, symbolsBytes);
        file.putInt(NAME_SECTION).putInt(1).putLong(Long.BYTES).putLong(SYMBOL_BYTES);
        for (BpfProgram program : programs) {
            startSection(file, findName(names, program.section), 1, 6, codeOffset, program.getCodeBytes());
            file.putInt(0).putInt(0).putLong(Long.BYTES).putLong(0);
            codeOffset += program.getCodeBytes();
        }

        // After the null symbol: STB_GLOBAL and STT_FUNC.
        file.put(nameTable).position(symbolsOffset + SYMBOL_BYTES);
        for (int index = 0; index < programs.length; index++) {
            file.putInt(findName(names, programs[index].name)).put((byte) 0x12).put((byte) 0);
            file.putShort((short) (FIRST_CODE_SECTION + index)).putLong(0).putLong(programs[index].getCodeBytes());
        }
        for (BpfProgram program : programs) {
            program.instructions.forEach(file::putLong);
        }
        return file.array();
    }

    private int getCodeBytes() {
        return instructions.size() * Long.BYTES;
    }

    private static int findName(StringBuilder names, String name) {
        return names.indexOf("\0" + name + "\0") + 1;
    }

    private static void startSection(ByteBuffer file, int nameOffset, int type, long flags, long offset, long size) {
        file.putInt(nameOffset)
                .putInt(type)
                .putLong(flags)
                .putLong(0)
                .putLong(offset)
                .putLong(size);
    }
}
