package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Passes probes down, and passes up what a region's children observe at its ports and on inherited routes. A child's
 * word is relayed only where it would count if the child reported to the region's parent itself.
 */
final class ObservationRelay {
    /** A child that fails routes, and within this time their replacements, may accept what it will not carry. */
    private static final long FAILURE_WINDOW_NS = 2_000 * Timing.MS;

    /** The second wave of failures is usually a race with the first. */
    private static final int MAX_WAVE_COUNT = 2;

    private final RegionContext context;
    private final BoundaryTopology topology;
    private final InheritedRoutes routes;
    private final RouteMonitor monitor;
    private final UpwardReport report;
    private final Int2ObjectMap<PortStatus> ports = new Int2ObjectLinkedOpenHashMap<>();

    /** By child: when its latest wave of failures began, and how many have followed each other closely. */
    private final long[] waveStartsNs;

    private final int[] waveCounts;

    /** The region's own round of counters that answers {@link #parentRound}; 0 for none. */
    private long ownRound;

    private long parentRound;

    ObservationRelay(RegionContext context, InheritedRoutes routes, RouteMonitor monitor, UpwardReport report) {
        this.context = context;
        this.routes = routes;
        this.monitor = monitor;
        this.report = report;
        topology = context.topology();
        waveStartsNs = new long[topology.getDomainCount()];
        Arrays.fill(waveStartsNs, context.environment().getTimeNs() - FAILURE_WINDOW_NS);
        waveCounts = new int[waveStartsNs.length];
    }

    void sendProbe(Probe probe) {
        Route route = routes.findRoute(probe.getRouteLabel());
        Session source = route == null ? null : context.children().findSession(route.getSourceDomain());
        if (route != null && source != null) {
            source.getOutbox()
                    .addProbes(route.issueProbe(
                            probe.getNonce(), context.environment().getTimeNs()));
        }
    }

    void reportProbe(long nonce) {
        report.addProbe(nonce, context.environment().getTimeNs());
    }

    /** One reading of the switches serves both tiers. */
    void requestCounters(long round) {
        parentRound = round;
        ownRound = monitor.expediteRound();
    }

    /** Adds the last known status of every port, for a Hello. */
    void addPorts() {
        ports.values().forEach(report::addPort);
    }

    void onChildReport(Child child, Report childReport) {
        report.addUnblockedBandwidths(childReport.getUnblockedBandwidths());
        childReport.getPortsList().forEach(status -> relayPort(child, status));
        childReport.getFailedRoutesList().forEach(label -> checkFailure(child, label));
        for (int label : childReport.getUnconfirmedRoutesList()) {
            if (findRouteIn(child, label) != null) {
                report.addUnconfirmedRoute(label);
            }
        }
        for (long nonce : childReport.getReceivedProbesList()) {
            Route route = routes.findRoute(Route.getLabel(nonce));
            if (route != null && route.domains[route.links.length] == child.number) {
                reportProbe(nonce);
            }
        }
        for (RouteCounters counters : childReport.getCountersList()) {
            if (ownRound != 0 && counters.getRound() == ownRound) {
                relayCounters(child, counters);
            }
        }
    }

    private @Nullable Route findRouteIn(Child child, int label) {
        Route route = routes.findRoute(label);
        return route != null && route.findDomainIndex(child.number) >= 0 ? route : null;
    }

    private void relayPort(Child child, PortStatus status) {
        boolean isOwnPort =
                topology.findExit(child.number, status.getPort()) >= 0 && topology.isOuterLink(status.getPort());
        if (isOwnPort && !status.equals(ports.put(status.getPort(), status))) {
            report.addPort(status);
        }
    }

    /** The parent would hold repeated failures against the whole region, so the next legs avoid the child if they can. */
    private void checkFailure(Child child, int label) {
        Route route = findRouteIn(child, label);
        long nowNs = context.environment().getTimeNs();
        boolean isRecent = nowNs - waveStartsNs[child.number] < FAILURE_WINDOW_NS;
        if (route == null || !route.isInUse() || (isRecent && route.createdNs <= waveStartsNs[child.number])) {
            return;
        }
        waveStartsNs[child.number] = nowNs;
        waveCounts[child.number] = isRecent ? waveCounts[child.number] + 1 : 1;
        if (waveCounts[child.number] > MAX_WAVE_COUNT) {
            context.trust().markSlow(child.number, nowNs);
        }
    }

    private void relayCounters(Child child, RouteCounters counters) {
        int count = Ints.min(counters.getRouteLabelsCount(), counters.getPortsCount(), counters.getPacketCountsCount());
        for (int index = 0; index < count; index++) {
            Route route = routes.findRoute(counters.getRouteLabels(index));
            int exit = topology.findExit(child.number, counters.getPorts(index));
            int port = route == null || exit < 0 ? Route.NO_PORT : findReportedPort(route, exit);
            if (route != null && port != Route.NO_PORT) {
                report.addCounter(parentRound, route.label, port, counters.getPacketCounts(index));
            }
        }
    }

    /**
     * Returns the port of the region under which to report a child's counter, if any. What leaves the source child counts as
     * leaving the region, and what enters a leg's first trusted child as entering it.
     */
    private int findReportedPort(Route route, int exit) {
        if (route.links.length == 0 || route.links[0] != exit) {
            int index = route.findLinkIndex(exit ^ 1);
            if (index < 0 || (!isTrusted(route.domains[index + 1]) && hasNextChild(route, index + 1))) {
                return Route.NO_PORT;
            }
            while (index > 0 && !topology.isOuterLink(route.getPort(index)) && !isTrusted(route.domains[index])) {
                index--;
            }
            return topology.isOuterLink(route.getPort(index)) ? route.getPort(index) : Route.NO_PORT;
        }
        int outsideIndex = route.findDomainIndex(topology.getOutsideDomain());
        return outsideIndex < 0 ? Route.NO_PORT : route.getPort(outsideIndex - 1);
    }

    private boolean isTrusted(int domain) {
        return context.children().findSession(domain) != null
                && !context.trust().getBarred().get(domain);
    }

    private boolean hasNextChild(Route route, int domainIndex) {
        return domainIndex < route.links.length && route.domains[domainIndex + 1] != topology.getOutsideDomain();
    }
}
