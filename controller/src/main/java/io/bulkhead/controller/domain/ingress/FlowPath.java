package io.bulkhead.controller.domain.ingress;

import com.google.common.base.Preconditions;
import io.bulkhead.controller.domain.RetiringPath;
import io.bulkhead.controller.domain.StoredPath;
import io.bulkhead.controller.domain.state.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.state.RouteTable.Route;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a flow's path. It owns a reservation and references, so instances are compared by identity. */
public final class FlowPath {
    /** Marks the versions that a domain allocates. */
    static final long LOCAL_VERSION_BIT = 1L << 62;

    /** What the path owns. Only {@link PathResources} and {@link IngressFlow#setPaths} change it. */
    enum State {
        /** It has its capacity and its segments, and waits until it is safe to move traffic. */
        STAGED,
        /** It is one of its flow's paths. */
        LIVE,
        /** Its flow has dropped it, and its ingress switch has not answered for that. */
        RETIRING,
        RELEASED;

        boolean canPrecede(State next) {
            return switch (this) {
                case STAGED -> next == LIVE || next == RELEASED;
                case LIVE -> next == RETIRING;
                case RETIRING -> next == RELEASED;
                case RELEASED -> false;
            };
        }
    }

    /** How far its ingress entry has got. That follows the log, so a path may be retiring before it is programmed. */
    private enum EntryState {
        UNPROGRAMMED,
        /** The data plane was given it. */
        PROGRAMMED,
        /** Its ingress switch has been ready since. */
        CONFIRMED,
        /** It failed before it was programmed. A batch that is still in the log must not select it. */
        CANCELLED,
        /** It failed after it was programmed. */
        BROKEN
    }

    public final IngressFlow flow;
    public final long version;
    final InstalledLeg installedLeg;

    /** Null if the first leg ends at the destination. */
    public final @Nullable Route route;

    public int bandwidthKbps;

    /** That of the request for which it was placed. Only the assignment of an adopted flow changes it. */
    PathPolicy policy;

    private State state = State.STAGED;
    private EntryState entryState = EntryState.UNPROGRAMMED;

    /** It is known to have failed, and {@link PathFailures} has queued it for removal. */
    boolean isQueuedAsFailed;

    /** Its index in {@link PathResources#getLivePaths}. */
    int liveIndex;

    /** If a move has replaced it: the version that was active then, which is its own unless it was the standby. */
    long activeVersionBeforeMove;

    /** Set from {@link State#RETIRING} on. */
    @Nullable
    RetiringPath retirement;

    FlowPath(
            IngressFlow flow,
            long version,
            InstalledLeg installedLeg,
            @Nullable Route route,
            int bandwidthKbps,
            PathPolicy policy) {
        this.policy = policy;
        this.flow = flow;
        this.version = version;
        this.installedLeg = installedLeg;
        this.route = route;
        this.bandwidthKbps = bandwidthKbps;
    }

    public static @Nullable FlowPath findVersion(List<FlowPath> paths, long version) {
        for (FlowPath path : paths) {
            if (path.version == version) {
                return path;
            }
        }
        return null;
    }

    static List<FlowPath> omitBrokenPaths(List<FlowPath> paths) {
        if (paths.size() == 2 && paths.get(0).isBroken() != paths.get(1).isBroken()) {
            return List.of(paths.get(paths.get(0).isBroken() ? 1 : 0));
        }
        return paths.isEmpty() || paths.get(0).isBroken() ? List.of() : paths;
    }

    State getState() {
        return state;
    }

    void enterState(State next) {
        Preconditions.checkState(state.canPrecede(next), "a path cannot change from %s to %s", state, next);
        state = next;
    }

    void markProgrammed() {
        Preconditions.checkState(!isBroken(), "version %s has failed, and cannot be programmed", version);
        if (entryState == EntryState.UNPROGRAMMED) {
            entryState = EntryState.PROGRAMMED;
        }
    }

    void markConfirmed() {
        Preconditions.checkState(entryState != EntryState.UNPROGRAMMED, "version %s was never programmed", version);
        if (entryState == EntryState.PROGRAMMED) {
            entryState = EntryState.CONFIRMED;
        }
    }

    void markBroken() {
        entryState = wasProgrammed() ? EntryState.BROKEN : EntryState.CANCELLED;
    }

    public boolean isBroken() {
        return entryState == EntryState.BROKEN || entryState == EntryState.CANCELLED;
    }

    boolean wasProgrammed() {
        return entryState != EntryState.UNPROGRAMMED && entryState != EntryState.CANCELLED;
    }

    boolean isAwaitingSwitch() {
        return entryState == EntryState.UNPROGRAMMED || entryState == EntryState.PROGRAMMED;
    }

    StoredPath createRecord() {
        return StoredPath.newBuilder()
                .setVersion(version)
                .setLegId(getLeg().getId())
                .setRouteLabel(getRouteLabel())
                .setBandwidthKbps(bandwidthKbps)
                .setPolicy(policy)
                .setActiveVersionBeforeMove(activeVersionBeforeMove)
                .build();
    }

    public Leg getLeg() {
        return installedLeg.leg;
    }

    public int getRouteLabel() {
        return route == null ? DataPlane.NO_LABEL : route.label;
    }

    boolean isRouteFailed() {
        return route != null && route.isFailed();
    }

    public boolean isPlacedLocally() {
        return (version & LOCAL_VERSION_BIT) != 0;
    }
}
