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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces what the log says about a switch that is {@linkplain SwitchGenerations ahead} of it with what the switch
 * forwards. Its segments and streams are adopted when it is read. Its hops and flows follow once all their legs can be traced.
 * Until then it is not written, unless that times out: the rules that cannot be traced then become {@link RetainedRules}.
 */
public final class RuleAdopter {
    private static final long RETRY_INTERVAL_NS = 20_000_000;

    /** An attempt traces every retained rule, for as long as a switch is disconnected. */
    private static final long RETAINED_RETRY_INTERVAL_NS = 250_000_000;

    /** Below the time after which a switch that is not written counts as unavailable. */
    private static final long TRACE_TIMEOUT_NS = 1_000_000_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(RuleAdopter.class);

    private record Read(SwitchRules rules, long timeNs) {}

    private final DomainContext context;
    private final SwitchGenerations generations;
    private final SwitchFences fences;
    private final HopTable hops;
    private final IngressTable flows;
    private final IngressUpdater updater;
    private final PlanActivator activator;
    private final Supplier<LegTracer> tracer;
    private final Int2ObjectMap<Read> waitingSwitches = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<RetainedRules> retainedRules = new Int2ObjectLinkedOpenHashMap<>();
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
                waitingSwitches.put(switchNumber, new Read(rules, context.environment.getTimeNs()));
            }
            nextAttemptNs = Math.min(nextAttemptNs, context.environment.getTimeNs() + RETRY_INTERVAL_NS);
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
        if ((waitingSwitches.isEmpty() && retainedRules.isEmpty()) || nowNs - nextAttemptNs < 0) {
            return false;
        }
        boolean isChanged = adoptRetainedRules();
        for (int switchNumber : waitingSwitches.keySet().toIntArray()) {
            Read read = Objects.requireNonNull(waitingSwitches.get(switchNumber));
            if (nowNs - read.timeNs >= TRACE_TIMEOUT_NS || isTraceable(switchNumber, read.rules)) {
                waitingSwitches.remove(switchNumber);
                adoptSwitch(switchNumber, read.rules);
                isChanged = true;
            }
        }
        nextAttemptNs = nowNs
                + (waitingSwitches.isEmpty() && !retainedRules.isEmpty()
                        ? RETAINED_RETRY_INTERVAL_NS
                        : RETRY_INTERVAL_NS);
        adoptedAtNs = isChanged ? nowNs : adoptedAtNs;
        return isChanged;
    }

    private boolean isTraceable(int switchNumber, SwitchRules rules) {
        return rules.hops().stream().allMatch(hop -> isTraceable(switchNumber, hop))
                && rules.ingresses().stream().allMatch(ingress -> isTraceable(switchNumber, ingress));
    }

    private boolean isTraceable(int switchNumber, HopRule rule) {
        return tracer.get().areTraceable(switchNumber, List.of(rule.start()));
    }

    private boolean isTraceable(int switchNumber, IngressRule rule) {
        return tracer.get().areTraceable(switchNumber, RetainedRules.listStarts(rule));
    }

    private void adoptSwitch(int switchNumber, SwitchRules rules) {
        discardSwitch(switchNumber);
        RetainedRules retained = new RetainedRules(context, hops, flows, tracer.get(), switchNumber);
        for (HopRule hop : rules.hops()) {
            if (isTraceable(switchNumber, hop)) {
                adoptHop(switchNumber, hop);
            } else {
                retained.retainHop(hop);
            }
        }
        for (IngressRule ingress : rules.ingresses()) {
            if (isTraceable(switchNumber, ingress)) {
                adoptFlow(switchNumber, ingress);
            } else {
                retained.retainIngress(ingress);
            }
        }
        if (!generations.hasRestarted(switchNumber)) {
            context.linkVerifier.ports.discardDrops(switchNumber);
        }
        finishAdoption(switchNumber, retained);
        context.dataPlane.resumeSwitch(switchNumber);
        LOGGER.info(
                "Adopted {} hops and {} flows from switch {}, except {} that lead to an unread switch",
                rules.hops().size(),
                rules.ingresses().size(),
                context.interior.network.getSwitchId(switchNumber),
                retained.countRules());
    }

    private boolean adoptRetainedRules() {
        boolean isChanged = false;
        for (int switchNumber : retainedRules.keySet().toIntArray()) {
            RetainedRules retained = Objects.requireNonNull(retainedRules.get(switchNumber));
            if (retained.releaseTracedRules(
                    hop -> adoptHop(switchNumber, hop), ingress -> adoptFlow(switchNumber, ingress))) {
                // An adopted leg may have been installed meanwhile, with other labels.
                hops.reprogramHops();
                flows.reprogramFlows();
                finishAdoption(switchNumber, retained);
                isChanged = true;
            }
        }
        return isChanged;
    }

    private void finishAdoption(int switchNumber, RetainedRules retained) {
        if (retained.countRules() == 0) {
            retainedRules.remove(switchNumber);
            context.pipeline.addWrite(generations.markAdopted(switchNumber));
        } else {
            retainedRules.put(switchNumber, retained);
            generations.markPartlyAdopted(switchNumber);
        }
        context.pipeline.markAwaited();
        context.interior.network.markFailure();
        context.dataPlane.flush(() -> {});
    }

    private void adoptHop(int switchNumber, HopRule rule) {
        Leg leg = adoptLeg(switchNumber, rule.start());
        if (leg != null) {
            hops.adoptHop(rule, leg);
        }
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
