package io.bulkhead.controller.parent;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A sequence of boundary links and legs to one endpoint, and the paths that share it. */
final class Route {
    /** The entry port of the hop for a route's prefix. */
    static final int NO_PORT = -1;

    /** The hop index of a route's prefix. */
    static final int PREFIX_INDEX = -1;

    private static final int LABEL_BIT_COUNT = Integer.bitCount(DataPlane.MAX_LABEL);

    /** What makes two routes the same. */
    static final class Key {
        private final int[] links;
        private final long[] legIds;
        private final int endpoint;
        private final long prefixId;

        Key(RouteRecord record) {
            links = new int[record.getLinksCount()];
            legIds = new long[links.length];
            for (int index = 0; index < links.length; index++) {
                links[index] = record.getLinks(index);
                legIds[index] = record.getLegIds(index);
            }
            endpoint = record.getEndpoint();
            prefixId = record.getPrefixId();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && endpoint == key.endpoint
                    && prefixId == key.prefixId
                    && Arrays.equals(legIds, key.legIds)
                    && Arrays.equals(links, key.links);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * Arrays.hashCode(legIds) + Arrays.hashCode(links)) + endpoint + Long.hashCode(prefixId);
        }
    }

    final Key key;
    final RouteRecord record;
    final int label;

    /** Directed boundary links. Hop {@code i} is the leg after link {@code i}. */
    final int[] links;

    /** The source domain, and then the domain of each hop. */
    final int[] domains;

    /** The route is the parent's, which sets its rate. In {@link #domains}, the outside domain stands for its other parts. */
    final boolean isInherited;

    final long createdNs;
    /** In no particular order. {@link Path#routeIndex} is each one's index. */
    final List<Path> paths = new ArrayList<>(2);

    /** The sum of the bandwidths of {@link #paths}. */
    long rateKbps;

    /** The children have not been sent the present rate. */
    boolean isDirty;

    /** Final: a route that works again is a new route. */
    boolean isFailed;

    /** A probe has travelled along it. */
    boolean isVerified;

    /** When the latest probe that verified it arrived. */
    long verifiedNs = Long.MIN_VALUE;

    /** When the latest probe was issued. */
    long probedNs = Long.MIN_VALUE;

    /** Its last domain has counted a packet. */
    boolean isReached;

    /** Packets were missing in the last round of counters. */
    boolean hasLoss;

    /** The index in {@link #domains} of the first that has counted no packet, as of the last round; or -1. */
    int silentObserverIndex = -1;

    Route(Key key, RouteRecord record, BoundaryTopology topology, boolean isInherited, long createdNs) {
        this.isInherited = isInherited;
        this.key = key;
        this.record = record;
        this.createdNs = createdNs;
        label = record.getLabel();
        links = key.links;
        domains = new int[links.length + 1];
        domains[0] =
                links.length == 0 ? topology.getEndpoint(key.endpoint).getDomain() : topology.getFromDomain(links[0]);
        for (int index = 0; index < links.length; index++) {
            domains[index + 1] = topology.getToDomain(links[index]);
        }
    }

    boolean isInUse() {
        return isInherited ? rateKbps > 0 && !isFailed : !paths.isEmpty();
    }

    boolean hasPrefix() {
        return key.prefixId != 0;
    }

    /** Hop {@code i} is in {@code domains[i + 1]}, which also holds for the prefix. */
    int getFirstHopIndex() {
        return hasPrefix() ? PREFIX_INDEX : 0;
    }

    int getSourceDomain() {
        return domains[0];
    }

    int getPort(int linkIndex) {
        return links[linkIndex] >> 1;
    }

    boolean usesLink(int directedLink) {
        return findIndex(links, directedLink) >= 0;
    }

    int findLinkIndex(int directedLink) {
        return findIndex(links, directedLink);
    }

    /** Returns the first index of {@code domain} in {@link #domains}, or -1. */
    int findDomainIndex(int domain) {
        return findIndex(domains, domain);
    }

    private static int findIndex(int[] values, int value) {
        for (int index = 0; index < values.length; index++) {
            if (values[index] == value) {
                return index;
            }
        }
        return -1;
    }

    Hop buildHop(int index) {
        Hop.Builder hop = Hop.newBuilder()
                .setRouteLabel(label)
                .setEntryPort(index == PREFIX_INDEX ? NO_PORT : getPort(index))
                .setLegId(index == PREFIX_INDEX ? key.prefixId : key.legIds[index])
                .setRateKbps(rateKbps);
        if (index == links.length - 1) {
            hop.setEndpoint(key.endpoint);
        }
        return hop.build();
    }

    long createNonce(RandomGenerator random) {
        return random.nextLong() << LABEL_BIT_COUNT | label;
    }

    static int getLabel(long nonce) {
        return (int) (nonce & DataPlane.MAX_LABEL);
    }

    Probe issueProbe(long nonce, long nowNs) {
        probedNs = nowNs;
        return Probe.newBuilder()
                .setRouteLabel(label)
                .setExitPort(links.length == 0 ? NO_PORT : getPort(0))
                .setNonce(nonce)
                .build();
    }
}
