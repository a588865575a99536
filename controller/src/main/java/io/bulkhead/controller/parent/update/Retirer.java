package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.InheritedFlow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathEditor;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.Receivers;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.List;

/** Step 5 of an update: brings a flow's paths in line with what its ingress has, and retires those that it will never select. */
final class Retirer {
    static final int MAX_PATH_COUNT = 2;

    private final EngineContext context;
    private final PathEditor paths;
    private final FailureHandler failures;
    private final PathValidator validator;

    Retirer(EngineContext context, FailureHandler failures, PathValidator validator) {
        this.validator = validator;
        this.context = context;
        this.failures = failures;
        paths = context.paths;
    }

    /** Only the source can see its switch, so the word of a quarantined one frees capacity and confirms nothing. */
    void onRemovalConfirmed(Flow direction) {
        if (context.parent.trust().isQuarantined(direction.source.getDomain())) {
            onIngressFenced(direction);
        } else if (isAwaitingRemoval(direction)) {
            context.removedPaths.addPaths(direction);
            paths.confirmRemoval(direction);
            completeDelete(direction.owner);
        }
    }

    /** Frees the capacity of a flow whose delete stays pending. */
    void onIngressFenced(Flow direction) {
        if (!isAwaitingRemoval(direction)) {
            return;
        }
        FlowTask.of(direction).isIngressSilent = true;
        if (direction.copyHeldPaths().stream()
                .anyMatch(path -> path.getState() != PathState.DRAINING && path.getState() != PathState.PREPARING)) {
            paths.drainAllPaths(direction);
            context.log.publishFlow(direction.owner);
        }
        InheritedFlow inherited = direction.getInherited();
        if (inherited != null) {
            inherited.needsFenceReport = true;
            context.log.notifyListeners(direction);
        }
    }

    private static boolean isAwaitingRemoval(Flow direction) {
        return direction.isDeleteRequested()
                && !FlowTask.of(direction).isIngressUnread
                && !direction.isRemoved()
                && direction.owner.getState() != FlowState.DELETED;
    }

    /** A flow is deleted once no switch forwards it, an earlier flow with its ID, or a receiver that an earlier revision has removed. */
    void completeDelete(Flow flow) {
        FlowTable flows = context.parent.flows();
        if (flow.isDeleteRequested()
                && flow.getState() != FlowState.DELETED
                && flow.getDirections().stream().allMatch(Flow::isRemoved)
                && !flows.hasPredecessor(flow)
                && !flows.hasEarlierPendingDelete(flow)) {
            context.requests.completeDelete(flow);
            // Any flow of the request may have waited for this one, also before a put superseded it.
            String id = flow.getSpec().getId();
            for (Flow other : flows.listByRequestId(Receivers.getRequestId(id))) {
                if (other.getState() != FlowState.DELETED
                        && other.getSpec().getId().equals(id)) {
                    context.schedule.scheduleFlow(other);
                }
                completeDelete(other);
            }
        }
    }

