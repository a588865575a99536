package io.bulkhead.controller.domain.ingress;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.bulkhead.controller.domain.RetiringPath;
import io.bulkhead.controller.domain.StoredPath;
import io.bulkhead.controller.domain.allocation.PortLoads;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.LegTable.InstalledLeg;
import io.bulkhead.controller.domain.state.RouteTable;
import io.bulkhead.controller.domain.state.RouteTable.Route;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.model.PathPolicies;
import io.bulkhead.model.PathPolicy;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Gives ingress paths their leg, route, exit counter and capacity, and takes them back. A path that has lost its entry
 * is <em>retiring</em> until the ingress switch confirms that, and <em>stale</em> if the switch falls silent first.
 */
public final class PathResources {
    private static final class MutableLabel {
        int value;
    }

    private final Interior interior;
    private final SwitchGenerations generations;
    private final UpdatePipeline pipeline;
    private final LegTable legs;
    private final RouteTable routes;

    private final ExitCounters exitCounters;
    private final List<FlowPath> livePaths = new ArrayList<>();
    private final Set<FlowPath> withdrawnPaths = new ObjectLinkedOpenHashSet<>();

    /** Of the stale paths that release 0.3.0 stored, by leg ID. */
    private final Multimap<Long, MutableLabel> unknownLabelsByLeg = LinkedHashMultimap.create();

    public PathResources(DomainContext context) {
        interior = context.interior;
        generations = context.generations;
        pipeline = context.pipeline;
        legs = context.legs;
        routes = context.routes;

        exitCounters = new ExitCounters(context);
    }

    public FlowPath createPath(
            IngressFlow flow, long version, Leg leg, int routeLabel, int bandwidthKbps, PathPolicy policy) {
        InstalledLeg installed = legs.acquire(leg);
        interior.reserve(leg, bandwidthKbps);
        if (routeLabel == DataPlane.NO_LABEL) {
            return addLivePath(new FlowPath(flow, version, installed, null, bandwidthKbps, policy));
        }
        Route route = routes.acquire(routeLabel, leg);
        exitCounters.acquire(routeLabel, leg);
        FlowPath path = new FlowPath(flow, version, installed, route, bandwidthKbps, policy);
        route.paths.add(path);
        return addLivePath(path);
    }

    private FlowPath addLivePath(FlowPath path) {
        path.liveIndex = livePaths.size();
        livePaths.add(path);
        return path;
    }

    private void removeLivePath(FlowPath path) {
        FlowPath last = livePaths.remove(livePaths.size() - 1);
        if (path.liveIndex < livePaths.size()) {
            last.liveIndex = path.liveIndex;
            livePaths.set(last.liveIndex, last);
        }
    }

    /** Returns the paths of all flows and staged updates. A scan of this list has far fewer cache misses than one of the flows. */
    public List<FlowPath> getLivePaths() {
        return livePaths;
    }

    int getExitCounterCount() {
        return exitCounters.getCounterCount();
    }

    FlowPath restorePath(IngressFlow flow, StoredPath stored) {
        Leg leg = legs.getRestoredLeg(stored.getLegId());
        if (stored.getRouteLabel() != DataPlane.NO_LABEL) {
            exitCounters.restore(stored.getRouteLabel(), leg);
        }
        return createPath(
                flow,
                stored.getVersion(),
                leg,
                stored.getRouteLabel(),
                stored.getBandwidthKbps(),
                getPolicy(flow, stored));
    }

    /** A path that was adopted from a switch, or stored before 0.6.0, has the policy of its flow's request. */
    static PathPolicy getPolicy(IngressFlow flow, StoredPath stored) {
        return stored.hasPolicy() ? PathPolicies.normalize(stored.getPolicy()) : PathPolicies.fromSpec(flow.getSpec());
    }

    /** An adopted path has its meter's rate, which is too low if the meter was throttled, or written before 0.5.0. */
    void raiseBandwidth(FlowPath path, int bandwidthKbps) {
        if (bandwidthKbps > path.bandwidthKbps) {
            interior.reserve(path.getLeg(), bandwidthKbps - path.bandwidthKbps);
            path.bandwidthKbps = bandwidthKbps;
        }
    }

    /** Treats logged retiring paths as stale, and keeps them in {@code retiringPaths} for as long as they are. */
    void restoreRetiringPaths(List<RetiringPath> stored, List<RetiringPath> retiringPaths) {
        for (RetiringPath retiring : stored) {
            // A leg is removed only after its paths' confirmations.
            Leg leg = legs.findLeg(retiring.getLegId());
            if (leg != null) {
                retiringPaths.add(retiring);
                awaitSilentSwitch(retiring, legs.acquire(leg), retiringPaths);
            }
        }
    }

    /** Requires the flow's retiring paths to be restored, which hold the leg and the capacity. */
    void restoreReplacedPath(IngressFlow flow, StoredPath stored) {
        Leg leg = legs.findLeg(stored.getLegId());
        if (leg != null) {
            int routeLabel = stored.getRouteLabel();
            Route route = routeLabel == DataPlane.NO_LABEL ? null : routes.acquire(routeLabel, leg);
            InstalledLeg installed = legs.acquire(leg);
            FlowPath path = new FlowPath(
                    flow, stored.getVersion(), installed, route, stored.getBandwidthKbps(), getPolicy(flow, stored));
            path.enterState(FlowPath.State.RELEASED);
            path.activeVersionBeforeMove = stored.getActiveVersionBeforeMove();
            watchReplacedPath(path);
            if (route != null) {
                routes.release(route);
            }
            legs.release(installed);
            forgetWhenSettled(path);
        }
    }

