package io.bulkhead.allocation;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedInts;
import io.bulkhead.allocation.DomainPlan.Side;
import io.bulkhead.allocation.Findings.SrlgConflict;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.PathSrlgs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One or two abstract paths, divided into the plans of their domains. */
final class Candidate {
    /** Two paths meet in an end domain by necessity, so the longest detours are there. */
    private static final int END_DOMAIN_WEIGHT = 4;

    private static final DomainPlan[] NO_PLANS = {};

    final List<AbstractPath> paths;
    /** An array, because the compiler does not eliminate the iterators of a list. */
    DomainPlan[] plans = NO_PLANS;

    private final Demand demand;
    private final List<PathConstraints> constraints;

    Candidate(Demand demand, List<AbstractPath> paths, List<PathConstraints> constraints) {
        this.demand = demand;
        this.paths = paths;
        this.constraints = constraints;
    }

    /** Creates the plans. The target of an end domain or a region is at most {@code toleranceUs} above its lower bound. */
    void createPlans(int toleranceUs) {
        for (int index = 0; index < paths.size(); index++) {
            addSides(index, demand.boundUs(), demand.boundUs(), toleranceUs);
        }
    }

    /** Divides the path's slack among its legs, so that it is within {@code targetUs} if every domain meets its target. */
    void addSides(int pathIndex, int targetUs, int limitUs, int toleranceUs) {
        AbstractPath path = paths.get(pathIndex);
        int[] partnerSrlgs = paths.size() == 2 && demand.rules().srlg()
                ? paths.get(1 - pathIndex).getBoundarySrlgs()
                : IntSets.EMPTY;
        int[] avoidedSrlgs =
                constraints.get(pathIndex).withoutSrlgs(partnerSrlgs).listAvoidedSrlgs();
        int slackUs = targetUs - path.latencyUs;
        int endLegCount = 0;
        int transitLegCount = 0;
        for (int leg = 0; leg < path.getLegCount(); leg++) {
            int domain = path.getDomain(leg);
            if (!demand.isOutside(domain)) {
                endLegCount += demand.isEndDomain(domain) ? 1 : 0;
                transitLegCount += demand.isEndDomain(domain) ? 0 : 1;
            }
        }
        int endShareUs = Math.min(
                toleranceUs, slackUs / (endLegCount * END_DOMAIN_WEIGHT + transitLegCount) * END_DOMAIN_WEIGHT);
        int transitShareUs = (slackUs - endLegCount * endShareUs) / Math.max(1, transitLegCount);
        for (int leg = 0; leg < path.getLegCount(); leg++) {
            int domain = path.getDomain(leg);
            int[] legs = path.getLegsIn(domain);
            if (legs[0] != leg || demand.isOutside(domain)) {
                continue;
            }
            int lowerBoundUs = 0;
            for (int domainLeg : legs) {
                lowerBoundUs += path.legLatenciesUs[domainLeg];
            }
            int legShareUs = demand.isEndDomain(domain) ? endShareUs : transitShareUs;
            int shareUs =
                    legs.length * (demand.topology().isRegion(domain) ? Math.min(toleranceUs, legShareUs) : legShareUs);
            DomainPlan plan = findPlan(domain);
            if (plan == null) {
                plan = new DomainPlan(demand, domain);
                plans = Arrays.copyOf(plans, plans.length + 1);
                plans[plans.length - 1] = plan;
            }
            plan.addSide(new Side(
                    pathIndex,
                    path,
                    legs,
                    avoidedSrlgs,
                    lowerBoundUs + shareUs,
                    lowerBoundUs + limitUs - path.latencyUs));
        }
    }

    @Nullable
    DomainPlan findPlan(int domain) {
        for (DomainPlan plan : plans) {
            if (plan.domain == domain) {
                return plan;
            }
        }
        return null;
    }

    void adoptHolds(Candidate previous) {
        for (DomainPlan plan : plans) {
            DomainPlan previousPlan = previous.findPlan(plan.domain);
            if (previousPlan != null) {
                plan.adoptHold(previousPlan);
            }
        }
    }

