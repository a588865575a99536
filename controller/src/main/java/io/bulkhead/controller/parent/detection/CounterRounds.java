package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.uplink.ParentSession;
import io.bulkhead.protocol.CounterRequest;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** Batches the requests for counters and pings into numbered rounds, and dates the answers. */
final class CounterRounds {
    static final long NEVER_NS = Long.MIN_VALUE;

    /** Bounds the messages that checks cost each child, whoever causes them. */
    private static final long ROUND_INTERVAL_NS = 30 * Timing.MS;

    private static final int ROUND_BURST_COUNT = 8;

    /** An answer to an older round is ignored. That is at least 30 s. */
    private static final int DATED_ROUND_COUNT = 1_024;

    private static final long PING_INTERVAL_NS = 100 * Timing.MS;
    private static final long PING_RETRY_NS = 500 * Timing.MS;
    private static final int MAX_PING_COUNT = 64;
    private static final int DELAY_SMOOTHING_DIVISOR = 8;
    private static final long DELAY_HALF_LIFE_NS = 5_000 * Timing.MS;

    /** An answer takes no longer on machines with enough CPU time. */
    private static final long PROMPT_ANSWER_NS = 100 * Timing.MS;

    private record Ping(long sentNs, long answeredNs) {}

    private static final class ChildState {
        Int2ObjectMap<Route> routesByLabel = new Int2ObjectLinkedOpenHashMap<>();
        boolean isUrgent;
        boolean needsPing;
        long nextPingNs = NEVER_NS;

        /** Each was sent after the answer to the one before. */
        final List<Ping> pings = new ArrayList<>();

        /** How many more counters the child may send. Only a request raises it. */
        long counterAllowance;

        /** From the start of a periodic round to its answer. It falls at once, and rises slowly. */
        long usualDelayNs = Long.MAX_VALUE;

        /** The same, but it rises at once, and halves in {@link #DELAY_HALF_LIFE_NS} from {@link #answeredNs}. */
        long peakDelayNs;

        long answeredNs = NEVER_NS;

        long getPeakDelayNs(long nowNs) {
            return answeredNs == NEVER_NS
                    ? 0
                    : (long) (peakDelayNs * StrictMath.pow(0.5, (double) (nowNs - answeredNs) / DELAY_HALF_LIFE_NS));
        }
    }

    private final BoundaryTopology topology;
    private final Children children;
    private final ChildState[] states;
    private final long[] startTimesNs = new long[DATED_ROUND_COUNT];
    private final BitSet periodicRounds = new BitSet(DATED_ROUND_COUNT);
    private final TokenBucket roundLimit;
    private final long firstRound;
    private long round;
    private long timestampNs = NEVER_NS;
    private boolean hasRequests;
    private boolean hasPeriodicRequests;
    private boolean isSweepRequested;

    /**
     * A switch's cached counters may date from an earlier leader's round. Round numbers include {@code term}, and start at a
     * random offset because a group that has lost state repeats its terms. They stay positive, although the term after a
     * restore has 51 bits.
     */
    CounterRounds(BoundaryTopology topology, Children children, long term, RandomGenerator random) {
        this.topology = topology;
        this.children = children;
        states = new ChildState[topology.getDomainCount()];
        Arrays.setAll(states, domain -> new ChildState());
        roundLimit = new TokenBucket(ROUND_BURST_COUNT, ROUND_INTERVAL_NS);
        round = ((term % Integer.MAX_VALUE) << Integer.SIZE) + random.nextInt(Integer.MAX_VALUE);
        firstRound = round + 1;
    }

    /** Returns the time, made unique, so that comparing two timestamps gives the order of their events. */
    long createTimestampNs(long nowNs) {
        timestampNs = Math.max(nowNs, timestampNs + 1);
        return timestampNs;
    }

    long getNextRound() {
        return round + 1;
    }

    /** Returns {@link #NEVER_NS} for a round that is too old or has not been started. */
    long getStartNs(long startedRound) {
        long age = round - startedRound;
        return age < 0 || age >= DATED_ROUND_COUNT || age > round - firstRound
                ? NEVER_NS
                : startTimesNs[Math.floorMod(startedRound, DATED_ROUND_COUNT)];
    }

    /** Returns false for a round that only checks asked for. */
    boolean isPeriodic(long startedRound) {
        return periodicRounds.get(Math.floorMod(startedRound, DATED_ROUND_COUNT));
    }

    void requestSweep() {
        hasPeriodicRequests = true;
        isSweepRequested = true;
        hasRequests = true;
    }

    void requestCounters(Route route, boolean isUrgent) {
        for (int domain : route.domains) {
            states[domain].routesByLabel.put(route.label, route);
            states[domain].isUrgent |= isUrgent;
        }
        hasPeriodicRequests |= !isUrgent;
        hasRequests = true;
    }

    void requestPing(int domain, long nowNs) {
        if (nowNs >= states[domain].nextPingNs) {
            forcePing(domain, nowNs);
        }
    }

