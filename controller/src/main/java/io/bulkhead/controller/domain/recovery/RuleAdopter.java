package io.bulkhead.controller.domain.recovery;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.StoredPath;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.IngressUpdater;
import io.bulkhead.controller.domain.plan.PlanActivator;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.SwitchFences;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.HopRule;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.IngressRule;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.SegmentRule;
import io.bulkhead.openflow.DataPlane.SwitchRules;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces what the log says about a switch that is {@linkplain SwitchGenerations ahead} of it with what the switch
 * forwards. Its segments and streams are adopted when it is read. Its hops and flows follow once all their legs can be traced, and until
 * then it is not written.
 */
public final class RuleAdopter {
    private static final long RETRY_INTERVAL_NS = 20_000_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(RuleAdopter.class);

    private final DomainContext context;
    private final SwitchGenerations generations;
    private final SwitchFences fences;
    private final HopTable hops;
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final PlanActivator activator;
    private final Supplier<LegTracer> tracer;
    private final Int2ObjectMap<SwitchRules> waitingSwitches = new Int2ObjectLinkedOpenHashMap<>();
    /** The tables that were read before any switch was ahead. An ahead switch's entry may use one of their unlogged segments. */
    private final Int2ObjectMap<Supplier<SwitchRules>> undecodedReads = new Int2ObjectLinkedOpenHashMap<>();

    /** The switches whose logged hops and flows have been discarded. */
    private final IntSet discardedSwitches = new IntOpenHashSet();

    private long nextAttemptNs;
    private long adoptedAtNs;

    public RuleAdopter(
            DomainContext context,
            SwitchFences fences,
            HopTable hops,
            IngressTable flows,
            IngressUpdater updater,
            PlanActivator activator) {
        this.context = context;
        this.fences = fences;
        this.hops = hops;
        this.flows = flows;
        this.updater = updater;
        this.activator = activator;
        generations = context.generations;
        tracer = Suppliers.memoize(() -> new LegTracer(context));
        nextAttemptNs = context.environment.getTimeNs();
        adoptedAtNs = nextAttemptNs;
    }

    /** Returns whether the switch can be given the logged state. */
    public boolean recordRules(int switchNumber, Supplier<SwitchRules> decoder) {
        boolean isAhead = generations.isAhead(switchNumber);
        if (generations.isAnyAhead()) {
            undecodedReads.forEach((earlier, read) -> adoptLabels(earlier, read.get(), false));
            undecodedReads.clear();
            SwitchRules rules = decoder.get();
            adoptLabels(switchNumber, rules, isAhead);
            if (isAhead) {
                tracer.get().setSegments(switchNumber, rules.segments());
                adoptFences(switchNumber, rules.blockedPorts());
                waitingSwitches.put(switchNumber, rules);
            }
            context.dataPlane.flush(() -> {});
        } else {
            undecodedReads.put(switchNumber, decoder);
        }
        if (!isAhead) {
            generations.markRead(switchNumber);
        }
        if (generations.countUnreadSwitches() == 0) {
            undecodedReads.clear();
        }
        return !isAhead;
    }

    private void adoptLabels(int switchNumber, SwitchRules rules, boolean isAhead) {
        List<SegmentRule> segments = rules.segments();
        Map<Integer, Leg> outputs = tracer.get().getOutputsByPort(switchNumber);
        for (SegmentRule segment : segments) {
            Leg output = outputs.get(segment.outPort());
            if (output != null) {
                context.legs.adoptSegment(segment, output, isAhead);
            }
        }
        if (isAhead) {
            context.legs.discardAbsentSegments(switchNumber, Set.copyOf(Lists.transform(segments, SegmentRule::label)));
        }
        boolean isStreamRenumbered = context.streams.adoptRules(rules.streams());
        if (context.legs.relabelLegs() || isStreamRenumbered) {
            hops.reprogramHops();
            flows.reprogramFlows();
        }
    }

    private void adoptFences(int switchNumber, IntSet blockedPorts) {
        tracer.get().getOutputsByPort(switchNumber).forEach((port, output) -> {
            boolean isBlocked = blockedPorts.contains((int) port);
            if (!output.hasExitPort() && (isBlocked || !generations.hasRestarted(switchNumber))) {
                fences.adoptFence(output.getEndSwitch(), isBlocked);
            }
        });
    }