    /** Keeps the route, to learn of its failure for as long as the path could be resumed. */
    private void watchReplacedPath(FlowPath path) {
        path.flow.replacedPaths.add(path);
        if (path.route != null) {
            routes.acquire(path.route.label, path.getLeg()).replacedPaths.add(path);
        }
    }

    /** The parent frees the path's route once the switch has settled, so the path cannot be resumed after that. */
    private void forgetWhenSettled(FlowPath path) {
        Leg leg = path.getLeg();
        interior.network.runWhenSettled(leg.getStartSwitch(), needsNoInteriorLink(path), () -> {
            path.flow.replacedPaths.remove(path);
            if (path.route != null) {
                path.route.replacedPaths.remove(path);
                routes.release(path.route);
            }
        });
    }

    private static boolean needsNoInteriorLink(FlowPath path) {
        Leg leg = path.getLeg();
        return leg.getLinkCount() == 0 && leg.hasExitPort() && !path.isRouteFailed();
    }

    /** Frees a path that no ingress entry ever selected. */
    void discardPath(FlowPath path) {
        path.enterState(FlowPath.State.RELEASED);
        removeLivePath(path);
        releaseRoute(path);
        releaseCapacity(path);
        legs.release(path.installedLeg);
    }

    /** Frees a path whose entry the open batch replaces. It carries traffic until the switch has confirmed that. */
    void retirePath(FlowPath path) {
        watchReplacedPath(path);
        startRetirement(path);
        pipeline.onConfirmed(() -> {
            releaseCapacity(path);
            forgetWhenSettled(path);
            finishRetirement(path);
        });
    }

    /** As {@link #retirePath}, but the capacity can be held at once; its next user moves after the confirmation. */
    void withdrawPath(FlowPath path) {
        startWithdrawal(path);
        pipeline.markRelease();
        pipeline.onConfirmed(() -> finishRetirement(path));
    }

    /** Frees the path's capacity. The caller removes its entry, and then calls {@link #finishRetirement}. */
    void startWithdrawal(FlowPath path) {
        withdrawnPaths.add(path);
        releaseCapacity(path);
        startRetirement(path);
    }

    private void startRetirement(FlowPath path) {
        path.enterState(FlowPath.State.RETIRING);
        Leg leg = path.getLeg();
        path.retirement = RetiringPath.newBuilder()
                .setLegId(leg.getId())
                .setBandwidthKbps(path.bandwidthKbps)
                .setRouteLabel(path.getRouteLabel())
                .setNeedsNoInteriorLink(needsNoInteriorLink(path))
                .build();
        path.flow.retiringPaths.add(path.retirement);
        removeLivePath(path);
        releaseRoute(path);
    }

    /** The ingress switch has confirmed that the path has no entry, or has become unavailable. */
    void finishRetirement(FlowPath path) {
        path.enterState(FlowPath.State.RELEASED);
        withdrawnPaths.remove(path);
        RetiringPath retiring = Objects.requireNonNull(path.retirement);
        if (interior.network.isSwitchSettled(path.getLeg().getStartSwitch(), retiring.getNeedsNoInteriorLink())) {
            path.flow.retiringPaths.remove(retiring);
            legs.release(path.installedLeg);
        } else {
            awaitSilentSwitch(retiring, path.installedLeg, path.flow.retiringPaths);
        }
    }

    private void awaitSilentSwitch(RetiringPath retiring, InstalledLeg installed, List<RetiringPath> retiringPaths) {
        MutableLabel label = new MutableLabel();
        label.value = generations.isAhead(installed.leg.getStartSwitch())
                ? PortLoads.DISCARDED_LABEL
                : retiring.getRouteLabel();
        if (label.value == DataPlane.NO_LABEL && installed.leg.hasExitPort()) {
            unknownLabelsByLeg.put(retiring.getLegId(), label);
        }
        interior.addStalePath(installed.leg, retiring.getBandwidthKbps(), label.value);
        interior.network.runWhenSettled(installed.leg.getStartSwitch(), retiring.getNeedsNoInteriorLink(), () -> {
            unknownLabelsByLeg.remove(retiring.getLegId(), label);
            interior.removeStalePath(installed.leg, retiring.getBandwidthKbps(), label.value);

            retiringPaths.remove(retiring);
            legs.release(installed);
        });
    }

    /** Gives one stale path on a leg the label that its record lacked. */
    void labelStalePath(long legId, int routeLabel) {
        MutableLabel label = Iterables.getFirst(unknownLabelsByLeg.get(legId), null);
        Leg leg = legs.findLeg(legId);
        if (label != null && leg != null) {
            unknownLabelsByLeg.remove(legId, label);
            label.value = routeLabel;
            interior.portLoads.addStalePath(leg, routeLabel);
            interior.portLoads.removeStalePath(leg, DataPlane.NO_LABEL);
        }
    }

    /** Returns whether any of the paths would still deliver if its switch had lost all its interior links. */
    static boolean needsNoInteriorLink(List<RetiringPath> retiringPaths) {
        return retiringPaths.stream().anyMatch(RetiringPath::getNeedsNoInteriorLink);
    }

    private void releaseRoute(FlowPath path) {
        Route route = path.route;
        if (route != null) {
            route.paths.remove(path);
            routes.release(route);
            exitCounters.release(route.label, path.getLeg());
        }
    }

    private void releaseCapacity(FlowPath path) {
        interior.release(path.getLeg(), path.bandwidthKbps);
    }

    /** Returns the paths whose capacity is free, and whose entries a switch may still have. */
    public Collection<FlowPath> getWithdrawnPaths() {
        return withdrawnPaths;
    }
}
