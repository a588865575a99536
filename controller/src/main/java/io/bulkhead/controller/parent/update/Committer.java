package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Refusal;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Steps 4 and 5 of an update, and all other dealings with a flow's ingress. Every command is logged before it is sent,
 * and a path is retired only on the ingress's word that it will never select it again.
 */
public final class Committer {
    /** About the time that a busy ingress needs to adopt an offer. */
    private static final long REPAIR_TAIL_NS = 150 * Timing.MS;

    private final Environment environment;
    private final LogBatch batch;
    private final FlowTable flows;
    private final RouteTable routes;
    private final Children children;
    private final RetryQueue retries;
    private final FailureHandler failures;
    private final DelayQueue<Path> drainingPaths = new DelayQueue<>(Timing.DRAIN_NS);
    private long repairingUntilNs = Long.MIN_VALUE;

    public Committer(
            Environment environment,
            LogBatch batch,
            FlowTable flows,
            RouteTable routes,
            Children children,
            RetryQueue retries,
            FailureHandler failures) {
        this.environment = environment;
        this.batch = batch;
        this.flows = flows;
        this.routes = routes;
        this.children = children;
        this.retries = retries;
        this.failures = failures;
    }

    /** Returns whether paths that replace failed ones may still be on their way to the switches. */
    public boolean isRepairing(long nowNs) {
        return nowNs < repairingUntilNs;
    }

    void offerPaths(Update update) {
        Flow flow = update.flow;
        flows.timeline.recordPhase(flow, RerouteTimeline.Phase.VERIFIED, environment.getTimeNs());
        if (flow.getCause() == ChangeCause.PATH_FAILURE) {
            repairingUntilNs = environment.getTimeNs() + REPAIR_TAIL_NS;
        }
        Flow reverse = flow.getReverse();
        if (reverse == null) {
            offerPaths(flow, update.survivor, update.newPaths);
            return;
        }
        // Both offers are in one record, so they become durable together.
        int pathCount = update.newPaths.size() / 2;
        Path reverseSurvivor =
                update.survivor == null ? null : Path.findVersion(reverse.getPaths(), update.survivor.version);
        offerPaths(flow, update.survivor, List.copyOf(update.newPaths.subList(0, pathCount)));
        offerPaths(reverse, reverseSurvivor, List.copyOf(update.newPaths.subList(pathCount, 2 * pathCount)));
    }

    /** Offers one direction its paths. */
    public void offerPaths(Flow flow, @Nullable Path survivor, List<Path> newPaths) {
        flow.setOfferedPaths(List.copyOf(newPaths));
        flow.setReplacedPaths(new ArrayList<>(flow.getPaths()));
        flow.getReplacedPaths().remove(survivor);
        Ingress.Builder ingress = beginEpoch(flow);
        if (survivor != null) {
            ingress.addPaths(toIngressPath(survivor).setFirstLegId(0));
        }
        for (Path path : newPaths) {
            ingress.addPaths(toIngressPath(path));
        }
        sendAfterCommit(flow, ingress.build());
    }

    /**
     * Takes from {@code direction} a path that {@code opposite} has lost, so that both select the path that they have
     * left. An ingress that disobeys is not asked again: the next update replaces all paths.
     */
    void alignPaths(Flow direction, Flow opposite) {
        List<Path> commonPaths = FlowRules.findCommonPaths(direction, opposite);
        if (!direction.isAligning()
                && commonPaths.size() == 1
                && direction.getPaths().size() == 2) {
            Ingress.Builder ingress = beginEpoch(direction).setRevision(direction.getPathsRevision());
            direction.setAligning(true);
            sendAfterCommit(
                    direction,
                    ingress.addPaths(toIngressPath(commonPaths.get(0)).setFirstLegId(0))
                            .build());
        }
    }

    /** Hands the present revision of a local flow to its domain. */
    void delegate(Flow flow) {
        flow.setDomainRefusal(null);
        sendAfterCommit(flow, beginEpoch(flow).build());
    }

    private Ingress.Builder beginEpoch(Flow flow) {
        flow.setEpoch(flow.getEpoch() + 1);
        flow.setOfferedRevision(flow.getRevision());
        flow.setAwaitingIngress(true);
        flow.setAligning(false);
        flows.markDirty(flow.owner);
        return Ingress.newBuilder()
                .setFlowKey(flow.key)
                .setEpoch(flow.getEpoch())
                .setRevision(flow.getRevision())
                .setSpec(flow.getSpec())
                .setDestinationIp(flow.destination.getIp())
                .setReverse(flow.isReverse())
                .setDelegated(flow.isDelegated());
    }

