package io.bulkhead.controller.domain;

import io.bulkhead.controller.domain.allocation.BatchGranter;
import io.bulkhead.controller.domain.allocation.LocalRouter;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.plan.PlanTable;
import io.bulkhead.controller.domain.recovery.UnreadSwitches;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.controller.domain.verification.LegInspector;
import io.bulkhead.controller.domain.verification.Measurements;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.controller.uplink.ParentSession.PendingCommands;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressPath;
import io.bulkhead.protocol.Inspection;
import io.bulkhead.protocol.PlanCommand;
import org.jspecify.annotations.Nullable;

/** Applies a session's queued Commands, a bounded amount in each step. */
final class CommandProcessor {
    /** A search costs about as much as this many other commands. */
    private static final int RESERVE_COST = 8;

    final UnreadSwitches unreadSwitches;

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final LocalRouter localRouter;
    private final PlanTable plans;
    private final Measurements measurements;

    /** For the first queued Commands, or null if that has not been started. */
    private @Nullable BatchGranter granter;

    private Runnable onAnswered = () -> {};

    CommandProcessor(
            DomainContext context,
            HopTable hops,
            IngressTable flows,
            IngressUpdater updater,
            LocalRouter localRouter,
            PlanTable plans) {
        this.localRouter = localRouter;
        this.plans = plans;
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.updater = updater;
        unreadSwitches = new UnreadSwitches(context);
        measurements = new Measurements(context);
    }

    void onSessionEnded() {
        granter = null;
    }

    /** Returns whether Commands remain. */
    boolean processCommands(ParentSession session, long nowNs) {
        int budget = context.settings.maxReservesPerStep() * RESERVE_COST;
        while (budget > 0 && !session.getQueuedCommands().isEmpty()) {
            Commands commands = session.getQueuedCommands().element();
            if (granter == null) {
                applyChanges(commands, nowNs);
                // Neither waits for the searches, which take a carrier over 100 ms in a storm.
                measurements.applyCommands(commands);
                onAnswered = scheduleAcknowledgement(session, commands);
                localRouter.wakeFlows();
                granter = new BatchGranter(context, flows, plans, localRouter, commands.getReserves());
                context.pipeline.recordStormEvents(countUpdateEvents(commands) + granter.countRealRequests(), nowNs);
                budget -= 1 + commands.getRemovedFlowsCount() + commands.getHopsCount() + commands.getIngressesCount();
            }
            for (; budget > 0 && !granter.isFinished(); budget -= RESERVE_COST) {
                granter.grantNext();
            }
            if (granter.isFinished()) {
                granter = null;
                session.getQueuedCommands().remove();
                commands.getPlansList().forEach(command -> plans.applyActivation(command, nowNs));
                commands.getInspectionsList().forEach(this::answerInspection);
                onAnswered.run();
            }
        }
        return !session.getQueuedCommands().isEmpty();
    }

    /** Planning and what-ifs must not make real updates wait as they do in a storm. */
    private static int countUpdateEvents(Commands commands) {
        int count = commands.getIngressesCount();

        for (Hop hop : commands.getHopsList()) {
            count += hop.getIsDormant() ? 0 : 1;
        }
        return count;
    }

    private void applyChanges(Commands commands, long nowNs) {
        context.drains.applyDecisions(commands.getDecisionsList());
        commands.getAssignmentsList().forEach(flows::assignFlow);
        context.conditions.applyCommands(commands);
        if (commands.hasDrainedSrlgs()) {
            context.drains.setSharedSrlgs(commands.getDrainedSrlgs().getSrlgsList());
        }
        for (int index = 0; index < commands.getRemovedFlowsCount(); index++) {
            flows.removeFlow(commands.getRemovedFlows(index));
        }
        flows.removals.labelPaths(commands.getRemovedPathsList());
        flows.removals.onRoutesFailed(commands.getFailedRoutesList());
        for (Hop hop : commands.getHopsList()) {
            if (hop.getRateKbps() > 0) {
                failIfStale(hop.getRouteLabel(), nowNs);
            }
            hops.applyHop(hop, nowNs);
        }
        if (commands.hasUnreadKbps()) {
            unreadSwitches.reserveCapacity(commands.getUnreadKbps());
        }
        if (commands.getAwaitsRead()) {
            unreadSwitches.awaitRead();
        }
        for (Ingress ingress : commands.getIngressesList()) {
            for (IngressPath path : ingress.getPathsList()) {
                failIfStale(path.getRouteLabel(), nowNs);
            }
            updater.applyIngress(ingress);
        }
        for (PlanCommand command : commands.getPlansList()) {
            plans.applyCommand(command, nowNs);
        }
        for (int index = 0; index < commands.getReleasedHoldsCount(); index++) {
            context.holds.release(commands.getReleasedHolds(index));
            plans.releaseHold(commands.getReleasedHolds(index));
        }
        for (int index = 0; index < commands.getPreparedHoldsCount(); index++) {
            context.holds.markPrepared(commands.getPreparedHolds(index));
        }
        context.displacedTraffic.applyCommands(commands);
        context.interior.portLoads.reviewPorts();
    }

    /** The parent may have issued a stale path's label again, for a route that its packets must not follow. */
    private void failIfStale(int routeLabel, long nowNs) {
        if (routeLabel != DataPlane.NO_LABEL
                && context.interior.portLoads.isStaleLabel(routeLabel)
                && !context.routes.hasRoute(routeLabel)) {
            context.routes.failRoute(routeLabel, "a stale path has their label", nowNs);
        }
    }

    private void answerInspection(Inspection inspection) {
        context.reports.addInspectionReply(new LegInspector(context, flows).createReply(inspection));
    }

    /** Returns what to run once the requests are answered. The acknowledgement must follow the holds that they displace. */
    private Runnable scheduleAcknowledgement(ParentSession session, Commands commands) {
        PendingCommands pending = session.addPending(commands);
        int[] remainingCount = {2};
        Runnable onDone = () -> {
            if (--remainingCount[0] == 0) {
                session.confirm(pending);
            }
        };
        UpdatePipeline pipeline = context.pipeline;
        if (commands.getAwaited() || commands.getRemovedFlowsCount() > 0) {
            pipeline.markAwaited();
        }
        int changeCount = commands.getRemovedFlowsCount() + commands.getFailedRoutesCount() + commands.getHopsCount();
        if (changeCount == 0 && commands.getIngressesCount() == 0 && !commands.getRepeatsFailures()) {
            onDone.run();
        } else if (commands.getIngressesCount() == 0) {
            pipeline.onConfirmed(onDone);
        } else {
            pipeline.onSafeToMove(() -> pipeline.onConfirmed(onDone));
        }
        return onDone;
    }
}
