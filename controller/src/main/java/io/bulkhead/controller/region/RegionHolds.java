package io.bulkhead.controller.region;

import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.LegAnswer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * What a region has set aside for its parent's updates, by flow key: its own links, and holds of its children under the
 * same key. While a flow has a hold the region does not route it, because its own Reserves would replace those holds.
 */
final class RegionHolds {
    private static final class Hold {
        /** The child with the flow's ingress, or the outside domain. */
        int ingressDomain;

        int bandwidthKbps;
        int[] links = IntArrays.EMPTY_ARRAY;
        BitSet domains = new BitSet();
        List<RegionLeg> legs = List.of();
    }

    private final RegionContext context;
    private final RegionLegs legs;
    private final Long2ObjectMap<Hold> holds = new Long2ObjectLinkedOpenHashMap<>();

    RegionHolds(RegionContext context, RegionLegs legs) {
        this.context = context;
        this.legs = legs;
    }

    int getCount() {
        return holds.size();
    }

    /** Starts a hold, or empties one. The children keep theirs until {@link #setDomains} replaces or releases them. */
    void openHold(long flowKey, int ingressDomain, int bandwidthKbps) {
        Hold hold = holds.computeIfAbsent(flowKey, unused -> new Hold());
        releaseOwnResources(hold);
        hold.ingressDomain = ingressDomain;
        hold.bandwidthKbps = bandwidthKbps;
        setFlowHeld(flowKey, true);
    }

    /** Returns the links that were held before. */
    int[] setLinks(long flowKey, int[] links) {
        Hold hold = getHold(flowKey);
        int[] previous = hold.links;
        context.ledger().release(previous, hold.bandwidthKbps);
        context.ledger().reserve(links, hold.bandwidthKbps);
        hold.links = links;
        return previous;
    }

    /** Releases the holds of the children outside {@code domains}. */
    void setDomains(long flowKey, BitSet domains) {
        Hold hold = getHold(flowKey);
        for (int domain = hold.domains.nextSetBit(0); domain >= 0; domain = hold.domains.nextSetBit(domain + 1)) {
            Session session = context.children().findSession(domain);
            if (session != null && !domains.get(domain)) {
                session.getOutbox().addReleasedHolds(flowKey);
            }
        }
        hold.domains = domains;
    }

    void setLegs(long flowKey, List<RegionLeg> heldLegs) {
        getHold(flowKey).legs = heldLegs;
        legs.acquireLegs(heldLegs);
    }

    /** Follows {@link #setLegs} for all legs of {@code answer}. */
    void recordLatencies(LegAnswer answer) {
        answer.getLegsList().forEach(legs::recordLatencies);
    }

    private Hold getHold(long flowKey) {
        return Objects.requireNonNull(holds.get(flowKey));
    }

    /** Releases all that inherited routes have replaced. */
    void keepFirstLegs(long flowKey) {
        Hold hold = holds.get(flowKey);
        if (hold == null || !hold.domains.get(hold.ingressDomain)) {
            return;
        }
        releaseOwnResources(hold);
        BitSet ingress = new BitSet();
        ingress.set(hold.ingressDomain);
        setDomains(flowKey, ingress);
        Child child = context.children().getChild(hold.ingressDomain);
        if (child.isRegion && child.getSession() != null) {
            child.getSession().getOutbox().addPreparedHolds(flowKey);
        }
    }

    /** Releases a hold, except the part that an Ingress is about to consume at its child. */
    void consumeHold(long flowKey) {
        Hold hold = holds.get(flowKey);
        if (hold != null) {
            hold.domains = (BitSet) hold.domains.clone();
            hold.domains.clear(hold.ingressDomain);
            releaseHold(flowKey);
        }
    }

    void releaseHold(long flowKey) {
        Hold hold = holds.get(flowKey);
        if (hold != null) {
            releaseOwnResources(hold);
            setDomains(flowKey, new BitSet());
            holds.remove(flowKey);
            setFlowHeld(flowKey, false);
        }
    }

    long[] listFlowKeys() {
        return holds.keySet().toLongArray();
    }

    boolean isHeldIn(long flowKey, int domain) {
        Hold hold = holds.get(flowKey);
        return hold != null && hold.domains.get(domain);
    }

    private void releaseOwnResources(Hold hold) {
        context.ledger().release(hold.links, hold.bandwidthKbps);
        hold.links = IntArrays.EMPTY_ARRAY;
        legs.releaseLegs(hold.legs);
        hold.legs = List.of();
    }

    private void setFlowHeld(long flowKey, boolean isHeld) {
        Flow flow = context.flows().findByKey(flowKey);
        if (flow == null || flow.getInherited() == null) {
            return;
        }
        flow.getInherited().isHeld = isHeld;
        if (isHeld && UpdateEngine.hasUpdate(flow)) {
            context.engine().invalidateFlow(flow);
        } else if (flow.getInherited().isDelegated) {
            context.engine().scheduleFlow(flow);
        }
    }
}
