package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Screens the counters of all routes. It may run on a worker, one batch at a time, and reads only a route's final fields. */
final class CounterAnalysis {
    private static final int IDLE_SWEEPS_PER_PROBE = 16;

    /** An idle route has then been given three probes. */
    private static final int MAX_UNOBSERVED_SWEEP_COUNT = 4 * IDLE_SWEEPS_PER_PROBE;
    /** About this many routes through domains without a session are probed in each sweep, since none reports its cuts. */
    private static final int UNREPORTED_PROBES_PER_SWEEP = 3_000;

    /** A carrier's further reference routes have so few packets that they would only delay the verdict. */
    private static final int MAX_REFERENCE_COUNT = 32;

    /** Above the rate of an idle route's probes. */
    private static final double MIN_REFERENCE_PACKETS_PER_SECOND = 0.7;

    /** One batch of input, which the controller's thread fills, and its findings. */
    static final class Batch implements CounterScreen.Listener {
        /** In their order, since a label can be used again. */
        final List<RouteChange> routeChanges = new ArrayList<>();

        final List<ChildCounters> counters = new ArrayList<>();
        int counterCount;

        /** The time since the previous batch that ended a sweep; 0 if this one ends none. */
        long sweepIntervalNs;

        final BitSet unreachableDomains = new BitSet();

        /** The busiest routes first, since their checks end soonest. */
        final List<Anomaly> anomalies = new ArrayList<>();

        /** For each route whose last domain has counted no packet until this batch. */
        final List<Progress> progress = new ArrayList<>();

        /** By route, when that changes: whether its last domain has counted packets lately. */
        final Map<Route, Boolean> observations = new LinkedHashMap<>();
        /** The changed results of {@link LossEstimate}. */
        final Map<Route, Integer> lossesPpm = new LinkedHashMap<>();
        /** Routes that need a probe to have something to count. */
        final List<Route> idleRoutes = new ArrayList<>();

        /** At the end of a sweep: by transit domain, the busiest first. */
        final Int2ObjectMap<List<ReferenceRoute>> references = new Int2ObjectLinkedOpenHashMap<>();

        @Override
        public void onSign(CounterScreen screen, CounterScreen.Sign sign, int fromIndex, int toIndex) {
            anomalies.add(new Anomaly(
                    screen.route, screen.getPacketsPerSecond(), sign != CounterScreen.Sign.DRIFT, fromIndex, toIndex));
        }
    }

    record Anomaly(Route route, float packetsPerSecond, boolean isSilent, int fromIndex, int toIndex) {}

    record RouteChange(Route route, boolean isAdded) {}

    /** The counts are at most {@code ageNs} older than their round, and came {@code latenessNs} later than this child's usually do. */
    record ChildCounters(int domain, RouteCounters counters, long ageNs, long latenessNs) {}

    /** {@code silentObserverIndex} is that of the first observer that no packet has reached, or -1 if that is unknown. */
    record Progress(Route route, boolean isReached, int silentObserverIndex, long unreachedRound) {}

    /** The busiest route that crosses a domain by some port, or between some two neighbours. */
    record ReferenceRoute(Route route, float packetsPerSecond) {}

    private final BoundaryTopology topology;
    private final Int2ObjectMap<CounterScreen> screensByLabel = new Int2ObjectLinkedOpenHashMap<>();
    private long sweepCount;

    /** The number of routes that crossed an unreachable domain in the last sweep. */
    private int unreportedCount;

    CounterAnalysis(BoundaryTopology topology) {
        this.topology = topology;
    }

    void analyzeBatch(Batch batch) {
        for (RouteChange change : batch.routeChanges) {
            Route route = change.route();
            if (change.isAdded()) {
                CounterScreen screen = new CounterScreen(route, 0);
                screen.idleSweepCount = route.label % IDLE_SWEEPS_PER_PROBE;
                screensByLabel.put(route.label, screen);
            } else {
                screensByLabel.remove(route.label);
            }
        }
        addCounts(batch);
        batch.anomalies.sort(
                Comparator.comparingDouble(Anomaly::packetsPerSecond).reversed());
        if (batch.sweepIntervalNs > 0) {
            endSweep(batch);
        }
    }

