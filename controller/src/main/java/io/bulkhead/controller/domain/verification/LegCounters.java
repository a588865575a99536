package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.model.AccessPort;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.PortCounters;
import io.bulkhead.openflow.DataPlane.RuleCount;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.RuleId.ExitCounterId;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.RuleId.IngressId;
import io.bulkhead.openflow.RuleId.ProbeLimitId;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the packets that start on first, last and local legs with those that reach their ends, which finds a loss inside a
 * switch. It needs no entry of its own: it reads the meters of flows, hops and exit counters, and the access ports' counters.
 * The parent does the same for transit legs.
 */
public final class LegCounters {
    /** Longer than the age of a counter and the delay of a queue together. */
    private static final long ROUND_INTERVAL_NS = 5_000_000_000L;

    /** One simultaneous reading of the switches. */
    private static final class Round {
        final long startNs;
        long replyNs;
        final List<RuleCount> ruleCounts = new ArrayList<>();
        final Long2LongMap countsBySink = new Long2LongOpenHashMap();

        final AccessBalances.Readings accessReadings = new AccessBalances.Readings();

        Round(long startNs) {
            this.startNs = startNs;
            countsBySink.defaultReturnValue(LegSink.NO_COUNT);
        }
    }

    /** The probes of the routes that enter by one boundary port and end in this domain. */
    private static final class Probes {
        long receivedCount;
        long meteredCount = Long.MAX_VALUE;
        long maxMissingCount;

        /** Those of the latest round that a meter or a control channel has dropped. They may belong to any of the routes. */
        long newMissingCount;

        void addReading(long newMeteredCount) {
            long missingCount = newMeteredCount - receivedCount;
            newMissingCount = newMeteredCount < meteredCount ? 0 : Math.max(0, missingCount - maxMissingCount);
            maxMissingCount = newMeteredCount < meteredCount ? missingCount : maxMissingCount + newMissingCount;
            meteredCount = newMeteredCount;
        }
    }

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;

    /** By {@link #getAccessKey} or {@link #getExitKey}. */
    private final Long2ObjectMap<LegSink> sinks = new Long2ObjectLinkedOpenHashMap<>();

    private final Int2ObjectMap<Probes> probesByPort = new Int2ObjectOpenHashMap<>();
    private final AccessBalances balances;
    private @Nullable Round round;
    private long nextRoundNs;

