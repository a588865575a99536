package io.bulkhead.controller.domain.ingress;

import io.bulkhead.controller.DisplacedTraffic;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.ReportBuffer;
import io.bulkhead.controller.domain.state.RouteTable;
import io.bulkhead.controller.domain.state.RouteTable.Route;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes failed paths from their flows. A switchover to the standby goes to the switch ahead of the log, so a new leader
 * adopts those that it finds there.
 */
public final class PathFailures {
    /** Steps stay short, so further port reports and neighbours' notices need not wait for a whole cut. */
    private static final int REMOVALS_PER_RESERVE = 8;

    private final Interior interior;
    private final DataPlane dataPlane;
    private final RouteTable routes;
    private final LegTable legs;
    private final PathResources resources;
    private final IngressTable flows;
    private final UpdatePipeline pipeline;
    private final Environment environment;
    private final ReportBuffer reports;
    private final DisplacedTraffic displacedTraffic;
    private final ArrayDeque<FlowPath> failedActivePaths = new ArrayDeque<>();
    private final ArrayDeque<FlowPath> otherFailedPaths = new ArrayDeque<>();
    private final List<FlowPath> brokenPaths = new ArrayList<>();

    /** By ingress switch, until it has been read: the restored flows that have a standby. */
    private final Int2ObjectMap<List<IngressFlow>> restoredFlows = new Int2ObjectOpenHashMap<>();

    private long switchoverCount;

    /** {@code flows} must have been restored. */
    public PathFailures(DomainContext context, PathResources resources, IngressTable flows) {
        interior = context.interior;
        dataPlane = context.dataPlane;
        pipeline = context.pipeline;
        environment = context.environment;
        reports = context.reports;
        displacedTraffic = context.displacedTraffic;
        routes = context.routes;
        legs = context.legs;
        this.resources = resources;
        this.flows = flows;
        for (IngressFlow flow : flows.getFlows()) {
            if (flow.paths.size() == 2) {
                restoredFlows
                        .computeIfAbsent(flow.getIngressSwitch(), unused -> new ArrayList<>())
                        .add(flow);
            }
        }
    }

    public void adoptSwitchovers(int switchNumber, LongSet activeVersions) {
        for (IngressFlow flow : restoredFlows.getOrDefault(switchNumber, List.of())) {
            if (flow.paths.size() == 2 && activeVersions.contains(flow.paths.get(1).version)) {
                addBrokenPath(flow.paths.get(0));
            }
        }
        restoredFlows.remove(switchNumber);
        removeBrokenPaths(false);
    }

    /** Keeps the surviving old paths of each flow whose switch missed a move to paths that have failed since. */
    public void resumeReplacedPaths(int switchNumber, LongSet activeVersions) {
        // The switch is written next, so a failure that no step has handled yet counts too.
        for (IngressFlow flow : flows.getFlowsAt(switchNumber)) {
            if (!flow.replacedPaths.isEmpty()) {
                for (FlowPath path : flow.paths) {
                    if (isFirstLegBroken(path)) {
                        queueBrokenLeg(path, environment.getTimeNs());
                    } else if (path.isRouteFailed()) {
                        queuePath(path);
                    }
                }
                addQueuedPaths(flow);
            }
        }
        removeBrokenPaths(false);
        for (IngressFlow flow : flows.getFlowsAt(switchNumber)) {
            resumeReplacedPaths(flow, activeVersions);
        }
    }

    private void resumeReplacedPaths(IngressFlow flow, LongSet activeVersions) {
        if (!flow.paths.isEmpty()) {
            return;
        }
        List<FlowPath> oldPaths = flow.replacedPaths.stream()
                .filter(path -> activeVersions.contains(path.activeVersionBeforeMove))
                .limit(2)
                .toList();
        if (rollBackMove(flow, oldPaths, flow.replacedRevision)) {
            flow.programmedRevision = flow.pathsRevision;
            flows.programEntries(flow, flow.paths);
            flows.markChanged(flow);
            dataPlane.flush(() -> {});
        }
    }

