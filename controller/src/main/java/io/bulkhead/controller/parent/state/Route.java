package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.ProbeNonces;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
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

    /** What makes two routes the same. */
    static final class Key {
        private final int[] links;
        private final long[] legIds;
        private final int endpoint;
        private final EthernetHeader stream;
        private final long prefixId;
        private final int queueClass;
        private final int hash;

        Key(RouteRecord record, int queueClass) {
            this.queueClass = queueClass;
            links = new int[record.getLinksCount()];
            legIds = new long[links.length];
            for (int index = 0; index < links.length; index++) {
                links[index] = record.getLinks(index);
                legIds[index] = record.getLegIds(index);
            }
            endpoint = record.getEndpoint();
            stream = record.getStream();
            prefixId = record.getPrefixId();
            hash = 31 * (31 * Arrays.hashCode(legIds) + Arrays.hashCode(links))
                    + 8 * endpoint
                    + queueClass
                    + Long.hashCode(prefixId + stream.getDestinationMac());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && endpoint == key.endpoint
                    && stream.equals(key.stream)
                    && prefixId == key.prefixId
                    && queueClass == key.queueClass
                    && Arrays.equals(legIds, key.legIds)
                    && Arrays.equals(links, key.links);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** Only {@link RouteTable#renameLeg} changes this and {@link #record}. */
    Key key;

    RouteRecord record;
    public final int label;

    /** Directed boundary links. Hop {@code i} is the leg after link {@code i}. */
    public final int[] links;

    /** The source domain, and then the domain of each hop. */
    public final int[] domains;

    /** The route is the parent's, which sets its rate. In {@link #domains}, the outside domain stands for its other parts. */
    public final boolean isInherited;

    public final long createdNs;

    private final long linkLatencyUs;

    /** Of an inherited route: the latency that the region has offered for its visits, or 0 if it is unknown. */
    private long legLatencyUs;

    /** In no particular order. {@link Path#routeIndex} is each one's index. */
    public final List<Path> paths = new ArrayList<>(2);

    /** The sum of the bandwidths of its flows. */
    long rateKbps;

    /** The sum of the limits of its flows' meters, or zero if they are unknown. */
    MeterLimit flowLimits = MeterLimit.ZERO;

    /** See {@code Hop.duplicated_kbps}. */
    long duplicatedKbps;

    /** See {@link Reservations}. */
    boolean isOverbooked;

    /** The children have not been sent the present rate. */
    boolean isDirty;

    /** Final, unless the route is inherited: a route that works again is a new route. */
    boolean isFailed;

    /** It has left the {@link RouteTable}, for good. */
    boolean isRemoved;

    /** It is from before a loss of state, and may carry lost paths. No path joins it, and no command changes its hops. */
    boolean isFrozen;

    /** A region has traced it, and its parent has not named its visits. One may be invented, so no child's word counts against it. */
    private boolean isUnnamed;

    /** Only contingency plans use it. */
    boolean isDormant;

    /** The number of planned paths on it. */
    int plannedPathCount;

    @Nullable
    Impairment impairment;

    Measurement measurement = Measurement.getDefaultInstance();
    /** Its last domain has counted neither data nor a probe lately. */
    boolean isUnobserved;

    /** The leaf numbers of the domains at which its regions have located a fault, and the time of the latest such report. */
    IntSet locatedLeaves = IntSets.emptySet();

    long locatedNs = Long.MIN_VALUE;

    /** A probe has travelled along it. */
    private boolean isVerified;

    /** When the latest probe that verified it arrived. */
    private long verifiedNs = Long.MIN_VALUE;

    /** When the latest probe was issued. */
    private long probedNs = Long.MIN_VALUE;

    private int probeCount;

    /** Since when flows have waited for a probe to arrive; the maximum while none waits. */
    private long awaitedSinceNs = Long.MAX_VALUE;

    /** Its last domain has counted a packet. */
    private boolean isReached;

    /** Unless {@link #isReached}: the latest time at which the last domain's counter was 0. */
    private long unreachedNs = Long.MIN_VALUE;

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
        long latencyUs = 0;
        for (int index = 0; index < links.length; index++) {
            domains[index + 1] = topology.getToDomain(links[index]);
            latencyUs += topology.getLatencyUs(links[index]);
        }
        linkLatencyUs = latencyUs;
    }

    /** The first identity hash of an object is a call into the JVM. */
    @Override
    public int hashCode() {
        return label;
    }

    public RouteRecord getRecord() {
        return record;
    }

    public boolean isInUse() {
        return !isFailed && !isRemoved && !isDormant;
    }

    public boolean isUnnamed() {
        return isUnnamed;
    }

    public void setUnnamed(boolean isUnnamed) {
        this.isUnnamed = isUnnamed;
    }

    public boolean isFrozen() {
        return isFrozen;
    }

    public boolean isRemoved() {
        return isRemoved;
    }

    void addPath(Path path) {
        path.routeIndex = paths.size();
        paths.add(path);
    }

    void removePath(Path path) {
        Path last = paths.remove(paths.size() - 1);
        if (last != path) {
            last.routeIndex = path.routeIndex;
            paths.set(last.routeIndex, last);
        }
    }

    /** Returns whether {@code other} has this route's links, legs, endpoint and stream. */
    public boolean hasSameLegs(RouteRecord other) {
        return key.equals(new Key(other, key.queueClass));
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

    public boolean usesLink(int directedLink) {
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

    public void setDelivery(Hop.Builder lastHop) {
        lastHop.setEndpoint(key.endpoint).setDuplicatedKbps(duplicatedKbps);
        if (record.hasStream()) {
            lastHop.setStream(key.stream);
        }
    }

    public Hop buildHop(int index) {
        Hop.Builder hop = Hop.newBuilder()
                .setRouteLabel(label)
                .setEntryPort(index == PREFIX_INDEX ? NO_PORT : getPort(index))
                .setLegId(index == PREFIX_INDEX ? key.prefixId : key.legIds[index])
                .setQueueClass(key.queueClass)
                .setIsOverbooked(isOverbooked)
                .setFlowCount(paths.size())
                .setFlowRateKbps(flowLimits.rateKbps())
                .setFlowBurstKbit(flowLimits.burstKbit())
                .setIsDormant(isDormant)
                .setRateKbps(isDormant && !isRemoved ? 1 : rateKbps);
        if (index == links.length - 1) {
            setDelivery(hop);
        }
        return hop.build();
    }

    public long createNonce(RandomGenerator random) {
        return ProbeNonces.createNonce(label, random);
    }

    /** For a probe whose early arrival would be evidence. Two tiers that probe one route start at different serial numbers. */
    public long createSecretRequest(RandomGenerator random) {
        return ProbeNonces.createSecretRequest(label, createdNs + probeCount, random);
    }

    public static int getLabel(long nonce) {
        return (int) (nonce & DataPlane.MAX_LABEL);
    }

    /** Returns how many probes of all kinds have been issued. */
    public int getProbeCount() {
        return probeCount;
    }

    /** Takes account of the probes that a region's parent has issued. */
    public void raiseProbeCount(int minProbeCount, long nowNs) {
        if (minProbeCount > probeCount) {
            probeCount = minProbeCount;
            probedNs = nowNs;
        }
    }

    public Probe issueProbe(long nonce, long nowNs) {
        probeCount++;
        probedNs = nowNs;
        return Probe.newBuilder()
                .setRouteLabel(label)
                .setExitPort(links.length == 0 ? NO_PORT : getPort(0))
                .setNonce(nonce)
                .setIsDormant(isDormant)
                .build();
    }

    /** As {@link #issueProbe}, for a probe that must not overtake the data that has left the source domain. */
    public Probe issueQueuedProbe(long nonce, long nowNs) {
        return issueProbe(nonce, nowNs).toBuilder()
                .setQueueClass(key.queueClass)
                .build();
    }

    public long getDuplicatedKbps() {
        return duplicatedKbps;
    }

    /** Only for an inherited route. Accompanies a change of its rate. */
    public void setDuplicatedKbps(long duplicatedKbps) {
        this.duplicatedKbps = duplicatedKbps;
    }

    public MeterLimit getFlowLimits() {
        return flowLimits;
    }

    public long getRateKbps() {
        return rateKbps;
    }

    public boolean isFailed() {
        return isFailed;
    }

    public boolean isVerified() {
        return isVerified;
    }

    public long getVerifiedNs() {
        return verifiedNs;
    }

    void markVerified(long nowNs) {
        isVerified = true;
        verifiedNs = nowNs;
    }

    void clearVerification() {
        isVerified = false;
        verifiedNs = Long.MIN_VALUE;
    }

    public void beginProbeWait(long nowNs) {
        awaitedSinceNs = Math.min(awaitedSinceNs, nowNs);
    }

    public void endProbeWait() {
        awaitedSinceNs = Long.MAX_VALUE;
    }

    public boolean isProbeAwaited() {
        return awaitedSinceNs != Long.MAX_VALUE;
    }

    public long getLegLatencyUs() {
        return legLatencyUs;
    }

    public void setLegLatencyUs(long latencyUs) {
        legLatencyUs = latencyUs;
    }

    /** Returns the latency of a path on the route, or at least that of its links or legs: a region knows no whole inherited path. */
    public long getLatencyNs() {
        long pathLatencyUs = paths.isEmpty() ? 0 : paths.get(0).getRecord().getLatencyUs();
        return QueueModel.getDrainedLatencyNs(Math.max(pathLatencyUs, Math.max(linkLatencyUs, legLatencyUs)));
    }

    public long getProbeWaitNs(long nowNs) {
        return nowNs - Math.min(awaitedSinceNs, nowNs);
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

    public long getUnreachedNs() {
        return unreachedNs;
    }

    public void setUnreachedNs(long unreachedNs) {
        this.unreachedNs = unreachedNs;
    }

    public int getSilentObserverIndex() {
        return silentObserverIndex;
    }

    public void setSilentObserverIndex(int silentObserverIndex) {
        this.silentObserverIndex = silentObserverIndex;
    }

    /** A route that is only slow leaves some paths unimpaired, so any other impairment must replace that one. */
    public boolean isImpairedForAllPaths() {
        return impairment != null && impairment.measuredLatencyUs() == 0;
    }

    public @Nullable Impairment getImpairment() {
        return impairment;
    }

    public boolean isOverbooked() {
        return isOverbooked;
    }

    public boolean isDormant() {
        return isDormant;
    }

    public long getLegId(int linkIndex) {
        return key.legIds[linkIndex];
    }

    public Measurement getMeasurement() {
        return measurement;
    }

    public boolean isUnobserved() {
        return isUnobserved;
    }
}