    private static IngressPath.Builder toIngressPath(Path path) {
        return IngressPath.newBuilder()
                .setVersion(path.version)
                .setFirstLegId(path.record.getFirstLegId())
                .setRouteLabel(path.route == null ? DataPlane.NO_LABEL : path.route.label);
    }

    /** If the session ends first, the next Hello shows that the Ingress never arrived. */
    private void sendAfterCommit(Flow flow, Ingress ingress) {
        Child source = children.getSource(flow);
        Session session = source.getSession();
        batch.runAfterCommit(() -> {
            if (session != null && session == source.getSession() && !flow.isDeleteRequested()) {
                session.getOutbox().addIngresses(ingress);
                flows.timeline.recordPhase(flow, RerouteTimeline.Phase.LOGGED, environment.getTimeNs());
            }
        });
    }

    /** Removes a flow from its ingress, which may have any of its paths. Without a session, the next Hello does. */
    void remove(Flow flow) {
        Session session = children.getSource(flow).getSession();
        if (session == null) {
            return;
        }
        batch.runAfterCommit(() -> {
            session.getOutbox().addRemovedFlows(flow.key).addReleasedHolds(flow.key);
        });
    }

    /** The ingress has confirmed that its switch no longer forwards the flow. */
    public void completeRemoval(Flow flow) {
        if (flow.isDeleteRequested() && flow.getState() != FlowState.DELETED) {
            flow.setRemoved(true);
            flow.getPaths().forEach(this::retire);
            flow.getBrokenPaths().forEach(this::retire);
            flow.setBrokenPaths(List.of());
            flow.getOfferedPaths().forEach(this::retire);
            flow.setPaths(List.of());
            flow.setOfferedPaths(List.of());
            if (flow.owner.getDirections().stream().allMatch(direction -> direction.isRemoved())) {
                flows.completeDelete(flow.owner);
            }
        }
    }

    /** Takes back an Ingress that a fenced child has never received. */
    void withdrawOffer(Flow flow) {
        flow.getOfferedPaths().forEach(routes::releasePath);
        flow.setOfferedPaths(List.of());
        flow.setReplacedPaths(List.of());
        flow.setOfferedRevision(0);
        flow.setAwaitingIngress(false);
        flow.setAligning(false);
        flows.markDirty(flow.owner);
    }

    /** Starts the repair of a path whose reservation must stay until a status omits it. */
    void onPathBroken(Flow flow, long version, long nowNs) {
        Path path = Path.findVersion(flow.getPaths(), version);
        if (path != null
                && !flow.isDeleteRequested()
                && !flow.isAwaitingIngress()
                && flow.getBrokenPaths().size() < 2) {
            flow.setPaths(
                    flow.getPaths().stream().filter(other -> other != path).toList());
            flow.setBrokenPaths(
                    flow.getBrokenPaths().isEmpty()
                            ? List.of(path)
                            : List.of(flow.getBrokenPaths().get(0), path));
            failures.onPathLost(flow.owner, nowNs);
        }
    }

    /** A path that a status still lists may be in use, so it keeps its reservation. */
    private void releaseBrokenPaths(Flow flow, IngressStatus status) {
        List<Path> listedPaths = new ArrayList<>(0);
        for (Path path : flow.getBrokenPaths()) {
            if (status.getPathsList().stream().limit(2).anyMatch(live -> live.getVersion() == path.version)) {
                listedPaths.add(path);
            } else {
                routes.releasePath(path);
            }
        }
        flow.setBrokenPaths(List.copyOf(listedPaths));
        // An installed flow's record is about to be written by its repair.
        if (flow.owner.getState() != FlowState.INSTALLED) {
            flows.markDirty(flow.owner);
        }
    }

