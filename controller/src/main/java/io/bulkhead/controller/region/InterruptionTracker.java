package io.bulkhead.controller.region;

import com.google.common.collect.Iterables;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.protocol.Report;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a child a last resort if it keeps interrupting the updates of the region's parent. The parent can charge that only
 * to the whole region, which a flow with an endpoint in it cannot avoid.
 */
final class InterruptionTracker {
    /** Interruptions further apart than this many deadlines are unrelated. */
    private static final int WINDOW_DEADLINE_COUNT = 2;

    /** A second interruption that comes at once is usually a race with the first. */
    private static final int MAX_PROMPT_COUNT = 2;

    private record Interruptions(int count, long latestNs) {}

    private record OpenSession(Session session, long openedNs) {}

    private final RegionContext context;
    private final InheritedRoutes routes;

    /** By directed link: when its failure last interrupted a route, unless the child has reported it up since. */
    private final Map<Integer, Long> downTimesNs = new HashMap<>();

    // By child number.
    private final @Nullable Interruptions[] interruptions;
    private final @Nullable OpenSession[] sessions;

    InterruptionTracker(RegionContext context, InheritedRoutes routes) {
        this.context = context;
        this.routes = routes;
        interruptions = new Interruptions[context.topology().getDomainCount()];
        sessions = new OpenSession[interruptions.length];
    }

    void onChildReport(Child child, Report report) {
        for (int label : Iterables.concat(report.getFailedRoutesList(), report.getUnconfirmedRoutesList())) {
            Route route = routes.findRoute(label);
            if (route != null && route.isInUse() && route.findDomainIndex(child.number) >= 0) {
                recordInterruption(child, route.createdNs);
            }
        }
        report.getPortsList().stream()
                .filter(PortStatus::getDown)
                .mapToInt(status -> context.topology().findExit(child.number, status.getPort()))
                .filter(exit -> exit >= 0)
                .distinct()
                .forEach(exit -> recordPortDown(child, exit));
        report.getPortsList().stream()
                .filter(status -> !status.getDown())
                .forEach(status -> recordPortUp(child, status.getPort()));
    }

    /** A cut fiber is not repaired within a deadline, so the next attempt need not go through the child too. */
    private void recordPortUp(Child child, int port) {
        long nowNs = context.environment().getTimeNs();
        Long downNs = downTimesNs.remove(context.topology().findExit(child.number, port));
        if (downNs != null
                && nowNs - downNs < context.environment().getSettings().deadlineNs()) {
            context.trust().markSlow(child.number, nowNs);
        }
    }

    private void recordPortDown(Child child, int exit) {
        for (Route route : Iterables.concat(
                context.routes().copyRoutesOnLink(exit), context.routes().copyRoutesOnLink(exit ^ 1))) {
            if (route.isInherited && route.isInUse()) {
                downTimesNs.put(exit, context.environment().getTimeNs());
                recordInterruption(child, route.createdNs);
            }
        }
    }

    void checkSessions(long nowNs) {
        for (Child child : context.children().getAll()) {
            OpenSession known = sessions[child.number];
            Session present = child.getSession();
            if (known != null && known.session() == present) {
                continue;
            }
            if (known != null) {
                recordInterruption(child, known.openedNs());
            }
            sessions[child.number] = present == null ? null : new OpenSession(present, nowNs);
        }
    }

    /** Counts the loss of a route or a session from {@code startNs}, unless the last interruption explains it. */
    private void recordInterruption(Child child, long startNs) {
        long nowNs = context.environment().getTimeNs();
        long deadlineNs = context.environment().getSettings().deadlineNs();
        Interruptions previous = interruptions[child.number];
        if (previous == null
                || context.deadlines().getWaitNs(previous.latestNs()) >= WINDOW_DEADLINE_COUNT * deadlineNs) {
            interruptions[child.number] = new Interruptions(1, nowNs);
        } else if (startNs >= previous.latestNs() && nowNs > previous.latestNs()) {
            interruptions[child.number] = new Interruptions(previous.count() + 1, nowNs);
            if (previous.count() >= MAX_PROMPT_COUNT || context.deadlines().getWaitNs(startNs) > deadlineNs / 4) {
                context.trust().markSlow(child.number, nowNs);
            }
        }
    }
}
