package io.bulkhead.softswitch.pipeline;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;

/**
 * A class of entries that one hash probe can search: those with the same mask and Ethernet type. Including the type
 * lets a labelled frame skip the probes for IP entries. Instances are shared by all switches, so they stay in cache.
 *
 * @param ethTypeBits the Ethernet type at its position in a key; 0 if the mask does not examine it
 */
public record Tuple(Mask mask, long ethTypeBits) {
    private static final long ETH_TYPE_MASK = Field.ETH_TYPE.maxValue << Field.ETH_TYPE.shift;
    private static final Interner<Tuple> INSTANCES = Interners.newWeakInterner();

    static Tuple of(FlowMatch match) {
        return new Tuple(match.mask, match.key[1] & ETH_TYPE_MASK);
    }

    Tuple intern() {
        return INSTANCES.intern(this);
    }

    /** Returns false if no frame can match both {@code match} and an entry of this tuple. */
    boolean canOverlap(FlowMatch match) {
        return ((match.key[1] ^ ethTypeBits) & mask.word1() & match.mask.word1() & ETH_TYPE_MASK) == 0;
    }

    /** Returns false if no entry of this tuple can match {@code key}. */
    public boolean canMatch(long[] key) {
        return (key[1] & mask.word1() & ETH_TYPE_MASK) == ethTypeBits;
    }
}
