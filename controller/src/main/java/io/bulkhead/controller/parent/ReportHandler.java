package io.bulkhead.controller.parent;

import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.detection.LatencyAuditor;
import io.bulkhead.controller.parent.detection.LiarEvacuator;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.ActiveUpdates;
import io.bulkhead.controller.parent.update.Committer;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.controller.parent.update.FlowDamper;
import io.bulkhead.controller.parent.update.Installer;
import io.bulkhead.controller.parent.update.Planner;
import io.bulkhead.controller.parent.update.RetryQueue;
import io.bulkhead.controller.parent.update.Update;
import io.bulkhead.protocol.BrokenPath;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.routing.InvalidClaimException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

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
    private final RetryQueue retries;
    private final ActiveUpdates updates;
    private final Planner planner;
    private final Installer installer;
    private final Committer committer;
    private final FailureHandler failures;
    private final RouteMonitor monitor;
    private final Operations operations;
    private final FlowDamper damper;
    private final LatencyAuditor auditor;
    private final LiarEvacuator liarEvacuator;
    private long ignoredClaimCount;
    private BiConsumer<Child, Report> listener = (child, report) -> {};

    ReportHandler(
            FlowTable flows,
            RouteTable routes,
            AbstractNetwork network,
            TrustRegistry trust,
            RetryQueue retries,
            ActiveUpdates updates,
            Planner planner,
            Installer installer,
            Committer committer,
            FailureHandler failures,
            RouteMonitor monitor,
            Operations operations,
            FlowDamper damper,
            LatencyAuditor auditor) {
        this.flows = flows;
        this.routes = routes;
        this.network = network;
        this.trust = trust;
        this.retries = retries;
        this.updates = updates;
        this.planner = planner;
        this.installer = installer;
        this.committer = committer;
        this.failures = failures;
        liarEvacuator = new LiarEvacuator(routes, trust, failures);
        this.monitor = monitor;
        this.operations = operations;
        this.damper = damper;
        this.auditor = auditor;
    }

    /** {@code reportListener} sees each report first, unchecked. */
    public void setListener(BiConsumer<Child, Report> reportListener) {
        listener = reportListener;
    }

    long getIgnoredClaimCount() {
        return ignoredClaimCount;
    }

    void handleReport(Child child, Session session, Report report, long nowNs) {
        listener.accept(child, report);
        report.getPortsList().forEach(status -> handlePortStatus(child, status, nowNs));
        if (report.hasCosts()) {
            network.onAdvertisement(child, report.getCosts(), nowNs);
        }
        handleFailedRoutes(child, report, nowNs);
        // Each label costs time in proportion to its route's paths.
        report.getUnconfirmedRoutesList().stream()
                .distinct()
                .forEach(label -> handleUnconfirmedRoute(child, label, nowNs));
        report.getRepliesList().forEach(reply -> planner.onReply(child, reply));
        report.getIngressesList().forEach(status -> handleIngressStatus(child, status, nowNs));
        for (BrokenPath broken : report.getBrokenPathsList()) {
            Flow flow = flows.findByKey(broken.getFlowKey());
            if (flow != null && flow.source.getDomain() == child.number) {
                damper.handleBrokenPath(flow, broken.getVersion(), nowNs);
            }
        }
        for (int index = 0; index < report.getRemovedFlowsCount(); index++) {
            Flow flow = flows.findByKey(report.getRemovedFlows(index));
            if (flow != null && flow.source.getDomain() == child.number) {
                committer.completeRemoval(flow);
            }
        }
        for (int index = 0; index < report.getReceivedProbesCount(); index++) {
            installer.onProbeReceived(child, report.getReceivedProbes(index));
            if (index < report.getProbeTimesNsCount()) {
                auditor.onProbeReceived(child, report.getReceivedProbes(index), report.getProbeTimesNs(index));
            }
        }
        report.getLostHoldsList().forEach(flowKey -> handleLostHold(child, flowKey, nowNs));
        report.getCountersList().forEach(counters -> monitor.onCounters(child, counters));
        operations.handleReport(child, report);
        retries.onBandwidthsUnblocked(child.number, report.getUnblockedBandwidths());
        if (report.hasMembers() && child.isRegion) {
            child.setMembers(report.getMembers().getMembersList());
        }
        if (report.hasAlarms()) {
            child.setAlarms(report.getAlarms().getAlarmsList().stream()
                    .limit(MAX_ALARM_COUNT)
                    .toList());
        }
        // Last, so that an update never advances past a failure that the same report names.
        session.onApplied(report.getAppliedSequence());
    }

    private void handleFailedRoutes(Child child, Report report, long nowNs) {
        List<Route> reported = new ArrayList<>();
        for (int index = 0; index < report.getFailedRoutesCount(); index++) {
            Route route = routes.findRoute(report.getFailedRoutes(index));
            if (route != null && route.findDomainIndex(child.number) >= 0) {
                reported.add(route);
            } else if (route != null) {
                ignoredClaimCount++;
            }
        }
        reported.forEach(route -> failures.failReportedRoute(child, route, nowNs));
        if (!reported.isEmpty()) {
            liarEvacuator.onFailuresReported(child, nowNs);
        }
    }

    private void handleIngressStatus(Child child, IngressStatus status, long nowNs) {
        Flow flow = flows.findByKey(status.getFlowKey());
        if (flow != null && flow.source.getDomain() == child.number) {
            child.setLastFlowStatusNs(nowNs);
            damper.handleStatus(flow, status, nowNs);
        } else if (flow != null) {
            ignoredClaimCount++;
            if (!child.foreignStatusLimit.tryAcquire(nowNs)) {
                trust.quarantine(child.number, "foreign_flows", "keeps reporting on flows that enter elsewhere");
            }
        }
    }

    private void handleLostHold(Child child, long flowKey, long nowNs) {
        Flow flow = flows.findByKey(flowKey);
        Update update = flow == null ? null : flow.owner.getUpdate();
        if (update != null && update.domains.get(child.number)) {
            if (update.flow.getFailedUpdateCount() > 0 && !update.flow.hasEndpointIn(child.number)) {
                update.flow.getOrCreateStrikes().strikeDomain(child.number, nowNs);
            }
            updates.restart(update, nowNs);
        }
    }

    private void handlePortStatus(Child child, PortStatus status, long nowNs) {
        try {
            network.onPortStatus(child, status);
        } catch (InvalidClaimException e) {
            trust.quarantine(child.number, e.getKind(), e.getDetail());
            return;
        }
        if (status.getDown()) {
            failures.failLink(status.getPort(), nowNs);
        }
    }

    private void handleUnconfirmedRoute(Child child, int label, long nowNs) {
        Route route = routes.findRoute(label);
        if (route == null || route.findDomainIndex(child.number) < 0) {
            return;
        }
        for (Path path : List.copyOf(route.paths)) {
            Update update = path.flow.getUpdate();
            if (update != null && update.newPaths.contains(path)) {
                if (!path.flow.hasEndpointIn(child.number)) {
                    path.flow.getOrCreateStrikes().strikeDomain(child.number, nowNs);
                }
                updates.restart(update, nowNs);
            }
        }
    }
}
