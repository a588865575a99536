package io.bulkhead.openflow.session;

import static java.util.Objects.requireNonNull;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.AuditResult;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.MeterDeviations;
import io.bulkhead.openflow.wire.SwitchFeatures;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the audits of one switch, one at a time, and passes their results to the listener. */
final class SwitchAuditor {
    private final int switchNumber;
    private final DesiredTables tables;
    private final DataPlane.Listener listener;
    private final MeterDeviations deviations = new MeterDeviations();
    private @Nullable TableAudit audit;

    /** The number of consecutive audits that found a difference. */
    private int failedAuditCount;

    SwitchAuditor(int switchNumber, DesiredTables tables, DataPlane.Listener listener) {
        this.switchNumber = switchNumber;
        this.tables = tables;
        this.listener = listener;
    }

    /** Does nothing while an audit runs. */
    void startAudit(SwitchSession session) {
        if (audit == null) {
            SwitchFeatures features = session.getFeatures();
            session.readTableFeatures(() -> tables.getCapacity().setFeatures(features));
            audit = new TableAudit(session);
        }
    }

    void cancelAudit() {
        audit = null;
    }

    void recordChanges(List<byte[]> changes) {
        if (audit != null) {
            audit.addConcurrentChanges(changes);
        }
    }

    /** Returns the read of the running audit. */
    @Nullable
    TableRead findRead() {
        return audit == null ? null : audit.read;
    }

    /**
     * Ends the running audit, whose read must be complete, and returns whether the tables need a repair.
     *
     * @param isSynchronized false if the switch is already known to differ, so that no comparison is reported
     */
    boolean finishAudit(boolean isSynchronized, boolean countsStaleSegments) {
        TableAudit finished = requireNonNull(audit);
        audit = null;
        if (!isSynchronized) {
            return false;
        }
        AuditResult result = finished.compareWith(tables, deviations, countsStaleSegments);
        failedAuditCount = result.hasDifference() ? failedAuditCount + 1 : 0;
        listener.onTablesAudited(switchNumber, result);
        return result.missingCount() + result.unexpectedCount() > 0 || deviations.needsRewrite();
    }

    /** A first repair is audited at once. One that did not last is repeated only at the pace of the schedule. */
    boolean hasUnverifiedRepair() {
        return failedAuditCount == 1 || deviations.hasUnverifiedRewrite();
    }

    MeterDeviations getMeterDeviations() {
        return deviations;
    }
}
