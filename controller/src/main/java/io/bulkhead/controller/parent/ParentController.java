package io.bulkhead.controller.parent;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.api.ChangeFeed;
import io.bulkhead.controller.parent.api.GatewaySessions;
import io.bulkhead.controller.parent.api.OverviewBuilder;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Deadlines;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.detection.LatencyAuditor;
import io.bulkhead.controller.parent.detection.LossAttribution;
import io.bulkhead.controller.parent.detection.RouteMonitor;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.InheritedFlow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.ActiveUpdates;
import io.bulkhead.controller.parent.update.Committer;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.controller.parent.update.FlowDamper;
import io.bulkhead.controller.parent.update.Installer;
import io.bulkhead.controller.parent.update.PendingFlows;
import io.bulkhead.controller.parent.update.Planner;
import io.bulkhead.controller.parent.update.PlanningQueue;
import io.bulkhead.controller.parent.update.Reconciler;
import io.bulkhead.controller.parent.update.Refusals;
import io.bulkhead.controller.parent.update.RetryQueue;
import io.bulkhead.controller.parent.update.Synchronizer;
import io.bulkhead.controller.region.Region;
import io.bulkhead.controller.region.RegionContext;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader of the top group or of a region: it routes flows over the virtual big switches of its children. The top
 * group stores every request; a region gets its flows from the group above, through {@link Region}.
 *
 * <p>Inputs change memory and fill work lists. {@link #step} works through the lists, and then appends one batch to the
 * log and sends one message to each peer. A flow passes through {@link Reconciler}, {@link Planner} (reserve),
 * {@link Installer} (prepare, verify) and {@link Committer} (commit, retire).
 */
public final class ParentController implements Controller {
    private static final long TIMEOUT_CHECK_INTERVAL_NS = 50 * Timing.MS;

    /** Each check visits every update. */
    private static final long BUSY_TIMEOUT_CHECK_INTERVAL_NS = 200 * Timing.MS;

    /** A message costs its peer far more than an item in it does, so a busy parent sends fewer and larger ones. */
    private static final long BUSY_STEP_INTERVAL_NS = 16 * Timing.MS;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Counters counters;
    private final Children children;
    private final BoundaryLedger ledger;
    private final RouteTable routes;
    private final FlowTable flows;
    private final ChangeFeed feed;
    private final PlanningQueue queue = new PlanningQueue();
    private final RetryQueue retries;
    private final TrustRegistry trust;
    private final AbstractNetwork network;
    private final ActiveUpdates updates;
    private final Deadlines deadlines;
    private final FailureHandler failures;
    private final Committer committer;
    private final Installer installer;
    private final Refusals refusals;
    private final Planner planner;
    private final PendingFlows pendingFlows;
    private final Reconciler reconciler;
    private final RouteMonitor monitor;
    private final LatencyAuditor auditor;
    private final FlowDamper damper;
    private final Operations operations;
    private final ReportHandler reports;
    private final ChildSessions childSessions;
    private final Quarantines quarantines;
    private final OverviewBuilder overviews;
    private final GatewaySessions gatewaySessions;

    /** Null in the top group. */
    private final @Nullable Region region;

    private long timeoutsCheckedNs;
    private long steppedNs;

    public ParentController(ParentInventory inventory, StoreContents store, Environment environment) {
        long nowNs = environment.getTimeNs();
        this.environment = environment;
        timeoutsCheckedNs = nowNs;
        topology = new BoundaryTopology(inventory);
        batch = new LogBatch(environment.getLog());
        counters = new Counters(store, topology);
        children = new Children(topology, nowNs);
        deadlines = new Deadlines(topology, children, nowNs);
        ledger = new BoundaryLedger(topology);
        routes = new RouteTable(topology, ledger, counters, children);
        flows = new FlowTable(environment, counters, children);
        feed = new ChangeFeed(counters.getSequence());
        retries = new RetryQueue(environment, flows, ledger, topology.getDomainCount());
        trust = new TrustRegistry(environment, store, batch, children, retries, topology.getDomainCount());
        network = new AbstractNetwork(topology, children, trust, retries, nowNs);
        updates = new ActiveUpdates(ledger, routes, children, flows, retries);
        LossAttribution attribution = new LossAttribution(trust, children);
        failures = new FailureHandler(flows, routes, children, attribution);
        committer = new Committer(environment, batch, flows, routes, children, retries, failures);
        installer = new Installer(environment, ledger, routes, children, updates, committer, failures);
        refusals = new Refusals(flows, children, network, trust, updates, retries);
        planner = new Planner(environment, network, ledger, children, trust, queue, updates, installer, refusals);
        pendingFlows = new PendingFlows(flows, children, network, trust, refusals);
        if (topology.hasRegions() && !inventory.hasOutsideDomain()) {
            flows.setChangeListener(flow -> pendingFlows.watchFlow(flow, environment.getTimeNs()));
        }
        reconciler = new Reconciler(flows, children, queue, updates, committer, refusals, retries);
        monitor = new RouteMonitor(environment, topology, children, routes, trust, deadlines, failures, attribution);
        routes.addListener(monitor);
        auditor = new LatencyAuditor(environment, routes, children, deadlines, failures, trust);
        damper = new FlowDamper(committer);
        RequestHandler requests = new RequestHandler(topology, flows, counters, queue, batch);
        operations = new Operations(
                environment,
                store,
                topology,
                batch,
                children,
                network,
                ledger,
                trust,
                flows,
                routes,
                queue,
                updates,
                requests);
        reports = new ReportHandler(
                flows,
                routes,
                network,
                trust,
                retries,
                updates,
                planner,
                installer,
                committer,
                failures,
                monitor,
                operations,
                damper,
                auditor);
        Synchronizer synchronizer = new Synchronizer(topology, batch, flows, routes, committer, failures);
        childSessions = new ChildSessions(
                environment, topology, children, network, trust, updates, synchronizer, reports, nowNs);
        quarantines = new Quarantines(topology, store, batch, counters, children, trust, childSessions);
        overviews = new OverviewBuilder(environment, topology, children, trust, network, ledger);

        gatewaySessions = new GatewaySessions(
                environment,
                store,
                topology,
                batch,
                feed,
                requests,
                operations,
                this::buildOverview,
                quarantines::applyRequest);
        region = inventory.hasOutsideDomain()
                ? new Region(
                        new RegionContext(
                                environment,
                                topology,
                                batch,
                                counters,
                                children,
                                ledger,
                                routes,
                                flows,
                                network,
                                trust,
                                deadlines,
                                failures),
                        store,
                        committer,
                        monitor,
                        attribution,
                        overviews,
                        operations,
                        quarantines,
                        reports)
                : null;
        restoreFlows(store, nowNs);
    }

    private void restoreFlows(StoreContents store, long nowNs) {
        List<FlowRecord> records = new ArrayList<>();
        for (ByteString value : store.getTable(LogBatch.FLOW_TABLE).values()) {
            records.add(LogBatch.parseValue(FlowRecord.parser(), value));
        }
        records.sort(Comparator.comparingLong(FlowRecord::getSequence).thenComparingLong(FlowRecord::getKey));
        for (FlowRecord record : records) {
            FlowSpec spec = record.getSpec();
            Flow flow = record.hasInheritance()
                    ? InheritedFlow.createFlow(topology, record.getKey(), spec, record.getInheritance())
                    : new Flow(
                            record.getKey(),
                            spec,
                            getEndpoint(record, spec.getSource()),
                            getEndpoint(record, spec.getDestination()));
            flow.restoreFields(record);
            flow.setPaths(restorePaths(flow, record.getPathsList(), nowNs));
            flow.setOfferedPaths(restorePaths(flow, record.getOfferedPathsList(), nowNs));
            flow.setBrokenPaths(restorePaths(flow, record.getBrokenPathsList(), nowNs));
            // Until the source's Hello shows whether it has the last Ingress.
            flow.setAwaitingIngress(flow.getEpoch() > 0);
            if (record.hasReverse()) {
                FlowRules.restoreReverse(
                        flow, record.getReverse(), (reverse, paths) -> restorePaths(reverse, paths, nowNs));
            }
            flows.add(flow);
            flows.groups.updateMembership(flow);
            if (flow.getState() == FlowState.PENDING) {
                flows.schedule(flow);
            }
        }
        records.removeIf(record -> record.getSuperseded() || record.hasInheritance());
        feed.append(records, counters.getPurgedSequence());
    }

    /** The endpoints of a deleted flow are never used, and may have left the inventory. */
    private EndpointEntry getEndpoint(FlowRecord record, String id) {
        return record.getState() == FlowState.DELETED && topology.findEndpoint(id) == null
                ? EndpointEntry.getDefaultInstance()
                : topology.getEndpoint(id);
    }

    private List<Path> restorePaths(Flow flow, List<PathRecord> records, long nowNs) {
        List<Path> paths = new ArrayList<>(records.size());
        for (PathRecord record : records) {
            // The removal of an inherited route is logged before the records of the flows that lose it.
            int label = record.getRoute().getLabel();
            if (!counters.isLabelOfAncestor(label) || routes.findRoute(label) != null) {
                paths.add(routes.restorePath(flow, record, nowNs));
            }
        }
        return paths;
    }

    public PeerHandler<ChildMessage, ParentMessage> getChildHandler() {
        return childSessions;
    }

    /** Only for a region: the handler of its connections to the group above. */
    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return Objects.requireNonNull(region, "the top group has no parent").getParentHandler();
    }

    public PeerHandler<GatewayMessage, LeaderMessage> getGatewayHandler() {
        return gatewaySessions;
    }

    @Override
    public boolean step() {
        long nowNs = environment.getTimeNs();
        boolean isBusy = updates.isBusy();
        if (isBusy && nowNs - steppedNs < BUSY_STEP_INTERVAL_NS) {
            return false;
        }
        steppedNs = nowNs;
        if (nowNs - timeoutsCheckedNs >= (isBusy ? BUSY_TIMEOUT_CHECK_INTERVAL_NS : TIMEOUT_CHECK_INTERVAL_NS)) {
            timeoutsCheckedNs = nowNs;
            checkTimeouts(isBusy, nowNs);
        }
        network.applyClaims(nowNs);
        if (region != null) {
            region.applyCommands(nowNs);
        }
        monitor.advanceRound(isBusy, nowNs);
        auditor.advanceAudits(isBusy, nowNs);
        committer.releaseDrainedPaths(nowNs);
        installer.commitVerifiedUpdates();
        retries.scheduleDue(queue.hasRetries(), nowNs);
        reconciler.reconcileFlows(nowNs);
        boolean hasMore =
                !failures.isCoalescing(nowNs) && !childSessions.isWarmingUp(nowNs) && planner.startUpdates(nowNs);
        planner.advanceUpdates(nowNs);
        planner.dispatchSearches();
        if (region != null) {
            region.serveParent(childSessions.isWarmingUp(nowNs), nowNs);
        }

        routes.sendChanges(nowNs);
        childSessions.sendMessages(nowNs);
        boolean isRepairing = committer.isRepairing(nowNs);
        flows.releaseRepairs(isRepairing, nowNs);
        flows.writeChanges(batch, feed, gatewaySessions.getAccess());
        gatewaySessions.getAccess().step(isBusy || isRepairing);
        counters.writeChanges(batch);
        batch.append();
        return feed.sendChanges() || hasMore || flows.hasScheduled();
    }

    private void checkTimeouts(boolean isBusy, long nowNs) {
        deadlines.measureCongestion(updates.getCount() + (region == null ? 0 : region.getActiveRequestCount()), nowNs);
        childSessions.checkLags(deadlines, nowNs);
        refusals.expireUpdates(deadlines, nowNs);
        installer.repeatProbes(deadlines, nowNs);
        failures.publishSlowRepairs(isBusy || committer.isRepairing(nowNs), nowNs);
        damper.applyDeferredStatuses(nowNs);
        trust.refresh(nowNs);
        operations.runTick(nowNs);
        quarantines.sendRequests();
        pendingFlows.checkFlows(deadlines.getCongestionNs(), nowNs);
    }

    private Overview buildOverview() {
        return overviews
                .buildOverview()
                .setActiveUpdateCount(queue.getSize() + updates.getCount())
                .setRouteCount(routes.getRoutes().size())
                .build();
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        flows.timeline.collectMetrics(collector);
        if (region != null) {
            region.collectMetrics(collector);
        }
        collector.accept("bulkhead_flows_pending", flows.countFlows(FlowState.PENDING));
        collector.accept("bulkhead_flows_installed", flows.countFlows(FlowState.INSTALLED));
        collector.accept("bulkhead_flows_refused", flows.countFlows(FlowState.REFUSED));
        collector.accept("bulkhead_routes", routes.getRoutes().size());
        collector.accept("bulkhead_updates_queued", queue.getSize());
        collector.accept("bulkhead_updates_active", updates.getCount());
        collector.accept("bulkhead_boundary_reserved_kbps", (double) IntStream.range(0, topology.getDirectedLinkCount())
                .mapToLong(ledger::getReservedKbps)
                .sum());
        collector.accept("bulkhead_boundary_down_links", overviews.countDownLinks());
        collector.accept("bulkhead_domains_suspect", countDomains(TrustState.SUSPECT));
        collector.accept("bulkhead_domains_quarantined", countDomains(TrustState.QUARANTINED));
        collector.accept("bulkhead_domains_unreachable", countDomains(TrustState.UNREACHABLE));
        collector.accept("bulkhead_topology_views_total", (double) network.getViewCount());
        collector.accept("bulkhead_retries_total", (double) retries.getRetryCount());
        collector.accept("bulkhead_reserve_rounds_total", (double) planner.getRoundCount());
        collector.accept("bulkhead_failed_routes_total", (double) failures.getFailedRouteCount());
        collector.accept("bulkhead_lossy_routes_total", (double) monitor.getLossyRouteCount());
        collector.accept("bulkhead_slow_routes_total", (double) auditor.getSlowRouteCount());
        collector.accept("bulkhead_ignored_claims_total", (double) reports.getIgnoredClaimCount());
    }

    private int countDomains(TrustState state) {
        return (int) children.getAll().stream()
                .filter(child -> trust.getStatus(child).getState() == state)
                .count();
    }
}
