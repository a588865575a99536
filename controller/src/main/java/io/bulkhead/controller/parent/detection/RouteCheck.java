package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.replication.TokenBucket;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the measurements of one route. A measurement repeats a cycle of read, probe, read and pause, until it shows
 * that data arrives or times out. {@link LossMeter} is right whatever the schedule, which only keeps its bounds tight.
 */
final class RouteCheck {
    private static final long CYCLE_NS = 80 * Timing.MS;

    /** A measurement waits this long for a route to carry data. The slowest flows send a packet a second. */
    private static final long DATA_TIMEOUT_NS = 1_500 * Timing.MS;

    private static final long MEASUREMENT_TIMEOUT_NS = 12_000 * Timing.MS;

    /** Probes share the route's meters, whose smallest burst is 27 of them. */
    private static final int PROBE_BURST_COUNT = 15;

    /** A probe has 0.5 kbit, so this gives probes a quarter of a slow route's rate. */
    private static final long PROBE_INTERVAL_AT_1_KBPS_NS = 2_000 * Timing.MS;

    private static final long MIN_PROBE_INTERVAL_NS = 50 * Timing.MS;

    /** An idle route needs several lost packets too. */
    private static final int PROBES_PER_CYCLE_IF_MISSING = 3;

    private enum Phase {
        IDLE,
        PAUSING,
        READING_BEFORE_PROBE,
        PROBING,
        READING_AFTER_PROBE
    }

    final Route route;
    final LossMeter meter;

    private final Environment environment;
    private final Children children;
    private final CounterRounds rounds;
    private final TokenBucket probeLimit;
    private final BitSet awaitedObservers = new BitSet();
    private Phase phase = Phase.IDLE;
    private long phaseStartNs;
    private long cycleStartNs;
    private long measurementStartNs;
    private int cycleCount;
    private boolean awaitsData;
    private boolean isProbeAwaited;
    private boolean hasNewReadings;
    private long firstNewReadingNs;
    private boolean hasMissingPackets;
    private boolean hasDeliveredData;

    RouteCheck(Route route, Environment environment, Children children, CounterRounds rounds, long nowNs) {
        this.route = route;
        this.environment = environment;
        this.children = children;
        this.rounds = rounds;
        meter = new LossMeter(route.domains.length);
        probeLimit = new TokenBucket(
                PROBE_BURST_COUNT,
                Math.max(MIN_PROBE_INTERVAL_NS, PROBE_INTERVAL_AT_1_KBPS_NS / Math.max(1, route.getRateKbps())));
        phaseStartNs = nowNs;
    }

    boolean isMeasuring() {
        return phase != Phase.IDLE;
    }

    /** Returns whether data reached the last domain during the latest measurement that has ended. */
    boolean hasDeliveredData() {
        return hasDeliveredData;
    }

    long getIdleTimeNs(long nowNs) {
        return isMeasuring() ? 0 : nowNs - phaseStartNs;
    }

    /** Returns whether an observer has counted no data, although some was sent before it was read. */
    boolean hasMissingPackets() {
        return hasMissingPackets;
    }

    /** With {@code shouldAwaitData}, the measurement also decides whether any data arrives. */
    void startMeasurement(boolean shouldAwaitData, long nowNs) {
        if (phase == Phase.IDLE || (shouldAwaitData && !awaitsData)) {
            measurementStartNs = nowNs;
            cycleCount = 0;
            awaitsData = shouldAwaitData;
            requestCounters(Phase.READING_BEFORE_PROBE, nowNs);
        }
    }

    /** {@code asOfNs} is {@link CounterRounds#NEVER_NS} for a count of unknown age. */
    void addCount(int exit, long packetCount, long requestedNs, long asOfNs, long nowNs) {
        int observerIndex = Observers.findIndex(route.links, exit);
        if (observerIndex < 0) {
            return;
        }
        if (requestedNs > phaseStartNs) {
            awaitedObservers.clear(observerIndex);
        }
        if (asOfNs != CounterRounds.NEVER_NS) {
            meter.addReading(
                    observerIndex,
                    new LossMeter.Reading(packetCount, asOfNs, rounds.createTimestampNs(nowNs), route.getProbeCount()));
            firstNewReadingNs = hasNewReadings ? firstNewReadingNs : nowNs;
            hasNewReadings = true;
        }
    }

    void onProbeReceived(long nonce, long nowNs) {
        isProbeAwaited &= !meter.addProbeArrival(nonce, rounds.createTimestampNs(nowNs));
    }

