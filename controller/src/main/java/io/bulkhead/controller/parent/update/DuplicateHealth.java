package io.bulkhead.controller.parent.update;

import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The health of a flow whose two paths both carry its packets. Null stands for no finding. */
final class DuplicateHealth {
    private DuplicateHealth() {}

    /** The flow is {@code ok} only if both paths are, and forwards as long as one of them does. */
    static @Nullable FlowHealth combinePaths(@Nullable FlowHealth first, @Nullable FlowHealth second) {
        FlowHealth worse = HealthTracker.selectWorse(first, second);
        FlowHealth better = Objects.equals(worse, first) ? second : first;
        if (worse == null || (better != null && better.getLevel() != Level.DEGRADED)) {
            return better;
        }
        return worse.toBuilder()
                .setLevel(Level.DEGRADED)
                .setCause(worse.getLevel() == Level.DOWN ? Cause.STANDBY_FAILED : worse.getCause())
                .build();
    }
}
