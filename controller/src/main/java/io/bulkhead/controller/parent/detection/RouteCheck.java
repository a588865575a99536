package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.QueueModel;
import io.bulkhead.replication.TokenBucket;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Schedules the measurements of one route, each of which lasts until it shows that data arrives or times out. A passive
 * one gets only the counts of sweeps. An active one reads once a cycle, follows the answers with a probe, and follows the
 * probe's arrival with a read. Cycles overlap, so a proof takes four round trips however long those are.
 * {@link LossMeter} is right whatever the schedule, which only keeps its bounds tight.
 */
final class RouteCheck {
    private static final long CYCLE_NS = 80 * Timing.MS;

    /** A measurement waits this long for a route to carry data. The slowest flows send a packet a second. */
    private static final long DATA_TIMEOUT_NS = 1_500 * Timing.MS;

    private static final long MEASUREMENT_TIMEOUT_NS = 12_000 * Timing.MS;

    /** Probes share the route's meters. Traces and other probes need the rest of {@link QueueModel#PROBE_BURST_COUNT}. */
    private static final int PROBE_BURST_COUNT = 20;

    /** A probe has 0.5 kbit, so this gives probes a quarter of an idle route's rate. */
    private static final long PROBE_INTERVAL_AT_1_KBPS_NS = 2_000 * Timing.MS;

    private static final long MIN_PROBE_INTERVAL_NS = 50 * Timing.MS;

    /** An idle route needs several lost packets too. */
    private static final int PROBES_PER_CYCLE_IF_MISSING = 3;

    /** A region learns of its parent's probes late, and never of their arrival. This many may be unaccounted for. */
    private static final int PARENT_PROBE_TOLERANCE = 3;

    private static final long PARENT_PROBE_FLIGHT_NS = 1_000 * Timing.MS;

    private enum Phase {
        IDLE,
        PASSIVE,
        /** Only packets that pass after the first answers can be proven lost. */
        READING_BASELINE,
        /** One more read bounds the offsets, and two enclose some packets. A probe would only loosen both. */
        COUNTING_PACKETS,
        PROBING
    }

    final Route route;
    final BitSet domains = new BitSet();
    final LossMeter meter;

    /** A further loss is then taken for a steady one. */
    boolean hasRecoveredFromOutage;

    private final Environment environment;
    private final Children children;
    private final CounterRounds rounds;
    private final TokenBucket probeLimit;

    /** Data may need all of the route's rate, so beside it a check takes only half of the room that a hop has for probes. */
    private final TokenBucket busyProbeLimit = new TokenBucket(PROBE_BURST_COUNT, 2 * QueueModel.PROBE_INTERVAL_NS);

    /** The observers that have answered since the last evaluation. */
    private final BitSet answeredObservers = new BitSet();

    /** Those that missed the last evaluation. One that withholds its counters must not delay each cycle. */
    private final BitSet absentObservers = new BitSet();

    private Phase phase = Phase.IDLE;
    private long measurementStartNs;
    private long measurementEndNs;
    private long readNs;
    private long firstAnswerNs;
    private long roundTripNs;

    /** The start of the latest round that an observer has answered. */
    private long answeredRoundNs = CounterRounds.NEVER_NS;

    /** A probe follows the answers to the first round from this time on. */
    private long nextProbeNs;

    private boolean awaitsData;
    private boolean hasNewProbeArrival;
    private boolean hasMissingPackets;
    private boolean hasDeliveredData;

    RouteCheck(Route route, Environment environment, Children children, CounterRounds rounds) {
        this.route = route;
        this.environment = environment;
        this.children = children;
        this.rounds = rounds;
        Arrays.stream(route.domains).forEach(domains::set);
        meter = new LossMeter(route.domains.length);
        probeLimit = new TokenBucket(
                PROBE_BURST_COUNT,
                Math.max(MIN_PROBE_INTERVAL_NS, PROBE_INTERVAL_AT_1_KBPS_NS / Math.max(1, route.getRateKbps())));
    }