    public LegCounters(DomainContext context, HopTable hops, IngressTable flows) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        balances = new AccessBalances(context.linkVerifier.ports);
        nextRoundNs = context.environment.getTimeNs() + ROUND_INTERVAL_NS;
    }

    private static long getExitKey(int exitPort, int routeLabel) {
        return (long) routeLabel << Integer.SIZE | exitPort;
    }

    /** The endpoints on one port have one counter, and so one key. */
    private int getAccessKey(int endpoint) {
        PortCondition port = context.linkVerifier.ports.getAccessPorts().get(endpoint);
        return port == null ? endpoint : port.number;
    }

    /** Every other round is left out while no count looks wrong. {@code isBusy} postpones a round, for at most its interval. */
    public void advanceRounds(long nowNs, boolean isBusy) {
        if (nowNs - nextRoundNs < (isBusy ? ROUND_INTERVAL_NS : 0)) {
            return;
        }
        nextRoundNs = nowNs + ROUND_INTERVAL_NS;
        boolean wasRead = round != null;
        if (round != null) {
            applyRound(round, nowNs);
            round = null;
        }
        context.linkVerifier.lossyLegs.expireVerdicts(context.legs, nowNs);
        nextRoundNs += sinks.values().stream()
                .mapToLong(sink -> sink.trend.getJitterNs())
                .filter(jitterNs -> jitterNs > 0)
                .findFirst()
                .orElse(0);
        if (!wasRead
                || balances.hasSuspects()
                || sinks.values().stream().anyMatch(sink -> sink.loss.isSuspect() || sink.trend.isSuspect())) {
            round = startRound(nowNs);
        }
    }

    /** The probe has passed the meters of this hop and of its port. */
    public void recordProbe(int boundaryPort, int routeLabel) {
        getProbes(boundaryPort).receivedCount++;
        HopTable.InstalledHop hop = hops.findHop(routeLabel, boundaryPort);
        LegSink sink = hop == null ? null : sinks.get(getAccessKey(hop.getEndpoint()));
        if (sink != null) {
            sink.addProbes(1);
        }
    }

    private Probes getProbes(int boundaryPort) {
        return probesByPort.computeIfAbsent(boundaryPort, (int unused) -> new Probes());
    }

    private Round startRound(long nowNs) {
        Round started = new Round(nowNs);
        BitSet meterSwitches = new BitSet();
        BitSet portSwitches = new BitSet();
        for (HopTable.InstalledHop hop : hops.getHops()) {
            if (!hop.getLeg().hasExitPort() && hop.getReservedKbps() > 0) {
                addSwitches(hop.getLeg(), meterSwitches, portSwitches);
            }
        }
        for (IngressFlow flow : flows.getFlows()) {
            for (FlowPath path : flow.listActivePaths()) {
                addSwitches(path.getLeg(), meterSwitches, portSwitches);
                portSwitches.set(flow.getIngressSwitch());
            }
        }
        meterSwitches.stream()
                .forEach(number -> context.dataPlane.readRuleCounts(number, counts -> {
                    started.replyNs = context.environment.getTimeNs();
                    started.ruleCounts.addAll(counts);
                }));
        portSwitches.stream()
                .forEach(number ->
                        context.dataPlane.readPortCounters(number, counters -> recordPorts(started, number, counters)));
        balances.readSwitches(
                context.dataPlane, started.accessReadings, () -> started.replyNs = context.environment.getTimeNs());
        return started;
    }

    private void addSwitches(Leg leg, BitSet meterSwitches, BitSet portSwitches) {
        meterSwitches.set(leg.getStartSwitch());
        (leg.hasExitPort() ? meterSwitches : portSwitches).set(context.interior.getSwitch(leg, leg.getLinkCount()));
    }

    private void recordPorts(Round target, int switchNumber, List<PortCounters> readings) {
        target.replyNs = context.environment.getTimeNs();
        for (PortCounters reading : readings) {
            PortCondition port = context.linkVerifier.ports.findPort(switchNumber, reading.port());
            // The findings of a port explain its own drops.
            if (port != null && port.kind == PortCondition.Kind.ACCESS && reading.sentCount() >= 0) {
                target.countsBySink.put(port.number, reading.sentCount() + reading.sendDropCount());
                target.accessReadings.addPort(port.number, reading);
            }
        }
    }

    private void applyRound(Round ended, long nowNs) {
        probesByPort.values().forEach(probes -> probes.newMissingCount = 0);
        Int2ObjectMap<IntSet> entryPortsByEndpoint = new Int2ObjectOpenHashMap<>();
        Set<FlowMatch> streamsWithReceivers = collectStreamsWithReceivers(ended.ruleCounts);
        for (RuleCount count : ended.ruleCounts) {
            if (count.id() instanceof ExitCounterId exit) {
                ended.countsBySink.put(getExitKey(exit.boundaryPort(), exit.routeLabel()), count.packetCount());
            } else if (count.id() instanceof ProbeLimitId limit) {
                getProbes(limit.boundaryPort()).addReading(count.packetCount());
            } else if (count.id() instanceof IngressId ingress) {
                addFlow(ingress, count.packetCount(), streamsWithReceivers);
                balances.addFlow(ingress.match(), count.packetCount() + count.droppedCount());
            } else if (count.id() instanceof HopId id) {
                HopTable.InstalledHop hop = hops.findHop(id.routeLabel(), id.boundaryPort());
                if (hop != null && !hop.getLeg().hasExitPort()) {
                    addSender(getAccessKey(hop.getEndpoint()), id, hop.getLeg(), count.packetCount());
                    entryPortsByEndpoint
                            .computeIfAbsent(getAccessKey(hop.getEndpoint()), (int unused) -> new IntOpenHashSet())
                            .add(id.boundaryPort());
                }
            }
        }
        balances.applyRound(ended.accessReadings, ended.startNs, ended.replyNs);
        sinks.long2ObjectEntrySet().removeIf(entry -> {
            LegSink sink = entry.getValue();
            if (entry.getLongKey() <= Integer.MAX_VALUE) {
                entryPortsByEndpoint
                        .getOrDefault((int) entry.getLongKey(), IntSet.of())
                        .forEach((int port) -> sink.addProbes(getProbes(port).newMissingCount));
            }
            return !sink.addReading(ended.countsBySink.get(entry.getLongKey()), ended.startNs, ended.replyNs);
        });
        compareSinks();
        sinks.long2ObjectEntrySet().removeIf(entry -> !reviewVerdict(entry.getLongKey(), entry.getValue(), nowNs));
        updateOutages();
    }

    private void compareSinks() {
        Map<Leg, List<LegSink>> sinksByLeg = new LinkedHashMap<>();
        for (LegSink sink : sinks.values()) {
            if (!sink.loss.isSuspect() && !sink.loss.isLossy()) {
                sink.comparison.clear();
            }
            for (Leg leg : sink.listActiveLegs()) {
                if (sink.isComparable() && !leg.hasExitPort()) {
                    sinksByLeg.computeIfAbsent(leg, unused -> new ArrayList<>()).add(sink);
                }
            }
        }
        sinksByLeg.forEach((leg, legSinks) -> legSinks.stream()
                .filter(sink -> sink.loss.isSuspect())
                .forEach(sink -> legSinks.stream()
                        .filter(other -> !other.equals(sink))
                        .forEach(other -> sink.comparison.addInterval(leg, sink, other))));
    }

    /** A leg serves every access port of its last switch, so it delivers nothing only if all its sinks say so. */
    private void updateOutages() {
        LossyLegs verdicts = context.linkVerifier.lossyLegs;
        for (int port : verdicts.getPortVerdicts().columnKeySet()) {
            LegSink sink = sinks.get(port);
            if (sink != null && sink.getDelivery() != LegSink.Delivery.UNKNOWN) {
                verdicts.setPortDeliversNothing(port, sink.getDelivery() == LegSink.Delivery.NONE);
            }
        }
        if (verdicts.getVerdicts().isEmpty()) {
            return;
        }
        Map<Leg, Set<LegSink.Delivery>> deliveriesByLeg = new LinkedHashMap<>();
        sinks.values().forEach(sink -> sink.collectDeliveries(deliveriesByLeg));
        deliveriesByLeg.forEach((leg, deliveries) -> {
            if (!deliveries.equals(Set.of(LegSink.Delivery.UNKNOWN))) {
                verdicts.setDeliversNothing(leg, deliveries.equals(Set.of(LegSink.Delivery.NONE)));
            }
        });
    }

    /** The single-destination form of such a stream, as after a restore, is one more copy in its receivers' entry. */
    private static Set<FlowMatch> collectStreamsWithReceivers(List<RuleCount> ruleCounts) {
        Set<FlowMatch> matches = new HashSet<>();
        for (RuleCount count : ruleCounts) {
            if (count.id() instanceof IngressId ingress && ingress.match().getReceiver() != 0) {
                matches.add(ingress.match().withReceiver(0));
            }
        }
        return matches;
    }

    private void addFlow(IngressId id, long packetCount, Set<FlowMatch> streamsWithReceivers) {
        IngressFlow flow = flows.findFlow(id.match());
        FlowPath path = flow == null ? null : FlowPath.findVersion(flow.listActivePaths(), id.version());
        // A copy that leaves the domain at its ingress switch bypasses the exit counter.
        if (flow == null
                || path == null
                || (path.route != null
                        && path.getLeg().getLinkCount() == 0
                        && (flow.isDuplicated() || streamsWithReceivers.contains(flow.getSharedMatch())))) {
            return;
        }
        AccessPort destination = flow.destination;
        if (path.getLeg().hasExitPort()) {
            addSender(getExitKey(path.getLeg().getExitPort(), path.getRouteLabel()), id, path.getLeg(), packetCount);
        } else if (destination != null) {
            addSender(getAccessKey(destination.getNumber()), id, path.getLeg(), packetCount);
        }
    }

    /** A leg whose loss has a known cause is left out, so that the loss is not charged to the sink's other legs. */
    private void addSender(long sinkKey, RuleId id, Leg leg, long packetCount) {
        boolean isExplained = context.interior.isBroken(leg)
                || (!leg.hasExitPort() && context.interior.network.isEndpointDown((int) sinkKey));
        for (int index = 0; index < leg.getLinkCount(); index++) {
            isExplained |= context.linkVerifier.getDirection(leg.getLink(index)).mayLosePackets();
        }
        if (!isExplained) {
            sinks.computeIfAbsent(sinkKey, (long unused) -> new LegSink(leg.hasExitPort()))
                    .addSender(id, leg, packetCount);
        }
    }

    /** Returns false once the flows have left the legs that lost packets, so that the sink starts anew. */
    private boolean reviewVerdict(long sinkKey, LegSink sink, long nowNs) {
        LossyLegs verdicts = context.linkVerifier.lossyLegs;
        sink.loss.expireHoldDown(nowNs);
        sink.doubtfulLegs.forEach(verdicts::removeDoubt);
        sink.doubtfulLegs = sink.loss.isLossy() ? List.of() : sink.listDoubtfulLegs();
        if (!sink.loss.isLossy()) {
            sink.suspectLegs.forEach(verdicts::removeVerdict);
            sink.suspectLegs.forEach(leg -> verdicts.removePortVerdict(leg, (int) sinkKey));
            sink.suspectLegs = List.of();
            for (Leg leg : sink.doubtfulLegs) {
                if (!leg.hasExitPort() && deliversToAnotherSink(leg)) {
                    recordPortDrop(sinkKey);
                } else {
                    verdicts.addVerdict(leg, false, nowNs);
                }
            }
        } else if (sink.suspectLegs.isEmpty()) {
            // Nothing else verifies a disconnected switch, so it is the likely cause.
            List<Leg> unverifiedLegs = sink.listActiveLegs().stream()
                    .filter(this::crossesUnreadySwitch)
                    .toList();
            sink.suspectLegs = unverifiedLegs.isEmpty() ? sink.listActiveLegs() : unverifiedLegs;
            sink.suspectLegs.forEach(leg ->
                    addVerdict(sinkKey, sink, leg, !unverifiedLegs.isEmpty() || sink.hasLostPackets(leg), nowNs));
        } else if (sink.suspectLegs.stream().allMatch(sink::hasSenderOn)) {
            sink.suspectLegs.forEach(leg -> addVerdict(sinkKey, sink, leg, false, nowNs));
        } else {
            sink.suspectLegs.stream().filter(sink::hasSenderOn).forEach(verdicts::removeDoubt);
            return false;
        }
        return true;
    }

    /** The port's flows try other legs even so, since a switch may drop only theirs. */
    private void addVerdict(long sinkKey, LegSink sink, Leg leg, boolean isProven, long nowNs) {
        if (!sink.comparison.isLegIntact(leg)) {
            context.linkVerifier.lossyLegs.addVerdict(leg, isProven, nowNs);
            return;
        }
        context.linkVerifier.lossyLegs.addPortVerdict(leg, (int) sinkKey, isProven, nowNs);
        if (sink.loss.hasJustIncreased()) {
            recordPortDrop(sinkKey);
        }
    }

    private void recordPortDrop(long sinkKey) {
        context.linkVerifier.ports.getAccessPorts().get((int) sinkKey).outbound.recordDrop();
    }

    /** A leg serves every access port of its last switch. If one of them lacks no packet, a doubt concerns the port and not the leg. */
    private boolean deliversToAnotherSink(Leg leg) {
        return sinks.values().stream()
                .anyMatch(sink -> !sink.trend.isSuspect()
                        && !sink.trend.showsLoss()
                        && !sink.loss.isSuspect()
                        && sink.listActiveLegs().contains(leg));
    }

    private boolean crossesUnreadySwitch(Leg leg) {
        for (int index = 0; index <= leg.getLinkCount(); index++) {
            if (!context.interior.network.isSwitchReady(context.interior.getSwitch(leg, index))) {
                return true;
            }
        }
        return false;
    }
}
