package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Collections;
import java.util.List;

/**
 * An SRLG of a path is <em>uncontracted</em> if none of the path's boundary links and contracts has it. A child has then lied, or
 * its contract is out of date. The other members of the diversity group avoid it if they can. If one cannot, the path with the
 * claim becomes {@link Validity#PROVISIONAL}, so that a child's word invalidates only a path that crosses it.
 */
final class SrlgClaims {
    private SrlgClaims() {}

    /** A member that has yielded for its own claim displaces no other, or two such members would alternate. */
    static boolean mayIgnoreUncontracted(Update update, BoundaryTopology topology) {
        Flow flow = update.flow;
        if (flow.getGroup() == null || update.ignoresUncontractedSrlgs) {
            return false;
        }
        boolean hasYielded = flow.getPaths().stream()
                .filter(path -> path.getValidity() == Validity.PROVISIONAL)
                .map(path -> new GroupPath(flow.source.getDomain(), flow.source.getNumber(), path.getRecord()))
                .anyMatch(path -> hasUncontracted(path, topology));
        return !hasYielded
                && FlowRules.getRelatedPaths(flow).groupPaths().stream()
                        .anyMatch(path -> hasUncontracted(path, topology));
    }

    static RelatedPaths removeUncontracted(RelatedPaths related, BoundaryTopology topology) {
        List<GroupPath> groupPaths = related.groupPaths().stream()
                .map(path -> {
                    PathRecord record = path.record().toBuilder()
                            .clearSharedSrlgs()
                            .addAllSharedSrlgs(listContracted(path, topology))
                            .build();
                    return new GroupPath(path.sourceDomain(), path.sourceEndpoint(), record, path.sharing());
                })
                .toList();
        return new RelatedPaths(related.reversePaths(), groupPaths, related.replacedPaths());
    }

    /** Invalidates the other members' paths that share an SRLG with the new paths of {@code update}. */
    static void invalidateClaimants(Update update, EngineContext context) {
        if (update.flow.getGroup() == null) {
            return;
        }
        List<Integer> srlgs = update.newPaths.stream()
                .flatMap(path -> path.getRecord().getSharedSrlgsList().stream())
                .toList();
        for (Path other : update.flow.getGroup().collectPaths()) {
            if (other.flow != update.flow
                    && !Collections.disjoint(other.getRecord().getSharedSrlgsList(), srlgs)) {
                new PathValidator(context).invalidatePath(other, Validity.PROVISIONAL);
            }
        }
    }

    private static boolean hasUncontracted(GroupPath path, BoundaryTopology topology) {
        return listContracted(path, topology).size() < path.record().getSharedSrlgsCount();
    }

    private static List<Integer> listContracted(GroupPath path, BoundaryTopology topology) {
        List<Integer> links = path.record().getRoute().getLinksList();
        return path.record().getSharedSrlgsList().stream()
                .filter(srlg -> permitsSrlg(topology, path.sourceDomain(), srlg)
                        || links.stream()
                                .anyMatch(link -> topology.getLink(link >> 1)
                                                .getSharedSrlgsList()
                                                .contains(srlg)
                                        || permitsSrlg(topology, topology.getToDomain(link), srlg)))
                .toList();
    }

    private static boolean permitsSrlg(BoundaryTopology topology, int domain, int number) {
        return topology.getInventory().getSharedSrlgsList().stream()
                .filter(srlg -> srlg.getNumber() == number)
                .allMatch(
                        srlg -> Contracts.permitsSrlg(topology.getDomain(domain).getContract(), srlg.getId()));
    }
}