    /** As {@link #requestPing}, however recent the previous ping is. */
    void forcePing(int domain, long nowNs) {
        states[domain].nextPingNs = nowNs + PING_RETRY_NS;
        states[domain].needsPing = true;
        hasRequests = true;
    }

    void sendRequests(int routeCount, long nowNs) {
        if (!hasRequests || !roundLimit.tryAcquire(nowNs)) {
            return;
        }
        startTimesNs[Math.floorMod(++round, DATED_ROUND_COUNT)] = createTimestampNs(nowNs);
        children.getAll().forEach(child -> sendRequest(child, routeCount));
        for (ChildState state : states) {
            state.routesByLabel = new Int2ObjectLinkedOpenHashMap<>();
            state.isUrgent = false;
            state.needsPing = false;
        }
        periodicRounds.set(Math.floorMod(round, DATED_ROUND_COUNT), hasPeriodicRequests);
        hasRequests = false;
        hasPeriodicRequests = false;
        isSweepRequested = false;
    }

    private void sendRequest(Child child, int routeCount) {
        ChildState state = states[child.number];
        Session session = child.getSession();
        if (session == null || !(isSweepRequested || state.needsPing || !state.routesByLabel.isEmpty())) {
            return;
        }
        CounterRequest.Builder request = session.getOutbox()
                .getCounterRequestBuilder()
                .setRound(round)
                .setIsSweep(isSweepRequested)
                .setIsUrgent(state.isUrgent || state.needsPing)
                .setPingsSwitches(state.needsPing);
        request.clearExitPorts().clearExitCapacitiesKbps();
        for (int link = 0; state.needsPing && !child.isRegion && link < topology.getLinkCount(); link++) {
            int exit = topology.findExit(child.number, link);
            if (exit >= 0) {
                request.addExitPorts(link).addExitCapacitiesKbps(topology.getLineRateKbps(exit));
            }
        }
        for (Route route : state.routesByLabel.values()) {
            request.addRouteLabels(route.label);
            if (child.isRegion) {
                request.addProbeCounts(route.getProbeCount());
            }
        }
        // A route may visit a child several times, and removed routes keep their counters for a second.
        long requestedCount = 4L * (isSweepRequested ? routeCount + 1_000 : state.routesByLabel.size() + 1);
        state.counterAllowance = Math.min(state.counterAllowance + requestedCount, 16L * (routeCount + 1_000));
    }

    /** Returns false for an answer to no request, and from a child that has sent many more counters than requested. */
    boolean admitAnswer(Child child, RouteCounters counters, long nowNs) {
        ChildState state = states[child.number];
        long startNs = getStartNs(counters.getRound());
        if (startNs == NEVER_NS || state.counterAllowance <= counters.getRouteLabelsCount()) {
            return false;
        }
        state.counterAllowance -= 1 + counters.getRouteLabelsCount();

        List<Ping> pings = state.pings;
        if (counters.getAreSwitchesResponsive()
                && (pings.isEmpty() || pings.get(pings.size() - 1).answeredNs() < startNs)) {
            pings.add(new Ping(startNs, createTimestampNs(nowNs)));
            pings.subList(0, Math.max(0, pings.size() - MAX_PING_COUNT)).clear();
            state.nextPingNs = startNs + PING_INTERVAL_NS;
        }
        return true;
    }

    /** Returns by how much the domain's answer to a periodic round, which started at {@code startNs}, is later than usual. */
    long measureLatenessNs(int domain, long startNs, long nowNs) {
        ChildState state = states[domain];
        long delayNs = nowNs - startNs;
        state.peakDelayNs = Math.max(state.getPeakDelayNs(nowNs), delayNs);
        state.answeredNs = nowNs;
        long latenessNs = Math.max(0, delayNs - state.usualDelayNs);
        state.usualDelayNs = delayNs - latenessNs + latenessNs / DELAY_SMOOTHING_DIVISOR;
        // A child may hold any report back for this long.
        return Math.max(0, latenessNs - ParentSession.BACKGROUND_REPORT_INTERVAL_NS);
    }

    long getQueueingNs(Route route) {
        return children.getQueueingNs(route);
    }

    void measureSharedStall(long nowNs) {
        long[] delaysNs = Arrays.stream(states)
                .filter(state -> state.answeredNs != NEVER_NS)
                .mapToLong(state -> state.getPeakDelayNs(nowNs))
                .sorted()
                .toArray();
        children.setSharedStallNs(
                delaysNs.length < 2 ? 0 : Math.max(0, delaysNs[(delaysNs.length - 1) / 2] - PROMPT_ANSWER_NS));
    }

    /**
     * Returns the latest time after which the domain's switches all answered two successive pings before {@code endNs}. Each
     * of its queues has been empty since then.
     */
    long findResponsiveSinceNs(int domain, long endNs) {
        List<Ping> pings = states[domain].pings;
        for (int index = pings.size() - 1; index > 0; index--) {
            if (pings.get(index).answeredNs() < endNs) {
                return pings.get(index - 1).sentNs();
            }
        }
        return NEVER_NS;
    }
}
