package io.bulkhead.allocation;

import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.Objects;

/** One search's {@link PathConstraints} as flat arrays. Loading a list costs time only for its own nodes. */
final class ConstraintIndex {
    private static final int NO_BOUNDS = -1;

    // An element is in the present list if it has the present stamp.
    private final long[] linkStamps;
    private final long[] domainStamps;
    private final long[] boundsStamps;
    private long stamp;

    /** By domain: the start of its chain in {@link #bounds}. */
    private final int[] firstBounds;

    private LegBounds[] bounds = new LegBounds[16];
    private int[] nextBounds = new int[bounds.length];

    ConstraintIndex(int linkCount, int domainCount) {
        linkStamps = new long[linkCount];
        domainStamps = new long[domainCount];
        boundsStamps = new long[domainCount];
        firstBounds = new int[domainCount];
    }

    void load(TopologyView view, PathConstraints constraints) {
        stamp++;
        int boundsCount = 0;
        for (PathConstraints node = constraints; node != null; node = node.next) {
            switch (node.kind) {
                case LINK -> linkStamps[node.value] = stamp;
                case DOMAIN -> domainStamps[node.value] = stamp;
                case SRLG -> {
                    for (int link : view.topology.srlgLinks[node.value]) {
                        linkStamps[link] = stamp;
                    }
                }
                case PORT_GROUP -> avoidPortGroup(view, node.value);
                case BOUNDS -> addBounds(boundsCount++, node.value, Objects.requireNonNull(node.bounds));
                case END -> {}
            }
        }
    }

    private void avoidPortGroup(TopologyView view, int directedLink) {
        BoundaryTopology topology = view.topology;
        int domain = topology.fromDomains[directedLink];
        int[] groups = view.getCosts(domain).portGroups;
        int group = groups[topology.exitIndexes[directedLink]];
        for (int port = 0; port < groups.length; port++) {
            if (groups[port] == group) {
                linkStamps[topology.exits[domain][port] >> 1] = stamp;
            }
        }
    }

    private void addBounds(int index, int domain, LegBounds added) {
        if (index == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * index);
            nextBounds = Arrays.copyOf(nextBounds, 2 * index);
        }
        bounds[index] = added;
        nextBounds[index] = getFirstBounds(domain);
        firstBounds[domain] = index;
        boundsStamps[domain] = stamp;
    }

    private int getFirstBounds(int domain) {
        return hasBounds(domain) ? firstBounds[domain] : NO_BOUNDS;
    }

    boolean avoidsLink(int directedLink) {
        return linkStamps[directedLink >> 1] == stamp;
    }

    boolean avoidsDomain(int domain) {
        return domainStamps[domain] == stamp;
    }

    boolean hasBounds(int domain) {
        return boundsStamps[domain] == stamp;
    }

    /** Applies {@link LegBounds#raiseLegs} for all bounds of {@code domain}. */
    void raiseLegs(int domain, int terminal, boolean areLegsInbound, int[] legsUs) {
        for (int index = getFirstBounds(domain); index != NO_BOUNDS; index = nextBounds[index]) {
            bounds[index].raiseLegs(terminal, areLegsInbound, legsUs);
        }
    }
}
