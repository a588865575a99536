package io.bulkhead.controller.domain.ingress;

import com.google.common.base.Preconditions;
import io.bulkhead.controller.domain.RetiringPath;
import io.bulkhead.controller.domain.StoredIngress;
import io.bulkhead.controller.domain.allocation.RoutingQueue;
import io.bulkhead.controller.domain.state.StreamTable.Delivery;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.protocol.DisjointLegs;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A flow that enters the network in this domain. Its match never changes. */
public final class IngressFlow {
    public static final long NOT_QUEUED = -1;

    private static final DisjointLegs SRLG_RULE =
            DisjointLegs.newBuilder().setSrlgDisjoint(true).build();

    /** What the open batch must do for the flow. */
    enum RecordState {
        CLEAN,
        /** Log a change that the parent knows of. */
        RECORD_DUE,
        /** Log a change, and then report it. */
        STATUS_DUE
    }

    /** Whether the parent may rely on the logged status. */
    enum StatusState {
        /** No change has left the pipeline yet. */
        ABSENT,
        CURRENT,
        /** The ingress switch is unavailable, and may still use paths that the status omits. */
        DEFERRED,
        /** A later status follows: one of its paths has failed, or its switch has settled. */
        OBSOLETE;

        boolean canPrecede(StatusState next) {
            return switch (this) {
                case ABSENT -> next == CURRENT || next == OBSOLETE;
                case CURRENT, OBSOLETE -> next != ABSENT;
                case DEFERRED -> next == OBSOLETE;
            };
        }
    }

    /** Changes only when the parent replaces a provisional key. */
    public long key;

    final FlowMatch match;
    public final AccessPort source;

    /** Null if the destination is in another domain. A stream's match does not name it, so an adopted one may get another. */
    public @Nullable AccessPort destination;

    public final List<RetiringPath> retiringPaths = new ArrayList<>(0);

    /** The retiring paths that a move replaced. A switch that has missed the move still forwards on one of them. */
    public final List<FlowPath> replacedPaths = new ArrayList<>(0);

    /** The revision that {@link #replacedPaths} were placed for. */
    long replacedRevision;

    /** The latest Ingress that took effect, without its epoch and paths. */
    public Ingress request;

    boolean isRequestLogged;

    /** The epoch of the latest Ingress that took effect. */
    public long epoch;

    /** Immutable, the active path first. */
    public List<FlowPath> paths = List.of();

    /** The revision that {@link #paths} were placed for; 0 if the flow never had a path. */
    public long pathsRevision;

    /** The versions of the latest adopted offer. One that is not in {@link #paths} has failed. */
    List<Long> adoptedVersions = List.of();

    /** A change of the inventory has made the paths of a delegated flow too slow, or has put both in one SRLG. */
    boolean hasInvalidPaths;

    public @Nullable Refusal refusal;

    /** The epoch of the latest Ingress received, which may still be staged. */
    public long receivedEpoch;

    /** The number of updates that wait until it is safe to move traffic. */
    public int stagedCount;

    /** The epoch of a planned commit that an earlier leader may have given the switch, until that is read; or 0. */
    public long undecidedEpoch;

    /** The paths of the latest change that went to the log. */
    List<FlowPath> loggedPaths = List.of();

    /** The paths that the data plane was last given. */
    public List<FlowPath> programmedPaths = List.of();

    long programmedRevision;

    /** The number of paths that were last adopted and not rejected by the switch, even if they have failed since. */
    public int adoptedEntryCount;

    /** A change that went to the log before the latest rollback is neither programmed nor reported. */
    int rollbackCount;

    /** The status of the latest change that has left the pipeline. */
    private @Nullable IngressStatus loggedStatus;

    private StatusState statusState = StatusState.ABSENT;

    /** The flow's key in {@link RoutingQueue}. */
    public long queueKey = NOT_QUEUED;

    RecordState recordState = RecordState.CLEAN;
    public boolean isRemoved;

    IngressFlow(Ingress request, FlowMatch match, AccessPort source, @Nullable AccessPort destination) {
        this.key = request.getFlowKey();
        this.request = request;
        this.match = match;
        this.source = source;
        this.destination = destination;
    }

    /** Returns whether the flow was adopted from its switch, and the parent has yet to supply its request. */
    public boolean hasProvisionalKey() {
        return (key & FlowPath.LOCAL_VERSION_BIT) != 0;
    }

    /** The caller retires the paths that {@code newPaths} omits. */
    void setPaths(List<FlowPath> newPaths) {
        for (FlowPath path : newPaths) {
            if (path.getState() != FlowPath.State.LIVE) {
                path.enterState(FlowPath.State.LIVE);
            }
        }
        paths = newPaths;
    }

    public void setProgrammedPaths(List<FlowPath> newPaths) {
        programmedPaths = newPaths;
        for (int index = 0; index < newPaths.size(); index++) {
            newPaths.get(index).markProgrammed();
        }
    }

    @Nullable
    IngressStatus getLoggedStatus() {
        return loggedStatus;
    }

    /** A deferral outlasts the status that began it. */
    void setLoggedStatus(IngressStatus status, boolean isObsolete) {
        loggedStatus = status;
        if (statusState != StatusState.DEFERRED) {
            enterStatusState(isObsolete ? StatusState.OBSOLETE : StatusState.CURRENT);
        }
    }

    StatusState getStatusState() {
        return statusState;
    }

    void enterStatusState(StatusState next) {
        Preconditions.checkState(
                statusState.canPrecede(next), "a status cannot change from %s to %s", statusState, next);
        statusState = next;
    }

