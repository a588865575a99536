package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.protocol.allocation.PackedRequest.Shape;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntKeyCache;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    private static final ThreadLocal<IntKeyCache<Shape>> SHARED_SHAPES =
            ThreadLocal.withInitial(() -> new IntKeyCache<>(1 << 13));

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
        for (PathRecord path : paths) {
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
        List<Step.DomainRequest> requests = new ArrayList<>(candidate.plans.size());
        for (DomainPlan plan : candidate.plans) {
            if (!plan.isHeld()) {
                requests.add(createRequest(plan, fixedPaths, findings));
            }
        }
        if (requests.isEmpty()) {
            // Only the split of the slack changed. An Ask needs a request, so confirm one hold.
            DomainPlan plan = candidate.plans.get(0);
            plan.discardHold();
            requests.add(createRequest(plan, fixedPaths, findings));
        }
        return new Step.Ask(candidate.getLinks(), requests, candidate.getDomains(), charge);
    }

    /** Most requests are for transit through a domain in which the flow has no legs yet, and many flows share their shape. */
    private Step.DomainRequest createRequest(DomainPlan plan, List<PathRecord> fixedPaths, Findings findings) {
        if (!isShapeShared(plan.domain, fixedPaths, findings)) {
            return plan.createRequest(createShape(plan, fixedPaths, findings));
        }
        IntKeyCache<Shape> shapes = SHARED_SHAPES.get();
        IntArrayList key = shapes.clearKey();
        key.add((demand.rules().node() ? 1 : 0)
                | (demand.rules().srlg() ? 2 : 0)
                | (demand.spec().getBidirectional() ? 4 : 0)
                | (keepsReservations ? 8 : 0)
                | (findings.needsConditions ? 16 : 0));
        plan.addSidesToKey(key);
        Shape shape = shapes.findValue();
        if (shape == null) {
            shape = createShape(plan, fixedPaths, findings);
            shapes.putValue(shape);
        }
        return plan.createRequest(shape);
    }

    private boolean isShapeShared(int domain, List<PathRecord> fixedPaths, Findings findings) {
        return !demand.isEndDomain(domain)
                && !demand.topology().isRegion(domain)
                && related.equals(RelatedPaths.NONE)
                && findings.getFailureCount(domain) == 0
                && !entersDomain(heldPaths, domain)
                && !entersDomain(fixedPaths, domain);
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

    /** Whatever this sets for a {@linkplain #isShapeShared shared shape} must be in the key of {@link #createRequest}. */
    private Shape createShape(DomainPlan plan, List<PathRecord> fixedPaths, Findings findings) {
        BoundaryTopology topology = demand.topology();
        LegRequest.Builder request = LegRequest.newBuilder()
                .setNodeDisjoint(demand.rules().node())
                .setSrlgDisjoint(demand.rules().srlg())
                .setBidirectional(demand.spec().getBidirectional())
                .setKeepsReservations(keepsReservations)
                .setNeedsConditions(findings.needsConditions)
                .setNeedsAllRows(findings.getFailureCount(plan.domain) >= ALL_ROWS_FAILURE_COUNT);
        for (PathRecord path : fixedPaths) {
            topology.visitLegs(demand.sourceDomain(), path, plan.domain, request::addFixedLegIds);
        }
        for (PathRecord path : heldPaths) {
            topology.visitLegs(
                    demand.sourceDomain(), path, plan.domain, legId -> request.addCredits(createCredit(path, legId)));
        }
        RelatedPathRules.addLegs(request, demand, related, plan.domain);
        if (topology.isRegion(plan.domain)) {
            request.setDomainDisjoint(demand.rules().domain());
            for (String id : demand.spec().getExcludeDomainsList()) {
                if (topology.findOwner(id) == plan.domain) {
                    request.addExcludedDomains(id);
                }
            }
        }
        return new Shape(plan.addSides(request).build());
    }

    static LegCredit.Builder createCredit(PathRecord path, long legId) {
        return LegCredit.newBuilder()
                .setLegId(legId)
                .setBandwidthKbps(path.getBandwidthKbps())
                .setFirstLeg(legId == path.getFirstLegId());
    }
}
