package io.bulkhead.controller.region;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.LegAnswer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a region has set aside for its parent's updates, by flow key: its own links, and holds of its children under the
 * same key. While a flow has a hold the region does not route it, because its own Reserves would replace those holds.
 */
final class RegionHolds {
    private static final class Hold {
        final long flowKey;

        /** The child with the flow's ingress, or the outside domain. */
        int ingressDomain;

        int bandwidthKbps;
        int[] links = IntArrays.EMPTY_ARRAY;
        BitSet domains = new BitSet();
        List<RegionLeg> legs = List.of();

        /** While a more urgent request may displace it; otherwise {@link #IRREVOCABLE}. */
        int rank = IRREVOCABLE;

        Hold(long flowKey) {
            this.flowKey = flowKey;
        }
    }

    private record Release(long flowKey, int domain) {}

    private static final int IRREVOCABLE = -1;

    private static final Comparator<Hold> DISPLACEMENT_ORDER =
            Comparator.<Hold>comparingInt(hold -> -hold.rank).thenComparingLong(hold -> hold.flowKey);

    private final RegionContext context;
    private final RegionLegs legs;
    private final Long2ObjectMap<Hold> holds = new Long2ObjectLinkedOpenHashMap<>();

    /** By directed link. In a shortage, each of thousands of failed searches looks for victims on several. */
    private final List<Set<Hold>> holdsByLink;

    private final Multiset<Release> unconfirmedReleases = HashMultiset.create();

    RegionHolds(RegionContext context, RegionLegs legs) {
        this.context = context;
        this.legs = legs;
        holdsByLink = Stream.<Set<Hold>>generate(() -> new TreeSet<>(DISPLACEMENT_ORDER))
                .limit(context.topology().getDirectedLinkCount())
                .toList();
    }

    int getCount() {
        return holds.size();
    }

    /** Starts a hold, or empties one. The children keep theirs until {@link #releaseDomains}. */
    void openHold(long flowKey, int ingressDomain, int bandwidthKbps) {
        Hold hold = holds.computeIfAbsent(flowKey, (long key) -> new Hold(key));
        releaseOwnResources(hold);
        hold.ingressDomain = ingressDomain;
        hold.bandwidthKbps = bandwidthKbps;
        setFlowHeld(flowKey, true);
    }

    /** Takes over what a negotiation has held for one direction. */
    void fillHold(long flowKey, int rank, int[] links, BitSet domains, List<RegionLeg> heldLegs) {
        Hold hold = getHold(flowKey);
        context.ledger().reserve(links, hold.bandwidthKbps);
        legs.acquireLegs(heldLegs);
        hold.rank = rank;
        hold.links = links;
        hold.domains = domains;
        hold.legs = heldLegs;
        for (int link : links) {
            holdsByLink.get(link).add(hold);
        }
    }

    /** Returns the least urgent holds that keep a request of {@code rank} from having {@code missingKbps} more on a link, or none. */
    List<Long> listVictims(int directedLink, long missingKbps, int rank) {
        List<Long> victims = new ArrayList<>();
        for (Hold hold : holdsByLink.get(directedLink)) {
            if (missingKbps <= 0 || hold.rank <= rank) {
                break;
            }
            victims.add(hold.flowKey);
            missingKbps -= hold.bandwidthKbps;
        }
        return missingKbps > 0 ? List.of() : victims;
    }

    /** Returns, once, whether {@code domain} may have ended the flow's hold before it got the hops that replace it. */
    boolean takeUnconfirmedRelease(long flowKey, int domain) {
        return unconfirmedReleases.remove(new Release(flowKey, domain));
    }

    private void recordReleases(long flowKey, BitSet domains) {
        domains.stream().forEach(domain -> {
            Session session = context.children().findSession(domain);
            if (session != null) {
                Release release = new Release(flowKey, domain);
                unconfirmedReleases.add(release);
                session.runWhenAppliedLazily(() -> unconfirmedReleases.remove(release));
            }
        });
    }

    /** The child's session has ended. */
    void clearReleases(int domain) {
        unconfirmedReleases.removeIf(release -> release.domain() == domain);
    }

    void releaseDomains(long flowKey) {
        setDomains(flowKey, new BitSet());
    }

    /** Releases the holds of the children outside {@code domains}. */
    private void setDomains(long flowKey, BitSet domains) {
        Hold hold = getHold(flowKey);
        for (int domain = hold.domains.nextSetBit(0); domain >= 0; domain = hold.domains.nextSetBit(domain + 1)) {
            Session session = context.children().findSession(domain);
            if (session != null && !domains.get(domain)) {
                session.getOutbox().addReleasedHolds(flowKey);
            }
        }
        hold.domains = domains;
    }

    /** Follows {@link #fillHold} for all legs of {@code answer}. */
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
        recordReleases(flowKey, hold.domains);
        releaseOwnResources(hold);
        BitSet ingress = new BitSet();
        ingress.set(hold.ingressDomain);
        setDomains(flowKey, ingress);
        Child child = context.children().getChild(hold.ingressDomain);
        if (child.getSession() != null) {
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

    /** The parent may have granted the hold, and sent its hops. */
    void releaseHold(long flowKey) {
        Hold hold = holds.get(flowKey);
        if (hold != null && hold.rank != IRREVOCABLE) {
            recordReleases(flowKey, hold.domains);
        }
        dropHold(flowKey);
    }

    void dropHold(long flowKey) {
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
        for (int link : hold.links) {
            holdsByLink.get(link).remove(hold);
        }
        hold.links = IntArrays.EMPTY_ARRAY;
        legs.releaseLegs(hold.legs);
        hold.legs = List.of();
        hold.rank = IRREVOCABLE;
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
