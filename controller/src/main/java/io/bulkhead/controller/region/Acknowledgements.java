package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.controller.uplink.ParentSession.PendingCommands;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.PartialAcknowledgement;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Acknowledges a parent's Commands, in order, once their hops are in the region's log and applied by its children. The
 * routes of a child that is absent or late are reported as unconfirmed, so that it cannot stall the whole region. Until then,
 * partial acknowledgements let the updates go on that do not need it.
 */
final class Acknowledgements {
    /** The routes whose hops one child has been sent. */
    private record Wait(Child child, Session session, List<Route> routes) {}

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

    private final RegionContext context;
    private final UpwardReport report;
    private final ArrayDeque<Pending> queue = new ArrayDeque<>();

    Acknowledgements(RegionContext context, UpwardReport report) {
        this.context = context;
        this.report = report;
    }

    void onSessionEnded() {
        queue.clear();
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
                    awaitChild(pending, context.children().getChild(route.domains[index]), route, nowNs);
                }
            }
        }
    }

    private void awaitChild(Pending pending, Child child, Route route, long nowNs) {
        Session session = child.getSession();
        if (session == null || context.deadlines().getLagNs(session, nowNs) > getTimeoutNs(child)) {
            reportUnconfirmed(route, child);
            return;
        }
        Wait wait = pending.waits.get(child.number);
        if (wait == null) {
            wait = new Wait(child, session, new ArrayList<>());
            pending.waits.put(child.number, wait);
            session.getOutbox().setAwaited(true);
            // The child must also have the log position of these hops, or it could not show that the region has lost
            // them.
            context.batch().runAfterCommit(() -> session.runWhenApplied(() -> pending.waits.remove(child.number)));
        }
        wait.routes().add(route);
    }

    /** Leaves time for the report within the parent's deadline, and for the report of a child that is a region. */
    private long getTimeoutNs(Child child) {
        return context.environment().getSettings().deadlineNs() * (child.isRegion ? 4 : 3) / 5;
    }

    void advance(ParentSession session, long nowNs) {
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
                            .allMatch(wait -> context.deadlines().getLagNs(wait.session(), nowNs) > getSlowLagNs())) {
                pending.reportedWaitCount = pending.waits.size();
                PartialAcknowledgement.Builder partial =
                        report.editAwaited().addPartialAcknowledgementsBuilder().setSequence(pending.sequence);
                pending.waits
                        .values()
                        .forEach(wait -> wait.routes().forEach(route -> partial.addPendingRoutes(route.label)));
            }
        }
    }

    /** Returns whether the wait has ended without an acknowledgement. */
    private boolean abandonWait(Wait wait, long startNs, long nowNs) {
        long timeoutNs = getTimeoutNs(wait.child());
        boolean isOverdue = context.deadlines().getWaitNs(startNs) > timeoutNs;
        if (!isOverdue && wait.child().getSession() == wait.session()) {
            return false;
        }
        if (context.deadlines().getIdleNs(wait.child(), startNs) > timeoutNs) {
            context.trust().markSlow(wait.child().number, nowNs);
        }
        wait.routes().forEach(route -> reportUnconfirmed(route, wait.child()));
        return true;
    }

    private void reportUnconfirmed(Route route, Child child) {
        int index = route.findDomainIndex(child.number);
        context.routes().locateFault(route, index, index);
        report.addUnconfirmedRoute(route.label);
    }
}
