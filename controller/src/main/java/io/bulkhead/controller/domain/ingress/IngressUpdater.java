package io.bulkhead.controller.domain.ingress;

import io.bulkhead.controller.domain.StoredPath;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.StreamTable.Delivery;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.model.Protection;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.routing.Leg;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves flows to new paths, make-before-break. An update is first <em>staged</em>: its new paths get their capacity
 * and their segments. When it is safe to move traffic they are checked again, and adopted all together or not at all.
 */
public final class IngressUpdater {
    /** Why new paths were not adopted. */
    public enum Rejection {
        INVALID,
        UNKNOWN_LEG,
        FAILED_ROUTE,
        UNUSABLE_LEG,
        NO_CAPACITY,
        FAILED_KEPT_VERSION
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(IngressUpdater.class);
    private static final int MAX_PATH_COUNT = 2;

    /** Below the bits of a version that tell who placed the path. */
    private static final long LOCAL_VERSION_RANGE = 1L << 57;

    private final DomainContext context;
    private final Interior interior;
    private final IngressTable flows;
    private final PathResources resources;
    private long nextLocalVersion;
    private long adoptedCount;
    private final Map<Rejection, Long> rejectedCounts = new EnumMap<>(Rejection.class);

    public IngressUpdater(DomainContext context, IngressTable flows, PathResources resources) {
        this.resources = resources;
        this.context = context;
        this.interior = context.interior;
        this.flows = flows;
        // A term could repeat after a loss of state, and no switch remembers a version that it no longer has.
        nextLocalVersion =
                FlowPath.LOCAL_VERSION_BIT | context.environment.getRandom().nextLong(LOCAL_VERSION_RANGE);
    }

    /** Adds the flow of an ingress rule under a provisional key. {@code paths} name legs that are installed. */
    public void adoptFlow(DataPlane.IngressRule rule, List<StoredPath> paths) {
        DataPlane.FlowMatch match = rule.match();
        AccessPort source = interior.getEndpoint(match.sourceEndpoint());
        PacketMatch packets = match.packets();
        AccessPort destination = match.findStreamHeader() != null
                ? findReceiver(rule, paths)
                : interior.findEndpointByIp(
                        packets == null
                                ? match.destinationIp()
                                : packets.getDestinations(0).getAddress());
        Ingress.Builder request = Ingress.newBuilder()
                .setFlowKey(++nextLocalVersion)
                .setDestinationIp(match.destinationIp())
                .setReverse(match.isSourcePort())
                .setSpec(FlowSpec.newBuilder()
                        .setSource(source.getId())
                        .setDestination(destination == null ? "" : destination.getId())
                        .setProtocol(match.protocol())
                        .setPort(match.port())
                        .setProtection(
                                rule.entries().stream().anyMatch(DataPlane.IngressEntry::isDuplicate)
                                        ? Protection.ONE_PLUS_ONE
                                        : Protection.RESTORATION)
                        .setPriority(QueueClasses.toPriority(rule.queueClass())));
        IngressFlow flow = flows.createFlow((packets == null ? request : request.setMatch(packets)).build(), source);
        List<FlowPath> adopted = paths.stream()
                .filter(path -> isFirstLeg(flow, context.legs.getRestoredLeg(path.getLegId()), path.getRouteLabel()))
                .map(path -> resources.restorePath(flow, path))
                .toList();
        if (!adopted.isEmpty()) {
            flows.commitAheadOfLog(flow, adopted, 0);
        }
        flow.setLoggedStatus(flow.createStatus(), false);
        flows.markRecordDirty(flow);
    }

