package io.bulkhead.controller.parent.state;

import io.bulkhead.controller.parent.update.Move;
import io.bulkhead.controller.parent.update.PlanningQueue;
import io.bulkhead.controller.parent.update.Retry;
import io.bulkhead.controller.parent.update.Strikes;
import io.bulkhead.controller.parent.update.Update;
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
public final class Flow {
    public final long key;
    public final EndpointEntry source;
    public final EndpointEntry destination;

    /** This flow, or the bidirectional flow whose {@link #reverse} this is. */
    public final Flow owner;

    /**
     * The reverse direction of a bidirectional flow that is not deleted. It has its own key, ingress and paths; its state,
     * its update and its record are those of its {@link #owner}.
     */
    private @Nullable Flow reverse;

    private @Nullable DiversityGroup group;

    /** The revision that joined {@link #group}. */
    private long groupRevision;

    /** Set in a region. Each direction of a bidirectional flow is a flow of its own there. */
    private @Nullable InheritedFlow inherited;

    /** Changed only by {@link #setSpec}. */
    private FlowSpec spec;

    // Derived from the specification, which spares cache misses.
    private int priority;
    private boolean isDiverse;
    private boolean isBidirectional;

    private long revision;
    private boolean isDeleteRequested;
    private boolean isSuperseded;

    private FlowState state = FlowState.PENDING;

    private @Nullable Refusal refusal;

    private ChangeCause cause = ChangeCause.REQUEST;
    private long sequence;
    private long changedAtMs;

    /** The intact paths that the ingress has, the active one first. */
    private List<Path> paths = List.of();

    private long pathsRevision;

    /** New paths that the ingress may or may not have adopted. */
    private List<Path> offeredPaths = List.of();

    private long epoch;
    private long offeredRevision;

    /** An Ingress or a removal is unanswered. Nothing else is sent meanwhile, so a flow never has a third version. */
    private boolean isAwaitingIngress;

    /** The outstanding or last Ingress only dropped a path that the opposite direction lacks. */
    private boolean isAligning;

    /** One direction rejected its offer. The backoff starts when both have answered, since an answer cancels it. */
    private boolean needsBackoff;

    /** The ingress has confirmed the delete. */
    private boolean isRemoved;

    /** The flow has left the {@link FlowTable}, and its record is deleted. */
    private boolean isForgotten;

    /** Why the flow's own domain could not route it; null if it could, or has not answered yet. */
    private @Nullable Refusal domainRefusal;

    /** Increases whenever the premises of an update change. */
    private int generation;

    private @Nullable Update update;

    /** Set from a failed update until its retry, or until the generation changes. */
    private @Nullable Retry retry;

    /** What its last refusal lacked, from the end of {@link #retry} until the next update begins. */
    private Shortage shortage = Shortage.NONE;

    /** The number of updates that failed since the flow was last changed, or compliant for some time. */
    private int failedUpdateCount;

    private long compliantSinceNs = Long.MIN_VALUE;

    private @Nullable Strikes strikes;

    /** Set by {@link Mover}; read through {@link #findMove}. */
    private @Nullable Move move;

    /** The paths that the outstanding offer replaces. Not logged. */
    private List<Path> replacedPaths = List.of();

    /** Paths that the ingress has called broken, but may still have entries for. Not logged. */
    private List<Path> brokenPaths = List.of();

    // For FlowDamper.
    private long dampedRevision = -1;
    private long dampedUntilNs;

    private @Nullable IngressStatus deferredStatus;

    // For RerouteTimeline.
    private int timelineNumber;
    private int passedPhases;

    // Membership of the work lists of FlowTable, PlanningQueue and PendingFlows.
    private boolean isWatched;
    private boolean isScheduled;
    private boolean isDirty;
    private boolean isUnpublished;
    private int queueIndex = PlanningQueue.NOT_QUEUED;

    public Flow(long key, FlowSpec spec, EndpointEntry source, EndpointEntry destination) {
        this.key = key;
        this.source = source;
        this.destination = destination;
        owner = this;
        setSpec(spec);
    }

    /** Creates the reverse direction of {@code owner}. */
    public Flow(long key, Flow owner) {
        this.key = key;
        this.owner = owner;
        source = owner.destination;
        destination = owner.source;
        setSpec(owner.spec);
    }

    public void setSpec(FlowSpec newSpec) {
        spec = newSpec;
        priority = spec.getPriority();
        isDiverse = spec.getDiversityCount() > 0;
        isBidirectional = spec.getBidirectional();
    }

    /** Returns this flow and its reverse direction, if it has one. */
    public List<Flow> getDirections() {
        return reverse == null ? List.of(this) : List.of(this, reverse);
    }

