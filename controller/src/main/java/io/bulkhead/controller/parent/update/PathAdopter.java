package io.bulkhead.controller.parent.update;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.recovery.ChildSurveys;
import io.bulkhead.controller.parent.recovery.EntryMatch;
import io.bulkhead.controller.parent.recovery.LaterEntries;
import io.bulkhead.controller.parent.recovery.Orphans;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.InheritedFlow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the paths of an old log with those that the children forward. An entry that is for a later request than the top
 * group's is not adopted, but becomes one of the {@link Orphans}.
 */
final class PathAdopter {
    /**
     * The surveyed flows of one child that were not adopted.
     *
     * @param deferredFlows those that a later survey may allow to adopt
     */
    record Remainder(Map<Flow, SurveyedFlow> deferredFlows, List<SurveyedFlow> unknownFlows) {}

    private static final Refusal SUPERSEDED = Refusal.newBuilder()
            .setReason(RefusalReason.ORPHAN)
            .setDetail(
                    "its switch forwards a later entry, which the parent has lost; put the flow again, or discard that orphan")
            .build();

    private static final Refusal OVERLAPPED = Refusal.newBuilder()
            .setReason(RefusalReason.ORPHAN)
            .setDetail(
                    "an orphan with another match takes some of its packets, or shares its stream's meter; put or discard that orphan")
            .build();

    private static final Refusal WITHHELD = Refusal.newBuilder()
            .setReason(RefusalReason.WITHHELD)
            .setDetail(
                    "its source has recorded a later delete or replacement, which the parent has lost; delete the flow, or put it again")
            .build();

    private final EngineContext context;
    private final Requests requests;
    private final ChildSurveys surveys;
    private final Orphans orphans;

    /** By route label: the bandwidth of the paths that have been added. */
    private final Int2LongOpenHashMap addedKbps = new Int2LongOpenHashMap();

    PathAdopter(EngineContext context, Requests requests, ChildSurveys surveys, Orphans orphans) {
        this.requests = requests;
        this.orphans = orphans;
        this.context = context;
        this.surveys = surveys;
    }

    Remainder adoptFlows(Child child, long nowNs) {
        Map<Flow, SurveyedFlow> deferredFlows = new LinkedHashMap<>();
        List<SurveyedFlow> unknownFlows = new ArrayList<>();
        Set<Flow> absentFlows = new LinkedHashSet<>(child.ingressFlows);
        ListMultimap<EntryMatch, Flow> flowsByMatch = Multimaps.index(absentFlows, EntryMatch::new);
        Set<Long> unconfirmedKeys = surveys.findUnconfirmedKeys(child.number);
        for (SurveyedFlow surveyed : surveys.listFlows(child)) {
            Ingress request = surveyed.getRequest();
            Flow keyed = EntryMatch.findFlow(context.parent.flows(), request);
            boolean canBeOrphan = Orphans.canBeOrphan(surveyed, unconfirmedKeys);
            if (keyed != null
                    && !canBeOrphan
                    && !surveys.isEndpointUnread(keyed.source)
                    && context.laterDeletes.isDeleted(keyed)) {
                // Only a region's old log has the flow. Its domain has recorded the delete.
                continue;
            }
            Flow direction = keyed != null
                    ? keyed
                    : selectFlow(flowsByMatch.get(new EntryMatch(request)), surveyed, canBeOrphan);
            if (direction != null && canBeOrphan && isSuperseded(direction, surveyed)) {
                unknownFlows.add(surveyed);
                if (!direction.isDeleteRequested() && absentFlows.remove(direction)) {
                    refuseFlow(direction, SUPERSEDED);
                }
            } else if (direction == null || !absentFlows.remove(direction)) {
                unknownFlows.add(surveyed);
            } else if (StateRecovery.isUnsurveyed(direction)
                    && !tryAdoptFlow(direction, surveyed, unconfirmedKeys.contains(request.getFlowKey()), nowNs)) {
                deferredFlows.put(direction, surveyed);
            }
        }
        if (!context.parent.topology().getInventory().hasOutsideDomain()) {
            orphans.replaceEntries(child, unknownFlows, deferredFlows.keySet(), surveys);
        }
        // The parent may yet recognize an unknown entry as one of these flows.
        unknownFlows.stream()
                .filter(PathAdopter::hasProvisionalKey)
                .flatMap(surveyed -> flowsByMatch.get(new EntryMatch(surveyed.getRequest())).stream())
                .filter(direction -> direction.getInherited() != null)
                .forEach(absentFlows::remove);
        Set<Integer> unknownLabels = collectRouteLabels(unknownFlows);
        for (Flow direction : absentFlows) {
            if (StateRecovery.isUnsurveyed(direction)) {
                resolveAbsentFlow(direction, unknownLabels);
                releaseFencedPaths(direction, SurveyedFlow.getDefaultInstance());
            }
        }
        deferredFlows.forEach(this::releaseFencedPaths);
        return new Remainder(deferredFlows, unknownFlows);
    }