    /** Only a path that stays in this domain shows to which endpoint a stream goes. */
    private @Nullable AccessPort findReceiver(DataPlane.IngressRule rule, List<StoredPath> paths) {
        for (DataPlane.IngressEntry entry : rule.entries()) {
            for (StoredPath path : paths) {
                Leg leg = context.legs.getRestoredLeg(path.getLegId());
                if (path.getVersion() == entry.version() && !leg.hasExitPort()) {
                    Delivery delivery = context.streams.findDelivery(
                            leg.getEndSwitch(), entry.start().endpoint());
                    int endpoint = delivery == null ? entry.start().endpoint() : delivery.endpoint();
                    return interior.graph.findEndpointSwitch(endpoint) == leg.getEndSwitch()
                            ? interior.getEndpoint(endpoint)
                            : null;
                }
            }
        }
        return null;
    }

    public void applyIngress(Ingress ingress) {
        IngressFlow flow = findOrCreateFlow(ingress);
        if (flow != null && ingress.getEpoch() > flow.receivedEpoch) {
            flow.receivedEpoch = ingress.getEpoch();
            stageIngress(flow, ingress);
        } else if (flow != null && flow.stagedCount == 0) {
            // The parent repeats an Ingress because it lacks the status.
            flows.markDirty(flow);
        }
        if (ingress.getPathsCount() > 0) {
            context.holds.release(ingress.getFlowKey());
        }
    }

    private @Nullable IngressFlow findOrCreateFlow(Ingress ingress) {
        IngressFlow flow = flows.findFlow(ingress.getFlowKey());
        if (flow != null) {
            return flow;
        }
        String sourceId = ingress.getSpec().getSource();
        AccessPort source = interior.findEndpoint(sourceId);
        if (source == null) {
            LOGGER.error("Ignoring flow_key {}: source {} is not in this domain", ingress.getFlowKey(), sourceId);
            return null;
        }
        return flows.createFlow(ingress, source);
    }

    private void stageIngress(IngressFlow flow, Ingress ingress) {
        if (ingress.getPathsCount() == 0 && !ingress.getWithdrawsPaths() && flow.stagedCount == 0) {
            setRequest(flow, ingress);
            flows.markChanged(flow);
            return;
        }
        List<FlowPath> newPaths = new ArrayList<>(MAX_PATH_COUNT);
        boolean isAdmitted = admitPaths(flow, ingress, newPaths);
        List<Long> versions = new ArrayList<>(MAX_PATH_COUNT);
        for (IngressPath offered : ingress.getPathsList()) {
            versions.add(offered.getVersion());
        }
        stageUpdate(flow, newPaths, () -> {
            setRequest(flow, ingress);
            if (ingress.getWithdrawsPaths()) {
                flows.withdrawPaths(flow);
            }
            if (versions.isEmpty()) {
                return;
            }
            long revision = ingress.hasPathsRevision() ? ingress.getPathsRevision() : ingress.getRevision();
            if (isAdmitted && adoptPaths(flow, versions, newPaths, revision)) {
                flow.adoptedVersions = versions;
            }
        });
    }

    private static void setRequest(IngressFlow flow, Ingress ingress) {
        if (ingress.getRevision() != flow.request.getRevision()) {
            flow.refusal = null;
        }
        if (flow.pathsRevision == 0 && flow.paths.isEmpty()) {
            flow.pathsRevision = ingress.getPathsRevision();
        }
        flow.epoch = ingress.getEpoch();
        if (ingress.getRevision() != flow.request.getRevision()
                || ingress.getDelegated() != flow.request.getDelegated()
                || !ingress.getSpec().equals(flow.getSpec())) {
            flow.request = ingress.toBuilder()
                    .clearEpoch()
                    .clearPaths()
                    .clearWithdrawsPaths()
                    .clearPathsRevision()
                    .build();
            flow.isRequestLogged = false;
        }
    }

