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
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The events by which a live path turns out to be worse than its children confirmed. Its flow moves make-before-break. */
public final class PathValidator {
    private final EngineContext context;

    PathValidator(EngineContext context) {
        this.context = context;
    }

    /** The path has at least the latency and the shared SRLGs of {@code actual}. */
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
        int latencyUs = actual.getLatencyUs();
        List<Integer> sharedSrlgs = actual.getSharedSrlgsList();
        PathRecord record = path.getRecord();
        if (path.getState() != PathState.LIVE
                || (latencyUs <= record.getLatencyUs()
                        && actual.getFirstLegLatencyUs() <= record.getFirstLegLatencyUs()
                        && record.getSharedSrlgsList().containsAll(sharedSrlgs))) {
            return;
        }
        SortedSet<Integer> allSrlgs = new TreeSet<>(sharedSrlgs);
        allSrlgs.addAll(record.getSharedSrlgsList());
        context.paths.correctRecord(
                path,
                record.toBuilder()
                        .setLatencyUs(Math.max(latencyUs, record.getLatencyUs()))
                        .setFirstLegLatencyUs(Math.max(actual.getFirstLegLatencyUs(), record.getFirstLegLatencyUs()))
                        .clearSharedSrlgs()
                        .addAllSharedSrlgs(allSrlgs)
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