    /** Returns whether it has discarded or adopted the state of a switch. */
    public boolean replaceLoggedState(long nowNs) {
        boolean isChanged = false;
        for (int switchNumber : generations.listAheadSwitches()) {
            if (discardedSwitches.add(switchNumber)) {
                discardSwitch(switchNumber);
                isChanged = true;
            }
        }
        return adoptSwitches(nowNs) || isChanged;
    }

    private void discardSwitch(int switchNumber) {
        hops.discardHopsAt(switchNumber);
        flows.discardFlowsAt(switchNumber);
        activator.adoptActivePaths(switchNumber, LongSet.of());
    }

    private boolean adoptSwitches(long nowNs) {
        if (!generations.isAnyAhead() && nowNs - adoptedAtNs >= context.settings.legDrainNs()) {
            context.legs.releaseAdoptedSegments();
        }
        if (waitingSwitches.isEmpty() || nowNs - nextAttemptNs < 0) {
            return false;
        }
        nextAttemptNs = nowNs + RETRY_INTERVAL_NS;
        int waitingCount = waitingSwitches.size();
        for (int switchNumber : waitingSwitches.keySet().toIntArray()) {
            SwitchRules rules = Objects.requireNonNull(waitingSwitches.get(switchNumber));
            if (streamStarts(rules)
                    .allMatch(
                            start -> tracer.get().traceLeg(switchNumber, start).isFinal())) {
                waitingSwitches.remove(switchNumber);
                adoptSwitch(switchNumber, rules);
                adoptedAtNs = nowNs;
            }
        }
        return waitingSwitches.size() < waitingCount;
    }

    private static Stream<LegStart> streamStarts(SwitchRules rules) {
        return Stream.concat(
                rules.hops().stream().map(HopRule::start),
                rules.ingresses().stream()
                        .flatMap(rule -> rule.entries().stream())
                        .map(IngressEntry::start));
    }

    private void adoptSwitch(int switchNumber, SwitchRules rules) {
        discardSwitch(switchNumber);
        for (HopRule hop : rules.hops()) {
            Leg leg = adoptLeg(switchNumber, hop.start());
            if (leg != null) {
                hops.adoptHop(hop, leg);
            }
        }
        rules.ingresses().forEach(rule -> adoptFlow(switchNumber, rule));
        if (!generations.hasRestarted(switchNumber)) {
            context.linkVerifier.ports.discardDrops(switchNumber);
        }
        context.pipeline.addWrite(generations.markAdopted(switchNumber));
        context.pipeline.markAwaited();
        context.interior.network.markFailure();
        context.dataPlane.flush(() -> {});
        context.dataPlane.resumeSwitch(switchNumber);
        LOGGER.info(
                "Adopted {} hops and {} flows from switch {}",
                rules.hops().size(),
                rules.ingresses().size(),
                context.interior.network.getSwitchId(switchNumber));
    }

    private void adoptFlow(int switchNumber, IngressRule rule) {
        List<StoredPath> paths = new ArrayList<>();
        for (IngressEntry entry : rule.entries()) {
            Leg leg = adoptLeg(switchNumber, entry.start());
            int routeLabel = leg != null && leg.hasExitPort() ? entry.start().routeLabel() : DataPlane.NO_LABEL;
            if (leg != null && !(leg.hasExitPort() && context.routes.isKnownFailed(routeLabel, leg))) {
                paths.add(StoredPath.newBuilder()
                        .setVersion(entry.version())
                        .setLegId(leg.getId())
                        .setRouteLabel(routeLabel)
                        .setBandwidthKbps(Ints.saturatedCast(rule.rateKbps()))
                        .build());
            }
        }
        updater.adoptFlow(rule, paths);
    }

    /** Returns null if the entry's packets are dropped. The capacity of a fenced switch's legs may have a new user. */
    private @Nullable Leg adoptLeg(int switchNumber, LegStart start) {
        LegTracer.Trace trace = tracer.get().traceLeg(switchNumber, start);
        Leg leg = trace.leg();
        if (leg == null
                || IntStream.range(0, leg.getLinkCount())
                        .anyMatch(index -> fences.isFenced(context.interior.getSwitch(leg, index)))) {
            return null;
        }
        context.legs.adoptLeg(leg, trace.labels());
        return leg;
    }
}
