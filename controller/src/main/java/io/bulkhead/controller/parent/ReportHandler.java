package io.bulkhead.controller.parent;

import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.detection.FindingTracker;
import io.bulkhead.controller.parent.detection.LatencyAuditor;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.detection.SecretProbes;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.InvalidClaimException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Acts on a child's reports. Each part is checked against what that child may speak of: its own ports, the routes that
 * cross it, the flows that enter in it, and the requests that were sent to it.
 */
public final class ReportHandler {
    private static final int MAX_ALARM_COUNT = 64;

    private final FlowTable flows;
    private final RouteTable routes;
    private final AbstractNetwork network;
    private final TrustRegistry trust;
    private final ParentContext context;
    private final UpdateEngine engine;

    private final RouteMonitor monitor;
    private final Operations operations;
    private final FindingTracker findings;

    private final LatencyAuditor auditor;
    private final SecretProbes secretProbes;
    private long ignoredClaimCount;
    private BiConsumer<Child, Report> listener = (child, report) -> {};

    ReportHandler(
            ParentContext context,
            UpdateEngine engine,
            RouteMonitor monitor,
            Operations operations,
            FindingTracker findings,
            LatencyAuditor auditor) {
        this.context = context;
        this.engine = engine;
        this.findings = findings;
        flows = context.flows();
        routes = context.routes();
        network = context.network();
        trust = context.trust();

        this.monitor = monitor;
        this.operations = operations;

        this.auditor = auditor;
        secretProbes = new SecretProbes(routes, (destination, nonce, childTimeNs) -> {
            monitor.onSecretProbeReceived(destination, nonce, context.getTimeNs());
            auditor.onProbeReceived(destination, nonce, childTimeNs);
        });
    }

    /** {@code reportListener} sees each report first, unchecked. */
    public void addListener(BiConsumer<Child, Report> reportListener) {
        listener = listener.andThen(reportListener);
    }

    long getIgnoredClaimCount() {
        return ignoredClaimCount;
    }

    /** Takes the counters and probes of a report. They change no path, so they need not wait for an activation's end. */
    void handleMeasurements(Child child, Report report, long nowNs) {
        secretProbes.handleReport(child, report, nowNs);
        report.getCountersList().forEach(counters -> monitor.handleCounters(child, counters, nowNs));
    }

    void handleReport(Child child, Session session, Report report, long nowNs) {
        listener.accept(child, report);
        report.getFaultLocationsList().forEach(location -> engine.failures.onFaultLocated(child.number, location));
        if (report.hasLastResorts()) {
            trust.setReportedLastResorts(child.number, report.getLastResorts().getDomainsList());
        }
        boolean isCurrent = session.isCurrent(report, context.deadlines().getCongestionNs(), nowNs);
        handlePorts(child, report.getPortsList(), isCurrent, nowNs);
        if (report.hasCosts()) {
            network.onAdvertisement(child, report.getCosts(), nowNs);
        }
        handleFailedRoutes(child, report, isCurrent, nowNs);
        report.getUpstreamNoticesList()
                .forEach(notice -> engine.failures.notices.relayChildNotice(child, notice, nowNs));
        forEachRoute(
                child,
                report.getUnconfirmedRoutesList(),
                route -> engine.hopReports.onUnconfirmed(route, child, nowNs));
        forEachRoute(child, report.getLateRoutesList(), route -> engine.hopReports.onLate(route, child));
        forEachRoute(child, report.getConfirmedRoutesList(), route -> engine.hopReports.onConfirmed(route, child));
        handleReplies(child, session, report);
        engine.resolveStatuses(
                report.getIngressesList(), (status, flow) -> handleIngressStatus(child, status, flow, nowNs));
        for (BrokenPath broken : report.getBrokenPathsList()) {
            Flow flow = flows.findByKey(broken.getFlowKey());
            if (flow != null && flow.source.getDomain() == child.number) {
                engine.onPathBroken(flow, broken.getVersion(), nowNs);
            }
        }
        for (int index = 0; index < report.getRemovedFlowsCount(); index++) {
            Flow flow = flows.findByKey(report.getRemovedFlows(index));
            if (flow != null && flow.source.getDomain() == child.number) {
                engine.onRemovalConfirmed(flow);
            }
        }
        for (int index = 0; index < report.getFencedFlowsCount(); index++) {
            Flow flow = flows.findByKey(report.getFencedFlows(index));
            if (flow != null && flow.source.getDomain() == child.number) {
                engine.onIngressFenced(flow);
            }
        }
        engine.onProbesReceived(child.number, report);
        for (int index = 0; index < report.getReceivedProbesCount(); index++) {
            if (index < report.getProbeTimesNsCount()) {
                auditor.onMarkerReceived(
                        child,
                        report.getReceivedProbes(index),
                        report.getProbeTimesNs(index),
                        LatencyAuditor.getProbeWaitNs(report, index),
                        report.getSentBeforeList());
            }
        }
        report.getLostHoldsList().forEach(flowKey -> engine.getAllocator().onHoldLost(flowKey, child.number, nowNs));
        monitor.handleReport(child, report, nowNs);
        operations.handleReport(child, report);
        session.conditions.applyReport(report.getConditionStatesMap());
        if (report.hasMembers() && child.isRegion) {
            child.setMembers(report.getMembers().getMembersList());
        }
        if (report.hasFindings()) {
            findings.onFindings(child, report.getFindings(), nowNs);
        }
        if (report.hasAlarms()) {
            child.setAlarms(report.getAlarms().getAlarmsList().stream()
                    .limit(MAX_ALARM_COUNT)
                    .toList());
        }
        // Last, so that an update never advances past a failure that the same report names.
        report.getPartialAcknowledgementsList().forEach(session::onPartlyApplied);
        session.onApplied(report.getAppliedSequence(), nowNs);
        engine.getAllocator().startAnsweredSearches(network::getView, nowNs);
    }

