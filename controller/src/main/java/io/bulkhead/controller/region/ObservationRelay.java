package io.bulkhead.controller.region;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.detection.LatencyAuditor;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.ClockMarker;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Probe;
import io.bulkhead.protocol.ProbeCommitment;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes probes down, and passes up what a region's children observe at its ports and on inherited routes. A child's
 * word is relayed only where it would count if the child reported to the region's parent itself.
 */
final class ObservationRelay {

    /** Of rounds, and of markers. */
    private static final int MAX_RELAYED_COUNT = 1_024;

    /** At least two seconds. */
    private static final int MAX_OPEN_ROUND_COUNT = 80;

    private final RegionContext context;
    private final BoundaryTopology topology;
    private final InheritedRoutes routes;
    private final RouteMonitor monitor;
    private final UpwardReport report;
    private final Int2ObjectMap<PortStatus> ports = new Int2ObjectLinkedOpenHashMap<>();

    /** The parent's round that each of the region's own recent rounds answers. */
    private final TreeMap<Long, Long> parentRounds = new TreeMap<>();

    /** By own round: the route labels (high 32 bits) and ports whose counters have been passed up. */
    private final TreeMap<Long, LongSet> relayedCounters = new TreeMap<>();

    /** The nonces of the parent's recent clock markers for the source of a route. */
    private final LongLinkedOpenHashSet sourceMarkers = new LongLinkedOpenHashSet();

    /** The children that have not answered the parent's latest ping, and the own round that has relayed it. */
    private final BitSet pingedChildren = new BitSet();

    private long pingRound;

    ObservationRelay(RegionContext context, InheritedRoutes routes, RouteMonitor monitor, UpwardReport report) {
        this.context = context;
        this.routes = routes;
        this.monitor = monitor;
        this.report = report;
        topology = context.topology();
    }

    void sendProbe(Probe probe) {
        Route route = routes.findRoute(probe.getRouteLabel());
        Session source = route == null ? null : context.children().findSession(route.getSourceDomain());
        if (route != null && source != null) {
            long nowNs = context.environment().getTimeNs();
            source.getOutbox()
                    .addProbes(
                            probe.hasQueueClass()
                                    ? route.issueQueuedProbe(probe.getNonce(), nowNs)
                                    : route.issueProbe(probe.getNonce(), nowNs));
        }
    }

    void sendMarker(ClockMarker marker) {
        Route route = routes.findRoute(Route.getLabel(marker.getNonce()));
        Session session = route == null
                ? null
                : context.children().findSession(route.domains[marker.hasExitPort() ? 0 : route.links.length]);
        if (route == null || session == null) {
            return;
        }
        ClockMarker.Builder relayed =
                session.getOutbox().addClockMarkersBuilder().mergeFrom(marker);
        if (marker.hasExitPort()) {
            relayed.setExitPort(route.links.length == 0 ? Route.NO_PORT : route.getPort(0));
            if (sourceMarkers.add(marker.getNonce()) && sourceMarkers.size() > MAX_RELAYED_COUNT) {
                sourceMarkers.removeFirstLong();
            }
        }
    }

    /** One reading of the switches serves both tiers. */
    void requestCounters(CounterRequest request) {
        long ownRound = monitor.relayRequest(request);
        parentRounds.put(ownRound, request.getRound());
        if (request.getPingsSwitches()) {
            pingRound = ownRound;
            context.children().getAll().forEach(child -> pingedChildren.set(child.number, child.getSession() != null));
        }
        relayedCounters.put(ownRound, new LongOpenHashSet());
        relayedCounters.headMap(ownRound - MAX_OPEN_ROUND_COUNT).clear();
        if (parentRounds.size() > MAX_RELAYED_COUNT) {
            parentRounds.pollFirstEntry();
        }
    }

    /** Adds the last known status of every port, for a Hello. */
    void addPorts() {
        ports.values().forEach(report::addPort);
    }

