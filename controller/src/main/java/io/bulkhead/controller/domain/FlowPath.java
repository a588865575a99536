package io.bulkhead.controller.domain;

import io.bulkhead.controller.domain.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.RouteTable.Route;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a flow's path. It owns a reservation and references, so instances are compared by identity. */
final class FlowPath {
    /** Marks the versions that a domain allocates. */
    static final long LOCAL_VERSION_BIT = 1L << 62;

    final IngressFlow flow;
    final long version;
    final InstalledLeg installedLeg;

    /** Null if the first leg ends at the destination. */
    final @Nullable Route route;

    int bandwidthKbps;

    /** It has failed, so that no entry may select it, even one of a batch that is still in the log. */
    boolean isBroken;

    /** Its index in {@link PathResources#getLivePaths}. */
    int liveIndex;

    /** If a move has replaced it: the version that was active then, which is its own unless it was the standby. */
    long activeVersionBeforeMove;

    /** The data plane was given it, so it is in no batch that has yet to reach the switch. */
    boolean wasProgrammed;

    /** Its ingress switch has been ready since it was programmed. */
    boolean isConfirmed;

    /** Set once it has lost its entry. */
    @Nullable
    RetiringPath retirement;

    FlowPath(IngressFlow flow, long version, InstalledLeg installedLeg, @Nullable Route route, int bandwidthKbps) {
        this.flow = flow;
        this.version = version;
        this.installedLeg = installedLeg;
        this.route = route;
        this.bandwidthKbps = bandwidthKbps;
    }

    static @Nullable FlowPath findVersion(List<FlowPath> paths, long version) {
        for (FlowPath path : paths) {
            if (path.version == version) {
                return path;
            }
        }
        return null;
    }

    static List<FlowPath> omitBrokenPaths(List<FlowPath> paths) {
        if (paths.size() == 2 && paths.get(0).isBroken != paths.get(1).isBroken) {
            return List.of(paths.get(paths.get(0).isBroken ? 1 : 0));
        }
        return paths.isEmpty() || paths.get(0).isBroken ? List.of() : paths;
    }

    StoredPath createRecord() {
        return StoredPath.newBuilder()
                .setVersion(version)
                .setLegId(getLeg().getId())
                .setRouteLabel(getRouteLabel())
                .setBandwidthKbps(bandwidthKbps)
                .setActiveVersionBeforeMove(activeVersionBeforeMove)
                .build();
    }

    Leg getLeg() {
        return installedLeg.leg;
    }

    int getRouteLabel() {
        return route == null ? DataPlane.NO_LABEL : route.label;
    }

    boolean isRouteFailed() {
        return route != null && route.isFailed();
    }

    boolean isPlacedLocally() {
        return (version & LOCAL_VERSION_BIT) != 0;
    }
}
