package io.bulkhead.controller.region;

import com.google.protobuf.ByteString;
import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.controller.MultipartHandler;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.Quarantines;
import io.bulkhead.controller.parent.ReportHandler;
import io.bulkhead.controller.parent.api.OverviewBuilder;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.DecisionLog;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.detection.FindingTracker;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.inspection.PathInspector;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.recovery.ChildSurveys;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.StateRecovery;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.controller.uplink.Uplink;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.Accusation;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PathSurvey;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.UplinkRecord;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What makes a parent a region: the child side of the protocol, over its own children.
 *
 * <p>The group above gets legs from {@link ParentRequests}. Its hops become {@link InheritedRoutes}, which keep their
 * labels, and its ingresses {@link InheritedFlows}. Those live in the parent's own tables, so failures, failovers and
 * monitoring treat them like any other route or flow, and the parent's own planner routes the delegated flows.
 */
public final class Region implements Uplink.Child {
    private static final Logger LOG = LoggerFactory.getLogger(Region.class);

    /** Keeps the region's children from using up its message rate at the parent. */
    private static final long REPORT_INTERVAL_NS = 2 * Timing.MS;

    private static final int REPORT_BURST_COUNT = 200;

    /** Each advertisement makes the parent retry its refused flows, which adds to the load that causes timeouts. */
    private static final long READVERTISEMENT_INTERVAL_NS = 1_000 * Timing.MS;

    /** Each check visits every link and endpoint. */
    private static final long UNREAD_CHECK_INTERVAL_NS = 100 * Timing.MS;

    private final RegionContext context;
    private final DecisionLog decisions;

    private final UpwardReport report = new UpwardReport();
    private final RegionLegs legs = new RegionLegs();
    private final RegionHolds holds;
    private final ParentRequests requests;
    private final InheritedRoutes routes;
    private final FailedRouteRemover failedRouteRemover;
    private final InheritedFlows flows;
    private final RepairAnnouncer repairs;

    private final ObservationRelay relay;
    private final FaultRelay faults;
    private final RegionAdvertiser advertiser;
    private final OperationRelay operationRelay;
    private final FindingRelay findingRelay;
    private final InspectionRelay inspectionRelay;
    private final Acknowledgements acknowledgements;
    private final TokenBucket reportLimit;
    private final Uplink uplink;
    private final PeerHandler<ParentMessage, ChildMessage> parentHandler;

    private final TokenBucket readvertisementLimit = new TokenBucket(1, READVERTISEMENT_INTERVAL_NS);
    private final TokenBucket unreadCheckLimit = new TokenBucket(1, UNREAD_CHECK_INTERVAL_NS);
    private int unreadCountAtHello;

    /** Legs that were rejected may be usable again, although the costs are unchanged. */
    private boolean hasNewLegs;