    /** A flow at a fenced switch waits for that switch's entries, but none of them can use a route beyond the fence. */
    private void releaseFencedPaths(Flow direction, SurveyedFlow surveyed) {
        if (surveyed.getPathsCount() > 0 || !surveys.isEndpointUnread(direction.source)) {
            return;
        }
        for (Path path : direction.getPaths()) {
            Route route = path.route;
            if (route != null && route.isFrozen() && !surveys.isReachableFromUnreadSwitch(route)) {
                context.paths.releasePath(path);
                context.log.publishFlow(direction.owner);
                if (direction.owner.getState() == FlowState.INSTALLED) {
                    context.log.setCause(direction.owner, ChangeCause.PATH_FAILURE);
                    context.log.publishState(direction.owner, FlowState.PENDING, null);
                }
                context.schedule.invalidateFlow(direction.owner);
            }
        }
    }

    /** Absence proves no delete: the flow may have been refused, or its switch may have restarted. */
    private void resolveAbsentFlow(Flow direction, Set<Integer> unknownLabels) {
        // A region's old log may have a flow that was deleted since, which it must not route again.
        boolean canResume = !needsAssignment(direction)
                && !sharesRoute(direction, unknownLabels)
                && !orphans.hasForeignKey(direction)
                && !surveys.isEndpointUnread(direction.source);
        if (canResume && context.laterDeletes.isDeleted(direction)) {
            requests.invalidateRequest(direction.owner, WITHHELD);
        }
        if (orphans.overlapsFlow(direction)) {
            refuseFlow(direction, OVERLAPPED);
        } else if (canResume) {
            resumeFlow(direction);
        }
    }

    private boolean isSuperseded(Flow direction, SurveyedFlow surveyed) {
        return direction.getInherited() == null
                && (StateRecovery.isUnsurveyed(direction) || direction.isDeleteRequested())
                && orphans.supersedesFlow(surveyed, direction);
    }

    /** The switch does not have the logged paths. Their routes are frozen, so the entry keeps whatever it uses of them. */
    private void refuseFlow(Flow direction, Refusal refusal) {
        FlowTask.of(direction).unsurveyedChild = context.children.getSource(direction);
        direction.copyHeldPaths().forEach(context.retainedHops::keepPathRate);
        direction.copyHeldPaths().forEach(context.paths::releasePath);
        context.paths.withdrawCommit(direction);
        context.log.publishState(direction.owner, FlowState.REFUSED, refusal);
        context.schedule.scheduleFlow(direction.owner);
    }

    /** A deleted flow and its successor can have one match, and a region's log may lack the successor. */
    private @Nullable Flow selectFlow(List<Flow> candidates, SurveyedFlow surveyed, boolean canBeOrphan) {
        return candidates.stream()
                .filter(direction -> mayOwnEntry(direction, surveyed, canBeOrphan))
                // A discard of the entry would revive a deleted flow whose match has passed to another.
                .filter(direction ->
                        !(context.laterDeletes.isDeleted(direction) && LaterEntries.hasOtherId(surveyed, direction)))
                .max(Comparator.comparing(PathAdopter::isAssignedOwner)
                        .thenComparing(direction -> hasActivePath(direction, surveyed))
                        .thenComparing(direction ->
                                direction.getInherited() != null && direction.getInherited().ownsAdoptedEntry)
                        .thenComparingLong(direction -> direction.key))
                .orElse(null);
    }

