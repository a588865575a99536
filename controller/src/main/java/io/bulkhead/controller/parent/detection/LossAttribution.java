package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.child.TrustRegistry.Suspicion;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/**
 * Decides which domain a pattern of packet loss points at.
 *
 * <p>One loss cannot say who is at fault: either observer may lie, and any domain upstream may have shaped the packets.
 * So each loss has a set of possible culprits, from the route's source to the observer that missed the packets. A domain
 * becomes suspect only when it is the one member that all its losses have in common. A single liar is in the set of
 * every loss that it causes or invents, so it can never make another domain suspect.
 */
public final class LossAttribution implements FailureHandler.LossListener {
    static final long WINDOW_NS = 5_000 * Timing.MS;
    private static final int MIN_LOSS_COUNT = 4;

    private static final class Losses {
        final long firstNs;
        final BitSet commonCulprits;
        final IntSet routeLabels = new IntOpenHashSet();

        Losses(long firstNs, BitSet culprits) {
            this.firstNs = firstNs;
            commonCulprits = (BitSet) culprits.clone();
        }
    }

    private final TrustRegistry trust;
    private final RegionAccusations accusations;
    private final Int2ObjectMap<Losses> lossesByDomain = new Int2ObjectOpenHashMap<>();

    public LossAttribution(TrustRegistry trust, Children children) {
        accusations = new RegionAccusations(children);
        this.trust = trust;
    }

    static BitSet getCulprits(Route route, int toIndex) {
        BitSet culprits = new BitSet();
        for (int index = 0; index <= toIndex; index++) {
            culprits.set(route.domains[index]);
        }
        return culprits;
    }

    /** Records that packets entered {@code route.domains[fromIndex]} and did not enter {@code domains[toIndex]}. */
    public void recordLoss(Route route, int fromIndex, int toIndex, boolean isProven, long nowNs) {
        BitSet culprits = getCulprits(route, toIndex);
        for (int index = fromIndex; index <= toIndex; index++) {
            int domain = route.domains[index];
            Losses losses = lossesByDomain.get(domain);
            if (losses == null || nowNs - losses.firstNs > WINDOW_NS) {
                losses = new Losses(nowNs, culprits);
                lossesByDomain.put(domain, losses);
            }
            losses.commonCulprits.and(culprits);
            if (isProven && index > 0 && index < route.links.length) {
                trust.excludeIfOnTrial(domain, route.createdNs, nowNs);
            }
            if (losses.routeLabels.add(route.label)
                    && losses.routeLabels.size() >= MIN_LOSS_COUNT
                    && losses.commonCulprits.cardinality() == 1) {
                String detail = losses.routeLabels.size() + " routes that have no other domain in common "
                        + (isProven ? "lost packets" : "have overdue packets") + " in or next to it";
                blameDomain(domain, route, detail, isProven ? Suspicion.WEAK : Suspicion.UNPROVEN, nowNs);
            }
        }
    }

    /** {@code route} is the latest of the losses that point at {@code domain}. */
    public void blameDomain(int domain, Route route, String detail, Suspicion suspicion, long nowNs) {
        if (!accusations.excuseRegion(domain, route, nowNs)) {
            trust.suspect(domain, TrustRegistry.PACKET_LOSS_EVIDENCE, detail, suspicion, nowNs);
        }
    }

    public void reportToRegions(Route route, int fromIndex, int toIndex, boolean isPartial) {
        accusations.reportLoss(route, fromIndex, toIndex, isPartial);
    }

    @Override
    public void onProbesLost(Route route, int fromIndex, int toIndex, boolean hasWitness, long nowNs) {
        // A first probe has only a short timeout, so the last counter must have been 0 after all earlier domains
        // answered pings.
        if (hasWitness && route.getUnreachedNs() > route.createdNs) {
            recordLoss(route, fromIndex, toIndex, true, nowNs);
        }
        reportToRegions(route, fromIndex, toIndex, false);
    }
}
