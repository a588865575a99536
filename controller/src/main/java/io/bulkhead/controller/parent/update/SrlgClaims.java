package io.bulkhead.controller.parent.update;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.RelatedPaths.GroupPath;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.protocol.PathRecord;
import java.util.Collections;
import java.util.List;

/**
 * An SRLG of a path can be uncontracted, as {@link io.bulkhead.routing.PathSrlgs} defines. A child has then lied, or
 * its contract is out of date; the inspection after a network change records a new contract's effect. The other members of the diversity
 * group avoid the SRLG if they can. If one cannot, the path with the
 * claim becomes {@link Validity#PROVISIONAL}, so that a child's word invalidates only a path that crosses it.
 */
final class SrlgClaims {
    private SrlgClaims() {}

    /** A member that has yielded for its own claim displaces no other, or two such members would alternate. */
    static boolean mayIgnoreUncontracted(Update update) {
        Flow flow = update.flow;
        if (flow.getGroup() == null || update.ignoresUncontractedSrlgs) {
            return false;
        }
        boolean hasYielded = flow.getPaths().stream()
                .filter(path -> path.getValidity() == Validity.PROVISIONAL)
                .anyMatch(path -> path.getRecord().getUncontractedSrlgsCount() > 0);
        return !hasYielded
                && FlowRules.getRelatedPaths(flow).groupPaths().stream()
                        .anyMatch(path -> path.record().getUncontractedSrlgsCount() > 0);
    }

    static RelatedPaths removeUncontracted(RelatedPaths related) {
        List<GroupPath> groupPaths = related.groupPaths().stream()
                .map(path -> {
                    PathRecord record = path.record().toBuilder()
                            .clearSharedSrlgs()
                            .addAllSharedSrlgs(listContracted(path.record()))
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

    private static List<Integer> listContracted(PathRecord path) {
        return path.getSharedSrlgsList().stream()
                .filter(srlg -> !path.getUncontractedSrlgsList().contains(srlg))
                .toList();
    }
}
