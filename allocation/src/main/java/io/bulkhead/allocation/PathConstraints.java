package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What one abstract path must avoid, and lower bounds on its legs above the advertised ones. Immutable. */
final class PathConstraints {
    private static final BitSet NO_BITS = new BitSet();

    private final BoundaryTopology topology;

    /** By link. */
    private final BitSet avoidedLinks;

    /** By domain: it carries no transit leg. */
    private final BitSet avoidedDomains;

    final int[] avoidedSrlgs;

    /** By domain: a matrix in the layout of {@link Demand#getCell}. */
    private final int[] @Nullable [] lowerBoundsUs;

    PathConstraints(BoundaryTopology topology) {
        this(topology, NO_BITS, NO_BITS, IntSets.EMPTY, new int[topology.getDomainCount()][]);
    }

    private PathConstraints(
            BoundaryTopology topology,
            BitSet avoidedLinks,
            BitSet avoidedDomains,
            int[] avoidedSrlgs,
            int[] @Nullable [] lowerBoundsUs) {
        this.topology = topology;
        this.avoidedLinks = avoidedLinks;
        this.avoidedDomains = avoidedDomains;
        this.avoidedSrlgs = avoidedSrlgs;
        this.lowerBoundsUs = lowerBoundsUs;
    }

    boolean avoidsLink(int directedLink) {
        return avoidedLinks.get(directedLink >> 1);
    }

    boolean avoidsDomain(int domain) {
        return avoidedDomains.get(domain);
    }

    boolean avoidsSrlg(int srlg) {
        return Ints.contains(avoidedSrlgs, srlg);
    }

    int @Nullable [] getLowerBoundsUs(int domain) {
        return lowerBoundsUs[domain];
    }

    PathConstraints withoutLinks(BitSet links) {
        return links.isEmpty()
                ? this
                : new PathConstraints(
                        topology, unite(avoidedLinks, links), avoidedDomains, avoidedSrlgs, lowerBoundsUs);
    }

    PathConstraints withoutLink(int link) {
        return withoutLinks(createSingleton(link));
    }

    PathConstraints withoutDomains(BitSet domains) {
        return domains.isEmpty()
                ? this
                : new PathConstraints(
                        topology, avoidedLinks, unite(avoidedDomains, domains), avoidedSrlgs, lowerBoundsUs);
    }

    PathConstraints withoutDomain(int domain) {
        return withoutDomains(createSingleton(domain));
    }

    PathConstraints withoutSrlgs(int... srlgs) {
        BitSet links = (BitSet) avoidedLinks.clone();
        for (int srlg : srlgs) {
            for (int link : topology.srlgLinks[srlg]) {
                links.set(link);
            }
        }
        return new PathConstraints(topology, links, avoidedDomains, IntSets.union(avoidedSrlgs, srlgs), lowerBoundsUs);
    }

    PathConstraints withLowerBounds(int domain, int @Nullable [] boundsUs) {
        if (boundsUs == null) {
            return this;
        }
        int[] @Nullable [] allBoundsUs = lowerBoundsUs.clone();
        int[] previousUs = lowerBoundsUs[domain];
        int[] mergedUs = previousUs == null ? boundsUs : boundsUs.clone();
        for (int cell = 0; previousUs != null && cell < mergedUs.length; cell++) {
            mergedUs[cell] = Math.max(mergedUs[cell], previousUs[cell]);
        }
        allBoundsUs[domain] = mergedUs;
        return new PathConstraints(topology, avoidedLinks, avoidedDomains, avoidedSrlgs, allBoundsUs);
    }

    private static BitSet createSingleton(int index) {
        BitSet bits = new BitSet(index + 1);
        bits.set(index);
        return bits;
    }

    private static BitSet unite(BitSet first, BitSet second) {
        BitSet union = new BitSet(Math.max(first.length(), second.length()));
        union.or(first);
        union.or(second);
        return union;
    }
}
