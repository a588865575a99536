package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.DelayQueue;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.replication.TokenBucket;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The broken routes whose flows have no other path, for a short time after their first report. They keep their hops and their
 * capacity while their flows are repaired, so a flap interrupts a flow only once. Their reporters are then asked again.
 */
final class FailureHoldOff {
    private static final long HOLD_OFF_NS = 500 * Timing.MS;

    /** A region answers before its children repeat a failure, which must not get another hold-off. */
    private static final long MIN_INTERVAL_NS = 2_000 * Timing.MS;

    /** A large failure needs its capacity at once. Each child has its own allowance, so no liar can use up another's. */
    private static final int MAX_PATH_COUNT = 64;

    private static final class Hold {
        final Route route;
        final Set<Child> reporters = new LinkedHashSet<>();

        /** Its reporters have been asked again, and the next report fails the route. */
        boolean isExpired;

        /** A search has lacked capacity, so it also fails without an answer. */
        boolean isRevoked;

        /** The maximum until its reporters have said that it works. */
        long forgetNs = Long.MAX_VALUE;

        Hold(Route route) {
            this.route = route;
        }
    }

    private final Map<Route, Hold> holds = new LinkedHashMap<>();
    private final DelayQueue<Hold> expiries = new DelayQueue<>(HOLD_OFF_NS);
    private final Map<Child, TokenBucket> pathLimits = new HashMap<>();

    /** Returns whether {@code route} has had a hold-off, and gets no other yet. */
    boolean hasRoute(Route route, long nowNs) {
        return findHold(route, nowNs) != null;
    }

    private @Nullable Hold findHold(Route route, long nowNs) {
        Hold hold = holds.isEmpty() ? null : holds.get(route);
        return hold != null && nowNs < hold.forgetNs ? hold : null;
    }

    boolean isHeld(Route route) {
        Hold hold = holds.get(route);
        return hold != null && !hold.isExpired;
    }

    /** Returns false if {@code route} must fail now. */
    boolean tryHoldRoute(Child reporter, Route route, long nowNs) {
        Hold hold = findHold(route, nowNs);
        if (hold == null && canHoldRoute(reporter, route, nowNs)) {
            hold = new Hold(route);
            holds.put(route, hold);
            expiries.add(hold, nowNs);
        }
        if (hold == null || hold.isExpired) {
            return false;
        }
        hold.reporters.add(reporter);
        return true;
    }

    private boolean canHoldRoute(Child reporter, Route route, long nowNs) {
        TokenBucket limit =
                pathLimits.computeIfAbsent(reporter, unused -> TokenBucket.withRate(MAX_PATH_COUNT, MAX_PATH_COUNT));
        return route.isVerified()
                && limit.tryAcquire(route.paths.size(), nowNs)
                && route.paths.stream().allMatch(FailureHoldOff::isOnlyPath);
    }

    private static boolean isOnlyPath(Path path) {
        return path.direction.getPaths().equals(List.of(path));
    }

    /** Passes on each reporter and route whose time has ended. */
    void expireDueHolds(long nowNs, BiConsumer<Child, Route> consumer) {
        expiries.drainDue(nowNs, hold -> {
            if (!hold.isExpired) {
                expireHold(hold, consumer);
            }
        });
    }

    /** Passes on each reporter and route once, also if its reporters owe an answer already. */
    void revokeHolds(BiConsumer<Child, Route> consumer) {
        for (Hold hold : List.copyOf(holds.values())) {
            if (!hold.isRevoked && hold.forgetNs == Long.MAX_VALUE) {
                hold.isRevoked = true;
                expireHold(hold, consumer);
            }
        }
    }

    private void expireHold(Hold hold, BiConsumer<Child, Route> consumer) {
        if (hold.route.isInUse()) {
            hold.isExpired = true;
            hold.reporters.forEach(reporter -> consumer.accept(reporter, hold.route));
        }
    }

    void markRepaired(Route route, long nowNs) {
        Hold hold = holds.get(route);
        if (hold != null) {
            hold.forgetNs = Math.min(hold.forgetNs, nowNs + MIN_INTERVAL_NS);
        }
    }

    void removeRoute(Route route) {
        if (!holds.isEmpty()) {
            holds.remove(route);
        }
    }
}
