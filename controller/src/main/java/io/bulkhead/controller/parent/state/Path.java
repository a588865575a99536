package io.bulkhead.controller.parent.state;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedInts;
import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a flow's path. Only {@link PathEditor} changes it. */
public final class Path {
    /** The bits of a version from here up have the depth of whoever placed the path; at least 16 for a domain. */
    private static final int DEPTH_SHIFT = 58;

    public final Flow flow;

    /** {@link #flow}, or its reverse direction. */
    public final Flow direction;

    // Copies from the record, which spare a cache miss.
    public final long version;
    public final int bandwidthKbps;

    /** As in the record when it was created, since the route is charged for that. */
    public final boolean isDuplicated;

    /** Null if the path stays inside its source domain. */
    public final @Nullable Route route;

    public final long createdNs;

    /** The rate of its frozen route's hops includes it. A path that only an old log has may have left them long ago. */
    boolean isInFrozenRate;

    /** The index in its route's paths. */
    int routeIndex;

    /** By link of its route: the bandwidth that it shares with an earlier path of its flow. Null if there is none. */
    int @Nullable [] overlapsKbps;

    /** Evidence against its first leg. */
    @Nullable
    Impairment impairment;

    /** What the children's findings about its legs mean for its flow's health, without being a reason to move. */
    @Nullable
    FlowHealth doubt;

    /** What the child that placed it has measured. */
    Measurement childMeasurement = Measurement.getDefaultInstance();

    /** Within the flow's bound, and without later corrections, since the source may lie. */
    private final int agreedFirstLegLatencyUs;

    private PathRecord record;
    private PathState state;
    private Validity validity = Validity.VALID;

    Path(Flow direction, PathRecord record, @Nullable Route route, PathState state, long createdNs) {
        this.direction = direction;
        flow = direction.owner;
        this.record = record.hasPolicy()
                ? record
                : record.toBuilder()
                        .setPolicy(PathPolicies.fromSpec(flow.getSpec()))
                        .build();
        version = record.getVersion();
        bandwidthKbps = record.getBandwidthKbps();
        isDuplicated = getPolicy().getIsDuplicated();
        agreedFirstLegLatencyUs =
                UnsignedInts.min(record.getFirstLegLatencyUs(), flow.getSpec().getMaxLatencyUs());
        this.route = route;
        this.state = state;
        this.createdNs = createdNs;
    }

    public boolean isInFrozenRate() {
        return isInFrozenRate;
    }

    /** Records that its source has it. This has an effect only if it is live on a frozen route. */
    public void markInFrozenRate() {
        isInFrozenRate |= state == PathState.LIVE && route != null && route.isFrozen;
    }

    public PathRecord getRecord() {
        return record;
    }

    /** Returns the policy of the request for which it was placed. */
    public PathPolicy getPolicy() {
        return record.getPolicy();
    }

    /** The first leg counts in full. The rest is limited like the wait for a route's probe, which a slower route fails. */
    long getDrainedLatencyNs() {
        return agreedFirstLegLatencyUs * 1000L
                + QueueModel.getDrainedLatencyNs((long) record.getLatencyUs() - agreedFirstLegLatencyUs);
    }

    void setRecord(PathRecord corrected) {
        record = corrected;
    }

    public Validity getValidity() {
        return validity;
    }

    void setValidity(Validity newValidity) {
        validity = newValidity;
        direction.owner.hadInvalidPath = true;
    }

    public PathState getState() {
        return state;
    }

    void enterState(PathState next) {
        Preconditions.checkState(state.canPrecede(next), "a path cannot change from %s to %s", state, next);
        state = next;
    }

    public static long getVersionBits(int depth) {
        return (long) depth << DEPTH_SHIFT;
    }

    public static boolean isChildVersion(Flow flow, long version) {
        return version >>> DEPTH_SHIFT > flow.getDepth();
    }

    public boolean isPlacedByChild() {
        return isChildVersion(flow, version);
    }

    /** Returns whether this group placed the path, and so knows its latency and its shared SRLGs. */
    public boolean isPlacedHere() {
        return version >>> DEPTH_SHIFT == flow.getDepth();
    }

    public boolean isRouteFailed() {
        return route != null && route.isFailed();
    }

    public @Nullable Impairment findImpairment() {
        if (impairment != null || route == null) {
            return impairment;
        }
        return route.impairment != null
                        && route.impairment.affectsPath(
                                getRecord(), flow.getSpec().getMaxLatencyUs())
                ? route.impairment
                : null;
    }

    public @Nullable FlowHealth getDoubt() {
        return doubt;
    }

    /** Its latency includes the first leg, and is set only if it exceeds the flow's bound. */
    public Measurement getMeasurement() {
        if (route == null || route.measurement.equals(Measurement.getDefaultInstance())) {
            return childMeasurement;
        }
        long latencyUs = Integer.toUnsignedLong(record.getFirstLegLatencyUs()) + route.measurement.getLatencyUs();
        return route.measurement.getLatencyUs() > 0
                        && latencyUs > flow.getSpec().getMaxLatencyUs()
                ? route.measurement.toBuilder()
                        .setLatencyUs(Ints.saturatedCast(latencyUs))
                        .build()
                : Measurement.newBuilder()
                        .setLossPpm(route.measurement.getLossPpm())
                        .build();
    }

    public static @Nullable Path findVersion(List<Path> paths, long version) {
        for (Path path : paths) {
            if (path.version == version) {
                return path;
            }
        }
        return null;
    }

    /** Returns whether {@code other} takes the same links as this path. */
    public boolean hasSameLegs(PathRecord other) {
        return haveSameLegs(record, other);
    }

    /** A region names a path that it has placed by the sum of its first leg ID and its prefix ID. */
    public static boolean haveSameLegs(PathRecord first, PathRecord second) {
        RouteRecord firstRoute = first.getRoute();
        RouteRecord secondRoute = second.getRoute();
        return first.getFirstLegId() + firstRoute.getPrefixId() == second.getFirstLegId() + secondRoute.getPrefixId()
                && firstRoute.getLinksList().equals(secondRoute.getLinksList())
                && firstRoute.getLegIdsList().equals(secondRoute.getLegIdsList());
    }

    /** Both directions of a flow have the same versions. */
    public long computeLogKey() {
        return Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(direction.key)
                .putLong(version)
                .hash()
                .asLong();
    }

    /** Returns the ID under which a region's parent knows a path that the region has placed. */
    public long computeLegId() {
        return RegionLeg.computePathId(getRecord());
    }
}
