package io.bulkhead.routing;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What the answers of one negotiation have shown beyond the advertised costs. */
final class Findings {
    final List<Correction> corrections = new ArrayList<>();
    final List<SrlgConflict> srlgConflicts = new ArrayList<>();

    /** Transit domains whose answers failed too often, or made the search too large. */
    final BitSet droppedDomains = new BitSet();

    /** A correction depended on residual capacity. */
    boolean capacityLimited;

    /** Legs were excluded without proof that they cannot be used. */
    boolean inconclusive;

    /** Legs of the two paths, in two domains, had the same shared SRLG. */
    record SrlgConflict(int srlg, int firstDomain, int secondDomain) {
        boolean involvesDomain(int domain) {
            return firstDomain == domain || secondDomain == domain;
        }

        boolean appliesTo(AbstractPath first, AbstractPath second) {
            return (first.visitsDomain(firstDomain) && second.visitsDomain(secondDomain))
                    || (first.visitsDomain(secondDomain) && second.visitsDomain(firstDomain));
        }
    }

    void dropDomain(int domain) {
        droppedDomains.set(domain);
        corrections.removeIf(correction -> correction.domain() == domain);
        srlgConflicts.removeIf(conflict -> conflict.involvesDomain(domain));
    }

    /** Returns {@code constraints} with the bounds that hold for a path that avoids its SRLGs, whatever its partner. */
    PathConstraints applyUnconditionalBounds(PathConstraints constraints, boolean isSinglePath) {
        PathConstraints result = constraints;
        for (Correction correction : corrections) {
            Correction.Alternative alternative = correction.alternatives().get(0);
            if (isSinglePath || correction.isUnconditional()) {
                result = result.withLowerBounds(correction.domain(), alternative.firstBoundsUs())
                        .withLowerBounds(correction.domain(), alternative.secondBoundsUs());
            }
        }
        return result;
    }
}