    /** Returns how long a packet may take if queues hold a backlog. */
    private long getMaxDelayNs() {
        long queueDelayMs = route.isOverbooked()
                ? QueueModel.MAX_DELAY_MS
                : QueueModel.getMaxDelayMs(route.getRecord().getQueueClass());
        return route.getLatencyNs() + queueDelayMs * Timing.MS;
    }

    boolean isMeasuring() {
        return phase != Phase.IDLE;
    }

    boolean isActive() {
        return phase != Phase.IDLE && phase != Phase.PASSIVE;
    }

    /** Returns whether data reached the last domain during the latest measurement that has ended. */
    boolean hasDeliveredData() {
        return hasDeliveredData;
    }

    long getIdleTimeNs(long nowNs) {
        return isMeasuring() ? 0 : nowNs - measurementEndNs;
    }

    /** Returns whether an observer has counted no data, although some was sent before it was read. */
    boolean hasMissingPackets() {
        return hasMissingPackets;
    }

    /** A new measurement is passive. With {@code shouldAwaitData}, it also decides whether any data arrives. */
    void startMeasurement(boolean shouldAwaitData, long nowNs) {
        if (phase == Phase.IDLE || (shouldAwaitData && !awaitsData)) {
            if (phase == Phase.IDLE) {
                phase = Phase.PASSIVE;
            } else {
                meter.ignoreDataBefore(nowNs);
            }
            measurementStartNs = nowNs;
            awaitsData = shouldAwaitData;
        }
    }

    void activateMeasurement(long nowNs) {
        if (phase == Phase.PASSIVE) {
            phase = Phase.READING_BASELINE;
            measurementStartNs = nowNs;
            requestCounters(nowNs);
        }
    }

    /** {@code asOfNs} is {@link CounterRounds#NEVER_NS} for a count of unknown age. Returns false for no observer's count. */
    boolean addCount(int exit, long packetCount, long requestedNs, long asOfNs, long nowNs) {
        int observerIndex = Observers.findIndex(route.links, exit);
        if (observerIndex < 0) {
            return false;
        }
        firstAnswerNs = answeredObservers.isEmpty() ? nowNs : firstAnswerNs;
        answeredObservers.set(observerIndex);
        answeredRoundNs = Math.max(answeredRoundNs, requestedNs);
        roundTripNs = nowNs - answeredRoundNs;
        meter.addReadRoundTrip(roundTripNs);
        if (asOfNs != CounterRounds.NEVER_NS) {
            meter.addReading(
                    observerIndex,
                    new LossMeter.Reading(
                            packetCount,
                            asOfNs,
                            requestedNs,
                            rounds.createTimestampNs(nowNs),
                            route.getProbeCount(),
                            countProbesInFlight(asOfNs)));
        }
        return true;
    }

    private int countProbesInFlight(long timeNs) {
        boolean hasParentProbes = route.isInherited && route.getProbedNs() > timeNs - PARENT_PROBE_FLIGHT_NS;
        return meter.countProbesInFlight(timeNs) + (hasParentProbes ? PARENT_PROBE_TOLERANCE : 0);
    }

    void onProbeReceived(long nonce, long nowNs) {
        hasNewProbeArrival |= meter.addProbeArrival(nonce, rounds.createTimestampNs(nowNs));
    }

    /** The rest of a round may still narrow a loss down, so a count waits for the others, for one cycle at most. */
    boolean isEvaluationDue(long nowNs) {
        if (answeredObservers.isEmpty()) {
            return false;
        }
        for (int index = 0; index < route.domains.length; index++) {
            if (!answeredObservers.get(index)
                    && !absentObservers.get(index)
                    && !children.getChild(route.domains[index]).isMute()) {
                return nowNs - firstAnswerNs >= CYCLE_NS;
            }
        }
        return true;
    }

