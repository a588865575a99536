package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.allocation.RefusalWatch.Relief;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.IngressStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The engine's unlogged state of one flow, or of one direction. */
final class FlowTask implements Flow.Attachment {
    static final long NOT_DEMANDED = Long.MAX_VALUE;
    static final long NOT_POSTPONED = Long.MIN_VALUE;

    /** Increases whenever the premises of an update change. */
    int generation;

    @Nullable
    FlowDemand demand;

    /** Stands for the demand that will follow the installation of a diverse flow's first path. */
    @Nullable
    FlowDemand expectedStandby;

    /** Since when the flow has lacked both paths and a final refusal, over all its demands. The loss of a further path restarts it. */
    long demandedNs = NOT_DEMANDED;

    @Nullable
    Update update;

    long updateEndNs = Long.MIN_VALUE;

    /** See {@link FlowSchedule#postponeFlow}. */
    long resumeNs = NOT_POSTPONED;

    /** Set from the end of a refusal or postponement until the next update begins. */
    @Nullable
    Relief relief;

    /** The number of updates that failed since the flow was last changed, or compliant for some time. */
    int failedUpdateCount;

    long compliantSinceNs = Long.MIN_VALUE;
    /** When the flow was first reconciled as pending after a failed update. */
    long failingSinceNs = Long.MAX_VALUE;

    /** The duration of the update that led to the latest commit; 0 for a planned commit. */
    long lastCommitDelayNs;

    /** So no earlier leader can have sent the flow to its source. */
    boolean isCreatedByThisLeader;

    /** A request has cancelled an update since the flow was last compliant. */
    boolean hasLostUpdateToRequest;

    @Nullable
    FailureHistory history;

    /** Set by {@link MigrationScheduler}; read through {@link #findMove}. */
    @Nullable
    Move move;

    /** Of a direction: the live paths that its outstanding commit keeps; null if a former leader sent it. */
    @Nullable
    List<Path> keptPaths;

    /** Of a direction: its domain may have lost its state, and has not read its switch. Only the next Hello counts. */
    boolean isIngressUnread;

    /** The source has reported the ingress switch as disconnected or fenced, which explains a pending delete. */
    boolean isIngressSilent;

    /** Of a direction, during a {@link StateRecovery}: the child without whose survey its paths are unknown. */
    @Nullable
    Child unsurveyedChild;

    /** Of a direction, for {@link FailureNotices}: its latest failed route, and its epoch at that failure. */
    int failedRouteLabel;

    long failureEpoch = -1;

    /** Of a direction: see {@link PathValidator#checkPaths}. */
    boolean needsPathCheck;

    /** See {@link RequestValidator#checkRequest}. */
    boolean needsRequestCheck;

    /** A direction rejected its commit. The pause starts when both have answered, since an answer cancels it. */
    boolean needsPause;

    // Of a direction, for UnknownPaths.
    UnknownPaths.Kind unknownPathKind = UnknownPaths.Kind.NONE;
    int recentWithdrawalCount;

    /** The latest attempt to align the directions was a commit, and not an update. */
    boolean isAligning;

    /** The latest search for a flow with an invalid path found nothing. */
    boolean lacksReplacement;

    /** It has lost paths by {@link PreemptionEvents#withdrawPaths}, and seeks no others yet. */
    boolean isYielding;

    // Of a direction, for HealthTracker: what the domains of its endpoints have found.
    @Nullable
    FlowHealth sourceHealth;

    @Nullable
    FlowHealth destinationHealth;

    /** The paths that were adopted from a survey, until an inspection has supplied their SRLGs. */
    List<Path> uninspectedPaths = List.of();

    /** The members of its diversity group to reconcile once its paths are known. */
    List<Flow> waitingMembers = List.of();

    /** The health in the flow's restored record, until the children have had time to report. */
    @Nullable
    FlowHealth restoredHealth;

    /** No update starts before this time, so that refused flows can take the capacity that the last one held. */
    long pausedUntilNs = Long.MIN_VALUE;

    // For RequestWindow.
    long admittedRevision;
    boolean awaitsWindow;
    RequestWindow.@Nullable Slot windowSlot;

    // For FlowDamper.
    long dampedRevision = -1;
    long dampedUntilNs;

    @Nullable
    IngressStatus deferredStatus;

    // For RerouteTimeline.
    int timelineNumber;
    int passedPhases;

    // Membership of work lists.
    boolean isWatched;
    boolean isScheduled;

    static FlowTask of(Flow flow) {
        return (FlowTask) flow.getOrCreateAttachment(unused -> new FlowTask());
    }

    /** Returns the move that the flow's update is for, unless a failure or a request has overridden it. */
    @Nullable
    Move findMove() {
        return move != null && move.generation == generation ? move : null;
    }

    /** Returns whether the flow is postponed, or refused until something changes. */
    boolean isSuspended() {
        return resumeNs != NOT_POSTPONED || (demand != null && demand.isRefused() && demand.generation == generation);
    }

    /** Returns a child that has yet to describe the paths of a direction of {@code flow}. */
    static @Nullable Child findUnsurveyedChild(Flow flow) {
        Child child = of(flow).unsurveyedChild;
        return child != null || flow.getReverse() == null ? child : of(flow.getReverse()).unsurveyedChild;
    }

    boolean isQueued() {
        return demand != null && demand.isQueued();
    }

    FailureHistory getOrCreateHistory() {
        if (history == null) {
            history = new FailureHistory();
        }
        return history;
    }
}