    /** Adds the offer's new versions to {@code newPaths}, and returns whether all of them could be admitted. */
    private boolean admitPaths(IngressFlow flow, Ingress ingress, List<FlowPath> newPaths) {
        if (ingress.getPathsCount() > MAX_PATH_COUNT) {
            return reject(Rejection.INVALID);
        }
        int bandwidthKbps = ingress.getSpec().getBandwidthKbps();
        for (IngressPath offered : ingress.getPathsList()) {
            if (offered.getFirstLegId() == 0 || isKnownVersion(flow, offered.getVersion())) {
                continue;
            }
            Leg leg = context.holds.findLeg(offered.getFirstLegId());
            int routeLabel = offered.getRouteLabel();
            if (leg == null || !isFirstLeg(flow, leg, routeLabel)) {
                return reject(leg == null ? Rejection.UNKNOWN_LEG : Rejection.INVALID);
            }
            if (leg.hasExitPort() && context.routes.isKnownFailed(routeLabel, leg)) {
                context.routes.failRoute(
                        routeLabel, "a commit named them after their failure", context.environment.getTimeNs());
                return reject(Rejection.FAILED_ROUTE);
            }
            if (!interior.isUsable(leg)) {
                return reject(Rejection.UNUSABLE_LEG);
            }
            if (!(context.holds.isHeld(flow.key, leg, bandwidthKbps)
                    || interior.hasCapacity(leg, bandwidthKbps, flow.getReservations()))) {
                return reject(Rejection.NO_CAPACITY);
            }
            newPaths.add(resources.createPath(
                    flow,
                    offered.getVersion(),
                    leg,
                    routeLabel,
                    bandwidthKbps,
                    PathPolicies.fromSpec(ingress.getSpec())));
        }
        return true;
    }

    private static boolean isKnownVersion(IngressFlow flow, long version) {
        return FlowPath.findVersion(flow.paths, version) != null || flow.adoptedVersions.contains(version);
    }

    public static boolean isFirstLeg(IngressFlow flow, Leg leg, int routeLabel) {
        boolean isEndValid = leg.hasExitPort()
                ? routeLabel >= DataPlane.MIN_LABEL && routeLabel <= DataPlane.MAX_LABEL
                : routeLabel == DataPlane.NO_LABEL
                        && flow.destination != null
                        && flow.destination.getSwitchNumber() == leg.getEndSwitch();
        return isEndValid && leg.getStartSwitch() == flow.getIngressSwitch();
    }

    /** Moves a delegated flow, which has no staged update, to legs that local routing found for its revision. */
    public void stageLocalPaths(IngressFlow flow, List<Leg> legs) {
        int bandwidthKbps = flow.getSpec().getBandwidthKbps();
        PathPolicy policy = PathPolicies.fromSpec(flow.getSpec());
        List<Long> versions = new ArrayList<>(MAX_PATH_COUNT);
        List<FlowPath> newPaths = new ArrayList<>(MAX_PATH_COUNT);
        for (Leg leg : legs) {
            FlowPath path = findEqualPath(flow, leg, bandwidthKbps, policy);
            if (path == null) {
                path = resources.createPath(flow, ++nextLocalVersion, leg, DataPlane.NO_LABEL, bandwidthKbps, policy);
                newPaths.add(path);
            }
            versions.add(path.version);
        }
        stageUpdate(flow, newPaths, () -> adoptPaths(flow, versions, newPaths, flow.request.getRevision()));
    }

    /**
     * A flow within one switch keeps its entry while that switch seems dead. Once the switch is ready the entry forwards, so it must be
     * a path again, even if no search follows or succeeds. A failed version never returns, so it gets a new one.
     */
    public void resumeRetainedEntries(int switchNumber) {
        for (IngressFlow flow : flows.getFlowsAt(switchNumber)) {
            FlowPath retained = flow.findRetainedPath();
            if (retained != null && retained.isBroken()) {
                FlowPath path = resources.createPath(
                        flow,
                        ++nextLocalVersion,
                        retained.getLeg(),
                        DataPlane.NO_LABEL,
                        retained.bandwidthKbps,
                        retained.policy);
                flows.replacePaths(flow, List.of(path), flow.pathsRevision);
                flows.markChanged(flow);
            }
        }
    }

