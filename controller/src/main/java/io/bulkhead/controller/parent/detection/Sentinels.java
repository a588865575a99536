package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;

/**
 * Polls the busiest transit routes of each domain, for the first sign of a blackhole. Their counters are screened on the
 * controller's thread, so that they never wait for the analysis of a sweep.
 */
final class Sentinels {
    private static final int ROUTES_PER_DOMAIN = 2;

    /** Nearly every lookup misses. */
    static final float LOAD_FACTOR = 0.125f;

    private final BoundaryTopology topology;
    private final CounterRounds rounds;
    private final CounterScreen.Listener listener;
    private Int2ObjectMap<CounterScreen> screensByLabel = new Int2ObjectOpenHashMap<>();

    Sentinels(BoundaryTopology topology, CounterRounds rounds, CounterScreen.Listener listener) {
        this.topology = topology;
        this.rounds = rounds;
        this.listener = listener;
    }

    /** Each of {@code referenceLists} has the reference routes of one domain, the busiest first. */
    void pollCounters(Collection<List<CounterAnalysis.ReferenceRoute>> referenceLists) {
        Int2ObjectMap<CounterScreen> previousScreens = screensByLabel;
        screensByLabel = new Int2ObjectOpenHashMap<>(previousScreens.size(), LOAD_FACTOR);
        for (List<CounterAnalysis.ReferenceRoute> references : referenceLists) {
            references.stream()
                    .filter(reference -> reference.route().isInUse())
                    .limit(ROUTES_PER_DOMAIN)
                    .forEach(reference -> {
                        Route route = reference.route();
                        CounterScreen screen = previousScreens.get(route.label);
                        screensByLabel.put(
                                route.label,
                                screen != null && screen.route == route
                                        ? screen
                                        : new CounterScreen(route, reference.packetsPerSecond()));
                        rounds.requestCounters(route, false);
                    });
        }
    }

    void screenCounters(CounterAnalysis.ChildCounters child) {
        Observers.forEachSelectedCounter(
                topology, child.domain(), child.counters(), screensByLabel, (screen, exit, packetCount) -> {
                    int observerIndex = screen.findObserverIndex(exit);
                    if (observerIndex >= 0) {
                        screen.addCount(observerIndex, packetCount, child, listener);
                    }
                });
    }
}
