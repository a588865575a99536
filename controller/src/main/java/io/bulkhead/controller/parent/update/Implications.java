package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A decaying count, by domain, of the routes that lost probes or data in or next to it. One loss implicates several domains,
 * but a liar cannot raise another's score by more than its own. So a domain that leads has a fault of its own, and
 * becomes a last resort for all flows.
 */
final class Implications {
    private static final long DECAY_NS = 5_000 * Timing.MS;

    /** Above the rounding errors and the remains of old losses. */
    private static final double MIN_SCORE = 0.5;

    private final ParentContext parent;
    private final double[] scores;
    private long decayedNs;

    Implications(ParentContext parent) {
        this.parent = parent;
        scores = new double[parent.topology().getDomainCount()];
        decayedNs = parent.getTimeNs();
    }

    /** Any of {@code route.domains[fromIndex]} to {@code domains[toIndex]} may be the cause. */
    void recordLoss(Route route, int fromIndex, int toIndex, long nowNs) {
        Arrays.setAll(scores, domain -> getScore(domain, nowNs));
        decayedNs = nowNs;
        Arrays.stream(route.domains, fromIndex, toIndex + 1).distinct().forEach(domain -> scores[domain]++);
        for (int index = fromIndex; index <= toIndex; index++) {
            int domain = route.domains[index];
            if (IntStream.range(0, scores.length).allMatch(other -> other == domain || hasLead(domain, other, nowNs))) {
                parent.trust().markSlow(domain, nowNs);
            }
        }
    }

    double getScore(int domain, long nowNs) {
        return scores[domain] * StrictMath.exp((double) (decayedNs - nowNs) / DECAY_NS);
    }

    boolean isImplicated(int domain, long nowNs) {
        return getScore(domain, nowNs) > MIN_SCORE;
    }

    boolean hasLead(int domain, int otherDomain, long nowNs) {
        return getScore(domain, nowNs) > MIN_SCORE + getScore(otherDomain, nowNs);
    }

    /** Returns whether the domain is implicated, and has just been found at fault. */
    boolean isFaulty(int domain, long nowNs) {
        return parent.trust().isSlow(domain, nowNs) && isImplicated(domain, nowNs);
    }
}