    public Region(
            RegionContext context,
            StoreContents store,
            RouteMonitor monitor,
            FindingTracker findings,
            OverviewBuilder overviews,
            Operations operations,
            Quarantines quarantines,
            DecisionLog decisions,
            PathInspector inspector,
            ReportHandler childReports) {

        this.context = context;
        this.decisions = decisions;
        holds = new RegionHolds(context, legs);

        PinnedRegionLegs pinnedLegs = new PinnedRegionLegs(context, store);
        requests = new ParentRequests(context, legs, pinnedLegs, holds, report);
        routes = new InheritedRoutes(context, store, legs, report);
        repairs = new RepairAnnouncer(context, report);
        failedRouteRemover = new FailedRouteRemover(context, routes);
        context.failures()
                .notices
                .setUpwardSender(notice -> report.editBackground().addUpstreamNotices(notice));
        flows = new InheritedFlows(context, routes, requests, report);

        relay = new ObservationRelay(context, routes, monitor, report);
        faults = new FaultRelay(context, report);

        advertiser = new RegionAdvertiser(context, overviews, report);
        findingRelay = new FindingRelay(context, findings, report);
        operationRelay = new OperationRelay(operations, quarantines, decisions, context.batch(), legs, report);
        inspectionRelay = new InspectionRelay(inspector, legs, pinnedLegs, report);
        acknowledgements = new Acknowledgements(context, report);
        reportLimit = new TokenBucket(REPORT_BURST_COUNT, REPORT_INTERVAL_NS);
        uplink = new Uplink(context.environment(), this, context.engine().recovery.laterDeletes.regionTable);
        parentHandler = MultipartHandler.wrapUplink(uplink, context.environment());
        for (ByteString value : store.getTable(LogBatch.PARENT_TERM_TABLE).values()) {
            uplink.restoreRecord(LogBatch.parseValue(UplinkRecord.parser(), value));
        }
        routes.setRenameListener(() -> uplink.markStateLost("a child has renamed a leg"));
        childReports.addListener(this::onChildReport);
        context.engine().recovery.setProgressListener(this::adoptRoutes);
    }

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return parentHandler;
    }

    public int getActiveRequestCount() {
        return requests.getActiveCount();
    }

    private void onChildReport(Child child, Report childReport) {
        faults.onChildReport(child, childReport);
        relay.onChildReport(child, childReport);
        acknowledgements.onChildReport(child, childReport);
        flows.unknownFlowRelay.onChildReport(child, childReport);
        requests.displacedRoutes.onChildReport(child, childReport, report);
        requests.onChildReport(child, childReport);
        if (childReport.getRepliesCount() > 0 && requests.takeTimeout(child.number)) {
            hasNewLegs = true;
        }
    }

    /** Runs before the flows are reconciled. */
    public void applyCommands(long nowNs) {

        requests.checkSessions();

        StateRecovery recovery = context.engine().recovery;
        if (recovery.takeNewUnknownFlow()
                || (recovery.isReadAwaited()
                        && unreadCountAtHello > 0
                        && unreadCheckLimit.tryAcquire(nowNs)
                        && addUnreadElements(Hello.newBuilder()) < unreadCountAtHello)) {
            uplink.closeOpenSession("the region has read a child that the parent awaits");
        }
        if (decisions.takeNewAdoption()) {
            uplink.closeOpenSession("the region has adopted decisions that the parent may lack");
        }
        ParentSession session = uplink.findOpenSession();
        requests.displacedRoutes.traffic.expireTraffic(session != null, nowNs);
        if (session == null) {
            failedRouteRemover.removeFailedRoutes(nowNs);
        } else {
            failedRouteRemover.onParentPresent();
        }
        while (session != null && !session.getQueuedCommands().isEmpty()) {
            applyCommands(session, session.getQueuedCommands().remove(), nowNs);
        }
    }

    private void applyCommands(ParentSession session, Commands commands, long nowNs) {
        commands.getDecisionsList().forEach(operationRelay::applyDecision);
        if (routes.applyNames(commands.getNamedHopsList(), nowNs)) {
            // A false visit may have displaced a true one.
            context.engine().recovery.repeatProgress();
        }
        commands.getAssignmentsList().forEach(flows::assignFlow);
        if (commands.hasUnreadKbps()) {
            boolean isReadAwaited = commands.getUnreadKbps() > 0 || commands.getAwaitsRead();
            context.engine().recovery.setReadAwaited(isReadAwaited);
            if (isReadAwaited) {
                requestReads();
            }
        }
        for (Accusation accusation : commands.getAccusationsList()) {
            int domain = context.topology().findLeaf(accusation.getDomain());
            if (domain != BoundaryTopology.NO_DOMAIN) {
                context.trust().accuseDomain(domain, accusation.getIsTotalLoss(), nowNs);
            }
        }
        commands.getRemovedFlowsList().forEach(flows::removeFlow);
        if (commands.getRepeatsFailures()) {
            routes.repeatFailures(nowNs);
        }
        commands.getFailedRoutesList().forEach(label -> routes.failRoute(label, nowNs));
        commands.getUpstreamNoticesList().forEach(context.failures().notices::relayParentNotice);
        acknowledgements.add(session, commands, routes.applyHops(commands.getHopsList(), nowNs), nowNs);
        commands.getIngressesList().forEach(flows::receiveIngress);
        commands.getReleasedHoldsList().forEach(requests::releaseHold);
        commands.getPreparedHoldsList().forEach(holds::keepFirstLegs);
        requests.displacedRoutes.traffic.applyCommands(commands);
        // A region has no overlays, so it answers a what-if from its real ledger.
        requests.conditions.applyCommands(commands);
        ReserveReader.listReserves(commands)
                .forEach(reserve -> requests.addRequest(
                        reserve.getPlan() == 0
                                ? reserve
                                : reserve.toBuilder().setDryRun(true).build(),
                        nowNs));
        commands.getProbesList().forEach(relay::sendProbe);
        commands.getClockMarkersList().forEach(relay::sendMarker);

        if (commands.hasOutsideCosts()) {
            setOutsideCosts(commands.getOutsideCosts());
        }
        inspectionRelay.applyCommands(commands, () -> uplink.findOpenSession() == session);
        operationRelay.applyCommands(commands, () -> uplink.findOpenSession() == session);
        if (commands.hasCounterRequest()) {
            relay.requestCounters(commands.getCounterRequest());
        }
    }

    /** A region below has not said that it has read a late domain, unless it was asked to. */
    private void requestReads() {
        for (Child child : context.children().getAll()) {
            Session session = child.getSession();
            if (child.isRegion && session != null && !child.unread.isFullyRead()) {
                session.getOutbox().setUnreadKbps(0).setAwaitsRead(true);
            }
        }
    }

    private void setOutsideCosts(CostAdvertisement costs) {
        try {
            context.network().setOutsideCosts(DomainCosts.parseOutsideCosts(context.topology(), costs));
        } catch (InvalidClaimException e) {
            LOG.warn("Ignoring outside_costs of another inventory: {}", e.getDetail());
        }
    }

    /** Runs after the parent's own planner, and before the step's messages to the children are sent. Returns whether searches remain. */
    public boolean serveParent(boolean maySendHello, long nowNs) {
        repairs.announceChanges();
        flows.reviewFlows(nowNs);
        boolean hasMore = requests.advanceRequests(nowNs);
        ParentSession session = uplink.findOpenSession();
        if (session != null) {
            acknowledgements.advance(session, nowNs);
            if (hasNewLegs && readvertisementLimit.tryAcquire(nowNs)) {
                hasNewLegs = false;
                advertiser.addAll(nowNs);
            }
            advertiser.addChanges(nowNs);
            faults.repeatReports(nowNs);
            inspectionRelay.reportFinishedPass();
            operationRelay.addDrainedLegs(false, nowNs);
            findingRelay.addFindings(false, nowNs);
            sendReportIfDue(session, nowNs);
            return hasMore;
        }
        // Hello has all that is still true of these events.
        report.clear();
        if (maySendHello) {
            uplink.synchronizeSession();
        }
        uplink.sendHelloIfDue(nowNs);
        return hasMore;
    }

    private void sendReportIfDue(ParentSession session, long nowNs) {
        boolean isDue = report.isAwaited()
                || session.isAcknowledgementAwaited()
                || session.isBackgroundReportDue(!report.isEmpty(), nowNs);
        if (isDue && session.isWritable() && reportLimit.tryAcquire(nowNs)) {
            requests.displacedRoutes.traffic.addQuery(report.editBackground());
            session.sendReport(report.takeReport(nowNs), nowNs);
        }
    }

    @Override
    public void writeRecord(long key, UplinkRecord record) {
        context.batch().put(LogBatch.PARENT_TERM_TABLE, key, record);
    }

    @Override
    public void runWhenDurable(Runnable action) {
        context.batch().runAfterCommit(action);
    }

    @Override
    public void onSessionEnded() {
        acknowledgements.onSessionEnded();
        context.network().setOutsideCosts(null);
        requests.releaseAllHolds();
        requests.conditions.onSessionEnded();
        flows.dropPendingOffers();
    }

    @Override
    public void describeState(Hello.Builder hello, long nowNs) {
        unreadCountAtHello = addUnreadElements(hello);
        routes.addHops(hello);
        flows.addStatuses(hello);
        relay.addPorts();
        advertiser.addAll(nowNs);
        hello.addAllDecisions(decisions.listDecisions());
        operationRelay.addDrainedLegs(true, nowNs);
        findingRelay.addFindings(true, nowNs);
        hello.setReport(report.takeReport(nowNs));
    }

    /** Returns their number, which also falls when their switches are fenced. */
    private int addUnreadElements(Hello.Builder hello) {
        context.engine().recovery.describeUnread(hello);
        return (hello.getUnreadPortsCount() + hello.getUnreadEndpointsCount())
                * (hello.getAreUnreadSwitchesFenced() ? 1 : 2);
    }

    @Override
    public List<EndpointEntry> listEndpoints() {
        return context.topology().getInventory().getEndpointsList();
    }

    @Override
    public void describePaths(PathSurvey.Builder survey) {
        routes.visitHops((hop, exitPort) -> survey.addHopsBuilder().setHop(hop).setExitPort(exitPort));
        flows.surveyFlows(survey);
    }

    /** Rebuilds the parent's routes that this region's log lacks. */
    private void adoptRoutes(ChildSurveys surveys) {
        surveys.takeInheritedRoutes(routes::isPossibleVisit)
                .forEach(route -> routes.adoptRoute(route, context.environment().getTimeNs()));
        uplink.markStateLost("the region has adopted the paths of a child");
    }

    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_region_parent_session_open", uplink.findOpenSession() == null ? 0 : 1);
        collector.accept("bulkhead_region_inherited_routes", routes.getCount());
        collector.accept("bulkhead_region_legs", legs.getCount());
        collector.accept("bulkhead_region_holds", holds.getCount());
        collector.accept("bulkhead_region_requests_active", requests.getActiveCount());
        collector.accept("bulkhead_region_reserve_rounds_total", (double) requests.getRoundCount());
    }
}