    /** Removes paths whose entries the switch rejected. If it kept the previous entries, their paths are resumed. */
    public void removeRejectedPaths(IngressFlow flow, List<FlowPath> paths, boolean hasPreviousEntries) {
        for (FlowPath path : paths) {
            if (flow.paths.contains(path)) {
                addBrokenPath(path);
            }
            path.markBroken();
        }
        removeBrokenPaths(false);
        if (hasPreviousEntries && !flow.replacedPaths.isEmpty()) {
            resumeReplacedPaths(flow, LongSet.of(flow.replacedPaths.get(0).activeVersionBeforeMove));
        }
    }

    /** Requires {@link LegTable#markBrokenLegs}. */
    public void findPathsWithBrokenLegs(long nowNs) {
        boolean mayHaveDeadSwitch = !interior.network.areAllSwitchesReady();
        for (FlowPath path : resources.getLivePaths()) {
            boolean isBroken = path.installedLeg.isBroken || (mayHaveDeadSwitch && isFirstLegBroken(path));
            if (isBroken && path.flow.paths.contains(path)) {
                queueBrokenLeg(path, nowNs);
            }
        }
    }

    private void queueBrokenLeg(FlowPath path, long nowNs) {
        Leg leg = path.getLeg();
        // The first leg belongs to this flow alone, but the exit port is the route's first link.
        if (leg.hasExitPort() && !path.isRouteFailed() && interior.network.isPortDown(leg.getExitPort())) {
            routes.failRoute(path.getRouteLabel(), "their exit port is down", nowNs);
        }
        if (!path.isQueuedAsFailed && !path.flow.request.getDelegated()) {
            displacedTraffic.addBandwidth(path.flow.getSpec().getPriority(), path.bandwidthKbps, nowNs);
        }
        queuePath(path);
    }

    public void findPathsOnRoute(Route failed) {
        for (FlowPath path : failed.replacedPaths) {
            flows.markRecordDirty(path.flow);
        }
        for (FlowPath path : failed.paths) {
            if (path.flow.paths.contains(path)) {
                queuePath(path);
            }
        }
    }

    private void queuePath(FlowPath path) {
        if (!path.isQueuedAsFailed) {
            path.isQueuedAsFailed = true;
            boolean hasStandby = path.flow.paths.size() == 2 && path.flow.paths.indexOf(path) == 0;
            (hasStandby ? failedActivePaths : otherFailedPaths).add(path);
        }
    }

    public boolean hasQueuedPaths() {
        return !failedActivePaths.isEmpty() || !otherFailedPaths.isEmpty();
    }

    /** Removes all queued paths that may need a switchover, and some others. See {@link #removeBrokenPaths}. */
    public void removeQueuedPaths(boolean areRoutesReported) {
        while (!failedActivePaths.isEmpty()) {
            addQueuedPaths(failedActivePaths.remove().flow);
        }
        int maxRemovalCount =
                REMOVALS_PER_RESERVE * environment.getDomainSettings().maxReservesPerStep();
        for (int count = 0; count < maxRemovalCount && !otherFailedPaths.isEmpty(); count++) {
            addQueuedPaths(otherFailedPaths.remove().flow);
        }
        removeBrokenPaths(areRoutesReported);
    }

    /** A flow must not switch to a standby that is queued too. */
    private void addQueuedPaths(IngressFlow flow) {
        for (int index = 0; index < flow.paths.size(); index++) {
            if (flow.paths.get(index).isQueuedAsFailed) {
                addBrokenPath(flow.paths.get(index));
            }
        }
    }

    private boolean isFirstLegBroken(FlowPath path) {
        Leg leg = path.getLeg();
        // A path between two endpoints of one switch has no link that could show the switch's death.
        return interior.isBroken(leg) || (!leg.hasExitPort() && interior.network.isSwitchDead(leg.getStartSwitch()));
    }

    private void addBrokenPath(FlowPath path) {
        if (!path.isBroken()) {
            path.markBroken();
            brokenPaths.add(path);
        }
    }

