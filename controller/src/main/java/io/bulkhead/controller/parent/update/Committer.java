package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DirectionMatches;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LoggedOffers;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import java.util.List;
import java.util.Objects;

/** Step 4 of an update, and every other command to a flow's ingress. Each is logged before it is sent. */
final class Committer {
    /** About the time that a busy ingress needs to adopt a commit, and the longest pause between those of a storm. */
    private static final long REPAIR_TAIL_NS = 500 * Timing.MS;

    private final EngineContext context;
    private long repairingUntilNs = Long.MIN_VALUE;

    Committer(EngineContext context) {
        this.context = context;
    }

    /** Returns whether paths that replace failed ones may still be on their way to the switches. */
    boolean isRepairing(long nowNs) {
        return nowNs < repairingUntilNs;
    }

    void commitUpdate(Update update) {
        Flow flow = update.flow;
        long nowNs = context.parent.getTimeNs();
        context.timeline.recordPhase(flow, RerouteTimeline.Phase.VERIFIED, nowNs);
        if (flow.getCause() == ChangeCause.PATH_FAILURE) {
            repairingUntilNs = nowNs + REPAIR_TAIL_NS;
        }
        List<Path> keptPaths = update.survivor == null ? List.of() : List.of(update.survivor);
        LoggedOffers offer = context.log.takeOffer(flow);
        if (offer != null) {
            context.log.notifyListeners(flow);
            offer.runWhenDurable(
                    createSender(flow, beginCommit(flow, update.spec, update.revision, keptPaths, update.newPaths)));
            return;
        }
        Flow reverse = flow.getReverse();
        int pathCount = update.newPaths.size() / (reverse == null ? 1 : 2);
        commitPaths(flow, update.spec, update.revision, keptPaths, update.newPaths.subList(0, pathCount));
        if (reverse != null) {
            // Both commits are in one record, so they become durable together.
            commitPaths(
                    reverse,
                    PacketMatches.reverseSpec(update.spec),
                    update.revision,
                    findSameVersions(reverse, keptPaths),
                    update.newPaths.subList(pathCount, 2 * pathCount));
        }
    }

    /** Has each direction that has all of {@code paths} keep only those, in that order. */
    void selectPaths(Flow flow, List<Path> paths) {
        for (Flow direction : flow.getDirections()) {
            List<Path> keptPaths = findSameVersions(direction, paths);
            if (keptPaths.size() == paths.size() && !keptPaths.equals(direction.getPaths())) {
                keepPaths(direction, keptPaths);
            }
        }
    }

    /** Has the ingress remove every path but {@code keptPaths}. */
    void keepPaths(Flow direction, List<Path> keptPaths) {
        keepPaths(direction, keptPaths, direction.getPathsRevision());
    }

    /** Only the latest request is known, and it may be later than {@code pathsRevision}. */
    void keepPaths(Flow direction, List<Path> keptPaths, long pathsRevision) {
        sendIngress(
                direction,
                beginCommit(direction, direction.getSpec(), pathsRevision, keptPaths, List.of())
                        .setRevision(direction.getRevision())
                        .setPathsRevision(pathsRevision)
                        .setWithdrawsPaths(keptPaths.isEmpty()));
    }

    private static List<Path> findSameVersions(Flow direction, List<Path> paths) {
        return paths.stream()
                .map(path -> Path.findVersion(direction.getPaths(), path.version))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Hands the present revision of a local flow to its domain. */
    void delegateFlow(Flow flow) {
        context.paths.setRefusedByDomain(flow, false);
        sendIngress(
                flow,
                beginCommit(flow, flow.getSpec(), flow.getRevision(), List.of(), List.of())
                        .setPathsRevision(flow.getPathsRevision()));
    }

    /** Without any path, this withdraws those that {@code direction} has. */
    void commitPaths(Flow direction, FlowSpec spec, long revision, List<Path> keptPaths, List<Path> newPaths) {
        sendIngress(
                direction,
                beginCommit(direction, spec, revision, keptPaths, newPaths)
                        .setWithdrawsPaths(keptPaths.isEmpty() && newPaths.isEmpty()));
    }

    private Ingress.Builder beginCommit(
            Flow direction, FlowSpec spec, long revision, List<Path> keptPaths, List<Path> newPaths) {
        FlowTask.of(direction).keptPaths = keptPaths;
        context.paths.beginCommit(direction, revision, newPaths);

        Ingress.Builder ingress = createRequest(direction, spec, revision);
        keptPaths.forEach(path -> ingress.addPaths(toIngressPath(path)));
        newPaths.forEach(path -> ingress.addPaths(
                toIngressPath(path).setFirstLegId(path.getRecord().getFirstLegId())));
        return ingress;
    }

    static Ingress.Builder createRequest(Flow direction, FlowSpec spec, long revision) {
        return DirectionMatches.startIngress(direction)
                .setEpoch(direction.getEpoch())
                .setRevision(revision)
                .setSpec(spec)
                .setDelegated(direction.isDelegated());
    }

    private void sendIngress(Flow direction, Ingress.Builder ingress) {
        context.log.markDirty(direction.owner);
        context.parent.batch().runAfterCommit(createSender(direction, ingress));
    }

    /** If the session ends first, the next Hello shows that the commit never arrived. */
    private Runnable createSender(Flow direction, Ingress.Builder builder) {
        Ingress ingress = Session.memoizeSize(builder.build());
        Child source = context.children.getSource(direction);
        Session session = source.getSession();
        return () -> {
            if (session != null && session == source.getSession() && !direction.isDeleteRequested()) {
                session.getOutbox().addIngresses(ingress);
                context.timeline.recordPhase(direction, RerouteTimeline.Phase.LOGGED, context.parent.getTimeNs());
            }
        };
    }

    private static IngressPath.Builder toIngressPath(Path path) {
        return IngressPath.newBuilder()
                .setVersion(path.version)
                .setRouteLabel(path.route == null ? DataPlane.NO_LABEL : path.route.label);
    }

    /** Removes a direction from its ingress, which may have any of its paths. Without a session, the next Hello does. */
    void sendRemoval(Flow direction) {
        Session session = context.children.getSource(direction).getSession();
        if (session != null && !direction.isRemoved() && !StateRecovery.isUnsurveyed(direction)) {
            context.parent
                    .batch()
                    .runAfterCommit(() -> context.laterDeletes.addDeletion(
                            direction,
                            session.getOutbox().addRemovedFlows(direction.key).addReleasedHolds(direction.key)));
        }
    }
}
