package io.bulkhead.controller.domain.state;

import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.state.RouteTable.Route;
import io.bulkhead.replication.TokenBucket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The broken routes that start here and have no flow with a standby. Giving one up would only shut its flows, which a repair would let
 * forward again. So that is left to the parent, unless the notices of the failure go on.
 */
final class NoticeHoldOff {
    /** Covers the copies of the first notice, and ends before the next of a domain that has no session. */
    private static final long HOLD_OFF_NS = 200_000_000;

    /** Exceeds the time after which a domain with a session repeats its notices. */
    private static final long RETENTION_NS = 2_000_000_000;

    /** A large failure needs its capacity at once. */
    private static final int MAX_PATH_COUNT = 64;

    private final Map<Route, Long> startTimesNs = new LinkedHashMap<>();
    private final TokenBucket pathLimit = TokenBucket.withRate(MAX_PATH_COUNT, MAX_PATH_COUNT);

    /** Returns false if {@code route} must fail now. */
    boolean tryHoldRoute(Route route, long nowNs) {
        removeExpiredRoutes(nowNs);
        Long startNs = startTimesNs.get(route);
        if (startNs != null) {
            return nowNs - startNs < HOLD_OFF_NS && hasOnlyLastPaths(route);
        }
        boolean isHeld = pathLimit.tryAcquire(route.paths.size(), nowNs) && hasOnlyLastPaths(route);
        if (isHeld) {
            startTimesNs.put(route, nowNs);
        }
        return isHeld;
    }

    private static boolean hasOnlyLastPaths(Route route) {
        return route.entryPorts.isEmpty()
                && route.replacedPaths.isEmpty()
                && route.paths.stream().allMatch(NoticeHoldOff::isOnlyPath);
    }

    private static boolean isOnlyPath(FlowPath path) {
        return path.flow.paths.equals(List.of(path));
    }

    private void removeExpiredRoutes(long nowNs) {
        var startTimes = startTimesNs.values().iterator();
        while (startTimes.hasNext() && nowNs - startTimes.next() > RETENTION_NS) {
            startTimes.remove();
        }
    }

    List<Route> takeRoutes(long nowNs) {
        removeExpiredRoutes(nowNs);
        List<Route> routes = List.copyOf(startTimesNs.keySet());
        startTimesNs.clear();
        return routes;
    }
}