    public FlowSpec getSpec() {
        return request.getSpec();
    }

    public boolean isDuplicated() {
        return !paths.isEmpty() && paths.get(0).policy.getIsDuplicated() && !isWithinOneSwitch();
    }

    /** Returns the match that the receivers of one stream have in common. */
    public FlowMatch getSharedMatch() {
        return match.withReceiver(0);
    }

    /** Returns those of {@link #paths} that carry packets. */
    public List<FlowPath> listActivePaths() {
        return paths.size() < 2 || isDuplicated() ? paths : paths.subList(0, 1);
    }

    public int getIngressSwitch() {
        return source.getSwitchNumber();
    }

    /** Returns the number of entries of its ingress switch that no other flow may take. */
    public int getReservedEntryCount() {
        return Math.max(adoptedEntryCount, stagedCount == 0 ? 0 : getRequiredPathCount());
    }

    private int getRequiredPathCount() {
        return getSpec().getDiversityCount() > 0 && !isWithinOneSwitch() ? 2 : 1;
    }

    boolean isWithinOneSwitch() {
        return destination != null && destination.getSwitchNumber() == getIngressSwitch();
    }

    /** Returns null unless the flow is a stream to another switch of this domain. */
    public @Nullable Delivery findDelivery() {
        EthernetHeader header = destination == null ? null : match.findStreamHeader();
        return destination == null || header == null || isWithinOneSwitch()
                ? null
                : new Delivery(destination.getNumber(), header);
    }

    /** Returns whether the flow has lost every path, as opposed to never having had one. */
    public boolean isDisconnected() {
        return paths.isEmpty() && pathsRevision != 0;
    }

    /** Returns whether this domain routes the flow, and it lacks paths for its latest revision. */
    public boolean needsLocalRouting() {
        if (isRemoved || destination == null || !request.getDelegated()) {
            return false;
        }
        return hasInvalidPaths || pathsRevision != request.getRevision() || paths.size() < getRequiredPathCount();
    }

    /** Whoever placed them, only this domain knows both paths of a flow that it has repaired, and only if they stay inside it. */
    void checkPaths(InteriorGraph graph) {
        hasInvalidPaths = request.getDelegated()
                && pathsRevision == request.getRevision()
                && paths.stream().allMatch(path -> path.route == null)
                && (paths.stream()
                                .anyMatch(path ->
                                        path.getLeg().getLatencyUs() > getSpec().getMaxLatencyUs())
                        || (paths.size() == 2
                                && getSpec().getDiversityList().contains(Diversity.SRLG)
                                && !graph.areDisjoint(
                                        paths.get(0).getLeg(), paths.get(1).getLeg(), SRLG_RULE)));
    }

    public List<Reservation> getReservations() {
        List<Reservation> reservations = new ArrayList<>(paths.size());
        for (FlowPath path : paths) {
            reservations.add(new Reservation(path.getLeg(), path.bandwidthKbps));
        }
        return reservations;
    }

    /** Returns the lost path whose entry stays, which only a flow within one switch has. */
    @Nullable
    FlowPath findRetainedPath() {
        return paths.isEmpty() && isWithinOneSwitch() && !programmedPaths.isEmpty() ? programmedPaths.get(0) : null;
    }

    StoredIngress createRecord() {
        StoredIngress.Builder stored = StoredIngress.newBuilder()
                .setEpoch(epoch)
                .setPathsRevision(pathsRevision)
                .addAllAdoptedVersions(adoptedVersions)
                .addAllRetiringPaths(retiringPaths);
        for (FlowPath path : paths) {
            stored.addPaths(path.createRecord());
        }
        FlowPath retained = findRetainedPath();
        if (retained != null) {
            stored.setRetainedPath(retained.createRecord());
        }
        for (FlowPath path : replacedPaths) {
            if (!path.isRouteFailed()) {
                stored.addReplacedPaths(path.createRecord()).setReplacedRevision(replacedRevision);
            }
        }
        if (refusal != null) {
            stored.setRefusal(refusal);
        }
        return stored.build();
    }

    IngressStatus createStatus() {
        IngressStatus.Builder status =
                IngressStatus.newBuilder().setFlowKey(key).setEpoch(epoch).setRevision(pathsRevision);
        for (FlowPath path : paths) {
            LivePath.Builder live =
                    LivePath.newBuilder().setVersion(path.version).setRouteLabel(path.getRouteLabel());
            if (path.isPlacedLocally()) {
                live.setLatencyUs(path.getLeg().getLatencyUs())
                        .setLegId(path.getLeg().getId())
                        .setPolicy(path.policy);
            }
            status.addPaths(live.setNeedsNoStandby(isWithinOneSwitch()));
        }
        if (refusal != null) {
            status.setRefusal(refusal);
        }
        return status.build();
    }

    public SurveyedFlow createSurveyedFlow() {
        SurveyedFlow.Builder surveyed =
                SurveyedFlow.newBuilder().setRequest(request).setPathsRevision(pathsRevision);
        for (FlowPath path : paths) {
            surveyed.addPathsBuilder()
                    .setVersion(path.version)
                    .setFirstLegId(path.getLeg().getId())
                    .setRouteLabel(path.getRouteLabel())
                    .setBandwidthKbps(path.bandwidthKbps)
                    .setPolicy(path.policy)
                    .setExitPort(path.getLeg().getExitPort());
        }
        return surveyed.build();
    }
}
