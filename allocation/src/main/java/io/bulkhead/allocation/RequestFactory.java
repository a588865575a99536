package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.allocation.ShapeWriter;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Turns one flow's candidates into requests to their domains.
 *
 * @param heldPaths the flow's present reservations, whose bandwidth the new paths may use
 * @param keepsReservations see {@link LegRequest#getKeepsReservations}
 */
record RequestFactory(Demand demand, List<PathRecord> heldPaths, RelatedPaths related, boolean keepsReservations) {
    /** A full matrix costs a domain one search for each port, and saves rounds only if the domain keeps failing. */
    private static final int ALL_ROWS_FAILURE_COUNT = 3;

    /** Returns whether a directed link has the bandwidth. The negotiation holds {@code heldLinks} already. */
    IntPredicate createCapacityTest(long[] residualKbps, int[] heldLinks) {
        long bandwidthKbps = demand.bandwidthKbps();
        List<PathRecord> creditedPaths = related.addReplacedPaths(heldPaths);
        if (!demand.spec().getBidirectional()) {
            return link ->
                    hasCapacity(residualKbps, creditedPaths, link, bandwidthKbps) || Ints.contains(heldLinks, link);
        }
        // Each direction is credited with its own reservations only. The negotiation holds its links in both.
        List<PathRecord> reversePaths = related.addReplacedPaths(related.reversePaths());
        return link -> {
            long requiredKbps = Ints.contains(heldLinks, link ^ 1) ? 0 : bandwidthKbps;
            return Ints.contains(heldLinks, link)
                    || (hasCapacity(residualKbps, creditedPaths, link, requiredKbps)
                            && hasCapacity(residualKbps, reversePaths, link ^ 1, requiredKbps));
        };
    }

    private boolean hasCapacity(long[] residualKbps, List<PathRecord> creditedPaths, int link, long requiredKbps) {
        return residualKbps[link] >= requiredKbps
                || residualKbps[link] + sumCreditsKbps(creditedPaths, link) >= requiredKbps
                || (keepsReservations && hasFullCredit(creditedPaths, link));
    }

    private boolean hasFullCredit(List<PathRecord> paths, int directedLink) {
        for (PathRecord path : paths) {
            if (Integer.toUnsignedLong(path.getBandwidthKbps()) >= demand.bandwidthKbps()
                    && hasLink(path.getRoute(), directedLink)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLink(RouteRecord route, int directedLink) {
        for (int index = 0; index < route.getLinksCount(); index++) {
            if (route.getLinks(index) == directedLink) {
                return true;
            }
        }
        return false;
    }

    static long sumCreditsKbps(List<PathRecord> paths, int directedLink) {
        long creditKbps = 0;
        for (int position = 0; position < paths.size(); position++) {
            PathRecord path = paths.get(position);
            RouteRecord route = path.getRoute();
            for (int index = 0; index < route.getLinksCount(); index++) {
                if (route.getLinks(index) == directedLink) {
                    creditKbps += Integer.toUnsignedLong(path.getBandwidthKbps());
                }
            }
        }
        return creditKbps;
    }

    /** Asks for the legs that {@code candidate} does not hold yet. They must be disjoint from {@code fixedPaths}. */
    Step.Ask createAsk(Candidate candidate, List<PathRecord> fixedPaths, Findings findings, CutLedger.Charge charge) {
        List<Step.DomainRequest> requests = new ArrayList<>(candidate.plans.length);
        for (DomainPlan plan : candidate.plans) {
            if (!plan.isHeld()) {
                requests.add(createRequest(plan, fixedPaths, findings));
            }
        }
        if (requests.isEmpty()) {
            // Only the split of the slack changed. An Ask needs a request, so confirm one hold.
            DomainPlan plan = candidate.plans[0];
            plan.discardHold();
            requests.add(createRequest(plan, fixedPaths, findings));
        }
        return new Step.Ask(candidate.getLinks(), requests, candidate.getDomains(), charge);
    }

    boolean entersDomain(List<PathRecord> paths, int domain) {
        for (int position = 0; position < paths.size(); position++) {
            RouteRecord route = paths.get(position).getRoute();
            for (int index = 0; index < route.getLinksCount(); index++) {
                if (demand.topology().getToDomain(route.getLinks(index)) == domain) {
                    return true;
                }
            }
        }
        return false;
    }

    private Step.DomainRequest createRequest(DomainPlan plan, List<PathRecord> fixedPaths, Findings findings) {
        BoundaryTopology topology = demand.topology();
        ShapeWriter shape = ShapeWriter.beginShape();
        plan.addSides(shape);
        shape.setFlag(LegRequest.NODE_DISJOINT_FIELD_NUMBER, demand.rules().node());
        shape.setFlag(LegRequest.SRLG_DISJOINT_FIELD_NUMBER, demand.rules().srlg());
        for (int index = 0; index < fixedPaths.size(); index++) {
            topology.visitLegs(demand.sourceDomain(), fixedPaths.get(index), plan.domain, shape::addFixedLegId);
        }
        for (int index = 0; index < heldPaths.size(); index++) {
            PathRecord path = heldPaths.get(index);
            topology.visitLegs(
                    demand.sourceDomain(),
                    path,
                    plan.domain,
                    legId -> shape.addCredit(legId, path.getBandwidthKbps(), legId == path.getFirstLegId()));
        }
        shape.setFlag(
                LegRequest.NEEDS_ALL_ROWS_FIELD_NUMBER,
                findings.getFailureCount(plan.domain) >= ALL_ROWS_FAILURE_COUNT);
        shape.setFlag(LegRequest.BIDIRECTIONAL_FIELD_NUMBER, demand.spec().getBidirectional());
        shape.setFlag(LegRequest.NEEDS_CONDITIONS_FIELD_NUMBER, findings.needsConditions);
        shape.setFlag(LegRequest.KEEPS_RESERVATIONS_FIELD_NUMBER, keepsReservations);
        if (topology.isRegion(plan.domain) || !related.equals(RelatedPaths.NONE)) {
            shape.addFields(createOptionalFields(plan.domain));
        }
        return plan.createRequest(shape);
    }

    private LegRequest createOptionalFields(int domain) {
        LegRequest.Builder request = LegRequest.newBuilder();
        RelatedPathRules.addLegs(request, demand, related, domain);
        if (demand.topology().isRegion(domain)) {
            request.setDomainDisjoint(demand.rules().domain());
            for (String id : demand.spec().getExcludeDomainsList()) {
                if (demand.topology().findOwner(id) == domain) {
                    request.addExcludedDomains(id);
                }
            }
        }
        return request.build();
    }

    static LegCredit.Builder createCredit(PathRecord path, long legId) {
        return LegCredit.newBuilder()
                .setLegId(legId)
                .setBandwidthKbps(path.getBandwidthKbps())
                .setFirstLeg(legId == path.getFirstLegId());
    }
}
