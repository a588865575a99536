package io.bulkhead.controller.domain.plan;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.allocation.ReserveRow;
import io.bulkhead.routing.Credits;
import io.bulkhead.routing.Leg;
import io.bulkhead.routing.LegOffer;
import io.bulkhead.routing.RankedHolds;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Reservation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The legs of one request in a plan's overlay. Once the parent has agreed on them, it is this domain's part of an entry. */
final class PlanHold implements RankedHolds.Hold {
    static final int NO_SLOT = -1;

    /** A planned ingress, and the first leg of each of its paths. */
    record Start(PlannedIngress ingress, IngressFlow flow, List<LegTable.InstalledLeg> legs) {}

    final PlanPart plan;
    final long key;
    final int rank;
    final List<Leg> legs;

    /** A reference to each of {@link #legs}, unless the plan is a what-if. */
    List<LegTable.InstalledLeg> installedLegs = List.of();

    /** Its links, without those that a survivor of the same direction has. A flow sends on one path at a time. */
    final int[] unsharedLinks;

    int slot = NO_SLOT;
    List<HopTable.InstalledHop> hops = List.of();
    List<Start> starts = List.of();
    private final int order;
    private final int bandwidthKbps;
    private final int[] links;

    PlanHold(PlanPart plan, ReserveRow row, LegOffer offer, Credits credits) {
        this.plan = plan;
        key = row.flowKey();
        legs = offer.reverseLegs().isEmpty()
                ? List.copyOf(offer.legs())
                : Stream.concat(offer.legs().stream(), offer.reverseLegs().stream())
                        .toList();
        rank = Ints.constrainToRange(row.rank(), 0, Ranks.COUNT - 1);
        order = RankedHolds.computeOrder(rank, row.bandwidthKbps());
        bandwidthKbps = row.bandwidthKbps();
        links = legs.size() == 1
                ? legs.get(0).getLinks()
                : Ints.concat(legs.stream().map(Leg::getLinks).toArray(int[][]::new));
        IntList sharedLinks = new IntArrayList(0);
        addSharedLinks(offer.legs(), credits.forward(), sharedLinks);
        addSharedLinks(offer.reverseLegs(), credits.reverse(), sharedLinks);
        unsharedLinks = sharedLinks.isEmpty()
                ? links
                : Arrays.stream(links)
                        .filter(link -> !sharedLinks.contains(link))
                        .toArray();
    }

    private static void addSharedLinks(List<Leg> legs, List<Reservation> credits, IntList sharedLinks) {
        for (Reservation credit : credits) {
            for (Leg leg : legs) {
                for (int index = 0; index < leg.getLinkCount(); index++) {
                    if (credit.leg().hasLink(leg.getLink(index))) {
                        sharedLinks.add(leg.getLink(index));
                    }
                }
            }
        }
    }

    boolean sharesLinks() {
        return unsharedLinks.length < links.length;
    }

    @Override
    public int getOrder() {
        return order;
    }

    @Override
    public int[] getLinks() {
        return links;
    }

    @Override
    public int[] getRevocableLinks() {
        return unsharedLinks;
    }

    @Override
    public long getBandwidthKbps() {
        return bandwidthKbps;
    }
}
