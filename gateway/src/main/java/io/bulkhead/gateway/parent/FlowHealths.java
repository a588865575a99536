package io.bulkhead.gateway.parent;

import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.FlowRecord;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the parent's evidence about a flow with what its state and paths imply. */
public final class FlowHealths {
    public static final List<Level> LEVELS = List.of(Level.OK, Level.DEGRADED, Level.DOWN, Level.UNKNOWN);

    /** The least severe first. A flow is only as healthy as its worst receiver. */
    private static final List<Level> SEVERITIES = List.of(Level.OK, Level.DEGRADED, Level.UNKNOWN, Level.DOWN);

    static final FlowHealth REMOVAL_UNCONFIRMED = createHealth(Level.UNKNOWN, Cause.REMOVAL_UNCONFIRMED);

    private static final FlowHealth NOT_INSTALLED = createHealth(Level.DOWN, Cause.NOT_INSTALLED);
    private static final FlowHealth PATH_FAILED = createHealth(Level.DOWN, Cause.PATH_FAILED);
    private static final FlowHealth NO_STANDBY = createHealth(Level.DEGRADED, Cause.NO_STANDBY);
    private static final FlowHealth RULES_NOT_MET = createHealth(Level.DEGRADED, Cause.RULES_NOT_MET);

    private FlowHealths() {}

    public static FlowHealth computeHealth(FlowRecord flow) {
        FlowHealth reported = flow.getHealth();
        if (flow.getState() == FlowState.DELETED) {
            return NOT_INSTALLED;
        }
        if (flow.getReceiversCount() > 0 && !flow.hasHealth()) {
            return flow.getReceiversList().stream()
                    .map(FlowHealths::computeHealth)
                    .max(Comparator.comparingInt(health -> SEVERITIES.indexOf(health.getLevel())))
                    .orElseThrow();
        }
        if (!isForwarding(reported)) {
            return reported;
        }
        if (countPaths(flow) == 0) {
            return flow.getCause() == ChangeCause.PATH_FAILURE ? PATH_FAILED : NOT_INSTALLED;
        }
        // A host's excess must not hide a missing standby or a refusal.
        if (reported.getLevel() == Level.DEGRADED && reported.getCause() != Cause.METER_EXCEEDED) {
            return reported;
        }
        if (lacksStandby(flow)) {
            return NO_STANDBY;
        }
        return flow.getState() == FlowState.REFUSED ? RULES_NOT_MET : reported;
    }

    /** Returns whether the flow is down only because its latest put is still in progress. */
    public static boolean isAwaitingFirstPath(FlowRecord flow) {
        return FlowMirror.listParts(flow).stream().allMatch(part -> {
            FlowHealth health = computeHealth(part);
            return health.getLevel() != Level.DOWN
                    || (health.getCause() == Cause.NOT_INSTALLED && part.getState() == FlowState.PENDING);
        });
    }

    /** Returns whether the flow asks for two paths, and has only one that works. Its health may show another cause. */
    public static boolean isUnprotected(FlowRecord flow) {
        return FlowMirror.listParts(flow).stream()
                .anyMatch(part -> lacksStandby(part) || part.getHealth().getCause() == Cause.STANDBY_FAILED);
    }

    /** A bidirectional flow is only as healthy as its worse direction. */
    private static int countPaths(FlowRecord flow) {
        return flow.hasReverse()
                ? Math.min(flow.getPathsCount(), flow.getReverse().getPathsCount())
                : flow.getPathsCount();
    }

    private static boolean lacksStandby(FlowRecord flow) {
        return countPaths(flow) == 1
                && flow.getSpec().getDiversityCount() > 0
                && !flow.getPaths(0).getNeedsNoStandby();
    }

    public static boolean isForwarding(FlowHealth health) {
        return health.getLevel() == Level.OK || health.getLevel() == Level.DEGRADED;
    }

    public static @Nullable String findCauseName(FlowHealth health) {
        return health.getCause() == Cause.NONE || health.getCause() == Cause.UNRECOGNIZED
                ? null
                : EnumNames.formatName(health.getCause());
    }

    private static FlowHealth createHealth(Level level, Cause cause) {
        return FlowHealth.newBuilder().setLevel(level).setCause(cause).build();
    }
}