    /**
     * Takes the paths that were found from their flows. The switchovers go first, and nothing else goes with them.
     *
     * @param areRoutesReported the parent will hear of each failed route, and needs no status for the paths on it
     */
    private void removeBrokenPaths(boolean areRoutesReported) {
        flushSwitchovers();
        pipeline.recordBrokenPaths(brokenPaths.size(), environment.getTimeNs());
        List<FlowPath> programmedPaths = new ArrayList<>(brokenPaths.size());
        for (FlowPath broken : brokenPaths) {
            IngressFlow flow = broken.flow;
            if (broken.wasProgrammed()) {
                resources.startWithdrawal(broken);
                programmedPaths.add(broken);
            } else {
                resources.withdrawPath(broken);
            }
            flow.paths = FlowPath.omitBrokenPaths(flow.paths);
            boolean isRolledBack =
                    flow.paths.isEmpty() && rollBackMove(flow, flow.programmedPaths, flow.programmedRevision);
            if (areRoutesReported && broken.isRouteFailed() && flow.destination == null && !isRolledBack) {
                flows.markRecordDirty(flow);
            } else {
                flows.markChanged(flow);
                if (!isRolledBack && (!flow.request.getDelegated() || isIngressUnknown(flow))) {
                    reports.addBrokenPath(flow.key, broken.version);
                }
            }
        }
        brokenPaths.clear();
        if (!programmedPaths.isEmpty()) {
            // After the commit, the removals share each switch's write with the batch's generation.
            pipeline.addSwitchChange(() -> removeEntries(programmedPaths));
            pipeline.markRelease();
            pipeline.onConfirmed(() -> programmedPaths.forEach(resources::finishRetirement));
        }
    }

    /** The flow's status then waits for its switch, so it cannot tell the parent of a failure. */
    private boolean isIngressUnknown(IngressFlow flow) {
        int switchNumber = flow.getIngressSwitch();
        return !interior.network.isSwitchReady(switchNumber) && !interior.network.isSwitchDead(switchNumber);
    }

    private void removeEntries(List<FlowPath> paths) {
        for (FlowPath path : paths) {
            // The switch has yet to confirm a switchover.
            dataPlane.markChanged(path.flow.getIngressSwitch());
            flows.programEntries(path.flow, path.flow.programmedPaths);
        }
    }

    /** If the flow's new paths failed before they reached the switch, it may still have healthy old ones. */
    private boolean rollBackMove(IngressFlow flow, List<FlowPath> oldPaths, long oldRevision) {
        List<FlowPath> paths = new ArrayList<>(2);
        for (FlowPath old : oldPaths) {
            boolean isRouteFailed = old.route != null && routes.isKnownFailed(old.getRouteLabel(), old.getLeg());
            if (!old.isBroken() && !isRouteFailed && !isFirstLegBroken(old)) {
                FlowPath path = resources.createPath(
                        flow, old.version, old.getLeg(), old.getRouteLabel(), old.bandwidthKbps, old.policy);
                legs.logLeg(path.installedLeg);
                paths.add(path);
            }
        }
        if (!paths.isEmpty()) {
            flow.setPaths(List.copyOf(paths));
            flow.pathsRevision = oldRevision;
            flow.rollbackCount++;
        }
        return !paths.isEmpty();
    }

    /** Makes the surviving standbys active. */
    private void flushSwitchovers() {
        long earlierCount = switchoverCount;
        for (FlowPath broken : brokenPaths) {
            List<FlowPath> programmed = broken.flow.programmedPaths;
            if (programmed.size() == 2
                    && programmed.get(0).isBroken()
                    && !programmed.get(1).isBroken()) {
                flows.programEntries(broken.flow, programmed);
                switchoverCount++;
            }
        }
        if (switchoverCount > earlierCount) {
            dataPlane.sendSwitchovers();
        }
    }

    public long getSwitchoverCount() {
        return switchoverCount;
    }
}
