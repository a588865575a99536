package io.bulkhead.controller.parent.detection;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.detection.CounterAnalysis.RouteLoss;
import io.bulkhead.controller.parent.state.Timing;
import java.util.List;

/**
 * Recognizes losses that no single domain can explain. Their likely cause is an overload that delays packets in many
 * places, which rerouting would make worse. One liar cannot hide behind this, since it could have caused all its losses.
 */
final class StallFilter {
    private static final int MIN_LOSS_COUNT = 4;

    /** The packets that a stall releases arrive in a burst, and meters drop some of them. */
    private static final long RECOVERY_NS = 1_500 * Timing.MS;

    /** Losses that last longer are real, whatever causes them. */
    private static final long MAX_STALL_NS = 5_000 * Timing.MS;

    private final int domainCount;
    private long stallStartNs;
    private long recoveryEndNs = Long.MIN_VALUE;

    StallFilter(int domainCount) {
        this.domainCount = domainCount;
    }

    /** Takes a round's overdue losses that no known fault explains, and returns whether to disregard them. */
    boolean detectStall(List<RouteLoss> losses, long nowNs) {
        if (losses.size() >= MIN_LOSS_COUNT && !hasCommonCulprit(losses)) {
            stallStartNs = nowNs < recoveryEndNs ? stallStartNs : nowNs;
            recoveryEndNs = nowNs + RECOVERY_NS;
        }
        return nowNs < recoveryEndNs && nowNs - stallStartNs < MAX_STALL_NS;
    }

    /** Allows for a quarter of unrelated losses. */
    private boolean hasCommonCulprit(List<RouteLoss> losses) {
        int[] lossCounts = new int[domainCount];
        for (RouteLoss found : losses) {
            LossAttribution.getCulprits(found.route(), found.loss().toIndex()).stream()
                    .forEach(domain -> lossCounts[domain]++);
        }
        return 4 * Ints.max(lossCounts) >= 3 * losses.size();
    }
}
