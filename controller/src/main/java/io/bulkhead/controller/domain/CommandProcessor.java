package io.bulkhead.controller.domain;

import io.bulkhead.controller.domain.allocation.LocalRouter;
import io.bulkhead.controller.domain.ingress.IngressFlow;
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
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.routing.RepairRanks;
import io.bulkhead.routing.Terminal;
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

    /** The requests of the first queued Commands, or null if that has not been started. */
    private @Nullable ReserveReader reserves;

    private int[] reserveOrder = {};
    private int answeredCount;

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
        reserves = null;
    }

    /** Returns whether Commands remain. */
    boolean processCommands(ParentSession session, long nowNs) {
        int budget = context.settings.maxReservesPerStep() * RESERVE_COST;
        while (budget > 0 && !session.getQueuedCommands().isEmpty()) {
            Commands commands = session.getQueuedCommands().element();
            if (reserves == null) {
                reserves = new ReserveReader(commands.getReserves());
                reserveOrder = reserves.sortByRank();
                applyChanges(commands, nowNs);
                context.pipeline.recordStormEvents(countUpdateEvents(commands, reserves), nowNs);
                budget -= 1 + commands.getRemovedFlowsCount() + commands.getHopsCount() + commands.getIngressesCount();
                answeredCount = 0;
            }
            for (; budget > 0 && answeredCount < reserveOrder.length; budget -= RESERVE_COST) {
                answerReserve(reserves.createReserve(reserveOrder[answeredCount++]));
            }
            if (answeredCount == reserveOrder.length) {
                reserves = null;
                session.getQueuedCommands().remove();
                measurements.applyCommands(commands);
                commands.getInspectionsList().forEach(this::answerInspection);
                scheduleAcknowledgement(session, commands);
            }
        }
        return !session.getQueuedCommands().isEmpty();
    }

    /** Planning and trials must not make real updates wait as they do in a storm. */
    private static int countUpdateEvents(Commands commands, ReserveReader reserves) {
        int count = commands.getIngressesCount();
        for (int index = 0; index < reserves.getCount(); index++) {
            Reserve reserve = reserves.getTemplate(index);
            count += reserve.getPlan() == 0 && !reserve.getDryRun() ? 1 : 0;
        }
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
        }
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

    private void answerReserve(Reserve reserve) {
        if (reserve.getRank() < RepairRanks.COUNT) {
            localRouter.routeYieldingFlows(reserve.getRank());
        } else if (reserve.getPlan() == 0 && !reserve.getDryRun()) {
            localRouter.routeAllYieldingFlows();
        }
        IngressFlow flow = startsAtEndpoint(reserve.getRequest()) ? flows.findFlow(reserve.getFlowKey()) : null;
        IngressFlow reverse =
                reserve.getRequest().getBidirectional() ? flows.findFlow(reserve.getReverseFlowKey()) : null;
        LegAnswer answer = reserve.getPlan() == 0
                ? context.holds.reserve(reserve, flow, reverse)
                : context.holds.reserveForPlan(reserve, plans.findPlan(reserve.getPlan()));
        if (reserve.getDryRun()) {
            context.holds.releaseDirections(reserve);
        }
        context.reports.addReply(reserve.getRequestId(), answer);
    }

    private static boolean startsAtEndpoint(LegRequest request) {
        return request.getSidesCount() > 0
                && request.getSides(0).getTerminalsCount() > 0
                && Terminal.isEndpoint(request.getSides(0).getTerminals(0));
    }

    private void scheduleAcknowledgement(ParentSession session, Commands commands) {
        PendingCommands pending = session.addPending(commands);
        UpdatePipeline pipeline = context.pipeline;
        if (commands.getAwaited() || commands.getRemovedFlowsCount() > 0) {
            pipeline.markAwaited();
        }
        int changeCount = commands.getRemovedFlowsCount() + commands.getFailedRoutesCount() + commands.getHopsCount();
        if (changeCount == 0 && commands.getIngressesCount() == 0 && !commands.getRepeatsFailures()) {
            session.confirm(pending);
        } else if (commands.getIngressesCount() == 0) {
            pipeline.onConfirmed(() -> session.confirm(pending));
        } else {
            pipeline.onSafeToMove(() -> pipeline.onConfirmed(() -> session.confirm(pending)));
        }
    }
}
