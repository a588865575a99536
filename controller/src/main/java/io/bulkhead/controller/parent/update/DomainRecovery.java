package io.bulkhead.controller.parent.update;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.recovery.EntryMatch;
import io.bulkhead.controller.parent.recovery.LaterDeletes;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.protocol.FlowAssignment;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of one Hello's synchronization that concerns a domain which may have lost its state: it supplies the requests of
 * the flows that the domain adopted from its switches, and keeps whatever is missing on a switch that the domain has not read.
 */
final class DomainRecovery {

    private final EngineContext context;
    private final Child child;
    private final Session session;
    private final Hello hello;
    private final Set<Integer> unreadPorts;
    private final Set<Integer> unreadEndpoints;
    private final Set<Long> pendingRemovals;
    private final Set<Integer> unnamedRoutes;
    private long unreadKbps;

    DomainRecovery(EngineContext context, Child child, Session session, Hello hello) {
        this.context = context;
        this.child = child;
        this.session = session;
        this.hello = hello;
        unreadPorts = new HashSet<>(hello.getUnreadPortsList());
        unreadEndpoints = new HashSet<>(hello.getUnreadEndpointsList());
        unnamedRoutes = child.isRegion ? new HashSet<>(hello.getUnnamedRoutesList()) : Set.of();
        pendingRemovals = new HashSet<>(hello.getPendingRemovalsList());
        child.unread.legIds.clear();
    }

    /** Returns the Hello's statuses. That of an assigned flow has its real key, and is unconfirmed until the domain answers. */
    List<IngressStatus> assignFlows() {
        List<IngressStatus> statuses = hello.getReport().getIngressesList();
        Map<Long, EntryMatch> formerMatches = collectFormerMatches();
        // By the child's key: the match of each flow that needs an assignment if the Hello has its status.
        Map<Long, EntryMatch> matches = new HashMap<>(formerMatches);
        hello.getAdoptedFlowsList().forEach(flow -> matches.put(flow.getFlowKey(), new EntryMatch(flow)));
        if (matches.isEmpty()) {
            return statuses;
        }
        ListMultimap<EntryMatch, Flow> candidates = ArrayListMultimap.create();
        child.ingressFlows.stream()
                .filter(direction -> direction.getEpoch() > 0 && !direction.isRemoved())
                .forEach(direction -> candidates.put(new EntryMatch(direction), direction));
        List<IngressStatus> assigned = new ArrayList<>(statuses.size());
        for (IngressStatus status : statuses) {
            // A region that has kept a flow's key needs only its request and its epoch.
            Flow keyed = context.parent.flows().findByKey(status.getFlowKey());
            if (keyed != null
                    && child.ingressFlows.contains(keyed)
                    && !keyed.isRemoved()
                    && matches.containsKey(keyed.key)
                    && matches.remove(keyed.key, new EntryMatch(keyed))) {
                assigned.add(assignFlow(keyed, status));
                continue;
            }
            if (status.getRevision() != 0
                    && status.getUnconfirmed()
                    && status.getPathsCount() == 0
                    && !formerMatches.containsKey(status.getFlowKey())) {
                // No switch has shown this key, so it may be that of a deleted predecessor in a region's old log.
                assigned.add(status);
                continue;
            }
            // A deleted flow and its successor can have one match.
            assigned.add(candidates.removeAll(matches.get(status.getFlowKey())).stream()
                    .max(Comparator.comparing(PathAdopter::isAssignedOwner)
                            .thenComparing(direction -> hasActivePath(direction, status))
                            .thenComparingLong(direction -> direction.key))
                    .map(direction -> assignFlow(direction, status))
                    .orElse(status));
        }
        return assigned;
    }

    /** Returns the flows' matches by their former keys. Such a key is the flow's own, even if the child lists no path for it yet. */
    private Map<Long, EntryMatch> collectFormerMatches() {
        Map<Long, EntryMatch> matches = new HashMap<>();
        for (Flow direction : child.ingressFlows) {
            if (direction.getInherited() != null) {
                direction.getInherited().getFormerKeys().forEach(key -> matches.put(key, new EntryMatch(direction)));
            }
        }
        return matches;
    }