    /** Returns a direction whose ingress has not answered, or null. */
    public @Nullable Flow findAwaitedDirection() {
        if (isAwaitingIngress) {
            return this;
        }
        return reverse != null && reverse.isAwaitingIngress ? reverse : null;
    }

    /** A delegated flow is routed by its own domain, and by the parent only when that fails. */
    public boolean isDelegated() {
        return isLocal() && !isBidirectional && group == null && (inherited == null || inherited.isDelegated);
    }

    /** Returns whether this group may search for the flow's paths now. */
    public boolean isRoutedHere() {
        return inherited == null || inherited.permitsRouting();
    }

    /** Returns whether clients see the flow's record. */
    public boolean isVisible() {
        return !isSuperseded && inherited == null;
    }

    public boolean isReverse() {
        return inherited == null ? this != owner : inherited.isReverse;
    }

    /** Returns the number of groups above this one. */
    int getDepth() {
        return inherited == null ? 0 : inherited.depth;
    }

    public boolean isLocal() {
        return source.getDomain() == destination.getDomain();
    }

    public boolean hasEndpointIn(int domain) {
        return source.getDomain() == domain || destination.getDomain() == domain;
    }

    public boolean isDiverse() {
        return isDiverse;
    }

    public boolean isCompliant() {
        if (pathsRevision != revision || paths.isEmpty() || !isAligned()) {
            return false;
        }
        // Only the domain knows whether both endpoints are on one switch, where one path is enough.
        return !isDiverse() || paths.size() == 2 || (paths.get(0).isPlacedByChild() && domainRefusal == null);
    }

    /** Returns whether every direction has had paths for the present revision. */
    public boolean wasPlaced() {
        return pathsRevision == revision && (reverse == null || reverse.pathsRevision == revision);
    }

    /** Returns false if the directions of a bidirectional flow differ in their paths. */
    public boolean isAligned() {
        return reverse == null || FlowRules.areAligned(this, reverse);
    }

