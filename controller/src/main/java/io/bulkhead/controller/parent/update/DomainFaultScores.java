package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A decaying count, by leaf number, of its links' flaps, and of the routes that lost packets in or next to it. Each implicates
 * several domains, but a liar cannot raise another's score by more than its own. So a domain that leads has a fault of its
 * own, and becomes a last resort for all flows.
 */
final class DomainFaultScores {
    private static final long DECAY_NS = 5_000 * Timing.MS;

    /** Above the rounding errors and the remains of old losses. */
    private static final double MIN_SCORE = 0.5;

    private final ParentContext parent;
    private final double[] scores;

    /** By directed link: when its first domain reported it down, unless it has reported it up since. */
    private final long[] downTimesNs;

    private long decayedNs;

    DomainFaultScores(ParentContext parent) {
        this.parent = parent;
        scores = new double[parent.topology().getLeafCount()];
        decayedNs = parent.getTimeNs();
        downTimesNs = new long[parent.topology().getDirectedLinkCount()];
        Arrays.fill(downTimesNs, Long.MIN_VALUE);
    }

    void onPortDown(int domain, int link, long nowNs) {
        int exit = parent.topology().findExit(domain, link);
        if (downTimesNs[exit] == Long.MIN_VALUE) {
            downTimesNs[exit] = nowNs;
        }
    }

    /** A cut fiber is not repaired this soon. */
    void onPortUp(int domain, int link, long nowNs) {
        BoundaryTopology topology = parent.topology();
        int exit = topology.findExit(domain, link);
        if (downTimesNs[exit] > nowNs - parent.getSettings().deadlineNs()) {
            implicateDomains(new int[] {topology.getFromDomain(exit), topology.getToDomain(exit)}, nowNs);
        }
        downTimesNs[exit] = Long.MIN_VALUE;
    }

    /** Any of {@code domains} may be the cause of one fault. */
    void implicateDomains(int[] domains, long nowNs) {
        Arrays.setAll(scores, domain -> getScore(domain, nowNs));
        decayedNs = nowNs;
        Arrays.stream(domains).forEach(domain -> scores[domain]++);
        for (int domain : domains) {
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

    /** Returns whether the domain is implicated, and a last resort. A region can avoid the one of its domains that is at fault. */
    boolean seemsFaulty(int domain, long nowNs) {
        return parent.trust().isSlow(domain, nowNs)
                && isImplicated(domain, nowNs)
                && !parent.topology().isRegion(domain);
    }

    /** As {@link #seemsFaulty}, unless two others explain its score: one may lie, and the other have a real fault. */
    boolean isFaulty(int domain, long nowNs) {
        if (!seemsFaulty(domain, nowNs)) {
            return false;
        }
        double highestScore = 0;
        double secondScore = 0;
        for (int other = 0; other < scores.length; other++) {
            if (other != domain) {
                secondScore = Math.max(secondScore, Math.min(highestScore, scores[other]));
                highestScore = Math.max(highestScore, scores[other]);
            }
        }
        return scores[domain] > MIN_SCORE + highestScore + secondScore;
    }
}
