package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRules;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.update.MigrationScheduler;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** Exchanges the roles of a flow's two paths for an operator. */
final class Switchovers {
    private Switchovers() {}

    static Outcome switchOver(
            OperationCommand command, @Nullable Flow flow, MigrationScheduler migrations, Selection drained) {
        String id = command.getSwitchOver();
        if (flow == null || flow.isDeleteRequested()) {
            return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "id", id, "is not a known flow");
        }
        if (command.hasUnchangedSinceMs() && flow.hasChangedAfter(command.getUnchangedSinceMs())) {
            return RequestHandler.buildError(
                    Outcome.Code.REVISION_MISMATCH,
                    "unchanged_since_ms",
                    Long.toString(command.getUnchangedSinceMs()),
                    "is before the flow's latest change");
        }
        String obstacle = findObstacle(flow, drained);
        if (obstacle != null) {
            return RequestHandler.buildError(Outcome.Code.WRONG_STATE, "id", id, obstacle);
        }
        long standbyVersion = flow.getPaths().get(1).version;
        migrations.activateStandby(flow);
        return Outcome.newBuilder().setRevision(standbyVersion).build();
    }

    private static @Nullable String findObstacle(Flow flow, Selection drained) {
        if (flow.listActivePaths().size() == 2) {
            return "has the protection one_plus_one, so both its paths are active";
        }
        if (flow.getPaths().size() < 2) {
            return "has no standby";
        }
        if (!flow.isCompliant() || !MigrationScheduler.isIdle(flow)) {
            return "is not installed, or its paths are changing";
        }
        Path standby = flow.getPaths().get(1);
        if (!FlowRules.listUnimpairedPaths(flow).contains(standby)) {
            return "has a standby that loses or delays packets";
        }
        return drained.listAvoidingPaths(flow).contains(standby)
                ? null
                : "has a standby that crosses a drained element";
    }
}
