package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.child.TrustRegistry.Suspicion;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteLeaves;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides which domain a pattern of packet loss points at.
 *
 * <p>One loss cannot say who is at fault: either observer may lie, and any domain upstream may have shaped the packets.
 * So each loss has a set of possible causes, from the route's source to the observer that missed the packets. A domain
 * becomes suspect only when it is the one member that all its losses have in common. A single liar is in the set of
 * every loss that it causes or invents, so it can never make another domain suspect. A region is in each set together with
 * the domains that it has named, and is itself suspect only if those have none in common.
 */
public final class LossAttribution implements FailureHandler.LossListener {
    static final long WINDOW_NS = 5_000 * Timing.MS;
    private static final int MIN_LOSS_COUNT = 4;

    private static final class Losses {
        final long firstNs;
        final BitSet commonCauses;
        final IntSet routeLabels = new IntOpenHashSet();

        /** The losses on routes that delivered nothing, less the others. */
        int totalLossBalance;

        Losses(long firstNs, BitSet causes) {
            this.firstNs = firstNs;
            commonCauses = (BitSet) causes.clone();
        }
    }

    private final BoundaryTopology topology;
    private final TrustRegistry trust;
    private final Int2ObjectMap<Losses> lossesByDomain = new Int2ObjectOpenHashMap<>();

    public LossAttribution(BoundaryTopology topology, TrustRegistry trust) {
        this.topology = topology;
        this.trust = trust;
    }

    static BitSet getCauses(Route route, int toIndex) {
        BitSet causes = new BitSet();
        for (int index = 0; index <= toIndex; index++) {
            causes.set(route.domains[index]);
        }
        return causes;
    }

    /** Records that packets entered {@code route.domains[fromIndex]} and did not enter {@code domains[toIndex]}. */
    void recordLoss(Route route, int fromIndex, int toIndex, boolean isProven, boolean isTotal, long nowNs) {
        RouteLeaves leaves = new RouteLeaves(topology, route, nowNs);
        BitSet causes = leaves.findPossibleCauses(toIndex);
        for (int index = fromIndex; index <= toIndex; index++) {
            int domain = route.domains[index];
            Losses losses = lossesByDomain.get(domain);
            if (losses == null
                    || nowNs - losses.firstNs > WINDOW_NS
                    || trust.hasReleaseSince(losses.commonCauses.stream().toArray(), losses.firstNs)) {
                losses = new Losses(nowNs, causes);
                lossesByDomain.put(domain, losses);
            }
            losses.commonCauses.and(causes);
            if (isProven && index > 0 && index < route.links.length) {
                trust.excludeIfOnTrial(domain, route.createdNs, nowNs);
            }
            if (losses.routeLabels.add(route.label)) {
                losses.totalLossBalance += isProven && isTotal ? 1 : -1;
                if (losses.routeLabels.size() >= MIN_LOSS_COUNT
                        && losses.commonCauses.stream().allMatch(cause -> topology.getOwner(cause) == domain)) {
                    suspectDomains(domain, losses, leaves.listSuspects(fromIndex, toIndex), isProven, nowNs);
                }
            }
        }
    }

    /** Of several domains in a region, only those next to the latest loss become suspect, and none is excluded. */
    private void suspectDomains(int child, Losses losses, int[] adjacent, boolean isProven, long nowNs) {
        int[] members = losses.commonCauses.stream().filter(topology::isMember).toArray();
        int[] suspects = members.length == 0
                ? new int[] {child}
                : members.length == 1
                        ? members
                        : Arrays.stream(adjacent)
                                .filter(topology::isMember)
                                .filter(losses.commonCauses::get)
                                .toArray();
        String detail = losses.routeLabels.size() + " routes that have no other domain in common "
                + (isProven ? "lost packets" : "have overdue packets") + " in or next to it";
        for (int domain : suspects) {
            if (isProven && topology.isMember(domain)) {
                trust.accuseDomain(domain, members.length == 1 && losses.totalLossBalance > 0, nowNs);
            } else {
                trust.suspect(
                        domain,
                        TrustRegistry.PACKET_LOSS_EVIDENCE,
                        detail,
                        isProven ? Suspicion.WEAK : Suspicion.UNPROVEN,
                        nowNs);
            }
        }
    }

    @Override
    public void onProbesLost(Route route, int fromIndex, int toIndex, boolean hasReference, long nowNs) {
        // A first probe has only a short timeout, so the last counter must have been 0 after all earlier domains
        // answered pings.
        if (hasReference && route.getUnreachedNs() > route.createdNs) {
            recordLoss(route, fromIndex, toIndex, true, true, nowNs);
        }
    }
}