    /** A restored parent gives the entry to its own key for the match, and deletes the key that has the entry's path. */
    static boolean isAssignedOwner(Flow direction) {
        return direction.getInherited() != null
                && direction.getInherited().ownsAdoptedEntry
                && !direction.isDeleteRequested();
    }

    private static boolean mayOwnEntry(Flow direction, SurveyedFlow surveyed, boolean canBeOrphan) {
        InheritedFlow inherited = direction.getInherited();
        if (inherited == null) {
            // Any other entry under another key may be a deleted predecessor in a region's old log.
            return hasProvisionalKey(surveyed) || canBeOrphan;
        }
        if (inherited.getFormerKeys().contains(surveyed.getRequest().getFlowKey())) {
            return true;
        }
        if (!hasProvisionalKey(surveyed)) {
            return false;
        }
        // A match does not tell a deleted flow from a successor that the log lacks, so the parent must decide.
        return direction.isDeleteRequested()
                ? !inherited.needsAssignment && (inherited.ownsAdoptedEntry || hasActivePath(direction, surveyed))
                : !inherited.needsAssignment || !StateRecovery.isUnsurveyed(direction);
    }

    private static boolean hasProvisionalKey(SurveyedFlow surveyed) {
        return surveyed.getRequest().getRevision() == 0;
    }

    private static boolean hasActivePath(Flow direction, SurveyedFlow surveyed) {
        return surveyed.getPathsCount() > 0
                && direction.findHeldPath(surveyed.getPaths(0).getVersion()) != null;
    }

    static Set<Integer> collectRouteLabels(Collection<SurveyedFlow> flows) {
        return flows.stream()
                .flatMap(flow -> flow.getPathsList().stream())
                .map(SurveyedPath::getRouteLabel)
                .collect(Collectors.toSet());
    }

    static boolean needsAssignment(Flow direction) {
        return direction.getInherited() != null && direction.getInherited().needsAssignment;
    }

    /**
     * Returns whether a region's deleted flow has a route of that region with one of {@code unknownLabels}. The hops' rates then
     * appear to be those of {@code direction}, so its removal must wait for the other flow's adoption.
     */
    static boolean sharesRoute(Flow direction, Set<Integer> unknownLabels) {
        return direction.getInherited() != null
                && direction.isDeleteRequested()
                && direction.getPaths().stream()
                        .map(path -> path.route)
                        .anyMatch(route -> route != null && !route.isInherited && unknownLabels.contains(route.label));
    }

    private void resumeFlow(Flow direction) {
        FlowTask.of(direction).unsurveyedChild = null;
        direction.getPaths().stream()
                .map(path -> path.route)
                .filter(Objects::nonNull)
                .forEach(context.paths::markChanged);
        context.schedule.invalidateFlow(direction.owner);
    }

    /** Returns false if a path is unconfirmed or leads to an unread port, or if the request is later than the one that a region has. */
    private boolean tryAdoptFlow(Flow direction, SurveyedFlow surveyed, boolean isUnconfirmed, long nowNs) {
        if (direction.isDeleteRequested()) {
            context.paths.raiseEpoch(direction, 1);
            resumeFlow(direction);
            return true;
        }
        if (isUnconfirmed
                || (needsAssignment(direction) && surveyed.getRequest().getRevision() != direction.getRevision())) {
            if (hasProvisionalKey(surveyed) || surveyed.getPathsCount() > 0) {
                // Only a flow with an epoch is assigned to its child's entry.
                context.paths.raiseEpoch(direction, 1);
            }
            return false;
        }
        Child source = context.children.getSource(direction);
        for (SurveyedPath listed : surveyed.getPathsList()) {
            Child unread = surveys.traceRoute(source, listed).unreadChild;
            if (unread != null && direction.findHeldPath(listed.getVersion()) == null) {
                FlowTask.of(direction).unsurveyedChild = unread;
                return false;
            }
        }
        adoptPaths(direction, surveyed, nowNs);
        resumeFlow(direction);
        return true;
    }

