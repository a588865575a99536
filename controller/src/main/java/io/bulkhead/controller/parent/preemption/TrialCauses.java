package io.bulkhead.controller.parent.preemption;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Counts, for each domain, the recent trials that it may have caused. The parent cannot tell which domain of a path has failed
 * it, but a domain that causes a flood of trials is a suspect of each, so no domain has a higher count.
 */
final class TrialCauses {
    /** All counts are halved when one reaches this. */
    private static final int MAX_COUNT = 32;

    private final int firstLeaf;
    private final int[] counts;
    private final BitSet busiestDomains = new BitSet();

    /** It counts the leaf numbers from {@code firstLeaf} to before {@code endLeaf}. */
    TrialCauses(int firstLeaf, int endLeaf) {
        this.firstLeaf = firstLeaf;
        counts = new int[endLeaf - firstLeaf];
    }

    void recordStart(BitSet suspects) {
        suspects.get(firstLeaf, firstLeaf + counts.length).stream().forEach(index -> counts[index]++);
        int maxCount = Arrays.stream(counts).max().orElse(0);
        for (int index = 0; index < counts.length; index++) {
            busiestDomains.set(firstLeaf + index, maxCount > 0 && counts[index] == maxCount);
            counts[index] /= maxCount < MAX_COUNT ? 1 : 2;
        }
    }

    /** Returns whether a domain with the highest count is not among {@code suspects}. */
    boolean avoidsBusiestDomain(BitSet suspects) {
        return !busiestDomains.stream().allMatch(suspects::get);
    }
}