    int[] getLinks() {
        return paths.size() == 1 ? paths.get(0).links : Ints.concat(paths.get(0).links, paths.get(1).links);
    }

    /** Returns the lower bound on the total latency of the paths. */
    int getTotalLatencyUs() {
        return paths.get(0).latencyUs + (paths.size() == 2 ? paths.get(1).latencyUs : 0);
    }

    int computeTotalHeldLatencyUs() {
        return computeHeldLatencyUs(0) + (paths.size() == 2 ? computeHeldLatencyUs(1) : 0);
    }

    boolean isWithinTargets() {
        for (DomainPlan plan : plans) {
            if (!plan.isWithinTargets()) {
                return false;
            }
        }
        return true;
    }

    BitSet getDomains() {
        BitSet domains = new BitSet();
        for (DomainPlan plan : plans) {
            domains.set(plan.domain);
        }
        return domains;
    }

    boolean lacksAnswers() {
        for (DomainPlan plan : plans) {
            if (plan.lacksAnswer()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether all legs are held and within the bound, and all links and domains are still usable. */
    boolean isHeldWithinBound(TopologyView view) {
        for (DomainPlan plan : plans) {
            if (!plan.isHeld() || !view.isAvailable(plan.domain)) {
                return false;
            }
        }
        for (int index = 0; index < paths.size(); index++) {
            for (int link : paths.get(index).links) {
                if (!view.isUsable(link)) {
                    return false;
                }
            }
            if (computeHeldLatencyUs(index) > demand.boundUs()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the shared SRLGs that held legs of both paths have. Requests exclude those of the boundary links. */
    List<SrlgConflict> findSrlgConflicts() {
        if (paths.size() == 1 || !demand.rules().srlg()) {
            return List.of();
        }
        List<SrlgConflict> conflicts = new ArrayList<>();
        for (DomainPlan firstPlan : plans) {
            for (int srlg : getHeldSrlgs(firstPlan, 0)) {
                for (DomainPlan secondPlan : plans) {
                    if (Ints.contains(getHeldSrlgs(secondPlan, 1), srlg)) {
                        conflicts.add(new SrlgConflict(
                                srlg,
                                firstPlan.domain,
                                secondPlan.domain,
                                demand.isEndDomain(firstPlan.domain) && demand.isEndDomain(secondPlan.domain)));
                    }
                }
            }
        }
        return conflicts;
    }

    private static int[] getHeldSrlgs(DomainPlan plan, int pathIndex) {
        Side side = findSide(plan, pathIndex);
        return side == null || !plan.isHeld() ? IntSets.EMPTY : side.heldSrlgs;
    }

    private static @Nullable Side findSide(DomainPlan plan, int pathIndex) {
        for (Side side : plan.sides) {
            if (side.pathIndex == pathIndex) {
                return side;
            }
        }
        return null;
    }

    int computeHeldLatencyUs(int pathIndex) {
        int latencyUs = 0;
        for (int link : paths.get(pathIndex).links) {
            latencyUs += demand.topology().getLatencyUs(link);
        }
        for (DomainPlan plan : plans) {
            Side side = findSide(plan, pathIndex);
            latencyUs = Latency.add(latencyUs, side == null ? 0 : side.heldLatencyUs);
        }
        return latencyUs;
    }

    /** Returns the held paths in order of latency, from the destination to the source if {@code isReversed}. */
    List<PathRecord> createRecords(boolean isReversed) {
        PathRecord first = createRecord(0, isReversed);
        if (paths.size() == 1) {
            return List.of(first);
        }
        PathRecord second = createRecord(1, isReversed);
        return first.getLatencyUs() <= second.getLatencyUs() ? List.of(first, second) : List.of(second, first);
    }

    /** Returns what the domains hold for each leg of a path; the default instance for a leg outside this region. */
    HeldLeg[] getHeldLegs(int pathIndex) {
        HeldLeg[] legs = new HeldLeg[paths.get(pathIndex).getLegCount()];
        Arrays.fill(legs, HeldLeg.getDefaultInstance());
        for (DomainPlan plan : plans) {
            Side side = findSide(plan, pathIndex);
            for (int index = 0; side != null && index < side.legs.length; index++) {
                legs[side.legs[index]] = side.heldLegs[index];
            }
        }
        return legs;
    }

    PathRecord createRecord(int pathIndex, boolean isReversed) {
        AbstractPath path = paths.get(pathIndex);
        HeldLeg[] legs = getHeldLegs(pathIndex);
        PathSrlgs srlgs = new PathSrlgs();
        srlgs.addBoundarySrlgs(path.getBoundarySrlgs());
        for (int leg = 0; leg < legs.length; leg++) {
            srlgs.addLeg(
                    demand.topology(),
                    path.getDomain(leg),
                    legs[leg].getSharedSrlgsList(),
                    legs[leg].getUncontractedSrlgsList());
        }
        long prefixId = 0;
        if (demand.topology().isRegion(isReversed ? demand.destinationDomain() : demand.sourceDomain())) {
            prefixId = isReversed ? legs[legs.length - 1].getReversePrefixId() : legs[0].getPrefixId();
        }
        boolean hasRoute = path.links.length > 0 || prefixId != 0;
        HeldLeg first = legs[isReversed ? legs.length - 1 : 0];
        int prefixLatencyUs = isReversed ? first.getReversePrefixLatencyUs() : first.getPrefixLatencyUs();
        PathRecord.Builder record = PathRecord.newBuilder()
                .setFirstLegLatencyUs(first.getLatencyUs() - UnsignedInts.min(prefixLatencyUs, first.getLatencyUs()))
                .setBandwidthKbps(demand.spec().getBandwidthKbps())
                .setLatencyUs(computeHeldLatencyUs(pathIndex))
                .setFirstLegId(isReversed ? first.getReverseId() : first.getId());
        if (demand.spec().getDiversityCount() > 0) {
            int sourceUplink = legs[0].getSourceUplink();
            int destinationUplink = legs[legs.length - 1].getDestinationUplink();
            record.setSourceUplink(isReversed ? destinationUplink : sourceUplink)
                    .setDestinationUplink(isReversed ? sourceUplink : destinationUplink);
        }
        record.addAllSharedSrlgs(srlgs.listAll()).addAllUncontractedSrlgs(srlgs.listUncontracted());
        if (hasRoute && isReversed) {
            RouteRecord.Builder route =
                    RouteRecord.newBuilder().setPrefixId(prefixId).setEndpoint(demand.sourceEndpoint());
            for (int index = path.links.length - 1; index >= 0; index--) {
                route.addLinks(path.links[index] ^ 1).addLegIds(legs[index].getReverseId());
            }
            record.setRoute(route.addAllDomains(Lists.reverse(listRouteDomains(path, legs))));
        } else if (hasRoute) {
            RouteRecord.Builder route =
                    RouteRecord.newBuilder().setPrefixId(prefixId).setEndpoint(demand.destinationEndpoint());
            for (int index = 0; index < path.links.length; index++) {
                route.addLinks(path.links[index]).addLegIds(legs[index + 1].getId());
            }
            EthernetHeader stream = PacketMatches.findStreamHeader(demand.spec());
            if (stream != null) {
                route.setStream(stream);
            }
            if (demand.topology().hasRegions()) {
                route.addAllDomains(listRouteDomains(path, legs));
            }
            record.setRoute(route);
        }
        return record.build();
    }

    private List<String> listRouteDomains(AbstractPath path, HeldLeg[] legs) {
        return demand.topology().hasRegions()
                ? IntStream.range(0, legs.length)
                        .boxed()
                        .flatMap(leg -> listLegDomains(path.getDomain(leg), legs[leg]).stream())
                        .toList()
                : List.of();
    }

    /** Returns the domains that a leg of the child {@code domain} visits, or the child's own ID if it names none of its members. */
    List<String> listLegDomains(int domain, HeldLeg leg) {
        // An unknown ID is no lie: a region may have a new inventory before its parent.
        List<String> ids = leg.getDomainsList().stream()
                .filter(id -> demand.topology().findOwner(id) == domain)
                .distinct()
                .toList();
        return ids.isEmpty() && !demand.isOutside(domain)
                ? List.of(demand.topology().getLeafId(domain))
                : ids;
    }
}
