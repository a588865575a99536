package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Fails all transit routes of a child that is quarantined for its own misbehavior and keeps reporting failures. It
 * could fail them itself, so this gives it no power; one at a time, it could keep some flow broken at every instant.
 */
public final class LiarEvacuator {
    /** Reports this far apart are separate waves. One cut causes a few. */
    private static final long WAVE_INTERVAL_NS = 100 * Timing.MS;

    private static final int MAX_WAVE_COUNT = 8;

    private record Waves(int count, long latestNs) {}

    private final RouteTable routes;
    private final TrustRegistry trust;
    private final FailureHandler failures;
    private final Int2ObjectMap<Waves> wavesByChild = new Int2ObjectOpenHashMap<>();

    public LiarEvacuator(RouteTable routes, TrustRegistry trust, FailureHandler failures) {
        this.routes = routes;
        this.trust = trust;
        this.failures = failures;
    }

    public void onFailuresReported(Child child, long nowNs) {
        if (!trust.hasMisbehaved(child.number)) {
            wavesByChild.remove(child.number);
            return;
        }
        Waves previous = wavesByChild.get(child.number);
        if (previous != null && nowNs - previous.latestNs() < WAVE_INTERVAL_NS) {
            return;
        }
        Waves waves = new Waves(previous == null ? 1 : previous.count() + 1, nowNs);
        wavesByChild.put(child.number, waves);
        if (waves.count() == MAX_WAVE_COUNT) {
            for (Route route : List.copyOf(routes.getRoutes())) {
                if (route.findDomainIndex(child.number) > 0 && route.domains[route.links.length] != child.number) {
                    failures.failRoute(route, nowNs);
                }
            }
        }
    }
}
