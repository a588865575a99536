package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Decisions;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.DecisionLog;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.contingency.RiskReports;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.update.MigrationScheduler;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainedLegs;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.ProbeResults;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Risk;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.protocol.Submit;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parent's side of drains, reoptimization, what-if and traces. All of it runs outside the path of a reroute. */
public final class Operations {
    /** Of dry runs and traces together. */
    private static final int MAX_QUERY_COUNT = 64;

    /** Above that of a drain with the longest IDs and reason. A lying domain chooses the size. */
    private static final int MAX_ENCRYPTED_DRAIN_BYTES = 4_096;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final Children children;

    private final AbstractNetwork network;

    private final TrustRegistry trust;
    private final FlowTable flows;

    private final UpdateEngine engine;
    private final RequestHandler requests;
    private final DrainTable drains;
    private final MigrationScheduler migrations;
    private final Evacuator evacuator;
    private final Baselines baselines;
    private final Reoptimizer reoptimizer;
    private final DryRuns dryRuns;
    private final FlowProber prober;
    private final RegionQueries regionQueries;
    private final RegionDrains regionDrains;
    private final PathExpander expander;
    private final RiskReports risks;
    private final DecisionLog decisions;

    public Operations(
            ParentContext context,
            StoreContents store,
            UpdateEngine engine,
            RequestHandler requests,
            RiskReports risks,
            DecisionLog decisions) {
        this.decisions = decisions;
        this.risks = risks;
        environment = context.environment();
        topology = context.topology();
        children = context.children();
        network = context.network();

        trust = context.trust();
        flows = context.flows();
        RouteTable routes = context.routes();
        this.engine = engine;
        this.requests = requests;
        drains = new DrainTable(topology, store, context.batch(), children, network);
        migrations = engine.migrations;
        evacuator = new Evacuator(
                topology,
                context.flows(),
                routes,
                children,
                drains,
                migrations,
                engine.recovery,
                environment.getTimeNs());
        baselines = new Baselines(context);
        reoptimizer = new Reoptimizer(context, drains, baselines, migrations);
        dryRuns = new DryRuns(context, this::getAvoidedDomains);
        prober = new FlowProber(environment, children);
        regionQueries = new RegionQueries(environment, topology, children);
        regionDrains = new RegionDrains(regionQueries, evacuator);
        expander = new PathExpander(topology, children, regionQueries);
        if (isRegion()) {
            drains.getDrains().getDrainsList().forEach(this::migrateDrain);
            // The inventory may have gained the element of a decision since it arrived.
            decisions.listDecisions().stream()
                    .map(decision -> decision.getRegionDrain().getChange())
                    .filter(change -> change.getDrained()
                            && drains.findDrain(change.getDrain().getElement()) == null)
                    .forEach(this::applyRegionDrain);
        }
    }

    private boolean isRegion() {
        return topology.getInventory().hasOutsideDomain();
    }

    private void migrateDrain(Drain drain) {
        Decision.Builder decision = Decision.newBuilder().setRevision(Decisions.APPLIED_LEGACY_REVISION);
        decision.getRegionDrainBuilder().getChangeBuilder().setDrain(drain).setDrained(true);
        decisions.acceptDecision(decision.build());
    }

    /** The flows must have been restored. */
    public void restoreReoptimization(StoreContents store) {
        if (!isRegion()) {
            baselines.start(store);
        }
        reoptimizer.restoreCheckpoint(store);
    }

    public List<Alarm> listAlarms() {
        return baselines.listAlarms();
    }

    /** Runs every 25 ms, before the reconciler. Drains take precedence over reoptimization. */
    public void runTick(boolean isWarmingUp, long nowNs) {
        migrations.beginTick(nowNs);
        boolean isRepairing =
                migrations.isBusy() || engine.isRepairing(nowNs) || engine.failures.hasRecentFailure(nowNs);
        baselines.runTick(isWarmingUp || isRepairing, nowNs);
        evacuator.startMoves(nowNs);
        if (!isWarmingUp) {
            reoptimizer.startMoves(nowNs);
        }

        prober.advanceTraces(nowNs);
        regionQueries.expireQueries(nowNs);
    }

    /** Takes the parts of {@code report} that are for an operation. It reads no list while none is in progress. */
    public void handleReport(Child child, Report report) {
        if (report.hasDrainedLegs()) {
            drains.onReport(child, report.getDrainedLegs());
        }
        report.getQueryRepliesList().forEach(reply -> regionQueries.onReply(child, reply));

        if (prober.getCount() > 0) {
            report.getReceivedProbesList().forEach(nonce -> prober.onProbeReceived(child, nonce));
        }
    }

    public ReoptimizationProgress getReoptimizationProgress() {
        return reoptimizer.getProgress();
    }