    private void handleFailedRoutes(Child child, Report report, boolean isCurrent, long nowNs) {
        List<Route> reported = new ArrayList<>();
        for (int index = 0; index < report.getFailedRoutesCount(); index++) {
            Route route = routes.findRoute(report.getFailedRoutes(index));
            if (route != null && route.findDomainIndex(child.number) >= 0) {
                if (monitor.acceptFailureReport(child, route, nowNs)) {
                    reported.add(route);
                }
            } else if (route != null) {
                ignoredClaimCount++;
            }
        }
        engine.failureReports.onRoutesFailed(child, reported, isCurrent, nowNs);
    }

    private void handleIngressStatus(Child child, IngressStatus status, Flow flow, long nowNs) {
        if (flow.source.getDomain() == child.number) {
            child.setLastFlowStatusNs(nowNs);
            engine.onStatus(flow, status, nowNs);
        } else {
            ignoredClaimCount++;
            if (!child.foreignStatusLimit.tryAcquire(nowNs)) {
                trust.quarantine(child.number, "foreign_flows", "keeps reporting on flows that enter elsewhere");
            }
        }
    }

    private void handleReplies(Child child, Session session, Report report) {
        for (ReplyBatch replies : report.getRepliesList()) {
            if (!context.rounds().onReplies(child.number, replies)) {
                trust.quarantine(child.number, InvalidClaimException.MALFORMED, "the columns of replies do not match");
            }
        }
        try {
            if (report.getRepliesCount() > 0 || report.getCutsCount() > 0) {
                context.rounds().onCuts(child.number, session, report.getCutsList());
            }
        } catch (InvalidClaimException e) {
            trust.quarantine(child.number, e.getKind(), e.getDetail());
        }
    }

    /** A failure costs time in proportion to its link's routes, so it counts once in a report. */
    private void handlePorts(Child child, List<PortStatus> statuses, boolean isCurrent, long nowNs) {
        BitSet downPorts = new BitSet(0);
        for (PortStatus status : statuses) {
            try {
                network.onPortStatus(child, status);
            } catch (InvalidClaimException e) {
                trust.quarantine(child.number, e.getKind(), e.getDetail());
                continue;
            }
            if (status.getDown() && !downPorts.get(status.getPort())) {
                downPorts.set(status.getPort());
                engine.failureReports.onLinkDown(child, status.getPort(), isCurrent, nowNs);
            } else if (!status.getDown()) {
                engine.failureReports.onLinkUp(child, status.getPort(), nowNs);
            }
        }
    }

    /** Each label costs time in proportion to its route's paths. A child's word counts only for routes that cross it. */
    private void forEachRoute(Child child, List<Integer> labels, Consumer<Route> handler) {
        if (labels.isEmpty()) {
            return;
        }
        labels.stream()
                .distinct()
                .map(routes::findRoute)
                .filter(route -> route != null && route.findDomainIndex(child.number) >= 0)
                .forEach(handler);
    }
}