    /** Brings the flow's paths in line with what its ingress has. */
    void onStatus(Flow flow, IngressStatus status, long nowNs) {
        if (flow.isDeleteRequested() || status.getUnconfirmed()) {
            return;
        }
        if (!flow.getBrokenPaths().isEmpty()) {
            releaseBrokenPaths(flow, status);
        }
        boolean answersOffer = flow.isAwaitingIngress() && status.getEpoch() >= flow.getEpoch();
        List<Path> livePaths = resolvePaths(flow, status, answersOffer);
        long revision = resolveRevision(flow, status, livePaths);
        boolean isChanged = !livePaths.equals(flow.getPaths()) || revision != flow.getPathsRevision();
        boolean isReplaced =
                livePaths.stream().anyMatch(path -> !flow.getPaths().contains(path));
        boolean isLost = false;
        for (Path path : flow.getPaths()) {
            if (!livePaths.contains(path)) {
                isLost |= !isReplaced;
                if (isReplaced || answersOffer) {
                    retire(path);
                } else {
                    // Its first leg failed. The domain removed its entry at once, and nothing is left to drain.
                    routes.releasePath(path);
                }
            }
        }
        flow.setPaths(List.copyOf(livePaths));
        flow.setPathsRevision(revision);
        if (answersOffer) {
            resolveOffer(flow, nowNs);
        }
        if (flow.isDelegated() && !flow.isAwaitingIngress()) {
            // A domain that keeps a version which the parent has given up sees no need to route the flow.
            Refusal domainRefusal = status.hasRefusal() || hasForgottenInteriorPath(status, livePaths)
                    ? status.getRefusal().toBuilder().clearDetail().build()
                    : null;
            isChanged |= (domainRefusal == null) != (flow.getDomainRefusal() == null);
            flow.setDomainRefusal(domainRefusal);
        }
        Flow owner = flow.owner;
        if (isLost) {
            failures.onPathLost(owner, nowNs);
        } else if (isChanged) {
            flows.invalidate(owner);
        } else {
            flows.schedule(owner);
        }
        if (isReplaced && owner.getState() == FlowState.INSTALLED && owner.getCause() == ChangeCause.PATH_FAILURE) {
            flows.publishRepair(owner, nowNs);
        } else if (isChanged && (isReplaced || owner.getState() != FlowState.INSTALLED || owner.isCompliant())) {
            flows.publish(owner);
        }
    }

    /** A false revision would have healthy paths replaced, each time with one more reservation while they drain. */
    private static long resolveRevision(Flow flow, IngressStatus status, List<Path> livePaths) {
        if (flow.isDelegated() || livePaths.isEmpty() || livePaths.get(0).isPlacedByChild()) {
            return status.getRevision();
        }
        return Collections.disjoint(livePaths, flow.getOfferedPaths())
                ? flow.getPathsRevision()
                : flow.getOfferedRevision();
    }

    private static boolean hasForgottenInteriorPath(IngressStatus status, List<Path> livePaths) {
        return livePaths.size() < status.getPathsCount()
                && status.getPathsList().stream()
                        .anyMatch(live -> live.getRouteLabel() == DataPlane.NO_LABEL
                                && Path.findVersion(livePaths, live.getVersion()) == null);
    }

    /** Leaves out versions that the parent has given up, and any beyond the two that a flow can have. */
    private static List<Path> resolvePaths(Flow flow, IngressStatus status, boolean answersOffer) {
        List<Path> livePaths = new ArrayList<>(2);
        for (int index = 0; index < Math.min(2, status.getPathsCount()); index++) {
            LivePath live = status.getPaths(index);
            Path path = Path.findVersion(flow.getPaths(), live.getVersion());
            if (path == null && answersOffer) {
                path = Path.findVersion(flow.getOfferedPaths(), live.getVersion());
            }
            if (path == null && flow.isLocal() && Path.isChildVersion(flow, live.getVersion())) {
                PathRecord record = PathRecord.newBuilder()
                        .setVersion(live.getVersion())
                        .setBandwidthKbps(flow.getSpec().getBandwidthKbps())
                        .setLatencyUs(live.getLatencyUs())
                        .setFirstLegId(live.getLegId())
                        .build();
                path = new Path(flow, record, null);
            }
            if (path != null && !livePaths.contains(path)) {
                livePaths.add(path);
            }
        }
        // An offer is adopted whole. Old and new paths may share one reservation, so no ingress may keep both.
        if (!Collections.disjoint(livePaths, flow.getOfferedPaths())) {
            livePaths.removeAll(flow.getReplacedPaths());
        }
        return livePaths;
    }

    private void resolveOffer(Flow flow, long nowNs) {
        boolean isRejected = false;
        for (Path path : flow.getOfferedPaths()) {
            if (!flow.getPaths().contains(path)) {
                isRejected = true;
                retire(path);
            }
        }
        flow.setOfferedPaths(List.of());
        flow.setReplacedPaths(List.of());
        flow.setAwaitingIngress(false);
        // The first rejection is usually a race with a failure. More would let an ingress make the parent spin.
        if (isRejected) {
            flows.markDirty(flow.owner);
            if (flow.owner.getReverse() == null) {
                backOff(flow, nowNs);
            } else {
                flow.owner.setNeedsBackoff(true);
            }
        }
    }

    void backOff(Flow flow, long nowNs) {
        if (flow.incrementFailedUpdateCount() > 0) {
            retries.backOff(flow, nowNs);
        }
    }

    private void retire(Path path) {
        if (path.route != null) {
            drainingPaths.add(path, environment.getTimeNs());
        }
    }

    public void releaseDrainedPaths(long nowNs) {
        drainingPaths.drainDue(nowNs, routes::releasePath);
    }
}