    void onStatus(Flow direction, IngressStatus status, long nowNs) {
        if (direction.isDeleteRequested()
                || status.getUnconfirmed()
                || FlowTask.of(direction).isIngressUnread
                || StateRecovery.isUnsurveyed(direction)) {
            return;
        }
        Flow flow = direction.owner;
        boolean isAnswer = direction.isAwaitingIngress() && status.getEpoch() >= direction.getEpoch();
        List<Path> previousPaths = direction.getPaths();
        List<Path> listedPaths = resolvePaths(direction, status, isAnswer, nowNs);
        boolean isAdopted = hasState(listedPaths, PathState.OFFERED);
        List<Path> keptPaths = FlowTask.of(direction).keptPaths;
        if (isAdopted) {
            // A commit is adopted whole, so an ingress cannot hold a reservation by listing a replaced path.
            listedPaths.removeIf(path -> path.getState() == PathState.BROKEN
                    || (keptPaths != null && previousPaths.contains(path) && !keptPaths.contains(path)));
        }
        List<Path> livePaths = new ArrayList<>(listedPaths);
        livePaths.removeIf(path -> path.getState() == PathState.BROKEN || path.isRouteFailed());
        boolean isReplaced = !previousPaths.containsAll(livePaths);
        long revision = resolveRevision(direction, status, livePaths);
        boolean isChanged = !livePaths.equals(previousPaths) || revision != direction.getPathsRevision();

        // A new leader awaits every ingress, without having asked for a change.
        boolean isRequested = direction.isAwaitingIngress()
                && (isAdopted || keptPaths != null || FlowTask.of(flow).findMove() != null);
        if (direction.isDelegated()
                && !isRequested
                && flow.getState() == FlowState.INSTALLED
                && !livePaths.equals(previousPaths)) {
            // The child has changed the paths by itself.
            context.log.setCause(flow, status.getIsMaintenance() ? ChangeCause.MAINTENANCE : ChangeCause.PATH_FAILURE);
        }
        boolean isRejected = retireOtherPaths(direction, listedPaths, isAnswer, isReplaced);
        paths.setLivePaths(direction, livePaths, revision);
        if (isAnswer) {
            paths.endCommit(direction);
            boolean isSelectionIgnored = !isAdopted
                    && keptPaths != null
                    && !keptPaths.isEmpty()
                    && livePaths.size() == MAX_PATH_COUNT
                    && !livePaths.equals(keptPaths);
            if (isRejected || isSelectionIgnored) {
                context.log.markDirty(flow);
                FlowTask.of(flow).needsPause |= isSelectionIgnored;
            }
        }
        UnknownPaths.Kind unknownKind = UnknownPaths.classifyStatus(
                status, direction.isDelegated() ? livePaths : listedPaths, context.parent.routes());
        FlowTask.of(direction).unknownPathKind = unknownKind;
        if (FlowTask.of(direction).needsPathCheck) {
            validator.checkPaths(direction);
        }
        if (direction.isDelegated() && !direction.isAwaitingIngress()) {
            // A domain that keeps a version which the parent has given up sees no need to route the flow.
            boolean isRefused = status.hasRefusal() || unknownKind == UnknownPaths.Kind.INTERIOR;
            if (status.getPenalizedDomainsCount() > 0 && !direction.isRefusedByDomain()) {
                failures.inheritPenalties(flow, status.getPenalizedDomainsList(), nowNs);
            }
            isChanged |= isRefused != direction.isRefusedByDomain();
            paths.setRefusedByDomain(direction, isRefused);
        }

        // One status can show both the loss of a delegated flow's paths and their partial repair.
        boolean isPartlyRepaired = direction.isRefusedByDomain() && flow.getState() == FlowState.INSTALLED;
        if ((!isReplaced || isPartlyRepaired)
                && livePaths.size() < previousPaths.size()
                && !FlowTask.of(flow).isYielding) {
            failures.onPathLost(flow, nowNs);
        } else if (isChanged || (FlowTask.of(flow).update != null && UnknownPaths.isWithdrawalUrgent(direction))) {
            context.schedule.invalidateFlow(flow);
        } else {
            context.schedule.scheduleFlow(flow);
        }
        boolean isInstalled = flow.getState() == FlowState.INSTALLED;
        if (isReplaced && isInstalled && flow.getCause() == ChangeCause.PATH_FAILURE) {
            context.log.publishRepair(flow, nowNs);
        } else if (isChanged && (isReplaced || !isInstalled || flow.isCompliant())) {
            context.log.publishFlow(flow);
        }
        // A complete repair changes no state that clients see, so it need not wait for the other inputs of the step.
        if (isAdopted && isInstalled && flow.getGroup() == null && flow.isVisible() && flow.isCompliant()) {
            context.schedule.reconcileFlowEarly(flow);
        }
    }

