package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.MemberLimits;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.StoredWeights;
import io.bulkhead.controller.parent.state.Timing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps from a source the flows that its heap cannot hold. The API has accepted them under another limit, as before the
 * source's first session. The flows that the source has already stay.
 */
final class SourceFlowLimits {
    /** Each refresh scans the child's flows, and happens only above the limit. */
    private static final long REFRESH_INTERVAL_NS = 1_000 * Timing.MS;

    private static final class Admission {
        final Set<Flow> directions = new HashSet<>();
        final long createdNs;
        final boolean isRegion;
        long weight;

        Admission(boolean isRegion, long createdNs) {
            this.isRegion = isRegion;
            this.createdNs = createdNs;
        }

        void addDirection(Flow direction) {
            weight += directions.add(direction) ? StoredWeights.computeWeight(direction, isRegion) : 0;
        }
    }

    private final EngineContext context;
    private final Map<String, Admission> admissionsById = new HashMap<>();

    SourceFlowLimits(EngineContext context) {
        this.context = context;
    }

    /** Admits {@code flow}, or returns the ID of the domain or region that has no room for it. */
    @Nullable
    String tryAdmitFlow(Flow flow, long nowNs) {
        if (flow.getPathsRevision() != 0) {
            return null;
        }
        StoredWeights weights = context.parent.flows().weights;
        for (Flow direction : flow.getDirections()) {
            Child child = context.children.getSource(direction);
            MemberLimits.Limit limit = child.memberLimits.findLimit(direction.source);
            if (limit != null
                    && weights.getChildWeight(child.number, false) > limit.maxFlowCount()
                    && child.memberLimits.computeWeight(limit) > limit.maxFlowCount()
                    && !tryAdmitDirection(
                            direction,
                            limit.id(),
                            false,
                            limit.maxFlowCount(),
                            other -> hasPathOrUpdate(other) && limit.equals(child.memberLimits.findLimit(other.source)),
                            nowNs)) {
                return limit.id();
            }
            // A region leaves the choice to the top group, which routes the flows that the region refuses.
            int maxFlowCount = flow.getInherited() == null ? child.getMaxFlowCount() : 0;
            if (weights.getChildWeight(child.number, child.isRegion) > child.getMaxFlowCount()
                    && !tryAdmitDirection(
                            direction,
                            child.id,
                            child.isRegion,
                            maxFlowCount,
                            other -> other.getEpoch() > 0 || hasPathOrUpdate(other),
                            nowNs)) {
                return child.id;
            }
        }
        return null;
    }

    private boolean tryAdmitDirection(
            Flow direction, String id, boolean isRegion, int maxFlowCount, Predicate<Flow> mayBeAtSource, long nowNs) {
        Admission admission = admissionsById.get(id);
        if (admission == null || nowNs - admission.createdNs > REFRESH_INTERVAL_NS) {
            admission = new Admission(isRegion, nowNs);
            context.children.getSource(direction).ingressFlows.stream()
                    .filter(mayBeAtSource)
                    .forEach(admission::addDirection);
            admissionsById.put(id, admission);
        }
        if (admission.weight + StoredWeights.computeWeight(direction, isRegion) <= maxFlowCount) {
            admission.addDirection(direction);
        }
        return admission.directions.contains(direction);
    }

    private static boolean hasPathOrUpdate(Flow direction) {
        return direction.getPathsRevision() != 0
                || !direction.copyHeldPaths().isEmpty()
                || FlowTask.of(direction.owner).update != null;
    }
}
