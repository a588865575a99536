package io.bulkhead.controller.domain.verification;

import com.google.common.collect.Table;
import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.SharedSilenceDetector;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowFinding;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.ImpairedLeg;
import io.bulkhead.protocol.PortFinding;
import io.bulkhead.routing.Leg;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates what is wrong with switches, links and ports into the endpoints, legs and flows that the parent knows. */
final class FindingCollector {
    /** A reconnection must not rewrite the record of every flow through the switch. */
    private static final long RECONNECT_GRACE_NS = 3_000_000_000L;

    private final DomainContext context;
    private final IngressTable flows;
    private final SharedSilenceDetector silence;

    /** By switch number, for those that were not ready in the latest collection. Null before the first. */
    private @Nullable Map<Integer, Long> graceEndsNs;

    FindingCollector(DomainContext context, IngressTable flows) {
        this.context = context;
        this.flows = flows;
        silence = new SharedSilenceDetector(context);
    }

    /** Reads no leg or flow unless an element has a finding. */
    Findings collectFindings() {
        context.linkVerifier.reviewFaults();
        Findings.Builder findings = Findings.newBuilder();
        NetworkState network = context.interior.network;
        boolean areAllSilent = silence.detectSilence(context.environment.getTimeNs());
        if (areAllSilent || !network.areAllSwitchesReady() || network.hasDownEndpoints()) {
            for (AccessPort endpoint : context.interior.inventory.getEndpointsList()) {
                if (network.isEndpointDown(endpoint.getNumber())) {
                    findings.addDownEndpoints(endpoint.getNumber());
                }
                if (areAllSilent || !network.isSwitchReady(endpoint.getSwitchNumber())) {
                    findings.addDisconnectedEndpoints(endpoint.getNumber());
                }
            }
        }
        // A later finding about the same flow replaces this one.
        addIngressDrops(findings);
        BitSet disconnectedSwitches =
                detectDisconnectedSwitches(network, areAllSilent, context.environment.getTimeNs());
        context.forwardingVerifier.checkSwitches(disconnectedSwitches, context.environment.getTimeNs());
        if (context.interior.hasFaultyLinks()
                || !context.linkVerifier.lossyLegs.getVerdicts().isEmpty()
                || !disconnectedSwitches.isEmpty()
                || !context.switchFindings.getFailedAudits().isEmpty()) {
            context.legs
                    .streamLegs()
                    .map(leg -> findImpairment(leg, disconnectedSwitches))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingLong(ImpairedLeg::getLegId))
                    .forEach(findings::addLegs);
            addFlowsWithoutEntry(findings);
        }
        addPortVerdicts(findings);
        addPortFindings(findings);
        return findings.setHasFaultyLinks(context.interior.hasFaultyLinks()).build();
    }

    private void addPortVerdicts(Findings.Builder findings) {
        Table<Long, Integer, LossyLegs.Verdict> verdicts = context.linkVerifier.lossyLegs.getPortVerdicts();
        if (verdicts.isEmpty()) {
            return;
        }
        context.linkVerifier
                .ports
                .getAccessPorts()
                .forEach((endpoint, port) -> verdicts.column(port.number)
                        .forEach((legId, verdict) -> findings.addLegsBuilder()
                                .setLegId(legId)
                                .setEndpoint(endpoint)
                                .setCause(verdict.isProven() ? FlowHealth.Cause.PACKET_LOSS : FlowHealth.Cause.NONE)
                                .setDropsFrames(!verdict.isProven())
                                .setDeliversNothing(verdict.deliversNothing())));
    }

    private void addPortFindings(Findings.Builder findings) {
        if (context.linkVerifier.ports.getFaultyPorts().isEmpty()) {
            return;
        }
        for (PortCondition port : context.linkVerifier.ports.getFaultyPorts()) {
            if (port.kind == PortCondition.Kind.BOUNDARY) {
                findings.addPorts(describePort(port, port.number));
            }
        }
        context.linkVerifier.ports.getAccessPorts().forEach((endpoint, port) -> {
            if (context.linkVerifier.ports.getFaultyPorts().contains(port)) {
                findings.addEndpoints(describePort(port, endpoint));
            }
        });
    }

    private static PortFinding describePort(PortCondition port, int number) {
        return PortFinding.newBuilder()
                .setNumber(number)
                .addAllFaults(port.describeFaults().keySet())
                .setInboundCause(port.findCause(port.inbound))
                .setOutboundCause(port.findCause(port.outbound))
                .build();
    }

    /** A switch that has not connected to a new leader gets no grace period, since the previous leader may have reported it. */
    private BitSet detectDisconnectedSwitches(NetworkState network, boolean areAllSilent, long nowNs) {
        BitSet disconnectedSwitches = new BitSet();
        Map<Integer, Long> newGraceEndsNs = new HashMap<>();
        for (SwitchEntry entry : context.interior.inventory.getSwitchesList()) {
            int number = entry.getNumber();
            if (areAllSilent || !network.isSwitchReady(number)) {
                long graceEndNs =
                        graceEndsNs == null ? nowNs : graceEndsNs.getOrDefault(number, nowNs + RECONNECT_GRACE_NS);
                newGraceEndsNs.put(number, graceEndNs);
                disconnectedSwitches.set(number, nowNs - graceEndNs >= 0);
            }
        }
        graceEndsNs = newGraceEndsNs;
        return disconnectedSwitches;
    }

    private @Nullable ImpairedLeg findImpairment(Leg leg, BitSet disconnectedSwitches) {
        boolean crossesDisconnectedSwitch = disconnectedSwitches.get(leg.getStartSwitch());
        boolean lacksRules = context.switchFindings.isLosingRules(leg.getStartSwitch());
        LossyLegs.Verdict verdict = context.linkVerifier.lossyLegs.findVerdict(leg);
        boolean deliversNothing = verdict != null && verdict.deliversNothing();
        boolean isLossy = (verdict != null && verdict.isProven())
                || context.forwardingVerifier.forwardsNothing(leg.getStartSwitch());
        int excessUs = context.linkVerifier.sumExcessLatencyUs(leg);
        boolean lacksTokens = false;
        FlowHealth.Cause portCause = FlowHealth.Cause.NONE;
        for (int index = 0; index < leg.getLinkCount(); index++) {
            LinkDirection direction = context.linkVerifier.getDirection(leg.getLink(index));
            lacksRules |= context.switchFindings.isLosingRules(direction.toSwitch);
            crossesDisconnectedSwitch |= disconnectedSwitches.get(direction.toSwitch);
            deliversNothing |= direction.deliversNothing();
            isLossy |= direction.loss.isLossy() || context.forwardingVerifier.forwardsNothing(direction.toSwitch);
            // Once the rounds have proved the loss, the flows are known to be down.
            lacksTokens |= direction.heartbeat.isMissing() && !direction.deliversNothing() && !direction.loss.isLossy();
            portCause = PortCauses.selectWorse(portCause, direction.findPortCause());
        }
        // A proven loss explains a doubt.
        if (verdict != null && !isLossy) {
            portCause = PortCauses.selectWorse(portCause, FlowHealth.Cause.FRAMES_DROPPED);
        }
        FlowHealth.Cause cause;
        if (isLossy || deliversNothing) {
            cause = FlowHealth.Cause.PACKET_LOSS;
        } else if (lacksRules) {
            cause = FlowHealth.Cause.RULE_MISSING;
        } else if (PortCauses.movesFlows(portCause)) {
            cause = portCause;
        } else if (excessUs > 0) {
            cause = FlowHealth.Cause.LATENCY_EXCEEDED;
        } else if (crossesDisconnectedSwitch || lacksTokens || portCause != FlowHealth.Cause.NONE) {
            cause = FlowHealth.Cause.NONE;
        } else {
            return null;
        }
        return ImpairedLeg.newBuilder()
                .setLegId(leg.getId())
                .setCause(cause)
                .setExcessLatencyUs(excessUs)
                .setDeliversNothing(deliversNothing)
                .setIsUnverified(crossesDisconnectedSwitch || lacksTokens)
                .setDropsFrames(portCause == FlowHealth.Cause.FRAMES_DROPPED)
                .build();
    }

    private void addIngressDrops(Findings.Builder findings) {
        flows.drops.writeChanges();
        addDegradedFlows(findings, FlowHealth.Cause.METER_EXCEEDED, flows.drops.listMeterDrops());
        addDegradedFlows(findings, FlowHealth.Cause.FRAGMENTS_DROPPED, flows.drops.listFragmentDrops());
    }

    private void addDegradedFlows(
            Findings.Builder findings, FlowHealth.Cause cause, Collection<IngressFlow> degradedFlows) {
        List<Long> flowKeys = degradedFlows.stream()
                .filter(flow -> flow.equals(flows.findFlow(flow.key)))
                .map(flow -> flow.key)
                .sorted()
                .toList();
        if (!flowKeys.isEmpty()) {
            findings.addFlowsBuilder()
                    .addAllFlowKeys(flowKeys)
                    .setHealth(FlowHealth.newBuilder()
                            .setLevel(FlowHealth.Level.DEGRADED)
                            .setCause(cause));
        }
    }

    private void addFlowsWithoutEntry(Findings.Builder findings) {
        FlowFinding.Builder finding = FlowFinding.newBuilder();
        context.switchFindings.getFailedAudits().values().stream()
                .flatMap(audit -> audit.missingFlows().stream())
                .filter(flow -> !flow.isRemoved && !flow.paths.isEmpty())
                .forEach(flow -> finding.addFlowKeys(flow.key));
        if (finding.getFlowKeysCount() > 0) {
            findings.addFlows(finding.setHealth(
                    FlowHealth.newBuilder().setLevel(FlowHealth.Level.DOWN).setCause(FlowHealth.Cause.RULE_MISSING)));
        }
    }
}
