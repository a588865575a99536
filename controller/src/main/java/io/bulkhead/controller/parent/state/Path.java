package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a flow's path. It reserves its bandwidth on its route until {@link RouteTable} releases it. */
public final class Path {
    /** The bits of a version from here up have the depth of whoever placed the path; at least 16 for a domain. */
    private static final int DEPTH_SHIFT = 58;

    public final Flow flow;

    /** {@link #flow}, or its reverse direction. */
    public final Flow direction;

    public final PathRecord record;

    // Copies from the record, which spare a cache miss.
    public final long version;
    final int bandwidthKbps;

    /** Null if the path stays inside its source domain. */
    public final @Nullable Route route;

    /** The index in its route's paths, or -1 once it is released. */
    int routeIndex = -1;

    public Path(Flow direction, PathRecord record, @Nullable Route route) {
        this.direction = direction;
        flow = direction.owner;
        this.record = record;
        version = record.getVersion();
        bandwidthKbps = record.getBandwidthKbps();
        this.route = route;
    }

    static long getVersionBits(int depth) {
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

    public boolean isBroken() {
        return route != null && route.isFailed();
    }

    public static @Nullable Path findVersion(List<Path> paths, long version) {
        for (Path path : paths) {
            if (path.version == version) {
                return path;
            }
        }
        return null;
    }

    /** Returns {@code paths} without the broken ones. */
    public static List<Path> filterIntact(List<Path> paths) {
        List<Path> intact = new ArrayList<>(paths.size());
        for (Path path : paths) {
            if (!path.isBroken()) {
                intact.add(path);
            }
        }
        return List.copyOf(intact);
    }
}