    private void adoptPaths(Flow direction, SurveyedFlow surveyed, long nowNs) {
        long revision = resolveRevision(direction, surveyed);
        List<Path> paths = new ArrayList<>();
        for (SurveyedPath listed : surveyed.getPathsList()) {
            Path path = direction.findHeldPath(listed.getVersion());
            // The flow's next status brings the paths that the child placed.
            if (path == null && !Path.isChildVersion(direction, listed.getVersion())) {
                path = addPath(direction, listed, revision, nowNs);
            }
            if (path != null && Retirer.isSelectable(path, true) && !path.isRouteFailed() && !paths.contains(path)) {
                paths.add(path);
            }
        }
        if (!paths.equals(direction.getPaths()) || revision != direction.getPathsRevision()) {
            context.log.publishFlow(direction.owner);
        }
        for (Path path : direction.copyHeldPaths()) {
            if (!paths.contains(path) && Retirer.isSelectable(path, true)) {
                context.paths.releasePath(path);
                context.log.markDirty(direction.owner);
            }
        }
        context.paths.setLivePaths(direction, paths, revision);
        paths.forEach(Path::markInFrozenRate);
        // The child may have a later request, so a delegated flow needs its own again.
        context.paths.withdrawCommit(direction);
        context.paths.raiseEpoch(direction, 1);
    }

    /** A child that has lost its own state does not know the revision. A region has it from its parent. */
    private static long resolveRevision(Flow direction, SurveyedFlow surveyed) {
        boolean isKnown = direction.getInherited() != null || hasActivePath(direction, surveyed);
        return hasProvisionalKey(surveyed) && isKnown ? direction.getPathsRevision() : surveyed.getPathsRevision();
    }

    private @Nullable Path addPath(Flow direction, SurveyedPath listed, long revision, long nowNs) {
        PathRecord.Builder record = PathRecord.newBuilder()
                .setVersion(listed.getVersion())
                .setBandwidthKbps(listed.getBandwidthKbps())
                .setFirstLegId(listed.getFirstLegId());
        // A switch shows less of a policy than the request does.
        if (revision != direction.getRevision()) {
            record.setPolicy(PathPolicies.normalize(listed.getPolicy()));
        }
        RouteRecord route = findRoute(direction, listed);
        if (route != null) {
            record.setRoute(route);
        } else if (listed.getRouteLabel() != DataPlane.NO_LABEL || !direction.isLocal()) {
            return null;
        }
        // A partner for the path cannot be found before an inspection has supplied its SRLGs.
        FlowTask task = FlowTask.of(direction.owner);
        task.pausedUntilNs = nowNs + context.settings.deadlineNs();
        boolean isRouteKnown = context.parent.routes().findRoute(listed.getRouteLabel()) != null;
        Path path = context.paths.addKnownPath(direction, record.build(), PathState.LIVE, nowNs);
        if (path.route != null && !isRouteKnown) {
            context.parent.routes().freezeRoute(path.route);
        }
        task.uninspectedPaths =
                Stream.concat(task.uninspectedPaths.stream(), Stream.of(path)).toList();
        return path;
    }

    private @Nullable RouteRecord findRoute(Flow direction, SurveyedPath listed) {
        int label = listed.getRouteLabel();
        Route known = context.parent.routes().findRoute(label);
        if (known == null ? context.parent.routes().findDormantRoute(label) != null : !known.isInUse()) {
            return null;
        }
        if (context.parent.counters().isLabelOfAncestor(label)) {
            return known != null && known.getSourceDomain() == direction.source.getDomain() ? known.getRecord() : null;
        }
        ChildSurveys.Trace trace = surveys.traceRoute(context.children.getSource(direction), listed);
        RouteRecord traced = trace.findRoute();
        if (traced == null
                || (known != null && !known.hasSameLegs(traced))
                || traced.getEndpoint() != direction.destination.getNumber()
                || !Objects.equals(
                        traced.hasStream() ? traced.getStream() : null,
                        PacketMatches.findStreamHeader(direction.getSpec()))
                || traced.getLegIdsList().contains(0L)) {
            return null;
        }
        // The hops' rates were admitted, so they bound what a lying source can claim.
        long earlierKbps = addedKbps.addTo(label, listed.getBandwidthKbps());
        return earlierKbps + listed.getBandwidthKbps() <= trace.minRateKbps ? traced : null;
    }
}
