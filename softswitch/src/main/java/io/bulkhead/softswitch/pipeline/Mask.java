package io.bulkhead.softswitch.pipeline;

import it.unimi.dsi.fastutil.HashCommon;

/** The bits of a key that a match examines; {@link Field} gives the layout. */
public record Mask(long word0, long word1, long word2, long word3, long word4, long word5) {
    Mask(long[] words) {
        this(words[0], words[1], words[2], words[3], words[4], words[5]);
    }

    /** Returns a hash of the examined bits of {@code key}. */
    public long computeHash(long[] key) {
        // Independent multiplications by odd constants, which the CPU overlaps.
        return HashCommon.mix((key[0] & word0) * 0x9E37_79B9_7F4A_7C15L
                + Long.rotateLeft(key[1] & word1, 16) * 0xC2B2_AE3D_27D4_EB4FL
                + (key[2] & word2) * 0x1656_67B1_9E37_79F9L
                + (key[3] & word3) * 0x85EB_CA77_C2B2_AE63L
                + (key[4] & word4) * 0x27D4_EB2F_1656_67C5L
                + (key[5] & word5) * 0xD6E8_FEB8_6659_FD93L);
    }

    /** Returns whether two keys are equal in the examined bits. */
    boolean matches(long[] first, long[] second) {
        return (((first[0] ^ second[0]) & word0)
                        | ((first[1] ^ second[1]) & word1)
                        | ((first[2] ^ second[2]) & word2)
                        | ((first[3] ^ second[3]) & word3)
                        | ((first[4] ^ second[4]) & word4)
                        | ((first[5] ^ second[5]) & word5))
                == 0;
    }

    Mask intersect(Mask other) {
        return new Mask(
                word0 & other.word0,
                word1 & other.word1,
                word2 & other.word2,
                word3 & other.word3,
                word4 & other.word4,
                word5 & other.word5);
    }
}
