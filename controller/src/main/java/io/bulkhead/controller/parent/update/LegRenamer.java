package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.recovery.RetainedHops;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the IDs that a child gives to the legs which it has adopted from its switches. They differ from the logged ones if it
 * has lost the key of its leg IDs too. The label and the entry port identify the hop, which forwards as before.
 */
final class LegRenamer {
    private final EngineContext context;

    LegRenamer(EngineContext context) {
        this.context = context;
    }

    /** Must precede every other use of {@code hello}. */
    void renameLegs(Child child, Hello hello) {
        if (!hello.getHasLostState()) {
            return;
        }
        Map<RetainedHops.Key, Integer> exitPorts = new HashMap<>();
        hello.getSurvey()
                .getHopsList()
                .forEach(surveyed ->
                        exitPorts.put(new RetainedHops.Key(child.number, surveyed.getHop()), surveyed.getExitPort()));
        Set<Integer> unnamedLabels = new HashSet<>(hello.getUnnamedRoutesList());
        // Each renaming rewrites the route's flows, so a hop counts once.
        Set<RetainedHops.Key> visitedKeys = new HashSet<>();
        for (Hop hop : hello.getHopsList()) {
            RetainedHops.Key key = new RetainedHops.Key(child.number, hop);
            Route route = context.parent.routes().findRoute(hop.getRouteLabel());
            Integer index = route == null ? null : findHopIndex(route, key);
            if (route == null || index == null || !route.isInUse() || !route.isVerified() || !visitedKeys.add(key)) {
                continue;
            }
            Hop expected = route.buildHop(index);
            // A log that may be old can have an earlier route with the label.
            boolean hasSameExit = !context.parent.counters().isRecovering()
                    || Objects.equals(
                            exitPorts.get(key), expected.hasEndpoint() ? Route.NO_PORT : route.getPort(index + 1));
            // Any child of a region can invent a prefix, and the logged ID tells the region which one is true.
            boolean mayBeInvented = index == Route.PREFIX_INDEX && unnamedLabels.contains(route.label);
            if (hop.getLegId() != expected.getLegId()
                    && hop.getLegId() != 0
                    && hasSameDelivery(hop, expected)
                    && hasSameExit
                    && !mayBeInvented) {
                renameLeg(route, index, hop.getLegId());
            }
        }
    }

    private @Nullable Integer findHopIndex(Route route, RetainedHops.Key key) {
        if (key.entryPort() == Route.NO_PORT) {
            return route.hasPrefix() && route.getSourceDomain() == key.domain() ? Route.PREFIX_INDEX : null;
        }
        int exit = context.parent.topology().findExit(key.domain(), key.entryPort());
        return exit >= 0 && route.usesLink(exit ^ 1) ? route.findLinkIndex(exit ^ 1) : null;
    }

    private static boolean hasSameDelivery(Hop actual, Hop expected) {
        return actual.hasEndpoint() == expected.hasEndpoint()
                && actual.getEndpoint() == expected.getEndpoint()
                && actual.getStream().equals(expected.getStream());
    }

    private void renameLeg(Route route, int index, long legId) {
        context.paths.renameLeg(route, index, legId);
        for (Path path : route.paths) {
            context.log.markDirty(path.flow);
            context.schedule.invalidateFlow(path.flow);
        }
    }
}
