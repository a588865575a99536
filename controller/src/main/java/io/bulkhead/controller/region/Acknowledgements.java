package io.bulkhead.controller.region;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.controller.uplink.ParentSession.PendingCommands;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.PartialAcknowledgement;
import io.bulkhead.protocol.Report;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Acknowledges a parent's Commands, in order, once their hops are in the region's log and applied by its children. The
 * routes of a child that is absent or idle are reported as unconfirmed, so that it cannot stall the whole region. Until then,
 * partial acknowledgements let the updates go on that do not need it. Those of a child with a backlog are reported as late
 * instead, and as confirmed once it has applied them. The same reports of an inner region are passed on.
 */
final class Acknowledgements {
    /** The routes whose hops one child has been sent. */
    private static final class Wait {
        final Child child;
        final Session session;
        final List<Route> routes = new ArrayList<>();

        Wait(Child child, Session session) {
            this.child = child;
            this.session = session;
        }
    }

    private static final class Pending {
        final PendingCommands commands;
        final long sequence;
        final long receivedNs;

        /** By child number. */
        final Int2ObjectMap<Wait> waits = new Int2ObjectLinkedOpenHashMap<>();

        /** The size of {@link #waits} at the latest partial acknowledgement. */
        int reportedWaitCount;

        boolean isLogged;

        Pending(PendingCommands commands, long sequence, long receivedNs) {
            this.commands = commands;
            this.sequence = sequence;
            this.receivedNs = receivedNs;
        }
    }

    private record InnerHop(int region, Route route) {}

    private final RegionContext context;
    private final UpwardReport report;
    private final ArrayDeque<Pending> queue = new ArrayDeque<>();

    /** Those that the parent has been told are late, and their routes. */
    private final Set<Wait> lateWaits = new LinkedHashSet<>();

    private final Multiset<Route> lateRoutes = HashMultiset.create();

    /** The {@link #lateWaits} that end with an inner region's word, and not with its acknowledgement. */
    private final Map<InnerHop, Wait> innerWaits = new LinkedHashMap<>();

    Acknowledgements(RegionContext context, UpwardReport report) {
        this.context = context;
        this.report = report;
    }

    void onSessionEnded() {
        queue.clear();
        lateWaits.clear();
        lateRoutes.clear();
        innerWaits.clear();
    }

    void onChildReport(Child child, Report childReport) {
        Session session = child.getSession();
        if (!child.isRegion || session == null) {
            return;
        }
        for (InnerHop hop : listInnerHops(child, childReport.getLateRoutesList())) {
            Wait wait = new Wait(child, session);
            wait.routes.add(hop.route());
            if (innerWaits.putIfAbsent(hop, wait) == null) {
                lateWaits.add(wait);
                lateRoutes.add(hop.route());
            }
            // Each report is for the updates that have joined the route since the last.
            report.setRouteLate(hop.route().label, true);
        }
        listInnerHops(child, childReport.getUnconfirmedRoutesList()).forEach(hop -> endInnerWait(hop, false));
        listInnerHops(child, childReport.getConfirmedRoutesList()).forEach(hop -> endInnerWait(hop, true));
    }

    private List<InnerHop> listInnerHops(Child region, List<Integer> labels) {
        return labels.stream()
                .map(context.routes()::findRoute)
                .filter(route -> route != null && route.isInherited && route.findDomainIndex(region.number) >= 0)
                .map(route -> new InnerHop(region.number, route))
                .toList();
    }

    private void endInnerWait(InnerHop hop, boolean isApplied) {
        Wait wait = innerWaits.remove(hop);
        if (wait != null) {
            endLateWait(wait, isApplied);
        }
    }

    /** {@code routes} are those whose hops this step sends for the Commands, apart from removals. */
    void add(ParentSession session, Commands commands, List<Route> routes, long nowNs) {
        Pending pending = new Pending(session.addPending(commands), commands.getSequence(), nowNs);
        queue.add(pending);
        pending.reportedWaitCount = commands.getAwaited() ? Integer.MAX_VALUE : 0;
        pending.isLogged = routes.isEmpty();
        if (!pending.isLogged) {
            context.batch().runAfterCommit(() -> pending.isLogged = true);
        }
        // Without an update that waits for them, the hops only lower rates. Later ones follow them to the same
        // children.
        for (Route route : commands.getAwaited() ? routes : List.<Route>of()) {
            for (int index = route.getFirstHopIndex() + 1; index < route.domains.length; index++) {
                if (route.domains[index] != context.topology().getOutsideDomain()) {
                    awaitChild(pending, context.children().getChild(route.domains[index]), route);
                }
            }
        }
    }