    /** Returns whether the flow had paths and has lost them all, or all that both its directions had. */
    public boolean isDisconnected() {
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
    public @Nullable Move findMove() {
        return move != null && move.generation == generation ? move : null;
    }

    public Strikes getOrCreateStrikes() {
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
    public void restoreFields(FlowRecord record) {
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

    public @Nullable Flow getReverse() {
        return reverse;
    }

    public void setReverse(@Nullable Flow reverse) {
        this.reverse = reverse;
    }

    public @Nullable DiversityGroup getGroup() {
        return group;
    }

    void setGroup(@Nullable DiversityGroup group) {
        this.group = group;
    }

    long getGroupRevision() {
        return groupRevision;
    }

    public void setGroupRevision(long groupRevision) {
        this.groupRevision = groupRevision;
    }

    public @Nullable InheritedFlow getInherited() {
        return inherited;
    }

    void setInherited(@Nullable InheritedFlow inherited) {
        this.inherited = inherited;
    }

    public FlowSpec getSpec() {
        return spec;
    }

    public int getPriority() {
        return priority;
    }

    public long getRevision() {
        return revision;
    }

    public void setRevision(long revision) {
        this.revision = revision;
    }

    public boolean isDeleteRequested() {
        return isDeleteRequested;
    }

    void setDeleteRequested(boolean isDeleteRequested) {
        this.isDeleteRequested = isDeleteRequested;
    }

    void setSuperseded(boolean isSuperseded) {
        this.isSuperseded = isSuperseded;
    }

    public FlowState getState() {
        return state;
    }

    void setState(FlowState state) {
        this.state = state;
    }

    public @Nullable Refusal getRefusal() {
        return refusal;
    }

    void setRefusal(@Nullable Refusal refusal) {
        this.refusal = refusal;
    }

    public ChangeCause getCause() {
        return cause;
    }

    public void setCause(ChangeCause cause) {
        this.cause = cause;
    }

    long getSequence() {
        return sequence;
    }

    void setSequence(long sequence) {
        this.sequence = sequence;
    }

    long getChangedAtMs() {
        return changedAtMs;
    }

    void setChangedAtMs(long changedAtMs) {
        this.changedAtMs = changedAtMs;
    }

    public List<Path> getPaths() {
        return paths;
    }

    public void setPaths(List<Path> paths) {
        this.paths = paths;
    }

    public long getPathsRevision() {
        return pathsRevision;
    }

    public void setPathsRevision(long pathsRevision) {
        this.pathsRevision = pathsRevision;
    }

    public List<Path> getOfferedPaths() {
        return offeredPaths;
    }

    public void setOfferedPaths(List<Path> offeredPaths) {
        this.offeredPaths = offeredPaths;
    }

    public long getEpoch() {
        return epoch;
    }

    public void setEpoch(long epoch) {
        this.epoch = epoch;
    }

    public long getOfferedRevision() {
        return offeredRevision;
    }

    public void setOfferedRevision(long offeredRevision) {
        this.offeredRevision = offeredRevision;
    }

    public boolean isAwaitingIngress() {
        return isAwaitingIngress;
    }

    public void setAwaitingIngress(boolean isAwaitingIngress) {
        this.isAwaitingIngress = isAwaitingIngress;
    }

    public boolean isAligning() {
        return isAligning;
    }

    public void setAligning(boolean isAligning) {
        this.isAligning = isAligning;
    }

    public boolean needsBackoff() {
        return needsBackoff;
    }

    public void setNeedsBackoff(boolean needsBackoff) {
        this.needsBackoff = needsBackoff;
    }

    public boolean isRemoved() {
        return isRemoved;
    }

    public void setRemoved(boolean isRemoved) {
        this.isRemoved = isRemoved;
    }

    boolean isForgotten() {
        return isForgotten;
    }

    void setForgotten(boolean isForgotten) {
        this.isForgotten = isForgotten;
    }

    public @Nullable Refusal getDomainRefusal() {
        return domainRefusal;
    }

    public void setDomainRefusal(@Nullable Refusal domainRefusal) {
        this.domainRefusal = domainRefusal;
    }

    public int getGeneration() {
        return generation;
    }

    public @Nullable Update getUpdate() {
        return update;
    }

    public void setUpdate(@Nullable Update update) {
        this.update = update;
    }

    public @Nullable Retry getRetry() {
        return retry;
    }

    public void setRetry(@Nullable Retry retry) {
        this.retry = retry;
    }

    public Shortage getShortage() {
        return shortage;
    }

    public void setShortage(Shortage shortage) {
        this.shortage = shortage;
    }

    public int getFailedUpdateCount() {
        return failedUpdateCount;
    }

    public void setFailedUpdateCount(int failedUpdateCount) {
        this.failedUpdateCount = failedUpdateCount;
    }

    public long getCompliantSinceNs() {
        return compliantSinceNs;
    }

    public void setCompliantSinceNs(long compliantSinceNs) {
        this.compliantSinceNs = compliantSinceNs;
    }

    public @Nullable Strikes getStrikes() {
        return strikes;
    }

    public void setStrikes(@Nullable Strikes strikes) {
        this.strikes = strikes;
    }

    public @Nullable Move getMove() {
        return move;
    }

    public void setMove(@Nullable Move move) {
        this.move = move;
    }

    public List<Path> getReplacedPaths() {
        return replacedPaths;
    }

    public void setReplacedPaths(List<Path> replacedPaths) {
        this.replacedPaths = replacedPaths;
    }

    public List<Path> getBrokenPaths() {
        return brokenPaths;
    }

    public void setBrokenPaths(List<Path> brokenPaths) {
        this.brokenPaths = brokenPaths;
    }

    public long getDampedRevision() {
        return dampedRevision;
    }

    public void setDampedRevision(long dampedRevision) {
        this.dampedRevision = dampedRevision;
    }

    public long getDampedUntilNs() {
        return dampedUntilNs;
    }

    public void setDampedUntilNs(long dampedUntilNs) {
        this.dampedUntilNs = dampedUntilNs;
    }

    public @Nullable IngressStatus getDeferredStatus() {
        return deferredStatus;
    }

    public void setDeferredStatus(@Nullable IngressStatus deferredStatus) {
        this.deferredStatus = deferredStatus;
    }

    public int getTimelineNumber() {
        return timelineNumber;
    }

    public void setTimelineNumber(int timelineNumber) {
        this.timelineNumber = timelineNumber;
    }

    public int getPassedPhases() {
        return passedPhases;
    }

    public void setPassedPhases(int passedPhases) {
        this.passedPhases = passedPhases;
    }

    public boolean isWatched() {
        return isWatched;
    }

    public void setWatched(boolean isWatched) {
        this.isWatched = isWatched;
    }

    public boolean isScheduled() {
        return isScheduled;
    }

    void setScheduled(boolean isScheduled) {
        this.isScheduled = isScheduled;
    }

    boolean isDirty() {
        return isDirty;
    }

    void setDirty(boolean isDirty) {
        this.isDirty = isDirty;
    }

    boolean isUnpublished() {
        return isUnpublished;
    }

    void setUnpublished(boolean isUnpublished) {
        this.isUnpublished = isUnpublished;
    }

    public int getQueueIndex() {
        return queueIndex;
    }

    public void setQueueIndex(int queueIndex) {
        this.queueIndex = queueIndex;
    }

    public int incrementFailedUpdateCount() {
        return failedUpdateCount++;
    }

    void incrementGeneration() {
        generation++;
    }
}
