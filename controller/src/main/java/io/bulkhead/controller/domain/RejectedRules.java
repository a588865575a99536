package io.bulkhead.controller.domain;

import io.bulkhead.controller.domain.ingress.FlowPath;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.ingress.PathFailures;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.openflow.RuleId.ClassifierId;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.RuleId.IngressId;
import io.bulkhead.openflow.RuleId.SegmentId;
import io.bulkhead.openflow.RuleId.StreamHopId;
import io.bulkhead.openflow.RuleId.StreamId;
import io.bulkhead.openflow.RuleId.SynFilterId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withdraws the paths and routes whose rules a switch has rejected. It runs before their flush is confirmed, so they are
 * never reported as installed.
 */
final class RejectedRules {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejectedRules.class);

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;
    private final PathFailures failures;

    RejectedRules(DomainContext context, HopTable hops, IngressTable flows, PathFailures failures) {
        this.context = context;
        this.hops = hops;
        this.flows = flows;
        this.failures = failures;
    }

    void applyCapacity(int switchNumber, SwitchCapacity capacity) {
        List<RejectedRule> rules = capacity.rejectedRules();
        int previousCount = context.switchResources
                .getCapacity(switchNumber)
                .rejectedRules()
                .size();
        context.switchResources.setCapacity(switchNumber, capacity);
        if (rules.size() > previousCount) {
            LOGGER.warn(
                    "Switch {} has rejected {} rules; the latest is {}",
                    context.interior.network.getSwitchId(switchNumber),
                    rules.size(),
                    rules.get(rules.size() - 1));
        }
        if (!rules.isEmpty() || previousCount > 0) {
            withdrawRules(switchNumber, rules, context.environment.getTimeNs());
        }
    }

    /** A flow forwards without its exit counter or probe limit, and a port without the entry for one queue, so those stay. */
    private void withdrawRules(int switchNumber, List<RejectedRule> rules, long nowNs) {
        IntSet segmentLabels = new IntOpenHashSet();
        for (RejectedRule rule : rules) {
            if (rule.id() instanceof SegmentId segment) {
                segmentLabels.add(segment.label());
            } else if (rule.id() instanceof HopId hop) {
                hops.rejectHop(hop.routeLabel(), hop.boundaryPort(), rule.isModification(), nowNs);
            } else if (rule.id() instanceof StreamHopId hop) {
                hops.rejectHop(hop.routeLabel(), hop.boundaryPort(), rule.isModification(), nowNs);
            } else if (rule.id() instanceof IngressId ingress) {
                withdrawIngress(ingress, rule);
            } else if (rule.id() instanceof ClassifierId classifier) {
                List.copyOf(flows.getFlowsAt(switchNumber)).stream()
                        .filter(flow ->
                                flow.getSharedMatch().equals(classifier.match().withReceiver(0)))
                        .forEach(this::withdrawFlow);
            }
        }
        if (rules.stream().anyMatch(rule -> rule.id() instanceof SynFilterId)) {
            List.copyOf(flows.getFlowsAt(switchNumber)).stream()
                    .filter(flow -> flow.getSharedMatch().isTcpReply())
                    .forEach(this::withdrawFlow);
        }
        if (rules.stream().anyMatch(rule -> rule.id() instanceof StreamId)) {
            hops.rejectStreamHops(nowNs);
            List.copyOf(flows.getFlows()).stream()
                    .filter(flow -> context.streams.isRejected(flow.findDelivery()))
                    .forEach(this::withdrawFlow);
        }
        context.legs.setRejectedSegments(switchNumber, segmentLabels);
        if (!segmentLabels.isEmpty()) {
            hops.failBrokenHops(nowNs);
            failures.findPathsWithBrokenLegs(nowNs);
            do {
                failures.removeQueuedPaths(false);
            } while (failures.hasQueuedPaths());
        }
    }

    /** The admission counts no classifier or stream, so a delay keeps the next search from repeating the attempt at once. */
    private void withdrawFlow(IngressFlow flow) {
        context.admission.startBackoff(flow, false);
        failures.removeRejectedPaths(flow, flow.programmedPaths, false);
        flow.adoptedEntryCount = flow.paths.size();
    }

    private void withdrawIngress(IngressId id, RejectedRule rule) {
        IngressFlow flow = flows.findFlow(id.match());
        FlowPath path = flow == null ? null : FlowPath.findVersion(flow.programmedPaths, id.version());
        if (flow == null || path == null || path.isBroken()) {
            return;
        }
        // Only the rate or the queue of a working path was rejected, and a new entry would be rejected too.
        if (rule.isModification() && !rule.isFull() && flow.replacedPaths.isEmpty()) {
            return;
        }
        if (rule.isModification() || !rule.isFull() || id.match().packets() != null) {
            context.admission.startBackoff(flow, rule.isFull() && rule.isModification());
        }
        // A standby becomes active by a write to the active entry, so it cannot outlive that entry's rejection.
        failures.removeRejectedPaths(
                flow,
                flow.programmedPaths.indexOf(path) == 0 ? flow.programmedPaths : List.of(path),
                rule.isModification());
        if (!rule.isModification()) {
            flow.adoptedEntryCount = flow.paths.size();
        }
    }
}
