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

    private final int[] counts;
    private final BitSet busiestDomains = new BitSet();

    TrialCauses(int domainCount) {
        counts = new int[domainCount];
    }

    void recordStart(BitSet suspects) {
        suspects.stream().forEach(domain -> counts[domain]++);
        int maxCount = Arrays.stream(counts).max().orElse(0);
        for (int domain = 0; domain < counts.length; domain++) {
            busiestDomains.set(domain, counts[domain] == maxCount);
            counts[domain] /= maxCount < MAX_COUNT ? 1 : 2;
        }
    }

    /** Returns whether a domain with the highest count is not among {@code suspects}. */
    boolean avoidsBusiestDomain(BitSet suspects) {
        return !busiestDomains.stream().allMatch(suspects::get);
    }
}