    /** Returns whether a path of the answered commit is among them. */
    private boolean retireOtherPaths(Flow direction, List<Path> listedPaths, boolean isAnswer, boolean isReplaced) {
        boolean isRejected = false;
        for (Path path : direction.copyHeldPaths()) {
            PathState state = path.getState();
            boolean isListed = listedPaths.contains(path);
            if (state == PathState.OFFERED && isAnswer && (!isListed || path.isRouteFailed())) {
                isRejected = true;
                // The failure of a route is charged to the domains that may have caused it.
                FlowTask.of(path.flow).needsPause |= !path.isRouteFailed();
                paths.drainPath(path);
            } else if (state == PathState.LIVE && !isListed && (isReplaced || isAnswer)) {
                paths.drainPath(path);
            } else if ((state == PathState.LIVE || state == PathState.BROKEN) && !isListed) {
                // It has failed. The domain removed its entry at once, and nothing is left to drain.
                paths.releasePath(path);
                // An installed flow's record is about to be written by its repair.
                if (path.flow.getState() != FlowState.INSTALLED) {
                    context.log.markDirty(path.flow);
                }
            }
        }
        return isRejected;
    }

    /** Leaves out versions that the parent has given up, and any beyond the two that a flow can have. */
    private List<Path> resolvePaths(Flow direction, IngressStatus status, boolean isAnswer, long nowNs) {
        List<Path> listedPaths = new ArrayList<>(MAX_PATH_COUNT);
        for (int index = 0; index < Math.min(MAX_PATH_COUNT, status.getPathsCount()); index++) {
            LivePath live = status.getPaths(index);
            Path path = direction.findHeldPath(live.getVersion());
            if (path == null
                    && direction.isLocal()
                    && live.getRouteLabel() == DataPlane.NO_LABEL
                    && Path.isChildVersion(direction, live.getVersion())) {
                PathRecord.Builder record = PathRecord.newBuilder()
                        .setVersion(live.getVersion())
                        .setBandwidthKbps(direction.getSpec().getBandwidthKbps());
                path = paths.addKnownPath(direction, describeChildPath(record, live), PathState.LIVE, nowNs);
            } else if (path != null && path.isPlacedByChild()) {
                PathRecord record = describeChildPath(path.getRecord().toBuilder(), live);
                if (!record.equals(path.getRecord())) {
                    paths.correctRecord(path, record);
                    context.log.publishFlow(direction.owner);
                }
            } else if (path != null
                    && live.getNeedsNoStandby()
                    && direction.isLocal()
                    && direction.isDiverse()
                    && !path.getRecord().getNeedsNoStandby()) {
                // The domain will ask for no second path, so the flow must not wait for that.
                paths.correctRecord(
                        path,
                        path.getRecord().toBuilder().setNeedsNoStandby(true).build());
                context.log.publishFlow(direction.owner);
            }
            if (path != null
                    && isSelectable(path, isAnswer)
                    && hasSameRoute(path, live)
                    && !listedPaths.contains(path)) {
                listedPaths.add(path);
            }
        }
        return listedPaths;
    }

    private static PathRecord describeChildPath(PathRecord.Builder record, LivePath live) {
        return record.setPolicy(PathPolicies.normalize(live.getPolicy()))
                .setLatencyUs(live.getLatencyUs())
                .setFirstLegId(live.getLegId())
                .setNeedsNoStandby(live.getNeedsNoStandby())
                .build();
    }

    static boolean isSelectable(Path path, boolean isAnswer) {
        return switch (path.getState()) {
            case LIVE, BROKEN -> true;
            case OFFERED -> isAnswer;
            case PREPARING, DRAINING, RELEASED -> false;
        };
    }

    static boolean hasSameRoute(Path path, LivePath live) {
        return live.getRouteLabel() == DataPlane.NO_LABEL
                || (path.route != null && live.getRouteLabel() == path.route.label);
    }

    private static boolean hasState(List<Path> candidates, PathState state) {
        for (Path path : candidates) {
            if (path.getState() == state) {
                return true;
            }
        }
        return false;
    }

    /** A false revision would have healthy paths replaced. */
    private static long resolveRevision(Flow direction, IngressStatus status, List<Path> livePaths) {
        if (livePaths.isEmpty() && status.getRevision() == 0) {
            // The source has forgotten the flow, as after a restart of its ingress switch. That does not make it a new
            // flow.
            return direction.getPathsRevision();
        }
        if (direction.isDelegated() || livePaths.isEmpty() || livePaths.get(0).isPlacedByChild()) {
            return status.getRevision();
        }
        return hasState(livePaths, PathState.OFFERED) ? direction.getOfferedRevision() : direction.getPathsRevision();
    }
}
