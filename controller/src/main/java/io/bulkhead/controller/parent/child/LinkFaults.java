package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.PortFault;
import io.bulkhead.protocol.PortFinding;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The boundary links that are up, but a last resort for new paths. A child speaks only of its own ends. */
public final class LinkFaults {
    private static final long EXPLANATION_LIFETIME_NS = 60_000 * Timing.MS;

    private final BoundaryTopology topology;
    private final NetworkChanges changes;

    /** By the directed link that leaves the reporter. */
    private final SortedMap<Integer, PortFinding> findingsByExit = new TreeMap<>();

    private final BitSet childrenWithFaultyLinks = new BitSet();

    /** The children with a leg that has a faulty port. */
    private final BitSet childrenWithFaultyLegs = new BitSet();

    // By child and by link: until when a fault that has ended explains losses, whose proof may follow it.
    private final Int2LongMap legFaultEndsNs = new Int2LongOpenHashMap();
    private final Int2LongMap linkFaultEndsNs = new Int2LongOpenHashMap();

    /** By link: the time until which an explained loss makes it a last resort. */
    private final Int2LongMap explainedLossEndsNs = new Int2LongLinkedOpenHashMap();

    private BitSet faultyLinks = new BitSet();

    /** The faulty links that flows leave. */
    private BitSet impairedLinks = new BitSet();

    LinkFaults(BoundaryTopology topology, NetworkChanges changes) {
        this.topology = topology;
        this.changes = changes;
    }

    /** Replaces the child's earlier findings. */
    public void setFindings(int domain, Findings findings, long nowNs) {
        if (childrenWithFaultyLegs.get(domain)) {
            legFaultEndsNs.put(domain, nowNs + EXPLANATION_LIFETIME_NS);
        }
        findingsByExit.keySet().stream()
                .filter(exit -> findCause(exit) != Cause.NONE || findCause(exit ^ 1) != Cause.NONE)
                .forEach(exit -> linkFaultEndsNs.put(exit >> 1, nowNs + EXPLANATION_LIFETIME_NS));
        childrenWithFaultyLinks.set(domain, findings.getHasFaultyLinks());
        childrenWithFaultyLegs.set(
                domain,
                findings.getLegsList().stream()
                        .anyMatch(leg -> leg.getDropsFrames() || PortCauses.movesFlows(leg.getCause())));
        findingsByExit.keySet().removeIf(exit -> topology.getFromDomain(exit) == domain);
        for (PortFinding finding : findings.getPortsList()) {
            int exit = topology.findExit(domain, finding.getNumber());
            if (exit >= 0) {
                findingsByExit.put(exit, copyDefinedValues(finding));
            }
        }
        updateLinks();
    }

    /** A copy has no unknown fields or values, which could reach the log or the API. */
    public static PortFinding copyDefinedValues(PortFinding finding) {
        return PortFinding.newBuilder()
                .setNumber(finding.getNumber())
                .addAllFaults(finding.getFaultsList().stream()
                        .filter(fault -> fault != PortFault.UNRECOGNIZED)
                        .distinct()
                        .toList())
                .setInboundCause(PortCauses.selectWorse(finding.getInboundCause(), Cause.NONE))
                .setOutboundCause(PortCauses.selectWorse(finding.getOutboundCause(), Cause.NONE))
                .build();
    }

    /**
     * Returns whether a port's fault explains a loss between two observers of {@code route}, so that no domain is penalized. So
     * that no liar gains by such a finding, the link before the fault becomes a last resort.
     */
    public boolean explainLoss(Route route, int fromIndex, int toIndex, long nowNs) {
        for (int index = Math.max(0, fromIndex - 1); index < toIndex; index++) {
            int link = route.links[index];
            int domain = route.domains[index + 1];
            boolean hasLinkFault = findCause(link) != Cause.NONE || linkFaultEndsNs.containsKey(link >> 1);
            boolean hasLegFault = childrenWithFaultyLegs.get(domain) || legFaultEndsNs.containsKey(domain);
            if ((index >= fromIndex && hasLinkFault) || (index + 1 < toIndex && hasLegFault)) {
                explainedLossEndsNs.put(route.getPort(index), nowNs + EXPLANATION_LIFETIME_NS);
                updateLinks();
                return true;
            }
        }
        return false;
    }

    public void expireExplanations(long nowNs) {
        legFaultEndsNs.values().removeIf((long endNs) -> nowNs - endNs >= 0);
        linkFaultEndsNs.values().removeIf((long endNs) -> nowNs - endNs >= 0);
        if (!explainedLossEndsNs.isEmpty()
                && explainedLossEndsNs.values().removeIf((long endNs) -> nowNs - endNs >= 0)) {
            updateLinks();
        }
    }

    private void updateLinks() {
        BitSet previous = impairedLinks;
        faultyLinks = new BitSet();
        impairedLinks = new BitSet();
        explainedLossEndsNs.keySet().forEach((int link) -> faultyLinks.set(link));
        findingsByExit.forEach((exit, finding) -> {
            faultyLinks.set(exit >> 1);
            Cause cause = PortCauses.selectWorse(finding.getInboundCause(), finding.getOutboundCause());
            if (PortCauses.movesFlows(cause)) {
                impairedLinks.set(exit >> 1);
            }
        });
        previous.stream().filter(link -> !impairedLinks.get(link)).forEach(changes::onLinkUsable);
    }

    /** Returns whether a search may have to avoid a boundary link, or a link inside a child. */
    public boolean hasFaults() {
        return !faultyLinks.isEmpty() || !childrenWithFaultyLinks.isEmpty();
    }

    /** The caller must not change it. */
    public BitSet getFaultyLinks() {
        return faultyLinks;
    }

    /** Returns a copy of {@code links} with the boundary links that a search avoids for these flags of a Reserve. */
    public BitSet addAvoidedLinks(BitSet links, boolean avoidsFaultyLinks, boolean excludesImpairedLinks) {
        BitSet union = (BitSet) links.clone();
        if (avoidsFaultyLinks || excludesImpairedLinks) {
            union.or(avoidsFaultyLinks ? faultyLinks : impairedLinks);
        }
        return union;
    }

    /** Returns the cause of the health of the flows on {@code directedLink}, or NONE. */
    public Cause findCause(int directedLink) {
        if (!faultyLinks.get(directedLink >> 1)) {
            return Cause.NONE;
        }
        PortFinding none = PortFinding.getDefaultInstance();
        return PortCauses.selectWorse(
                findingsByExit.getOrDefault(directedLink, none).getOutboundCause(),
                findingsByExit.getOrDefault(directedLink ^ 1, none).getInboundCause());
    }

    /** By the directed link that leaves the reporter. */
    public SortedMap<Integer, PortFinding> getFindings() {
        return Collections.unmodifiableSortedMap(findingsByExit);
    }
}