    /** Visits the counts in the order of their routes, since each visit of another route misses the cache. */
    private void addCounts(Batch batch) {
        LongArrayList keys = new LongArrayList(batch.counterCount);
        IntArrayList exits = new IntArrayList(batch.counterCount);
        LongArrayList packetCounts = new LongArrayList(batch.counterCount);
        List<ChildCounters> senders = new ArrayList<>(batch.counterCount);
        for (ChildCounters child : batch.counters) {
            Observers.forEachCounter(topology, child.domain(), child.counters(), (label, exit, packetCount) -> {
                keys.add((long) label << Integer.SIZE | keys.size());
                exits.add(exit);
                packetCounts.add(packetCount);
                senders.add(child);
            });
        }
        LongArrays.radixSort(keys.elements(), 0, keys.size());
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            CounterScreen screen = screensByLabel.get((int) (keys.getLong(keyIndex) >> Integer.SIZE));
            int index = (int) keys.getLong(keyIndex);
            int observerIndex = screen == null ? -1 : screen.findObserverIndex(exits.getInt(index));
            if (screen != null && observerIndex >= 0) {
                screen.addCount(observerIndex, packetCounts.getLong(index), senders.get(index), batch);
                addProgress(batch, senders.get(index), screen, observerIndex);
            }
        }
    }

    private static void addProgress(Batch batch, ChildCounters child, CounterScreen screen, int observerIndex) {
        if (!screen.isReached) {
            screen.isReached = screen.hasLastObserverCounted();
            batch.progress.add(new Progress(
                    screen.route,
                    screen.isReached,
                    screen.isReached ? -1 : screen.findFirstSilentObserver(),
                    observerIndex == screen.route.links.length
                            ? child.counters().getAsOfRound()
                            : 0));
        }
    }

    private void endSweep(Batch batch) {
        sweepCount++;
        int unreportedInterval = 1 + unreportedCount / UNREPORTED_PROBES_PER_SWEEP;
        unreportedCount = 0;
        Long2ObjectMap<CounterScreen> busiestByKey = new Long2ObjectLinkedOpenHashMap<>();
        for (CounterScreen screen : screensByLabel.values()) {
            Route route = screen.route;
            screen.updateRate(batch.sweepIntervalNs);
            addEstimates(batch, screen);
            boolean isUnreported = Boolean.FALSE.equals(screen.isObserved)
                    || (!batch.unreachableDomains.isEmpty()
                            && Arrays.stream(route.domains).anyMatch(batch.unreachableDomains::get));
            unreportedCount += isUnreported ? 1 : 0;
            if (screen.idleSweepCount >= IDLE_SWEEPS_PER_PROBE
                    || (isUnreported && (route.label + sweepCount) % unreportedInterval == 0)) {
                screen.idleSweepCount = 0;
                batch.idleRoutes.add(route);
            }
            if (screen.getPacketsPerSecond() >= MIN_REFERENCE_PACKETS_PER_SECOND) {
                nominateReference(screen, busiestByKey);
            }
        }
        busiestByKey.forEach((key, screen) -> batch.references
                .computeIfAbsent((int) (key >>> 48), (int domain) -> new ArrayList<>())
                .add(new ReferenceRoute(screen.route, screen.getPacketsPerSecond())));
        batch.references.replaceAll((domain, references) -> references.stream()
                .distinct()
                .sorted(Comparator.comparingDouble(ReferenceRoute::packetsPerSecond)
                        .reversed())
                .limit(MAX_REFERENCE_COUNT)
                .toList());
    }

    /** The group above measures an inherited route from end to end. */
    private static void addEstimates(Batch batch, CounterScreen screen) {
        if (screen.route.isInherited || !screen.hasLastObserver()) {
            return;
        }
        boolean isObserved = screen.unobservedSweepCount == 0;
        if ((isObserved || screen.unobservedSweepCount >= MAX_UNOBSERVED_SWEEP_COUNT)
                && !Objects.equals(screen.isObserved, isObserved)) {
            screen.isObserved = isObserved;
            batch.observations.put(screen.route, isObserved);
        }
        int lossPpm = screen.loss.advanceTime(batch.sweepIntervalNs, screen.getPacketsPerSecond());
        if (lossPpm != LossEstimate.NO_CHANGE) {
            batch.lossesPpm.put(screen.route, lossPpm);
        }
    }

    /** A key has the transit domain in its top 16 bits, then its kind, and then a link or two neighbours. */
    private void nominateReference(CounterScreen screen, Long2ObjectMap<CounterScreen> busiestByKey) {
        Route route = screen.route;
        for (int index = 1; index < route.links.length; index++) {
            if (route.domains[index + 1] == topology.getOutsideDomain()) {
                // A region sees no counter after this domain.
                continue;
            }
            long domainBits = (long) route.domains[index] << 48;
            long neighbourBits = 1L << 32 | (long) route.domains[index - 1] << 16 | route.domains[index + 1];
            for (long key : new long[] {route.links[index - 1], route.links[index], neighbourBits}) {
                CounterScreen busiest = busiestByKey.get(domainBits | key);
                if (busiest == null || busiest.getPacketsPerSecond() < screen.getPacketsPerSecond()) {
                    busiestByKey.put(domainBits | key, screen);
                }
            }
        }
    }
}
