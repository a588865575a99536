package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Publishes the evidence that contradicts a flow's state and paths, and says so where nothing is known. */
final class HealthTracker {
    private static final FlowHealth SOURCE_UNREACHABLE =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE);
    private static final FlowHealth PATH_UNVERIFIED =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.PATH_UNVERIFIED);
    static final FlowHealth REMOVAL_UNCONFIRMED =
            createHealth(FlowHealth.Level.UNKNOWN, FlowHealth.Cause.REMOVAL_UNCONFIRMED);

    /** The least severe first. Proof of an outage outweighs a lack of knowledge. */
    private static final List<FlowHealth.Level> LEVELS =
            List.of(FlowHealth.Level.DEGRADED, FlowHealth.Level.UNKNOWN, FlowHealth.Level.DOWN);

    private final EngineContext context;

    /** The children that have confirmed nothing for longer than an election takes. */
    private final BitSet silentChildren = new BitSet();

    HealthTracker(EngineContext context) {
        this.context = context;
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
                child.ingressFlows.forEach(direction -> refreshHealth(direction.owner));
            }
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

    void refreshHealth(Flow flow) {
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
        if (isActivePathUnverified(flow) || (flow.getReverse() != null && isActivePathUnverified(flow.getReverse()))) {
            health = selectWorse(health, PATH_UNVERIFIED);
        }
        context.log.publishHealth(flow, selectWorse(health, FlowTask.of(flow).restoredHealth));
    }

    /** Returns false if either direction has no path, since the flow is then known to be down. */
    private static boolean isActivePathUnverified(Flow direction) {
        List<Path> unverifiedPaths = FlowTask.of(direction).unverifiedPaths;
        return !unverifiedPaths.isEmpty()
                && direction.owner.getDirections().stream()
                        .noneMatch(other -> other.getPaths().isEmpty())
                && unverifiedPaths.contains(direction.getPaths().get(0));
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
                        ? SOURCE_UNREACHABLE
                        : task.sourceHealth);
        List<Path> paths = direction.getPaths();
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

    private boolean mayHaveEntries(Flow direction) {
        return direction.getEpoch() > 0 || context.parent.flows().hasPendingDeleteWithMatch(direction);
    }

    private static @Nullable FlowHealth selectWorse(@Nullable FlowHealth first, @Nullable FlowHealth second) {
        int difference = getSeverity(second) - getSeverity(first);
        // A host's excess must not hide a fault of the network.
        boolean yieldsTie = first != null && first.getCause() == FlowHealth.Cause.METER_EXCEEDED;
        return difference > 0 || (difference == 0 && yieldsTie) ? second : first;
    }

    private static int getSeverity(@Nullable FlowHealth health) {
        return health == null ? -1 : LEVELS.indexOf(health.getLevel());
    }
}
