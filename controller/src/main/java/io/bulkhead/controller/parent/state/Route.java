package io.bulkhead.controller.parent.state;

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
public final class Route {
    /** The entry port of the hop for a route's prefix. */
    public static final int NO_PORT = -1;

    /** The hop index of a route's prefix. */
    public static final int PREFIX_INDEX = -1;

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
    public final RouteRecord record;
    public final int label;

    /** Directed boundary links. Hop {@code i} is the leg after link {@code i}. */
    public final int[] links;

    /** The source domain, and then the domain of each hop. */
    public final int[] domains;

    /** The route is the parent's, which sets its rate. In {@link #domains}, the outside domain stands for its other parts. */
    public final boolean isInherited;

    public final long createdNs;
    /** In no particular order. {@link Path#routeIndex} is each one's index. */
    public final List<Path> paths = new ArrayList<>(2);

    /** The sum of the bandwidths of {@link #paths}. */
    private long rateKbps;

    /** The children have not been sent the present rate. */
    private boolean isDirty;

    /** Final: a route that works again is a new route. */
    private boolean isFailed;

    /** A probe has travelled along it. */
    private boolean isVerified;

    /** When the latest probe that verified it arrived. */
    private long verifiedNs = Long.MIN_VALUE;

    /** When the latest probe was issued. */
    private long probedNs = Long.MIN_VALUE;

    /** Its last domain has counted a packet. */
    private boolean isReached;

    /** Packets were missing in the last round of counters. */
    private boolean hasLoss;

    /** The index in {@link #domains} of the first that has counted no packet, as of the last round; or -1. */
    private int silentObserverIndex = -1;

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

    public boolean isInUse() {
        return isInherited ? rateKbps > 0 && !isFailed : !paths.isEmpty();
    }

    public boolean hasPrefix() {
        return key.prefixId != 0;
    }

    /** Hop {@code i} is in {@code domains[i + 1]}, which also holds for the prefix. */
    public int getFirstHopIndex() {
        return hasPrefix() ? PREFIX_INDEX : 0;
    }

    public int getSourceDomain() {
        return domains[0];
    }

    public int getPort(int linkIndex) {
        return links[linkIndex] >> 1;
    }

    boolean usesLink(int directedLink) {
        return findIndex(links, directedLink) >= 0;
    }

    public int findLinkIndex(int directedLink) {
        return findIndex(links, directedLink);
    }

    /** Returns the first index of {@code domain} in {@link #domains}, or -1. */
    public int findDomainIndex(int domain) {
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

    public Hop buildHop(int index) {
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

    public long createNonce(RandomGenerator random) {
        return random.nextLong() << LABEL_BIT_COUNT | label;
    }

    public static int getLabel(long nonce) {
        return (int) (nonce & DataPlane.MAX_LABEL);
    }

    public Probe issueProbe(long nonce, long nowNs) {
        probedNs = nowNs;
        return Probe.newBuilder()
                .setRouteLabel(label)
                .setExitPort(links.length == 0 ? NO_PORT : getPort(0))
                .setNonce(nonce)
                .build();
    }

    public long getRateKbps() {
        return rateKbps;
    }

    void setRateKbps(long rateKbps) {
        this.rateKbps = rateKbps;
    }

    boolean isDirty() {
        return isDirty;
    }

    void setDirty(boolean isDirty) {
        this.isDirty = isDirty;
    }

    public boolean isFailed() {
        return isFailed;
    }

    void setFailed(boolean isFailed) {
        this.isFailed = isFailed;
    }

    public boolean isVerified() {
        return isVerified;
    }

    public void setVerified(boolean isVerified) {
        this.isVerified = isVerified;
    }

    public long getVerifiedNs() {
        return verifiedNs;
    }

    public void setVerifiedNs(long verifiedNs) {
        this.verifiedNs = verifiedNs;
    }

    public long getProbedNs() {
        return probedNs;
    }

    public boolean isReached() {
        return isReached;
    }

    public void setReached(boolean isReached) {
        this.isReached = isReached;
    }

    public boolean hasLoss() {
        return hasLoss;
    }

    public void setHasLoss(boolean hasLoss) {
        this.hasLoss = hasLoss;
    }

    public int getSilentObserverIndex() {
        return silentObserverIndex;
    }

    public void setSilentObserverIndex(int silentObserverIndex) {
        this.silentObserverIndex = silentObserverIndex;
    }

    private @Nullable Impairment impairment;

    public @Nullable Impairment getImpairment() {
        return impairment;
    }

    public void setImpairment(@Nullable Impairment impairment) {
        this.impairment = impairment;
    }
}
