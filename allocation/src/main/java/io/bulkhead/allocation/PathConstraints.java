package io.bulkhead.allocation;

import io.bulkhead.routing.IntSets;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What one abstract path must avoid, and lower bounds on its legs above the advertised ones. An immutable linked list, so a
 * branch of a search costs one node.
 */
final class PathConstraints {
    enum Kind {
        END,
        LINK,
        /** The domain carries no transit leg. */
        DOMAIN,
        SRLG,
        /** The links of all ports in the group of the port that a directed link leaves. */
        PORT_GROUP,
        BOUNDS
    }

    static final PathConstraints NONE = new PathConstraints(Kind.END, 0, null, null);

    final Kind kind;

    /** The number of the element, or the domain of {@link #bounds}. */
    final int value;

    final @Nullable LegBounds bounds;
    final @Nullable PathConstraints next;

    private PathConstraints(Kind kind, int value, @Nullable LegBounds bounds, @Nullable PathConstraints next) {
        this.kind = kind;
        this.value = value;
        this.bounds = bounds;
        this.next = next;
    }

    boolean avoidsDomain(int domain) {
        return hasNode(Kind.DOMAIN, domain);
    }

    /** Ignores the SRLGs and port groups that it avoids. */
    boolean avoidsLink(int directedLink) {
        return hasNode(Kind.LINK, directedLink >> 1);
    }

    boolean avoidsSrlg(int srlg) {
        return hasNode(Kind.SRLG, srlg);
    }

    private boolean hasNode(Kind nodeKind, int nodeValue) {
        for (PathConstraints node = this; node != null; node = node.next) {
            if (node.kind == nodeKind && node.value == nodeValue) {
                return true;
            }
        }
        return false;
    }

    /** Sorted, so that more requests are equal. */
    int[] listAvoidedSrlgs() {
        int[] srlgs = IntSets.EMPTY;
        for (PathConstraints node = this; node != null; node = node.next) {
            if (node.kind == Kind.SRLG) {
                srlgs = IntSets.add(srlgs, node.value);
            }
        }
        Arrays.sort(srlgs);
        return srlgs;
    }

    PathConstraints withoutLink(int link) {
        return new PathConstraints(Kind.LINK, link, null, this);
    }

    PathConstraints withoutLinks(BitSet links) {
        return withoutAll(Kind.LINK, links);
    }

    PathConstraints withoutDomain(int domain) {
        return new PathConstraints(Kind.DOMAIN, domain, null, this);
    }

    PathConstraints withoutDomains(BitSet domains) {
        return withoutAll(Kind.DOMAIN, domains);
    }

    private PathConstraints withoutAll(Kind elementKind, BitSet elements) {
        PathConstraints result = this;
        for (int element = elements.nextSetBit(0); element >= 0; element = elements.nextSetBit(element + 1)) {
            result = new PathConstraints(elementKind, element, null, result);
        }
        return result;
    }

    PathConstraints withoutPortGroup(int directedLink) {
        return new PathConstraints(Kind.PORT_GROUP, directedLink, null, this);
    }

    PathConstraints withoutSrlgs(int... srlgs) {
        PathConstraints result = this;
        for (int srlg : srlgs) {
            if (!result.avoidsSrlg(srlg)) {
                result = new PathConstraints(Kind.SRLG, srlg, null, result);
            }
        }
        return result;
    }

    PathConstraints withLowerBounds(int domain, @Nullable LegBounds added) {
        return added == null ? this : new PathConstraints(Kind.BOUNDS, domain, added, this);
    }
}
