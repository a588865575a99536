package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.routing.IntSets;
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

    static final PathConstraints NONE = new PathConstraints(Kind.END, 0, null, null, IntSets.EMPTY);

    final Kind kind;

    /** The number of the element, or the domain of {@link #bounds}. */
    final int value;

    final @Nullable LegBounds bounds;
    final @Nullable PathConstraints next;

    /** Of the whole list. */
    final int[] avoidedSrlgs;

    private PathConstraints(
            Kind kind, int value, @Nullable LegBounds bounds, @Nullable PathConstraints next, int[] avoidedSrlgs) {
        this.kind = kind;
        this.value = value;
        this.bounds = bounds;
        this.next = next;
        this.avoidedSrlgs = avoidedSrlgs;
    }

    boolean avoidsDomain(int domain) {
        for (PathConstraints node = this; node != null; node = node.next) {
            if (node.kind == Kind.DOMAIN && node.value == domain) {
                return true;
            }
        }
        return false;
    }

    boolean avoidsSrlg(int srlg) {
        return Ints.contains(avoidedSrlgs, srlg);
    }

    PathConstraints withoutLink(int link) {
        return new PathConstraints(Kind.LINK, link, null, this, avoidedSrlgs);
    }

    PathConstraints withoutLinks(BitSet links) {
        return withoutAll(Kind.LINK, links);
    }

    PathConstraints withoutDomain(int domain) {
        return new PathConstraints(Kind.DOMAIN, domain, null, this, avoidedSrlgs);
    }

    PathConstraints withoutDomains(BitSet domains) {
        return withoutAll(Kind.DOMAIN, domains);
    }

    private PathConstraints withoutAll(Kind elementKind, BitSet elements) {
        PathConstraints result = this;
        for (int element = elements.nextSetBit(0); element >= 0; element = elements.nextSetBit(element + 1)) {
            result = new PathConstraints(elementKind, element, null, result, avoidedSrlgs);
        }
        return result;
    }

    PathConstraints withoutPortGroup(int directedLink) {
        return new PathConstraints(Kind.PORT_GROUP, directedLink, null, this, avoidedSrlgs);
    }

    PathConstraints withoutSrlgs(int... srlgs) {
        PathConstraints result = this;
        for (int srlg : srlgs) {
            if (!result.avoidsSrlg(srlg)) {
                result = new PathConstraints(Kind.SRLG, srlg, null, result, IntSets.add(result.avoidedSrlgs, srlg));
            }
        }
        return result;
    }

    PathConstraints withLowerBounds(int domain, @Nullable LegBounds added) {
        return added == null ? this : new PathConstraints(Kind.BOUNDS, domain, added, this, avoidedSrlgs);
    }
}
