package io.bulkhead.controller.parent.detection;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The small sets of lying domains that could have caused or invented some losses, if one accused domain is honest. Each
 * loss has a set of possible causes, and a hypothesis has a member of each.
 */
final class FaultHypotheses {
    /** More domains than this would have to collude to have an honest one evacuated. */
    private static final int MAX_LIAR_COUNT = 2;

    private final List<BitSet> liarSets = new ArrayList<>();

    FaultHypotheses(int accusedDomain, List<BitSet> causeSets) {
        addHypotheses(new BitSet(), accusedDomain, causeSets);
    }

    private void addHypotheses(BitSet liars, int accusedDomain, List<BitSet> causeSets) {
        BitSet unexplained = causeSets.stream()
                .filter(causes -> !causes.intersects(liars))
                .findFirst()
                .orElse(null);
        if (unexplained == null) {
            liarSets.add(liars);
        } else if (liars.cardinality() < MAX_LIAR_COUNT) {
            unexplained.stream().filter(domain -> domain != accusedDomain).forEach(domain -> {
                BitSet moreLiars = (BitSet) liars.clone();
                moreLiars.set(domain);
                addHypotheses(moreLiars, accusedDomain, causeSets);
            });
        }
    }

    /**
     * Returns whether the liars of each hypothesis, if there is any, are on every way through the accused domain.
     * Excluding it then harms no flow that avoids all liars.
     */
    boolean justifiesExclusion(BitSet neighbours) {
        return liarSets.stream()
                .allMatch(liars -> neighbours.stream()
                                .filter(neighbour -> !liars.get(neighbour))
                                .count()
                        <= 1);
    }

    /** Returns whether a route through the accused domain crosses a liar, whichever hypothesis is true. */
    boolean implicatesRoute(int[] routeDomains) {
        for (BitSet liars : liarSets) {
            if (!hasMember(liars, routeDomains)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasMember(BitSet liars, int[] domains) {
        for (int domain : domains) {
            if (liars.get(domain)) {
                return true;
            }
        }
        return false;
    }
}
