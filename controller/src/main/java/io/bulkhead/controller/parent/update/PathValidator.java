package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathState;
import io.bulkhead.controller.parent.state.Validity;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.PathSrlgs;
import java.util.Collections;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The events by which a live path turns out to be worse than its children confirmed. Its flow moves make-before-break. */
public final class PathValidator {
    private final EngineContext context;

    PathValidator(EngineContext context) {
        this.context = context;
    }

    /** The path has the latency and the shared SRLGs of {@code actual}, or at least those if that is incomplete. */
    public void correctPath(Path path, LegProperties actual) {
        FlowTask task = FlowTask.of(path.flow);
        if (task.uninspectedPaths.contains(path)) {
            task.uninspectedPaths = task.uninspectedPaths.stream()
                    .filter(other -> other != path)
                    .toList();
            context.schedule.scheduleFlow(path.flow);
        }
        if (path.getState() == PathState.LIVE
                && path.direction.getPathsRevision() == path.flow.getRevision()
                && !Collections.disjoint(path.flow.getSpec().getExcludeDomainsList(), actual.getDomainsList())) {
            // A region has named other domains for its leg.
            rejectPath(path);
        }
        PathRecord record = path.getRecord();
        LegProperties minimum = actual.getIsComplete() ? LegProperties.getDefaultInstance() : toProperties(record);
        int latencyUs = Math.max(actual.getLatencyUs(), minimum.getLatencyUs());
        int firstLegLatencyUs = Math.max(actual.getFirstLegLatencyUs(), minimum.getFirstLegLatencyUs());
        PathSrlgs srlgs = new PathSrlgs();
        srlgs.addPath(actual.getSharedSrlgsList(), actual.getUncontractedSrlgsList());
        srlgs.addPath(minimum.getSharedSrlgsList(), minimum.getUncontractedSrlgsList());
        SortedSet<Integer> allSrlgs = new TreeSet<>(srlgs.listAll());
        if (path.getState() != PathState.LIVE
                || (latencyUs == record.getLatencyUs()
                        && firstLegLatencyUs == record.getFirstLegLatencyUs()
                        && allSrlgs.equals(Set.copyOf(record.getSharedSrlgsList()))
                        && Set.copyOf(srlgs.listUncontracted())
                                .equals(Set.copyOf(record.getUncontractedSrlgsList())))) {
            return;
        }
        context.paths.correctRecord(
                path,
                record.toBuilder()
                        .setLatencyUs(latencyUs)
                        .setFirstLegLatencyUs(firstLegLatencyUs)
                        .clearSharedSrlgs()
                        .addAllSharedSrlgs(allSrlgs)
                        .clearUncontractedSrlgs()
                        .addAllUncontractedSrlgs(srlgs.listUncontracted())
                        .build());
        context.log.publishFlow(path.flow);
        checkPaths(path.direction);
        // Only an SRLG that is new to this path counts, so that a claim about another member's path cannot move it.
        allSrlgs.removeAll(record.getSharedSrlgsList());
        if (DiversityGroup.listOtherPaths(path).stream()
                .anyMatch(other -> !Collections.disjoint(other.getRecord().getSharedSrlgsList(), allSrlgs))) {
            rejectPath(path);
        }
    }

    private static LegProperties toProperties(PathRecord record) {
        return LegProperties.newBuilder()
                .setLatencyUs(record.getLatencyUs())
                .setFirstLegLatencyUs(record.getFirstLegLatencyUs())
                .addAllSharedSrlgs(record.getSharedSrlgsList())
                .addAllUncontractedSrlgs(record.getUncontractedSrlgsList())
                .build();
    }

    /** An update in progress relies on the earlier properties of its survivor, so the check is repeated after it. */
    void checkPaths(Flow direction) {
        FlowTask.of(direction).needsPathCheck =
                direction.isAwaitingIngress() || FlowTask.of(direction.owner).update != null;
        for (Path violating : FlowRules.findViolatingPaths(direction)) {
            invalidatePath(violating, Validity.NONCOMPLIANT);
        }
    }

    /** One of the path's legs misses its route, or is not disjoint from the flow's other path. */
    public void rejectPath(Path path) {
        invalidatePath(path, Validity.NONCOMPLIANT);
    }

    /** One of the path's links has no capacity for it. */
    public void evictPath(Path path) {
        invalidatePath(path, Validity.OVERBOOKED);
    }

    void invalidatePath(Path path, Validity validity) {
        if (validity.compareTo(path.getValidity()) <= 0) {
            return;
        }
        Flow flow = path.flow;
        context.paths.setValidity(path, validity);
        context.log.markDirty(flow);
        FlowTask.of(flow).lacksReplacement = false;
        if (flow.getState() == FlowState.INSTALLED) {
            context.log.setCause(flow, ChangeCause.PATH_FAILURE);
            context.log.publishState(flow, FlowState.PENDING, null);
        }
        context.schedule.invalidateFlow(flow);
    }
}