    private static @Nullable FlowPath findEqualPath(IngressFlow flow, Leg leg, int bandwidthKbps, PathPolicy policy) {
        for (FlowPath path : flow.paths) {
            // Only a path that this domain has placed can tell the parent that it needs no standby.
            boolean isReusable = path.isPlacedLocally() || !flow.isWithinOneSwitch();
            if (isReusable
                    && path.getLeg().equals(leg)
                    && path.bandwidthKbps == bandwidthKbps
                    && path.policy.equals(policy)) {
                return path;
            }
        }
        return null;
    }

    private void stageUpdate(IngressFlow flow, List<FlowPath> newPaths, Runnable update) {
        flow.stagedCount++;
        context.pipeline.onSafeToMove(() -> {
            if (!flow.isRemoved) {
                update.run();
            }
            endStagedUpdate(flow, newPaths);
        });
    }

    /** Frees those of {@code newPaths} that the flow has not adopted. */
    public void endStagedUpdate(IngressFlow flow, List<FlowPath> newPaths) {
        flow.stagedCount--;
        if (!flow.isRemoved) {
            flows.markChanged(flow);
        }
        for (FlowPath path : newPaths) {
            if (!flow.paths.contains(path)) {
                resources.discardPath(path);
            }
        }
    }

    private boolean adoptPaths(IngressFlow flow, List<Long> versions, List<FlowPath> newPaths, long revision) {
        List<FlowPath> paths = new ArrayList<>(MAX_PATH_COUNT);
        for (long version : versions) {
            FlowPath path = FlowPath.findVersion(isKnownVersion(flow, version) ? flow.paths : newPaths, version);
            if (path == null) {
                // A kept version has failed. The rest of the update is an improvement only on having no path.
                if (!flow.paths.isEmpty()) {
                    return reject(Rejection.FAILED_KEPT_VERSION);
                }
            } else if (flow.paths.indexOf(path) == 0 && !newPaths.isEmpty()) {
                paths.add(0, path);
            } else if (flow.paths.contains(path) || canAdopt(flow, path)) {
                paths.add(path);
            } else {
                return reject(path.isRouteFailed() ? Rejection.FAILED_ROUTE : Rejection.UNUSABLE_LEG);
            }
        }
        if (paths.isEmpty()) {
            return reject(Rejection.FAILED_KEPT_VERSION);
        }
        flows.replacePaths(flow, List.copyOf(paths), revision);
        removeEarlierCounterpart(flow);
        adoptedCount++;
        return true;
    }

    /**
     * After a change between {@code destination} and {@code destinations}, two flows have one receiver. They share an ingress entry,
     * so one change of it moves the receiver, and none of its packets is lost or repeated.
     */
    private void removeEarlierCounterpart(IngressFlow flow) {
        if (!PacketMatches.isStream(flow.getSpec())) {
            return;
        }
        String destination = flow.getSpec().getDestination();
        IngressFlow other = flows.findFlow(
                flow.match.withReceiver(flow.match.getReceiver() == 0 ? Receivers.computeTag(destination) : 0));
        if (other != null
                && other.getSpec().getDestination().equals(destination)
                && !other.hasProvisionalKey()
                && other.request.getRevision() < flow.request.getRevision()) {
            flows.removeFlow(other.key);
        }
    }

    public boolean canAdopt(IngressFlow flow, FlowPath path) {
        return !path.isRouteFailed()
                && !context.legs.hasRejectedSegment(path.installedLeg)
                && !context.streams.isRejected(flow.findDelivery())
                && interior.isUsable(path.getLeg())
                && !interior.conflictsWithStalePaths(path.getLeg(), flow.getReservations());
    }

    /** Counts the rejection, and returns false. */
    private boolean reject(Rejection reason) {
        rejectedCounts.merge(reason, 1L, Long::sum);
        return false;
    }

    public long getAdoptedCount() {
        return adoptedCount;
    }

    public long getRejectedCount(Rejection reason) {
        return rejectedCounts.getOrDefault(reason, 0L);
    }
}