    void onChildReport(Child child, Report childReport) {
        childReport.getPortsList().forEach(status -> relayPort(child, status));

        for (int label : childReport.getUnconfirmedRoutesList()) {
            if (findRouteIn(child, label) != null) {
                report.addUnconfirmedRoute(label);
            }
        }
        // A probe and its marker at the destination are timed by the same child, so its times are passed on as they
        // are.
        for (int index = 0;
                index < Math.min(childReport.getReceivedProbesCount(), childReport.getProbeTimesNsCount());
                index++) {
            long nonce = childReport.getReceivedProbes(index);
            Route route = routes.findRoute(Route.getLabel(nonce));
            if (route != null
                    && route.domains[sourceMarkers.contains(nonce) ? 0 : route.links.length] == child.number) {
                report.addProbe(
                        nonce,
                        childReport.getProbeTimesNs(index),
                        context.environment().getTimeNs() - LatencyAuditor.getProbeWaitNs(childReport, index));
            }
        }
        for (ProbeCommitment commitment : childReport.getProbeCommitmentsList()) {
            Route route = routes.findRoute(Route.getLabel(commitment.getNonce()));
            if (route != null && route.getSourceDomain() == child.number) {
                report.addCommitment(commitment);
            }
        }
        for (RouteCounters counters : childReport.getCountersList()) {
            relayCounters(child, counters);
            relayPingReply(child, counters);
        }
    }

    private void relayPingReply(Child child, RouteCounters counters) {
        Long parentRound = parentRounds.get(counters.getRound());
        if (parentRound == null) {
            return;
        }

        if (counters.getAreSwitchesResponsive()
                && counters.getRound() == pingRound
                && pingedChildren.get(child.number)) {
            pingedChildren.clear(child.number);
            if (pingedChildren.isEmpty()) {
                report.addPingReply(parentRound);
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

    private void relayCounters(Child child, RouteCounters counters) {
        Long parentRound = parentRounds.get(counters.getRound());
        Map.Entry<Long, Long> asOfRounds =
                parentRounds.floorEntry(Math.min(counters.getRound(), counters.getAsOfRound()));
        LongSet relayedKeys = relayedCounters.get(counters.getRound());
        if (relayedKeys == null
                || parentRound == null
                || asOfRounds == null
                || !monitor.isRecentRound(counters.getAsOfRound())) {
            return;
        }
        int count = Ints.min(counters.getRouteLabelsCount(), counters.getPortsCount(), counters.getPacketCountsCount());
        for (int index = 0; index < count; index++) {
            Route route = routes.findRoute(counters.getRouteLabels(index));
            int exit = topology.findExit(child.number, counters.getPorts(index));
            int port = route == null || exit < 0 ? Route.NO_PORT : findReportedPort(route, exit);
            if (route != null && port != Route.NO_PORT && relayedKeys.add((long) route.label << Integer.SIZE | port)) {
                report.addCounter(
                        parentRound, asOfRounds.getValue(), route.label, port, counters.getPacketCounts(index));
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
            int entryIndex = index;
            while (entryIndex >= 0 && !topology.isOuterLink(route.getPort(entryIndex))) {
                entryIndex--;
            }
            return entryIndex >= 0 && findCountingIndex(context, route, entryIndex + 1) == index + 1
                    ? route.getPort(entryIndex)
                    : Route.NO_PORT;
        }
        int outsideIndex = route.findDomainIndex(topology.getOutsideDomain());
        return outsideIndex < 0 ? Route.NO_PORT : route.getPort(outsideIndex - 1);
    }

    /** Returns the index in {@code route.domains} of the child that counts for the leg which begins at {@code firstIndex}. */
    static int findCountingIndex(RegionContext context, Route route, int firstIndex) {
        int index = firstIndex;
        while (route.domains[index] != context.topology().getOutsideDomain()
                && !isTrusted(context, route.domains[index])
                && hasNextChild(context, route, index)) {
            index++;
        }
        return index;
    }

    private static boolean isTrusted(RegionContext context, int domain) {
        return context.children().findSession(domain) != null
                && !context.trust().isSuspect(domain)
                && !context.trust().getExcludedDomains().get(domain);
    }

    private static boolean hasNextChild(RegionContext context, Route route, int domainIndex) {
        return domainIndex < route.links.length
                && route.domains[domainIndex + 1] != context.topology().getOutsideDomain();
    }
}