    /** Returns the proven losses; null if nothing is new, or the rest of a round may still narrow them down. */
    @Nullable
    List<Loss> evaluateReadings(LossMeter.Timeouts timeouts, RouteChecks.Listener listener, long nowNs) {
        if (!hasNewReadings
                || (!awaitedObservers.isEmpty() && !isPhaseOverdue(nowNs) && nowNs - firstNewReadingNs < CYCLE_NS)) {
            return null;
        }
        hasNewReadings = false;
        hasMissingPackets = false;
        // A region cannot probe a route that starts outside it.
        boolean canProbe = children.findSession(route.getSourceDomain()) != null;
        return meter.findLosses(
                (fromIndex, toIndex, endNs) -> {
                    hasMissingPackets = true;
                    listener.onPacketsMissing(route, fromIndex, toIndex);
                    return timeouts.findOverdueNs(fromIndex, toIndex, endNs);
                },
                canProbe ? LossMeter.Timeouts.NONE : timeouts);
    }

    void advanceMeasurement(long nowNs) {
        boolean isPhaseOver = isPhaseOverdue(nowNs) || (awaitedObservers.isEmpty() && !isProbeAwaited);
        if (!isPhaseOver) {
            return;
        }
        boolean isCycleDue = nowNs - cycleStartNs >= getCycleNs(nowNs);
        switch (phase) {
            case READING_BEFORE_PROBE -> sendProbes(nowNs);
            case PROBING -> requestCounters(Phase.READING_AFTER_PROBE, nowNs);
            case READING_AFTER_PROBE -> {
                if (isMeasurementOver(nowNs)) {
                    hasDeliveredData = meter.hasCountedData(route.links.length);
                    meter.endMeasurement();
                    hasMissingPackets = false;
                    enterPhase(Phase.IDLE, nowNs);
                } else if (isCycleDue) {
                    sendProbes(nowNs);
                } else {
                    enterPhase(Phase.PAUSING, nowNs);
                }
            }
            case PAUSING -> {
                if (isCycleDue) {
                    requestCounters(Phase.READING_BEFORE_PROBE, nowNs);
                }
            }
            case IDLE -> {}
        }
    }

    private boolean isMeasurementOver(long nowNs) {
        long durationNs = nowNs - measurementStartNs;
        // A silence takes three readings to show, however slowly they come.
        boolean isDataOverdue = durationNs >= DATA_TIMEOUT_NS && meter.hasReadings(4);
        return durationNs >= MEASUREMENT_TIMEOUT_NS
                || (!hasMissingPackets
                        && meter.hasReadings(1)
                        && meter.isMeasured()
                        && (!awaitsData || isDataOverdue || meter.hasCountedData(route.links.length)));
    }

    /** Cycles lengthen, so that slow children and cached counters cost few of them. */
    private long getCycleNs(long nowNs) {
        return CYCLE_NS + (nowNs - measurementStartNs) / 8;
    }

    private boolean isPhaseOverdue(long nowNs) {
        return nowNs - phaseStartNs >= getCycleNs(nowNs);
    }

    private void enterPhase(Phase newPhase, long nowNs) {
        phase = newPhase;
        phaseStartNs = rounds.createTimestampNs(nowNs);
        awaitedObservers.clear();
        isProbeAwaited = false;
    }

    private void requestCounters(Phase newPhase, long nowNs) {
        enterPhase(newPhase, nowNs);
        for (int index = 0; index < route.domains.length; index++) {
            awaitedObservers.set(index, children.findSession(route.domains[index]) != null);
        }
        rounds.requestCounters(route, true);
    }

    private void sendProbes(long nowNs) {
        enterPhase(Phase.PROBING, nowNs);
        cycleStartNs = nowNs;
        Session source = children.findSession(route.getSourceDomain());
        boolean areProbesMissing = cycleCount++ > 0 && hasMissingPackets && !meter.hasProbeArrived();
        int probeCount = areProbesMissing ? PROBES_PER_CYCLE_IF_MISSING : 1;
        for (int count = 0; source != null && count < probeCount && probeLimit.tryAcquire(nowNs); count++) {
            long nonce = route.createSecretRequest(environment.getRandom());
            meter.addProbe(nonce, phaseStartNs);
            source.getOutbox().addProbes(route.issueProbe(nonce, nowNs));
            isProbeAwaited = true;
        }
    }
}
