package io.bulkhead.controller.parent;

import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of boundary links and legs to one endpoint, and the paths that share it. */
final class Route {
    /** What makes two routes the same. */
    static final class Key {
        private final int[] links;
        private final long[] legIds;
        private final int endpoint;

        Key(RouteRecord record) {
            links = new int[record.getLinksCount()];
            legIds = new long[links.length];
            for (int index = 0; index < links.length; index++) {
                links[index] = record.getLinks(index);
                legIds[index] = record.getLegIds(index);
            }
            endpoint = record.getEndpoint();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && endpoint == key.endpoint
                    && Arrays.equals(legIds, key.legIds)
                    && Arrays.equals(links, key.links);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * Arrays.hashCode(legIds) + Arrays.hashCode(links)) + endpoint;
        }
    }

    final Key key;
    final RouteRecord record;
    final int label;

    /** Directed boundary links. Hop {@code i} is the leg after link {@code i}. */
    final int[] links;

    /** The source domain, and then the domain of each hop. */
    final int[] domains;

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

    /** The index in {@link #domains} of the first that has counted no packet, as of the last round; or -1. */
    int silentObserverIndex = -1;

    Route(Key key, RouteRecord record, BoundaryTopology topology, long createdNs) {
        this.key = key;
        this.record = record;
        this.createdNs = createdNs;
        label = record.getLabel();
        links = key.links;
        domains = new int[links.length + 1];
        domains[0] = topology.getFromDomain(links[0]);
        for (int index = 0; index < links.length; index++) {
            domains[index + 1] = topology.getToDomain(links[index]);
        }
    }

    boolean isInUse() {
        return !paths.isEmpty();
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
                .setEntryPort(getPort(index))
                .setLegId(key.legIds[index])
                .setRateKbps(rateKbps);
        if (index == links.length - 1) {
            hop.setEndpoint(key.endpoint);
        }
        return hop.build();
    }

    Probe buildProbe(long nonce) {
        return Probe.newBuilder()
                .setRouteLabel(label)
                .setExitPort(getPort(0))
                .setNonce(nonce)
                .build();
    }
}