    private void awaitChild(Pending pending, Child child, Route route) {
        Session session = child.getSession();
        if (session == null) {
            reportUnconfirmed(route, child);
            return;
        }
        pending.waits
                .computeIfAbsent(child.number, unused -> beginWait(pending, child, session))
                .routes
                .add(route);
    }

    private Wait beginWait(Pending pending, Child child, Session session) {
        Wait wait = new Wait(child, session);
        session.getOutbox().setAwaited(true);
        // The child must also have the log position of these hops, or it could not show that the region has lost them.
        context.batch()
                .runAfterCommit(() -> session.runWhenApplied(() -> {
                    pending.waits.remove(child.number);
                    endLateWait(wait, true);
                }));
        return wait;
    }

    private void endLateWait(Wait wait, boolean isApplied) {
        if (!lateWaits.remove(wait)) {
            return;
        }
        for (Route route : wait.routes) {
            lateRoutes.remove(route);
            if (!isApplied) {
                reportUnconfirmed(route, wait.child);
            } else if (!lateRoutes.contains(route)) {
                report.setRouteLate(route.label, false);
            }
        }
    }

    /** Leaves time for the report within the parent's deadline, and for the report of a child that is a region. */
    private long getTimeoutNs(Child child) {
        return context.environment().getSettings().deadlineNs() * (child.isRegion ? 4 : 3) / 5;
    }

    void advance(ParentSession session, long nowNs) {
        innerWaits.keySet().stream()
                .filter(hop -> !hop.route().isInUse())
                .toList()
                .forEach(hop -> endInnerWait(hop, false));
        lateWaits.stream()
                .filter(wait -> wait.child.getSession() != wait.session)
                .toList()
                .forEach(wait -> endLateWait(wait, false));
        innerWaits.values().removeIf(wait -> !lateWaits.contains(wait));
        for (Pending pending = queue.peek(); pending != null; pending = queue.peek()) {
            long receivedNs = pending.receivedNs;
            pending.waits.values().removeIf(wait -> abandonWait(wait, receivedNs, nowNs));
            if (!pending.isLogged || !pending.waits.isEmpty()) {
                if (context.deadlines().getWaitNs(receivedNs) > getSlowLagNs()) {
                    acknowledgePartly(nowNs);
                }
                return;
            }
            session.confirm(queue.remove().commands);
        }
    }

    private long getSlowLagNs() {
        return context.environment().getSettings().deadlineNs() / 20
                + context.deadlines().getMedianLagNs();
    }

    private void acknowledgePartly(long nowNs) {
        for (Pending pending : queue) {
            if (!pending.isLogged) {
                return;
            }
            if (pending.waits.size() < pending.reportedWaitCount
                    && pending.waits.values().stream()
                            .allMatch(wait -> context.deadlines().getLagNs(wait.session, nowNs) > getSlowLagNs())) {
                pending.reportedWaitCount = pending.waits.size();
                PartialAcknowledgement.Builder partial =
                        report.editAwaited().addPartialAcknowledgementsBuilder().setSequence(pending.sequence);
                pending.waits
                        .values()
                        .forEach(wait -> wait.routes.forEach(route -> partial.addPendingRoutes(route.label)));
            }
        }
    }

    /** Returns whether the wait has ended without an acknowledgement. */
    private boolean abandonWait(Wait wait, long startNs, long nowNs) {
        long timeoutNs = getTimeoutNs(wait.child);
        boolean hasSession = wait.child.getSession() == wait.session;
        long sinceNs = Math.min(startNs, wait.session.getOldestUnappliedNs(nowNs));
        if (hasSession && context.deadlines().getWaitNs(sinceNs) <= timeoutNs) {
            return false;
        }
        boolean isIdle = hasSession && context.deadlines().getIdleNs(wait.child, sinceNs) > timeoutNs;
        if (isIdle) {
            context.trust().markSlow(wait.child.number, nowNs);
        }
        if (isIdle || !hasSession) {
            wait.routes.forEach(route -> reportUnconfirmed(route, wait.child));
            return true;
        }
        lateWaits.add(wait);
        lateRoutes.addAll(wait.routes);
        for (Route route : wait.routes) {
            locateFault(route, wait.child);
            report.setRouteLate(route.label, true);
        }
        return true;
    }

    private void locateFault(Route route, Child child) {
        int index = route.findDomainIndex(child.number);
        context.routes().locateFault(route, index, index);
    }

    private void reportUnconfirmed(Route route, Child child) {
        locateFault(route, child);
        report.addUnconfirmedRoute(route.label);
    }
}