    public Outcome executeCommand(OperationCommand command) {
        return switch (command.getBodyCase()) {
            case SET_DRAIN -> setDrain(command.getSetDrain());
            case REOPTIMIZE -> reoptimizer.addRequest(command.getReoptimize());
            case SET_REGION_DRAIN -> issueDecision(Decision.newBuilder().setRegionDrain(command.getSetRegionDrain()));
            case SET_INTERIOR_DRAIN -> setInteriorDrain(command.getSetInteriorDrain());
            case SWITCH_OVER ->
                Switchovers.switchOver(
                        command, flows.findById(command.getSwitchOver()), migrations, drains.getSelection());
            case BODY_NOT_SET -> RequestHandler.buildError(Outcome.Code.INVALID, "command", "", "is not supported");
        };
    }

    private Outcome setInteriorDrain(EncryptedDrain drain) {
        return drain.getSerializedSize() > MAX_ENCRYPTED_DRAIN_BYTES
                ? RequestHandler.buildError(
                        Outcome.Code.INVALID,
                        "domain",
                        drain.getDomain(),
                        "encoded the drain in more than " + MAX_ENCRYPTED_DRAIN_BYTES + " bytes")
                : issueDecision(Decision.newBuilder().setInteriorDrain(drain));
    }

    private Outcome issueDecision(Decision.Builder decision) {
        return Outcome.newBuilder()
                .setRevision(decisions.issueDecision(decision))
                .build();
    }

    /** Only in a region. An element that its inventory lacks may return, unless it may be in an inner region. */
    public void applyRegionDrain(SetDrain change) {
        if (!topology.hasRegions() || drains.checkChange(change).getCode() != Outcome.Code.NOT_FOUND) {
            drains.applyChange(change);
            onDrainsChanged();
        }
    }

    private Outcome setDrain(SetDrain change) {
        Outcome outcome = drains.checkChange(change);
        if (outcome.getCode() == Outcome.Code.ACCEPTED) {
            drains.applyChange(change);
            onDrainsChanged();
        }
        return outcome;
    }

    private void onDrainsChanged() {
        engine.restartNegotiations();
        evacuator.onDrainsChanged(environment.getTimeNs());
    }

    /** A gateway also asks after the change, so a negotiation from before the region had it starts again. */
    private void checkRegionDrain(RegionDrain request, Consumer<LeaderMessage.Builder> onReply) {
        Consumer<Outcome> onOutcome = outcome -> {
            if (outcome.getCode() == Outcome.Code.ACCEPTED) {
                onDrainsChanged();
                onReply.accept(LeaderMessage.newBuilder().setOperationReply(OperationReply.getDefaultInstance()));
            } else {
                onReply.accept(LeaderMessage.newBuilder().setOutcome(outcome));
            }
        };
        Outcome own = isRegion() ? drains.checkChange(request.getChange()) : null;
        if (own == null || own.getCode() == Outcome.Code.NOT_FOUND) {
            regionDrains.checkDrain(request, onOutcome);
        } else {
            onOutcome.accept(own);
        }
    }

    /** Only in a region. */
    public void setInheritedSrlgs(List<Integer> srlgs) {
        drains.setInheritedSrlgs(srlgs);
        onDrainsChanged();
    }

    /** Only in a region: returns its legs that its parent must move flows off. The SRLGs only confirm their drains. */
    public DrainedLegs getDrainedLegs() {
        DrainedLegs.Builder legs =
                DrainedLegs.newBuilder().addAllLegIds(evacuator.listLegsForParent(drains.getSelection()));
        drains.getInheritedSrlgs().forEach(srlg -> legs.addSrlgsBuilder().setSrlg(srlg));
        return legs.build();
    }

    public PathExpander getExpander() {
        return expander;
    }

    /** Calls {@code onReply} once, now or later. */
    public void executeQuery(OperationQuery query, Consumer<LeaderMessage.Builder> onReply) {
        Consumer<OperationReply.Builder> onResult =
                result -> onReply.accept(LeaderMessage.newBuilder().setOperationReply(result));
        OperationReply.Builder reply = OperationReply.newBuilder();
        Outcome outcome = Outcome.getDefaultInstance();
        switch (query.getBodyCase()) {
            case LIST_DRAINS ->
                regionDrains.listDrains(drains.getDrains(), result -> onResult.accept(reply.setDrains(result)));
            case GET_DRAIN_PROGRESS ->
                regionDrains.getProgress(
                        query.getGetDrainProgress(), result -> onResult.accept(reply.setDrainProgress(result)));
            case CHECK_REGION_DRAIN -> checkRegionDrain(query.getCheckRegionDrain(), onReply);
            case GET_DRAIN_REVISIONS -> onResult.accept(reply.setDrainRevisions(decisions.getDrainRevisions()));
            case GET_REOPTIMIZATION -> onResult.accept(reply.setReoptimization(reoptimizer.getProgress()));
            case PLACE_FLOW ->
                outcome = placeFlow(query.getPlaceFlow(), result -> onResult.accept(reply.setPlacement(result)));
            case ASSESS_CUT -> outcome = assessCut(query.getAssessCut(), onReply);
            case ASSESS_RISK -> outcome = assessRisk(query.getAssessRisk(), onReply);
            case LIST_CONTINGENCIES -> onResult.accept(reply.setContingencies(risks.listContingencies()));
            case PROBE_FLOW ->
                outcome = probeFlow(
                        flows.findById(query.getProbeFlow()),
                        query.getProbeFlow(),
                        result -> onResult.accept(reply.setProbes(result)));
            case PROBE_FLOW_KEY ->
                outcome = probeFlow(
                        flows.findByKey(query.getProbeFlowKey()),
                        "",
                        result -> onResult.accept(reply.setProbes(result)));
            case EXPAND_LEG, BODY_NOT_SET ->
                outcome = RequestHandler.buildError(Outcome.Code.INVALID, "query", "", "is not supported");
        }
        if (outcome.getCode() != Outcome.Code.ACCEPTED) {
            onReply.accept(LeaderMessage.newBuilder().setOutcome(outcome));
        }
    }