    private static boolean hasActivePath(Flow direction, IngressStatus status) {
        return status.getPathsCount() > 0
                && direction.findHeldPath(status.getPaths(0).getVersion()) != null;
    }

    /** An unknown path may be for any earlier revision. A region that has lost the child's own paths has its parent's word. */
    private boolean isRevisionKnown(Flow direction, IngressStatus status) {
        boolean isAssigned =
                direction.getInherited() != null && context.parent.counters().isRecovering();
        return status.getPathsList().stream()
                .allMatch(live -> direction.findHeldPath(live.getVersion()) != null
                        || (isAssigned && Path.isChildVersion(direction, live.getVersion())));
    }

    private IngressStatus assignFlow(Flow direction, IngressStatus status) {
        FlowAssignment.Builder assignment = FlowAssignment.newBuilder()
                .setProvisionalKey(status.getFlowKey())
                .setDeletionKey(direction.isDeleteRequested() ? 0 : LaterDeletes.computeKey(direction))
                .setRequest(Committer.createRequest(direction, direction.getSpec(), direction.getRevision()))
                .setPathsRevision(isRevisionKnown(direction, status) ? direction.getPathsRevision() : 0);
        for (Path path : direction.copyHeldPaths()) {
            if (path.getState() == PathState.OFFERED
                    && status.getPathsList().stream().anyMatch(live -> live.getVersion() == path.version)) {
                assignment.setPathsRevision(direction.getOfferedRevision());
            }
        }
        context.requests.confirmEndpoints(direction);
        context.paths.awaitIngress(direction);
        context.log.notifyListeners(direction.owner);
        // The child could not credit the flow's own paths to a Reserve that preceded the assignment.
        session.getOutbox().addAssignments(assignment);
        session.holdUntilCommit(context.parent.batch());
        return status.toBuilder()
                .setFlowKey(direction.key)
                .setEpoch(direction.getEpoch())
                .setUnconfirmed(true)
                .build();
    }

    boolean isPortUnread(int port) {
        return unreadPorts.contains(port);
    }

    boolean isRouteUnnamed(int label) {
        return unnamedRoutes.contains(label);
    }

    /** The child sends another Hello once it has read a switch, since the hop's rate is part of {@code unread_kbps}. */
    void addUnreadHop(Hop hop, boolean isInUse) {
        unreadKbps += hop.getRateKbps();
        if (isInUse && hop.getRateKbps() > 0) {
            child.unread.legIds.add(hop.getLegId());
        }
    }

    /** Returns whether the domain lacks the latest commit of {@code direction}, which its unread switch may yet have. */
    boolean markIfUnread(Flow direction, @Nullable IngressStatus status) {
        boolean isUnread = unreadEndpoints.contains(direction.source.getNumber())
                && (status == null ? 0 : status.getEpoch()) < direction.getEpoch()
                && !direction.isRemoved()
                && !(direction.isDeleteRequested() && pendingRemovals.contains(direction.key))
                && (direction.isDelegated()
                        || direction.getPathsRevision() != 0
                        || !direction.copyHeldPaths().isEmpty());
        FlowTask.of(direction).isIngressUnread = isUnread;
        if (isUnread) {
            context.schedule.scheduleFlow(direction.owner);
            unreadKbps += direction.copyHeldPaths().stream()
                    .mapToInt(path -> path.bandwidthKbps)
                    .reduce(direction.getSpec().getBandwidthKbps(), Math::max);
        }
        return isUnread;
    }

    void sendUnreadBandwidth() {
        if (!unreadPorts.isEmpty() || !unreadEndpoints.isEmpty()) {
            // A region's new Hello interrupts the updates of all its domains, so only a recovery asks for that. Without
            // a
            // port, whose status would show it, nothing else tells that the region has read its switches.
            boolean isHelloCostly = child.isRegion && context.parent.topology().exits[child.number].length > 0;
            boolean awaitsRead =
                    context.parent.counters().isRecovering() || !(isHelloCostly || child.unread.isFullyRead());
            session.getOutbox().setUnreadKbps(unreadKbps).setAwaitsRead(awaitsRead);
        }
    }
}
