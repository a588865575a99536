package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteFindingLog;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Publishes the evidence that contradicts a flow's state and paths, and says so where nothing is known. */
public final class HealthTracker {
    /** A domain can have itself quarantined during a storm, and thousands of flows may cross it. */
    private static final int MAX_REFRESHES_PER_CHECK = 1_000;

    private static final FlowHealth SOURCE_UNREACHABLE =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE);
    public static final FlowHealth PATH_UNVERIFIED =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.PATH_UNVERIFIED);
    private static final FlowHealth LATENCY_UNVERIFIED =
            createHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.LATENCY_UNVERIFIED);
    static final FlowHealth REMOVAL_UNCONFIRMED =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.REMOVAL_UNCONFIRMED);

    /** The least severe first. Proof of an outage outweighs a lack of knowledge. */
    private static final List<FlowHealth.Level> LEVELS =
            List.of(FlowHealth.Level.DEGRADED, FlowHealth.Level.UNKNOWN, FlowHealth.Level.DOWN);

    private final EngineContext context;

    /** The children that have confirmed nothing for longer than an election takes. */
    private final BitSet silentChildren = new BitSet();

    private final BitSet quarantinedChildren = new BitSet();
    private final ObjectLinkedOpenHashSet<Flow> outdatedFlows = new ObjectLinkedOpenHashSet<>();
    private final RouteFindingLog routeFindings;

    HealthTracker(EngineContext context) {
        this.context = context;
        routeFindings = new RouteFindingLog(context.parent.routes(), context.parent.batch());
    }

    /** Requires the flows to be restored. */
    public void restoreRouteFindings(StoreContents store) {
        routeFindings.restoreFindings(store);
    }

    /** Replaces the route's estimates, and whether its last domain has counted packets lately. */
    public void setMeasurement(Route route, Measurement measurement, boolean isUnobserved) {
        boolean isMeasurementChanged = !measurement.equals(route.getMeasurement());
        if (route.isInUse() && (isMeasurementChanged || isUnobserved != route.isUnobserved())) {
            routeFindings.setMeasurement(route, measurement, isUnobserved);
            for (Path path : route.paths) {
                outdatedFlows.add(path.flow);
                if (isMeasurementChanged && path.direction.listActivePaths().contains(path)) {
                    context.log.publishDetail(path.flow);
                }
            }
        }
    }

    /** Replaces what the source of {@code direction} has measured on an active path that it has placed itself. */
    public void setChildMeasurement(Flow direction, Measurement measurement) {
        Path active =
                direction.getPaths().isEmpty() ? null : direction.getPaths().get(0);
        if (active != null && active.isPlacedByChild() && context.paths.setChildMeasurement(active, measurement)) {
            context.log.publishDetail(direction.owner);
        }
    }

    private static FlowHealth createHealth(FlowHealth.Level level, FlowHealth.Cause cause) {
        return FlowHealth.newBuilder().setLevel(level).setCause(cause).build();
    }

    void checkChildren(long nowNs) {
        Deadlines deadlines = context.parent.deadlines();
        long graceNs = context.settings.failoverGraceNs();
        for (Child child : context.children.getAll()) {
            Session session = child.getSession();
            boolean isSilent = session == null
                    ? silentChildren.get(child.number) || !child.isFailingOver(nowNs)
                    : deadlines.getLagNs(session, nowNs) > graceNs;
            // A backlog delays the acknowledgements, but does not stop them.
            isSilent |=
                    deadlines.getRunningTimeNs(child.getSilentSinceNs(nowNs)) > graceNs + context.settings.deadlineNs();
            if (isSilent != silentChildren.get(child.number)) {
                silentChildren.set(child.number, isSilent);
                // After a restart all children may be late at once, and their Hellos would wait for the rewrite of
                // every flow.
                Consumer<Flow> refresher = child.hasHadSession() ? this::refreshHealth : outdatedFlows::add;
                child.ingressFlows.forEach(direction -> refresher.accept(direction.owner));
            }
            if (context.parent.trust().isQuarantined(child.number) != quarantinedChildren.get(child.number)) {
                quarantinedChildren.flip(child.number);
                child.ingressFlows.forEach(direction -> outdatedFlows.add(direction.owner));
                context.parent.routes().copyRoutesInDomain(child.number).stream()
                        .filter(route -> route.findDomainIndex(child.number) > 0)
                        .forEach(route -> route.paths.forEach(path -> outdatedFlows.add(path.flow)));
            }
        }
        for (int count = 0; count < MAX_REFRESHES_PER_CHECK && !outdatedFlows.isEmpty(); count++) {
            refreshHealth(outdatedFlows.removeFirst());
        }
    }

    /** Replaces what {@code domain}, which has an endpoint of {@code direction}, has found. */
    void setFinding(Flow direction, int domain, @Nullable FlowHealth health) {
        if (domain == direction.source.getDomain()) {
            FlowTask task = FlowTask.of(direction);
            task.sourceHealth = health;
            task.isIngressSilent = (task.isIngressSilent && direction.isDeleteRequested())
                    || (health != null && health.getCause() == FlowHealth.Cause.INGRESS_SWITCH_DISCONNECTED);
        } else if (domain == direction.destination.getDomain()) {
            FlowTask.of(direction).destinationHealth = health;
        }
        refreshHealth(direction.owner);
    }

    public void refreshHealth(Flow flow) {
        if (flow.getState() == FlowState.DELETED) {
            return;
        }
        FlowHealth health = computeHealth(flow);
        if (flow.getReverse() != null) {
            health = selectWorse(health, computeHealth(flow.getReverse()));
        }
        if (context.parent.flows().hasPredecessor(flow)) {
            health = selectWorse(health, REMOVAL_UNCONFIRMED);
        }
        // A flow that lacks a path in either direction is known to be down.
        if (!flow.getPaths().isEmpty()
                && (flow.getReverse() == null || !flow.getReverse().getPaths().isEmpty())) {
            health = selectWorse(health, findDoubt(flow));
            health = flow.getReverse() == null ? health : selectWorse(health, findDoubt(flow.getReverse()));
        }
        context.log.publishHealth(flow, selectWorse(health, FlowTask.of(flow).restoredHealth));
    }

    /** Returns what keeps the active path from being `ok`, and is no reason to move it. */
    private @Nullable FlowHealth findDoubt(Flow direction) {
        List<Path> paths = direction.listActivePaths();
        return paths.size() == 1
                ? findDoubt(direction, paths.get(0))
                : DuplicateHealth.combinePaths(findCopyHealth(paths.get(0)), findCopyHealth(paths.get(1)));
    }

    private @Nullable FlowHealth findCopyHealth(Path path) {
        Impairment impairment = path.findImpairment();
        return selectWorse(impairment == null ? null : impairment.health(), findDoubt(path.direction, path));
    }

    private @Nullable FlowHealth findDoubt(Flow direction, Path active) {
        Route route = active.route;
        FlowHealth health =
                selectWorse(active.getDoubt(), route != null && route.isUnobserved() ? PATH_UNVERIFIED : null);
        for (int index = 0; index < (route == null ? 1 : route.domains.length); index++) {
            int domain = route == null ? direction.source.getDomain() : route.domains[index];
            if (context.parent.trust().isQuarantined(domain)) {
                health = selectWorse(health, createQuarantineHealth(domain));
            }
        }
        return selectWorse(
                health, route != null && active.getMeasurement().getLatencyUs() > 0 ? LATENCY_UNVERIFIED : null);
    }

    /** Replaces what the children's findings about its legs mean for the flow while {@code path} is active. */
    public void setDoubt(Path path, @Nullable FlowHealth doubt) {
        context.paths.setDoubt(path, doubt);
    }

    /** {@code child} is the quarantined domain, or contains it. */
    public static FlowHealth createQuarantineHealth(int child) {
        return createHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.DOMAIN_QUARANTINED).toBuilder()
                .setChild(child)
                .build();
    }

    private @Nullable FlowHealth computeHealth(Flow direction) {
        FlowTask task = FlowTask.of(direction);
        FlowHealth health = task.destinationHealth;
        int source = direction.source.getDomain();
        // Only the source switches a damaged flow to its standby.
        boolean isUnknown = silentChildren.get(source)
                || (context.children.findSession(source) == null
                        && direction.owner.getCause() == ChangeCause.PATH_FAILURE
                        && !direction.owner.isCompliant());
        health = selectWorse(
                health,
                (isUnknown && mayHaveEntries(direction)) || task.isIngressUnread || task.unsurveyedChild != null
                        ? explainUnknown(direction)
                        : task.sourceHealth);
        // The impairments of two active paths are combined with their doubts.
        List<Path> paths = direction.listActivePaths().size() == 2 ? List.of() : direction.getPaths();
        for (int index = 0; index < paths.size(); index++) {
            Impairment impairment = paths.get(index).findImpairment();
            if (impairment != null) {
                health = selectWorse(
                        health,
                        index == 0
                                ? impairment.health()
                                : createHealth(FlowHealth.Level.DEGRADED, FlowHealth.Cause.STANDBY_FAILED));
            }
        }
        return health;
    }

    /** The source of a superseded flow has answered, with an entry whose path nothing checks. */
    private static FlowHealth explainUnknown(Flow direction) {
        return StateRecovery.isSuperseded(direction.owner) ? PATH_UNVERIFIED : SOURCE_UNREACHABLE;
    }

    private boolean mayHaveEntries(Flow direction) {
        return direction.getEpoch() > 0 || context.parent.flows().hasPendingDeleteWithMatch(direction);
    }

    static @Nullable FlowHealth selectWorse(@Nullable FlowHealth first, @Nullable FlowHealth second) {
        int difference = getSeverity(second) - getSeverity(first);
        // A host's excess must not hide a fault of the network.
        boolean yieldsTie = first != null && first.getCause() == FlowHealth.Cause.METER_EXCEEDED;
        return difference > 0 || (difference == 0 && yieldsTie) ? second : first;
    }

    private static int getSeverity(@Nullable FlowHealth health) {
        return health == null ? -1 : LEVELS.indexOf(health.getLevel());
    }
}
