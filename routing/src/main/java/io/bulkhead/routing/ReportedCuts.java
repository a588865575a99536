package io.bulkhead.routing;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;

import io.bulkhead.protocol.CapacityCut;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The validated cuts of one child's session. Immutable. A leg from group {@code a} to group {@code b}, neither of them 0,
 * crosses the cuts in {@code getMask(a) & ~getMask(b)}. A false cut can therefore block only legs of that child.
 */
public final class ReportedCuts {
    public static final int MAX_CUT_COUNT = Long.SIZE;
    public static final ReportedCuts NONE = new ReportedCuts(new long[0], new long[0], new long[0]);

    /** Above any real value, and low enough for sums. */
    private static final long MAX_KBPS = 1L << 48;

    private final long[] masks;
    private final long[] freeKbps;
    private final long[] widestKbps;

    private ReportedCuts(long[] masks, long[] freeKbps, long[] widestKbps) {
        this.masks = masks;
        this.freeKbps = freeKbps;
        this.widestKbps = widestKbps;
    }

    /** {@code maxGroup} is the child's number of ports and endpoints. A newer inventory's higher groups are ignored. */
    public ReportedCuts withChanges(List<CapacityCut> changes, int maxGroup) throws InvalidClaimException {
        int cutCount = getCutCount();
        int previousIndex = -1;
        for (CapacityCut change : changes) {
            if (change.getIndex() <= previousIndex || change.getIndex() >= MAX_CUT_COUNT) {
                throw new InvalidClaimException(
                        MALFORMED,
                        "cut index " + change.getIndex() + " is out of order, or not below " + MAX_CUT_COUNT);
            }
            previousIndex = change.getIndex();
            cutCount = Math.max(cutCount, change.getIndex() + 1);
        }
        ReportedCuts result = new ReportedCuts(
                applySides(changes, maxGroup), Arrays.copyOf(freeKbps, cutCount), Arrays.copyOf(widestKbps, cutCount));
        for (CapacityCut change : changes) {
            result.freeKbps[change.getIndex()] = clampKbps(change.getFreeKbps());
            result.widestKbps[change.getIndex()] = clampKbps(change.getWidestKbps());
        }
        return changes.isEmpty() ? this : result;
    }

    private long[] applySides(List<CapacityCut> changes, int maxGroup) {
        if (changes.stream().noneMatch(CapacityCut::hasGroups)) {
            return masks;
        }
        long[] newMasks = Arrays.copyOf(masks, maxGroup + 1);
        for (CapacityCut change : changes) {
            if (change.hasGroups()) {
                int byteCount = Math.min(change.getGroups().size(), maxGroup / Byte.SIZE + 1);
                BitSet side = BitSet.valueOf(
                        change.getGroups().substring(0, byteCount).asReadOnlyByteBuffer());
                long bit = 1L << change.getIndex();
                for (int group = 1; group <= maxGroup; group++) {
                    newMasks[group] = side.get(group) ? newMasks[group] | bit : newMasks[group] & ~bit;
                }
            }
        }
        return newMasks;
    }

    private static long clampKbps(long unsignedKbps) {
        return unsignedKbps < 0 ? MAX_KBPS : Math.min(unsignedKbps, MAX_KBPS);
    }

    public int getCutCount() {
        return freeKbps.length;
    }

    /** Returns the cuts that a leg from {@code fromGroup} to {@code toGroup} crosses; none if either is unknown. */
    public long getCrossedCuts(int fromGroup, int toGroup) {
        return isKnownGroup(fromGroup) && isKnownGroup(toGroup) ? masks[fromGroup] & ~masks[toGroup] : 0;
    }

    /** Returns the cuts that have {@code group} on their sending side. */
    public long getMask(int group) {
        return isKnownGroup(group) ? masks[group] : 0;
    }

    private boolean isKnownGroup(int group) {
        return group > 0 && group < masks.length;
    }

    public long getFreeKbps(int cut) {
        return freeKbps[cut];
    }

    public long getWidestKbps(int cut) {
        return widestKbps[cut];
    }
}
