package io.bulkhead.controller.domain.recovery;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.openflow.DataPlane.HopRule;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.IngressRule;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.routing.Leg;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The hops and ingress rules of one switch that lead to an unread switch. They are in the desired state as they were read,
 * so that the switch can be written, and they reserve the known links of their legs. They are not logged.
 */
final class RetainedRules {
    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;
    private final LegTracer tracer;
    private final int switchNumber;
    private final Map<HopRule, List<Leg>> legsByHop = new LinkedHashMap<>();
    private final Map<IngressRule, List<Leg>> legsByIngress = new LinkedHashMap<>();

    RetainedRules(DomainContext context, HopTable hops, IngressTable flows, LegTracer tracer, int switchNumber) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.tracer = tracer;
        this.switchNumber = switchNumber;
    }

    static List<LegStart> listStarts(IngressRule rule) {
        return rule.entries().stream().map(IngressEntry::start).toList();
    }

    void retainHop(HopRule rule) {
        legsByHop.put(rule, reserveLegs(List.of(rule.start()), rule.rateKbps()));
        hops.retainHop(rule);
    }

    void retainIngress(IngressRule rule) {
        legsByIngress.put(rule, reserveLegs(listStarts(rule), rule.rateKbps()));
        List<IngressEntry> entries = rule.entries();
        context.dataPlane.putIngress(
                rule.match(),
                rule.queueClass(),
                rule.rateKbps(),
                entries.get(0),
                entries.size() > 1 ? entries.get(1) : null);
    }

    private List<Leg> reserveLegs(List<LegStart> starts, long rateKbps) {
        List<Leg> legs = starts.stream()
                .map(start -> tracer.traceLeg(switchNumber, start).leg())
                .filter(Objects::nonNull)
                .toList();
        legs.forEach(leg -> context.interior.reserve(leg, rateKbps));
        return legs;
    }

    private void releaseLegs(List<Leg> legs, long rateKbps) {
        legs.forEach(leg -> context.interior.release(leg, rateKbps));
    }

    /**
     * Passes on each rule that can be traced now, and removes it from the switch unless it is then adopted. Returns whether any
     * rule has left this set.
     */
    boolean releaseTracedRules(Consumer<HopRule> hopAdopter, Consumer<IngressRule> ingressAdopter) {
        boolean isHopReleased =
                legsByHop.entrySet().removeIf(entry -> releaseHop(entry.getKey(), entry.getValue(), hopAdopter));
        return legsByIngress
                        .entrySet()
                        .removeIf(entry -> releaseIngress(entry.getKey(), entry.getValue(), ingressAdopter))
                || isHopReleased;
    }

    private boolean releaseHop(HopRule rule, List<Leg> legs, Consumer<HopRule> adopter) {
        if (!tracer.areTraceable(switchNumber, List.of(rule.start()))) {
            return false;
        }
        releaseLegs(legs, rule.rateKbps());
        adopter.accept(rule);
        hops.releaseRetainedHop(rule);
        return true;
    }

    private boolean releaseIngress(IngressRule rule, List<Leg> legs, Consumer<IngressRule> adopter) {
        // A commit of the parent for the same match has replaced the entries.
        boolean isReplaced = hasPaths(rule);
        if (!isReplaced && !tracer.areTraceable(switchNumber, listStarts(rule))) {
            return false;
        }
        releaseLegs(legs, rule.rateKbps());
        if (!isReplaced) {
            adopter.accept(rule);
        }
        if (!hasPaths(rule)) {
            context.dataPlane.removeIngress(rule.match());
        }
        return true;
    }

    private boolean hasPaths(IngressRule rule) {
        IngressFlow flow = flows.findFlow(rule.match());
        return flow != null && !flow.paths.isEmpty();
    }

    int countRules() {
        return legsByHop.size() + legsByIngress.size();
    }
}
