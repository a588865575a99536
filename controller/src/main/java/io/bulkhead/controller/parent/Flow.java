package io.bulkhead.controller.parent;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.routing.Shortage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One flow at the parent: the fields of its {@link FlowRecord}, and the soft state of its update. */
final class Flow {
    final long key;
    final EndpointEntry source;
    final EndpointEntry destination;

    /** This flow, or the bidirectional flow whose {@link #reverse} this is. */
    final Flow owner;

    /**
     * The reverse direction of a bidirectional flow that is not deleted. It has its own key, ingress and paths; its state,
     * its update and its record are those of its {@link #owner}.
     */
    @Nullable
    Flow reverse;

    @Nullable
    DiversityGroup group;

    /** The revision that joined {@link #group}. */
    long groupRevision;

    /** Set in a region. Each direction of a bidirectional flow is a flow of its own there. */
    @Nullable
    InheritedFlow inherited;

    /** Changed only by {@link #setSpec}. */
    FlowSpec spec;

    // Derived from the specification, which spares cache misses.
    int priority;
    private boolean isDiverse;
    private boolean isBidirectional;

    long revision;
    boolean isDeleteRequested;
    boolean isSuperseded;

    FlowState state = FlowState.PENDING;

    @Nullable
    Refusal refusal;

    ChangeCause cause = ChangeCause.REQUEST;
    long sequence;
    long changedAtMs;

    /** The intact paths that the ingress has, the active one first. */
    List<Path> paths = List.of();

    long pathsRevision;

    /** New paths that the ingress may or may not have adopted. */
    List<Path> offeredPaths = List.of();

    long epoch;
    long offeredRevision;

    /** An Ingress or a removal is unanswered. Nothing else is sent meanwhile, so a flow never has a third version. */
    boolean isAwaitingIngress;

    /** The outstanding or last Ingress only dropped a path that the opposite direction lacks. */
    boolean isAligning;

    /** One direction rejected its offer. The backoff starts when both have answered, since an answer cancels it. */
    boolean needsBackoff;

    /** The ingress has confirmed the delete. */
    boolean isRemoved;

    /** The flow has left the {@link FlowTable}, and its record is deleted. */
    boolean isForgotten;

    /** Why the flow's own domain could not route it; null if it could, or has not answered yet. */
    @Nullable
    Refusal domainRefusal;

    /** Increases whenever the premises of an update change. */
    int generation;

    @Nullable
    Update update;

    /** Set from a failed update until its retry, or until the generation changes. */
    @Nullable
    Retry retry;

    /** What its last refusal lacked, from the end of {@link #retry} until the next update begins. */
    Shortage shortage = Shortage.NONE;

    /** The number of updates that failed since the flow was last changed, or compliant for some time. */
    int failedUpdateCount;

    long compliantSinceNs = Long.MIN_VALUE;

    @Nullable
    Strikes strikes;

    /** Set by {@link Mover}; read through {@link #findMove}. */
    @Nullable
    Move move;

    /** The paths that the outstanding offer replaces. Not logged. */
    List<Path> replacedPaths = List.of();

    /** Paths that the ingress has called broken, but may still have entries for. Not logged. */
    List<Path> brokenPaths = List.of();

    // For FlowDamper.
    long dampedRevision = -1;
    long dampedUntilNs;

    @Nullable
    IngressStatus deferredStatus;

    // For RerouteTimeline.
    int timelineNumber;
    int passedPhases;

    // Membership of the work lists of FlowTable, PlanningQueue and PendingFlows.
    boolean isWatched;
    boolean isScheduled;
    boolean isDirty;
    boolean isUnpublished;
    int queueIndex = PlanningQueue.NOT_QUEUED;

    Flow(long key, FlowSpec spec, EndpointEntry source, EndpointEntry destination) {
        this.key = key;
        this.source = source;
        this.destination = destination;
        owner = this;
        setSpec(spec);
    }

    /** Creates the reverse direction of {@code owner}. */
    Flow(long key, Flow owner) {
        this.key = key;
        this.owner = owner;
        source = owner.destination;
        destination = owner.source;
        setSpec(owner.spec);
    }

    void setSpec(FlowSpec newSpec) {
        spec = newSpec;
        priority = spec.getPriority();
        isDiverse = spec.getDiversityCount() > 0;
        isBidirectional = spec.getBidirectional();
    }

    /** Returns this flow and its reverse direction, if it has one. */
    List<Flow> getDirections() {
        return reverse == null ? List.of(this) : List.of(this, reverse);
    }

