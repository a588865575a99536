package io.bulkhead.controller.parent.state;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowAnnotation;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One flow at the parent: the fields of its {@link FlowRecord}. {@link RequestEditor} changes its request, {@link
 * PathEditor} its paths, and {@link FlowLog} what clients see.
 */
public final class Flow {
    /** The update engine's unlogged state of a flow, which is opaque to other packages. */
    public interface Attachment {}

    public final long key;
    public final EndpointEntry source;
    public final EndpointEntry destination;

    /** This flow, or the bidirectional flow whose reverse direction this is. */
    public final Flow owner;

    // The request.
    private FlowSpec spec;
    private int priority;
    private boolean isDiverse;

    private boolean isBidirectional;
    private boolean isPreemptible;
    private boolean isPinned;
    long revision;
    boolean isDeleteRequested;
    boolean isSuperseded;
    boolean isInvalid;
    boolean precedesEndpointMove;

    /** Why a stored request loses some packets within its rate. No put that is accepted has one. */
    @Nullable
    Refusal deliveryRefusal;

    @Nullable
    Flow reverse;

    @Nullable
    DiversityGroup group;

    /** The revision that joined {@link #group}. */
    long groupRevision;

    @Nullable
    InheritedFlow inherited;

    // The paths.
    /** Immutable, and usually the same object as {@link #livePaths}. A list of two paths is then one cache miss. */
    List<Path> heldPaths = List.of();

    List<Path> livePaths = List.of();
    int[] formerDomains = IntArrays.EMPTY_ARRAY;
    List<String> formerLeafIds = List.of();
    List<PathRecord> pinnedPaths = List.of();
    List<Long> groupPairIds = List.of();
    long pathsRevision;
    IngressState ingressState = IngressState.SETTLED;

    /** While it is {@link IngressState#COMMITTING}: its index in the list of such flows. */
    int committingIndex;

    long epoch;
    long offeredRevision;
    boolean isRefusedByDomain;

    /** Spares {@link #hasInvalidPath} its cache misses for almost every flow. */
    boolean hadInvalidPath;

    // What clients see.
    FlowState state = FlowState.PENDING;

    @Nullable
    Refusal refusal;

    @Nullable
    FlowHealth health;

    /** Null if the request has no description, and no put has removed only that. */
    @Nullable
    FlowAnnotation annotation;

    ChangeCause cause = ChangeCause.REQUEST;
    long sequence;
    long changedAtMs;
    boolean isDirty;

    /** Set while its latest record has the commit that its update will make. */
    @Nullable
    LoggedOffers loggedOffer;

    boolean isUnpublished;
    boolean needsHistoryEntry;

    /** The flow has left the {@link FlowTable}, and its record is deleted. */
    boolean isPurged;

    private @Nullable Attachment attachment;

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

    public Attachment getOrCreateAttachment(Function<Flow, Attachment> factory) {
        if (attachment == null) {
            attachment = factory.apply(this);
        }
        return attachment;
    }

    /** The first identity hash of an object is a call into the JVM. */
    @Override
    public int hashCode() {
        return Long.hashCode(key);
    }

    void setSpec(FlowSpec newSpec) {
        spec = newSpec;
        deliveryRefusal = null;
        // These copies spare cache misses.
        priority = spec.getPriority();
        isDiverse = spec.getDiversityCount() > 0;

        isBidirectional = spec.getBidirectional();
        isPreemptible = spec.getPreemptible();
        isPinned = spec.getPinned();
    }

    public FlowSpec getSpec() {
        return spec;
    }

    public int getPriority() {
        return priority;
    }

    boolean isPinned() {
        return isPinned;
    }

    public boolean isPreemptible() {
        return isPreemptible;
    }

    public boolean isDiverse() {
        return isDiverse;
    }

    public String getDescription() {
        return annotation == null ? "" : annotation.getDescription();
    }

    /** Unlike {@link #getRevision}, it also counts a put that changed only the description. */
    public long getPublishedRevision() {
        return annotation == null ? revision : Math.max(revision, annotation.getRevision());
    }

    public long getRevision() {
        return revision;
    }

    public boolean isDeleteRequested() {
        return isDeleteRequested;
    }

    /**
     * Returns the reverse direction of a bidirectional flow that is not deleted. It has its own key, ingress and paths;
     * its state, its update and its record are those of its {@link #owner}.
     */
    public @Nullable Flow getReverse() {
        return reverse;
    }

    public @Nullable DiversityGroup getGroup() {
        return group;
    }

    /** Returns null in the top group. In a region, each direction of a bidirectional flow is a flow of its own. */
    public @Nullable InheritedFlow getInherited() {
        return inherited;
    }

    /** Returns the {@link PathState#LIVE} paths, the active one first. */
    public List<Path> getPaths() {
        return livePaths;
    }

    /** Returns the domains of the route that it has left last. The caller must not change the result. */
    public int[] getFormerDomains() {
        return formerDomains;
    }