    private Outcome placeFlow(FlowSpec spec, Consumer<Placement> onResult) {
        if (dryRuns.getCount() + prober.getCount() >= MAX_QUERY_COUNT) {
            return buildOverloadError(MAX_QUERY_COUNT + " dry runs and traces");
        }
        if (spec.getDestinationsCount() > 0) {
            return RequestHandler.buildError(
                    Outcome.Code.INVALID,
                    "destinations",
                    "",
                    "must be absent from a what-if; ask for each destination");
        }
        Submit validation = Submit.newBuilder()
                .addChanges(FlowChange.newBuilder().setPut(spec))
                .setDryRun(true)
                .build();
        Outcome outcome = requests.handleSubmit(validation, "").getOutcomes(0);
        if (outcome.getCode() == Outcome.Code.ACCEPTED) {
            dryRuns.startRun(
                    FlowSpecs.validate(spec),
                    flows.findById(spec.getId()),
                    flows.groups.findGroup(spec.getDiversityGroup()),
                    onResult);
        }
        return outcome;
    }

    private Outcome assessCut(Element element, Consumer<LeaderMessage.Builder> onReply) {
        Selection selection = new Selection(topology);
        if (!selection.addElement(element)) {
            return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "id", element.getId(), "is not in the inventory");
        }
        Risk.Builder risk = switch (element.getKind()) {
            case DOMAIN -> Risk.newBuilder().setFailedDomain(selection.domains.nextSetBit(0));
            case LINK -> Risk.newBuilder().setBoundaryLink(selection.links.nextSetBit(0));
            default -> Risk.newBuilder().setSharedSrlg(Selection.findSharedSrlg(topology, element));
        };
        return assessRisk(risk.build(), onReply);
    }

    private Outcome assessRisk(Risk risk, Consumer<LeaderMessage.Builder> onReply) {
        List<String> untracedIds = listUntracedChildren(risk);
        boolean isStarted = risks.assessCut(
                risk,
                assessment -> onReply.accept(
                        assessment == null
                                ? LeaderMessage.newBuilder()
                                        .setOutcome(RequestHandler.buildError(
                                                Outcome.Code.OVERLOADED, "", "", "the assessment of the cut timed out"))
                                : LeaderMessage.newBuilder()
                                        .setOperationReply(OperationReply.newBuilder()
                                                .setCut(assessment.toBuilder().addAllUntracedDomains(untracedIds)))));
        return isStarted
                ? Outcome.getDefaultInstance()
                : buildOverloadError(RiskReports.MAX_WHAT_IF_COUNT + " assessments of cuts");
    }

    /** A shared SRLG may have links inside any child. An assessment leaves out those of a child without a session. */
    private List<String> listUntracedChildren(Risk risk) {
        Selection selection = new Selection(topology);
        if (risk.hasSharedSrlg()) {
            selection.addSharedSrlg(risk.getSharedSrlg());
        } else if (risk.hasBoundaryLink()) {
            selection.links.set(risk.getBoundaryLink());
        }
        return engine.recovery.listUntracedChildren(selection.links, domain -> switch (risk.getKindCase()) {
            case SHARED_SRLG -> children.findSession(domain) != null;
            case INTERIOR_ID -> domain == risk.getDomain();
            case FAILED_DOMAIN -> domain == risk.getFailedDomain();
            case BOUNDARY_LINK, KIND_NOT_SET -> false;
        });
    }

    private Outcome probeFlow(@Nullable Flow flow, String id, Consumer<ProbeResults> onResult) {
        if (flow == null || flow.getState() == FlowState.DELETED) {
            return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "id", id, "is not a known flow");
        }
        if (dryRuns.getCount() + prober.getCount() >= MAX_QUERY_COUNT) {
            return buildOverloadError(MAX_QUERY_COUNT + " dry runs and traces");
        }
        prober.startTrace(flow, probes -> expander.completeTrace(flow, probes, onResult));
        return Outcome.getDefaultInstance();
    }

    private BitSet getAvoidedDomains() {
        return network.addDrainedDomains(trust.getExcludedDomains());
    }

    private static Outcome buildOverloadError(String work) {
        return RequestHandler.buildError(Outcome.Code.OVERLOADED, "", "", work + " are in progress");
    }

    /** Runs in every step. */
    public void advanceDryRuns(long nowNs) {
        dryRuns.advanceRuns(nowNs);
    }
}
