package io.bulkhead.allocation;

import com.google.common.collect.Lists;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Describes what a region's children hold as the region's own legs. */
final class RegionOffer {
    private RegionOffer() {}

    static Step.Answered describeCandidate(Demand demand, Candidate held) {
        LegAnswer.Builder answer = LegAnswer.newBuilder();
        List<RegionLeg> legs = new ArrayList<>(2);
        List<RegionLeg> reverseLegs = new ArrayList<>(0);
        for (int side = 0; side < held.paths.size(); side++) {
            List<HeldLeg.Builder> messages = describeVisits(demand, held, side);
            PathRecord path = held.createRecord(side, false);
            // The parent reads the SRLGs of a side's legs only as one set.
            messages.get(0)
                    .addAllSharedSrlgs(path.getSharedSrlgsList())
                    .addAllUncontractedSrlgs(path.getUncontractedSrlgsList());
            nameLegs(demand.topology(), path, messages, legs, HeldLeg.Builder::setId, HeldLeg.Builder::setPrefixId);
            messages.get(0).setPrefixLatencyUs(getPrefixLatencyUs(messages.get(0), path));
            if (demand.spec().getBidirectional()) {
                PathRecord reversePath = held.createRecord(side, true);
                HeldLeg.Builder last = messages.get(messages.size() - 1);
                last.setReversePrefixLatencyUs(getPrefixLatencyUs(last, reversePath));
                nameLegs(
                        demand.topology(),
                        reversePath,
                        Lists.reverse(messages),
                        reverseLegs,
                        HeldLeg.Builder::setReverseId,
                        HeldLeg.Builder::setReversePrefixId);
            }
            messages.forEach(answer::addLegs);
        }
        return new Step.Answered(answer.build(), legs, reverseLegs);
    }

    private static int getPrefixLatencyUs(HeldLeg.Builder firstVisit, PathRecord path) {
        return path.getFirstLegId() == 0 ? 0 : firstVisit.getLatencyUs() - path.getFirstLegLatencyUs();
    }

    /** Returns a message with the latency and the domains of each of the path's visits to the region. */
    private static List<HeldLeg.Builder> describeVisits(Demand demand, Candidate held, int side) {
        AbstractPath path = held.paths.get(side);
        HeldLeg[] childLegs = held.getHeldLegs(side);
        BoundaryTopology topology = demand.topology();
        List<HeldLeg.Builder> messages = new ArrayList<>(1);
        List<String> domains = new ArrayList<>();
        int latencyUs = 0;
        int entryIndex = -1;
        for (int leg = 0; leg < path.getLegCount(); leg++) {
            if (demand.isOutside(path.getDomain(leg))) {
                entryIndex = path.getExitIndex(leg);
                continue;
            }
            latencyUs += childLegs[leg].getLatencyUs() + (leg == 0 ? 0 : topology.getLatencyUs(path.links[leg - 1]));
            domains.addAll(held.listLegDomains(path.getDomain(leg), childLegs[leg]));
            boolean isAtPort = leg < path.links.length && demand.isOutside(path.getDomain(leg + 1));
            if (isAtPort && entryIndex >= 0) {
                // A child's lie must not get its region quarantined.
                latencyUs = Math.max(
                        latencyUs,
                        topology.getLightLatencyUs(
                                topology.getOutsideDomain(), entryIndex, path.getEntryIndex(leg + 1)));
            }
            if (isAtPort || leg == path.links.length) {
                messages.add(HeldLeg.newBuilder().setLatencyUs(latencyUs).addAllDomains(domains));
                domains.clear();
                latencyUs = 0;
            }
        }
        return messages;
    }

    /** Sets the IDs in {@code messages}, which are in the direction of {@code path}, and adds the legs to {@code legs}. */
    private static void nameLegs(
            BoundaryTopology topology,
            PathRecord path,
            List<HeldLeg.Builder> messages,
            List<RegionLeg> legs,
            ObjLongConsumer<HeldLeg.Builder> setId,
            ObjLongConsumer<HeldLeg.Builder> setPrefixId) {
        List<RegionLeg> pathLegs = path.hasRoute() ? RegionLeg.splitRoute(topology, path.getRoute()) : List.of();
        boolean hasFirstLeg = path.getFirstLegId() != 0;
        if (hasFirstLeg) {
            setId.accept(messages.get(0), path.getFirstLegId());
        }
        for (int index = 0; index < pathLegs.size(); index++) {
            (index == 0 && hasFirstLeg ? setPrefixId : setId)
                    .accept(messages.get(index), pathLegs.get(index).id());
        }
        legs.addAll(pathLegs);
    }
}