    /** Returns a direction whose ingress has not answered, or null. */
    @Nullable
    Flow findAwaitedDirection() {
        if (isAwaitingIngress) {
            return this;
        }
        return reverse != null && reverse.isAwaitingIngress ? reverse : null;
    }

    /** A delegated flow is routed by its own domain, and by the parent only when that fails. */
    boolean isDelegated() {
        return isLocal() && !isBidirectional && group == null && (inherited == null || inherited.isDelegated);
    }

    /** Returns whether this group may search for the flow's paths now. */
    boolean isRoutedHere() {
        return inherited == null || inherited.permitsRouting();
    }

    /** Returns whether clients see the flow's record. */
    boolean isVisible() {
        return !isSuperseded && inherited == null;
    }

    boolean isReverse() {
        return inherited == null ? this != owner : inherited.isReverse;
    }

    /** Returns the number of groups above this one. */
    int getDepth() {
        return inherited == null ? 0 : inherited.depth;
    }

    boolean isLocal() {
        return source.getDomain() == destination.getDomain();
    }

    boolean hasEndpointIn(int domain) {
        return source.getDomain() == domain || destination.getDomain() == domain;
    }

    boolean isDiverse() {
        return isDiverse;
    }

    boolean isCompliant() {
        if (pathsRevision != revision || paths.isEmpty() || !isAligned()) {
            return false;
        }
        // Only the domain knows whether both endpoints are on one switch, where one path is enough.
        return !isDiverse() || paths.size() == 2 || (paths.get(0).isPlacedByChild() && domainRefusal == null);
    }

    /** Returns whether every direction has had paths for the present revision. */
    boolean wasPlaced() {
        return pathsRevision == revision && (reverse == null || reverse.pathsRevision == revision);
    }

    /** Returns false if the directions of a bidirectional flow differ in their paths. */
    boolean isAligned() {
        return reverse == null || FlowRules.areAligned(this, reverse);
    }

    /** Returns whether the flow had paths and has lost them all, or all that both its directions had. */
    boolean isDisconnected() {
        if (reverse != null) {
            return (pathsRevision != 0 || reverse.pathsRevision != 0)
                    && FlowRules.findCommonPaths(this, reverse).isEmpty();
        }
        return paths.isEmpty() && pathsRevision != 0;
    }

    /** Returns the most that one of the flow's paths reserves on a directed boundary link. */
    int getReservedKbps(int directedLink) {
        int reservedKbps = 0;
        for (Path path : paths) {
            if (path.route != null && path.route.usesLink(directedLink)) {
                reservedKbps = Math.max(reservedKbps, path.bandwidthKbps);
            }
        }
        return reservedKbps;
    }

    /** Returns the move that the flow's update is for, unless a failure or a request has overridden it. */
    @Nullable
    Move findMove() {
        return move != null && move.generation == generation ? move : null;
    }

    Strikes getOrCreateStrikes() {
        if (strikes == null) {
            strikes = new Strikes();
        }
        return strikes;
    }

    FlowRecord toRecord() {
        FlowRecord.Builder record = FlowRecord.newBuilder()
                .setKey(key)
                .setSpec(spec)
                .setRevision(revision)
                .setState(state)
                .setSequence(sequence)
                .setChangedAtMs(changedAtMs)
                .setCause(cause)
                .setDeleteRequested(isDeleteRequested)
                .setSuperseded(isSuperseded)
                .setEpoch(epoch)
                .setPathsRevision(pathsRevision)
                .setOfferedRevision(offeredRevision)
                .setGroupRevision(groupRevision);
        if (reverse != null) {
            record.setReverse(FlowRules.toReverseRecord(reverse));
        }
        if (refusal != null) {
            record.setRefusal(refusal);
        }
        if (inherited != null) {
            record.setInheritance(inherited.toRecord(destination));
        }
        paths.forEach(path -> record.addPaths(path.record));
        offeredPaths.forEach(path -> record.addOfferedPaths(path.record));
        brokenPaths.forEach(path -> record.addBrokenPaths(path.record));
        return record.build();
    }

    /** Restores all that {@link #toRecord} saves, except the paths. */
    void restoreFields(FlowRecord record) {
        revision = record.getRevision();
        state = record.getState();
        refusal = record.hasRefusal() ? record.getRefusal() : null;
        sequence = record.getSequence();
        changedAtMs = record.getChangedAtMs();
        cause = record.getCause();
        isDeleteRequested = record.getDeleteRequested();
        isSuperseded = record.getSuperseded();
        epoch = record.getEpoch();
        pathsRevision = record.getPathsRevision();
        offeredRevision = record.getOfferedRevision();
        groupRevision = record.getGroupRevision();
    }
}
