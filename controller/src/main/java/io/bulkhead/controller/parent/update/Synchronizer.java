package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.model.FlowState;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Compares a child's Hello with the parent's state, and sends the difference. */
public final class Synchronizer {
    private static final int EXCESS_ENTRIES_PER_WELCOME = 5_000;

    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final FlowTable flows;
    private final RouteTable routes;
    private final Committer committer;
    private final FailureHandler failures;

    public Synchronizer(
            BoundaryTopology topology,
            LogBatch batch,
            FlowTable flows,
            RouteTable routes,
            Committer committer,
            FailureHandler failures) {
        this.topology = topology;
        this.batch = batch;
        this.flows = flows;
        this.routes = routes;
        this.committer = committer;
        this.failures = failures;
    }

    public void synchronize(Child child, Session session, Hello hello, long nowNs) {
        int hopCount = synchronizeHops(child, session, hello, nowNs);
        synchronizeFlows(child, session, hello, nowNs);
        // Otherwise a child could keep the parent busy removing what it never had.
        int expectedCount = child.ingressFlows.size() + hopCount;
        int excessCount = hello.getHopsCount() + hello.getReport().getIngressesCount() - expectedCount;
        child.welcomeLimit.chargeTokens(Math.max(0, excessCount) / EXCESS_ENTRIES_PER_WELCOME, nowNs);
    }

    /** Returns the number of hops that the child should have. */
    private int synchronizeHops(Child child, Session session, Hello hello, long nowNs) {
        Long2ObjectLinkedOpenHashMap<Hop> actualHops = new Long2ObjectLinkedOpenHashMap<>(hello.getHopsCount());
        hello.getHopsList().forEach(hop -> actualHops.put(getHopKey(hop), hop));
        int hopCount = 0;
        for (int link = 0; link < topology.getLinkCount(); link++) {
            int exit = topology.findExit(child.number, link);
            if (exit < 0) {
                continue;
            }
            for (Route route : routes.copyRoutesOnLink(exit ^ 1)) {
                hopCount++;
                synchronizeHop(route, route.findLinkIndex(exit ^ 1), actualHops, session, nowNs);
            }
        }
        for (Route route : child.isRegion ? List.copyOf(routes.getRoutes()) : List.<Route>of()) {
            if (route.getSourceDomain() == child.number && route.hasPrefix() && route.isInUse()) {
                hopCount++;
                synchronizeHop(route, Route.PREFIX_INDEX, actualHops, session, nowNs);
            }
        }
        actualHops.values().forEach(hop -> routes.removeUnknownHop(child, session, hop, nowNs));
        return hopCount;
    }

    private void synchronizeHop(Route route, int index, Long2ObjectMap<Hop> actualHops, Session session, long nowNs) {
        Hop expected = route.buildHop(index);
        Hop actual = actualHops.remove(getHopKey(expected));
        if (actual == null || actual.getLegId() != expected.getLegId()) {
            // A leg cannot be recreated from its ID, and an earlier leader may have shut the route.
            failures.failRoute(route, nowNs);
        } else if (actual.getRateKbps() != expected.getRateKbps()) {
            session.getOutbox().addHops(expected);
        }
    }

    private static long getHopKey(Hop hop) {
        return (long) hop.getRouteLabel() << 32 | Integer.toUnsignedLong(hop.getEntryPort());
    }

    /** The statuses themselves are applied afterwards, as in any other report. */
    private void synchronizeFlows(Child child, Session session, Hello hello, long nowNs) {
        Long2ObjectMap<IngressStatus> statuses =
                new Long2ObjectOpenHashMap<>(hello.getReport().getIngressesCount());
        for (IngressStatus status : hello.getReport().getIngressesList()) {
            statuses.put(status.getFlowKey(), status);
            Flow flow = flows.findByKey(status.getFlowKey());
            if (flow == null || flow.getState() == FlowState.DELETED) {
                batch.runAfterCommit(() -> session.getOutbox().addRemovedFlows(status.getFlowKey()));
            }
        }
        // Deletions first: a newer flow may have the match of a deleted one.
        child.ingressFlows.stream()
                .filter(flow -> flow.isDeleteRequested())
                .forEach(flow -> flows.schedule(flow.owner));
        for (Flow flow : child.ingressFlows) {
            IngressStatus status = statuses.getOrDefault(flow.key, IngressStatus.getDefaultInstance());
            if (flow.isDeleteRequested()) {
                continue;
            }
            flow.setDeferredStatus(null);
            if (status.getEpoch() < flow.getEpoch()) {
                committer.withdrawOffer(flow);
            }
            // After a restore from a backup, the child is ahead.
            flow.setEpoch(Math.max(flow.getEpoch(), Math.min(status.getEpoch(), Long.MAX_VALUE / 2)));
            if (!statuses.containsKey(flow.key)) {
                committer.onStatus(flow, status, nowNs);
            }
            if (!flow.getBrokenPaths().isEmpty()) {
                reinstateBrokenPaths(flow, status);
            }
            reportFailedRoutes(flow, status, session);
            flows.invalidate(flow.owner);
        }
    }

    /**
     * Takes back the paths that an earlier leader of the ingress reported broken but did not log. They are still reserved,
     * other flows use their routes, and this leader reports them again if they are still broken.
     */
    private static void reinstateBrokenPaths(Flow flow, IngressStatus status) {
        for (Path path : flow.getBrokenPaths()) {
            if (!path.isBroken()
                    && flow.getPaths().size() < 2
                    && status.getPathsList().stream().limit(2).anyMatch(live -> live.getVersion() == path.version)) {
                flow.setPaths(
                        Stream.concat(flow.getPaths().stream(), Stream.of(path)).toList());
            }
        }
        flow.setBrokenPaths(flow.getBrokenPaths().stream()
                .filter(path -> !flow.getPaths().contains(path))
                .toList());
    }

    /** The ingress may have missed the failure of a route; an update replaces the paths that it keeps on one. */
    private void reportFailedRoutes(Flow flow, IngressStatus status, Session session) {
        for (LivePath live : status.getPathsList()) {
            boolean isKnown = Path.findVersion(flow.getPaths(), live.getVersion()) != null
                    || Path.findVersion(flow.getOfferedPaths(), live.getVersion()) != null;
            // An unconfirmed status may be older than what the ingress has, so it says nothing against a live route.
            Route route = status.getUnconfirmed() ? routes.findRoute(live.getRouteLabel()) : null;
            if (!isKnown && live.getRouteLabel() != DataPlane.NO_LABEL && (route == null || !route.isInUse())) {
                session.getOutbox().addFailedRoutes(live.getRouteLabel());
            }
        }
    }
}
