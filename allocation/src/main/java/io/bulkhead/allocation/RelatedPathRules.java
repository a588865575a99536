package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.allocation.RelatedPaths.Sharing;
import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.PathRecord;
import java.util.BitSet;
import java.util.List;

/** What {@link RelatedPaths} add to the searches and the requests of a negotiation. */
final class RelatedPathRules {
    private RelatedPathRules() {}

    /** Returns {@code constraints} without the boundary links and the shared SRLGs of {@code groupPaths}. */
    static PathConstraints avoidGroup(PathConstraints constraints, List<GroupPath> groupPaths) {
        PathConstraints result = constraints;
        for (GroupPath path : groupPaths) {
            BitSet links = new BitSet();
            path.record().getRoute().getLinksList().forEach(link -> links.set(link >> 1));
            result = result.withoutLinks(links);
            if (path.sharing() != Sharing.NAMED_SRLGS) {
                result = result.withoutSrlgs(Ints.toArray(path.record().getSharedSrlgsList()));
            }
        }
        return result;
    }

    /** Adds the legs that {@code related} has in {@code domain} to that domain's request. */
    static void addLegs(LegRequest.Builder request, Demand demand, RelatedPaths related, int domain) {
        for (PathRecord path : related.reversePaths()) {
            demand.topology()
                    .visitLegs(
                            demand.destinationDomain(),
                            path,
                            domain,
                            legId -> request.addReverseCredits(RequestFactory.createCredit(path, legId)));
        }
        for (GroupPath path : related.replacedPaths()) {
            demand.topology().visitLegs(path.sourceDomain(), path.record(), domain, legId -> {
                LegCredit credit =
                        RequestFactory.createCredit(path.record(), legId).build();
                request.addCredits(credit).addReverseCredits(credit);
            });
            addSource(request, demand, path, domain);
        }
        for (GroupPath path : related.groupPaths()) {
            demand.topology().visitLegs(path.sourceDomain(), path.record(), domain, request::addGroupLegIds);
            if (path.sharing() == Sharing.SWITCHES) {
                demand.topology()
                        .visitLegs(path.sourceDomain(), path.record(), domain, request::addSwitchSharingLegIds);
            } else if (path.sharing() == Sharing.NAMED_SRLGS) {
                request.setIgnoresGroupSrlgs(true);
            }
            addSource(request, demand, path, domain);
        }
    }

    /** A region cannot tell from its ID which child has a first leg. */
    private static void addSource(LegRequest.Builder request, Demand demand, GroupPath path, int domain) {
        if (domain == path.sourceDomain() && demand.topology().isRegion(domain)) {
            request.putGroupLegSources(path.record().getFirstLegId(), path.sourceEndpoint())
                    .putGroupLegSources(path.record().getRoute().getPrefixId(), path.sourceEndpoint());
        }
    }
}