    /** Returns the proven losses. */
    List<Loss> evaluateReadings(LossMeter.Timeouts timeouts, RouteChecks.Listener listener) {
        absentObservers.set(0, route.domains.length);
        absentObservers.andNot(answeredObservers);
        answeredObservers.clear();
        hasMissingPackets = false;
        meter.setMaxDelayNs(getMaxDelayNs(), rounds.getQueueingNs(route));
        // A region cannot probe a route that starts outside it.
        boolean canProbe = children.findSession(route.getSourceDomain()) != null;
        if (canProbe && route.isInherited && route.isImpairedForAllPaths()) {
            // Its probes may arrive outside the region, and so settle no packet.
            meter.raiseRecoveryBounds(timeouts);
        }
        List<Loss> losses = meter.findLosses(
                (fromIndex, toIndex, endNs) -> {
                    hasMissingPackets = true;

                    return timeouts.findOverdueNs(fromIndex, toIndex, endNs);
                },
                canProbe ? LossMeter.Timeouts.NONE : timeouts);
        meter.forEachSilentPair((fromIndex, toIndex) -> listener.onPacketsMissing(route, fromIndex, toIndex));
        return losses;
    }

    /** Takes the step that follows an evaluation. */
    void endCycle(long nowNs) {
        if (isDecided(nowNs)) {
            endMeasurement(nowNs);
        } else if (phase == Phase.READING_BASELINE) {
            phase = Phase.COUNTING_PACKETS;
            nextProbeNs = nowNs + (awaitsData ? CYCLE_NS : 0);
            requestCounters(nowNs);
        } else if ((phase == Phase.COUNTING_PACKETS && answeredRoundNs >= nextProbeNs)
                || (phase == Phase.PROBING && nowNs >= nextProbeNs)) {
            sendProbes(nowNs);
        }
    }

    void advanceMeasurement(long nowNs) {
        if (isMeasuring() && (nowNs - measurementStartNs >= MEASUREMENT_TIMEOUT_NS || !route.isInUse())) {
            endMeasurement(nowNs);
        } else if (isActive() && (hasNewProbeArrival || nowNs - readNs >= getCycleNs(nowNs))) {
            requestCounters(nowNs);
        }
    }

    private boolean isDecided(long nowNs) {
        // A silence takes three readings to show, however slowly they come. An idle route shows one only to probes.
        boolean isDataOverdue = isActive() && nowNs - measurementStartNs >= DATA_TIMEOUT_NS && meter.hasReadings(4);
        return !hasMissingPackets
                && meter.hasReadings(1)
                && meter.isMeasured()
                && (!awaitsData || isDataOverdue || meter.hasCountedData(route.links.length));
    }

    private void endMeasurement(long nowNs) {
        hasDeliveredData = meter.hasCountedData(route.links.length);
        if (route.isInherited) {
            meter.recordUpperBounds(nowNs);
        }
        meter.endMeasurement(nowNs);
        answeredObservers.clear();
        hasMissingPackets = false;
        phase = Phase.IDLE;
        measurementEndNs = nowNs;
    }

    /** Cycles lengthen, so that slow children and cached counters cost few of them. */
    private long getCycleNs(long nowNs) {
        return Math.max(CYCLE_NS + (nowNs - measurementStartNs) / 8, roundTripNs / 2);
    }

    private void requestCounters(long nowNs) {
        readNs = nowNs;
        hasNewProbeArrival = false;
        rounds.requestCounters(route, true);
    }

    private void sendProbes(long nowNs) {
        boolean areProbesMissing = phase == Phase.PROBING && hasMissingPackets && !meter.hasProbeArrived();
        int probeCount = areProbesMissing && !meter.hasCountedData(0) ? PROBES_PER_CYCLE_IF_MISSING : 1;
        phase = Phase.PROBING;
        nextProbeNs = nowNs + getCycleNs(nowNs) * 3 / 4;
        Session source = children.findSession(route.getSourceDomain());
        TokenBucket limit = meter.hasCountedData(route.links.length) ? busyProbeLimit : probeLimit;
        for (int count = 0; source != null && count < probeCount && limit.tryAcquire(nowNs); count++) {
            long nonce = route.createSecretRequest(environment.getRandom());
            meter.addProbe(nonce, rounds.createTimestampNs(nowNs));
            source.getOutbox().addProbes(route.issueQueuedProbe(nonce, nowNs));
        }
    }
}
