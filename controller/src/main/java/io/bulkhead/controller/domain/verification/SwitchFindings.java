package io.bulkhead.controller.domain.verification;

import io.bulkhead.openflow.DataPlane.AuditResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;

/** What the driver has found wrong with switches that are synchronized: altered tables, and duplicate datapath IDs. */
public final class SwitchFindings {
    /** A repair takes milliseconds. Its alarm stays long enough for monitoring to see it. */
    private static final long RETENTION_NS = 60_000_000_000L;

    /**
     * A switch's latest audit with a difference.
     *
     * @param consecutiveCount the audits with a difference since the last without one; 0 once the repair is confirmed
     */
    record FailedAudit(AuditResult result, int consecutiveCount, long timeNs) {}

    private final Int2ObjectMap<FailedAudit> failedAudits = new Int2ObjectAVLTreeMap<>();
    private Int2ObjectMap<String> duplicateAddresses = Int2ObjectMaps.emptyMap();

    public void recordAudit(int switchNumber, AuditResult result, long nowNs) {
        FailedAudit previous = failedAudits.remove(switchNumber);
        if (result.hasDifference()) {
            int count = previous == null ? 1 : previous.consecutiveCount + 1;
            failedAudits.put(switchNumber, new FailedAudit(result, count, nowNs));
        } else if (previous != null && nowNs - previous.timeNs < RETENTION_NS) {
            failedAudits.put(switchNumber, new FailedAudit(previous.result, 0, previous.timeNs));
        }
    }

    /** By switch number. */
    Int2ObjectMap<FailedAudit> getFailedAudits() {
        return failedAudits;
    }

    /** Returns whether rules other than active ingress entries were missing again after their repair. */
    boolean isLosingRules(int switchNumber) {
        FailedAudit audit = failedAudits.get(switchNumber);
        return audit != null
                && audit.consecutiveCount > 1
                && audit.result.missingCount() > audit.result.missingVersions().size();
    }

    /** By switch number. */
    Int2ObjectMap<String> getDuplicateAddresses() {
        return duplicateAddresses;
    }

    public void setDuplicateAddresses(Int2ObjectMap<String> addresses) {
        duplicateAddresses = addresses;
    }
}