    /** Returns {@code RouteRecord.domains} of the same route. */
    public List<String> getFormerLeafIds() {
        return formerLeafIds;
    }

    /** Returns those of {@link #getPaths} that carry packets. */
    public List<Path> listActivePaths() {
        return livePaths.size() < 2 || livePaths.get(0).getPolicy().getIsDuplicated()
                ? livePaths
                : List.of(livePaths.get(0));
    }

    /** Returns the paths that hold capacity, in any state. Later changes do not affect the result. */
    public List<Path> copyHeldPaths() {
        return heldPaths;
    }

    public @Nullable Path findHeldPath(long version) {
        return Path.findVersion(heldPaths, version);
    }

    /** Returns the revision that the live paths were placed for. */
    public long getPathsRevision() {
        return pathsRevision;
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns the revision in the commit of the present epoch. */
    public long getOfferedRevision() {
        return offeredRevision;
    }

    public boolean isAwaitingIngress() {
        return ingressState == IngressState.COMMITTING;
    }

    public boolean isRemoved() {
        return ingressState == IngressState.REMOVED;
    }

    public FlowState getState() {
        return state;
    }

    public @Nullable Refusal getRefusal() {
        return refusal;
    }

    /** Returns null if no evidence contradicts the flow's state and paths. */
    public @Nullable FlowHealth getHealth() {
        return health;
    }

    public ChangeCause getCause() {
        return cause;
    }

    /** Returns this flow and its reverse direction, if it has one. */
    public List<Flow> getDirections() {
        return reverse == null ? List.of(this) : List.of(this, reverse);
    }

    /** Returns a direction whose ingress has not answered, or null. */
    public @Nullable Flow findAwaitedDirection() {
        if (isAwaitingIngress()) {
            return this;
        }
        return reverse != null && reverse.isAwaitingIngress() ? reverse : null;
    }

    /** A delegated flow is routed by its own domain, and by the parent only when that fails. */
    public boolean isDelegated() {
        return isLocal()
                && !isBidirectional
                && !isPreemptible
                && group == null
                && (inherited == null || inherited.isDelegated);
    }

    /**
     * Returns whether the request does not fit the inventory, and is only stored. The flow is refused until a put replaces it. It has
     * no match, no ingress and no reverse direction, and no child knows its key.
     */
    public boolean isInvalid() {
        return isInvalid;
    }

    /** Returns {@code FlowRecord.precedes_endpoint_move} of this direction. */
    public boolean precedesEndpointMove() {
        return precedesEndpointMove;
    }

    void markInvalid() {
        isInvalid = true;
        ingressState = IngressState.REMOVED;
    }

    /** Returns whether this group may search for the flow's paths now. */
    public boolean isRoutedHere() {
        return inherited == null ? !isInvalid : inherited.permitsRouting();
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

    public boolean isCompliant() {
        if (!wasPlaced() || livePaths.isEmpty() || !isAligned() || hasInvalidPath()) {
            return false;
        }
        // A victim's paths stay live until its source has confirmed their withdrawal.
        if (refusal != null && refusal.getReason() == RefusalReason.PREEMPTED && findAwaitedDirection() != null) {
            return false;
        }
        Path active = livePaths.get(0);
        boolean hasEnoughPaths = !isDiverse
                || livePaths.size() == 2
                || (isLocal() && active.getRecord().getNeedsNoStandby());

        return hasEnoughPaths
                && !(isRefusedByDomain && isLocal() && livePaths.stream().anyMatch(Path::isPlacedByChild));
    }

    /** Returns whether a live path of either direction is not {@link Validity#VALID}. */
    public boolean hasInvalidPath() {
        return hadInvalidPath && FlowRules.hasLivePath(this, path -> path.getValidity() != Validity.VALID);
    }

    /** Returns whether the domain of a delegated flow could not route it. */
    public boolean isRefusedByDomain() {
        return isRefusedByDomain;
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
        return livePaths.isEmpty() && pathsRevision != 0;
    }

    public boolean lacksUsablePath() {
        return isDisconnected()
                || (hasInvalidPath() && FlowRules.listUnimpairedPaths(this).isEmpty());
    }

    /** Returns the most that one of the flow's live paths reserves on a directed boundary link. */
    public int getReservedKbps(int directedLink) {
        int reservedKbps = 0;
        for (Path path : livePaths) {
            if (path.route != null && path.route.usesLink(directedLink)) {
                reservedKbps = Math.max(reservedKbps, path.bandwidthKbps);
            }
        }
        return reservedKbps;
    }

    /** A change that clients have yet to see counts as a later one. */
    public boolean hasChangedAfter(long timeMs) {
        return isUnpublished || changedAtMs > timeMs;
    }

    /** Returns whether the flow's record in the log is current. */
    public boolean isLogged() {
        return !isDirty && !isUnpublished && loggedOffer == null;
    }
}
