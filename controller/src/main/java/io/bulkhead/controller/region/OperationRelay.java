package io.bulkhead.controller.region;

import io.bulkhead.controller.parent.Quarantines;
import io.bulkhead.controller.parent.child.DecisionLog;
import io.bulkhead.controller.parent.operations.Operations;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.DrainedLegs;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.RegionQuery;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A region's side of its parent's operations: it answers queries, and reports the legs that cross a drained element. */
final class OperationRelay {
    private static final long SCAN_INTERVAL_NS = 500 * Timing.MS;

    private final Operations operations;
    private final Quarantines quarantines;
    private final DecisionLog decisions;
    private final LogBatch batch;
    private final RegionLegs legs;
    private final UpwardReport report;
    private @Nullable DrainedLegs reportedLegs;
    private long scannedNs;

    OperationRelay(
            Operations operations,
            Quarantines quarantines,
            DecisionLog decisions,
            LogBatch batch,
            RegionLegs legs,
            UpwardReport report) {
        this.operations = operations;
        this.quarantines = quarantines;
        this.decisions = decisions;
        this.batch = batch;
        this.legs = legs;
        this.report = report;
    }

    void applyDecision(Decision decision) {
        if (!decisions.acceptDecision(decision)) {
            return;
        }
        if (decision.hasRegionDrain()) {
            operations.applyRegionDrain(decision.getRegionDrain().getChange());
        } else {
            quarantines.applyDecision(decision);
        }
    }

    /** {@code isSessionOpen} tells whether the session of {@code commands} still is, since request IDs are not unique across them. */
    void applyCommands(Commands commands, BooleanSupplier isSessionOpen) {
        if (commands.hasDrainedSrlgs()) {
            operations.setInheritedSrlgs(commands.getDrainedSrlgs().getSrlgsList());
            reportedLegs = null;
        }
        for (RegionQuery query : commands.getQueriesList()) {
            executeQuery(
                    query.getQuery(),
                    reply -> batch.runAfterCommit(() -> {
                        if (isSessionOpen.getAsBoolean()) {
                            report.editAwaited().addQueryReplies(reply.setRequestId(query.getRequestId()));
                        }
                    }));
        }
    }

    private void executeQuery(OperationQuery query, Consumer<LeaderMessage.Builder> onReply) {
        if (!query.hasExpandLeg()) {
            operations.executeQuery(query, onReply);
            return;
        }
        operations
                .getExpander()
                .expandPath(
                        legs.resolveQuery(query.getExpandLeg()),
                        path -> onReply.accept(LeaderMessage.newBuilder()
                                .setOperationReply(OperationReply.newBuilder().setLeg(path))));
    }

    /** Adds the drained legs to a Hello, or to another report if they have changed. */
    void addDrainedLegs(boolean isHello, long nowNs) {
        if (!isHello && reportedLegs != null && nowNs - scannedNs < SCAN_INTERVAL_NS) {
            return;
        }
        scannedNs = nowNs;
        DrainedLegs drained = operations.getDrainedLegs();
        if (isHello || !Objects.equals(drained, reportedLegs)) {
            reportedLegs = drained;
            report.editBackground().setDrainedLegs(drained);
        }
    }
}
