package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.openflow.DataPlane.AuditResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;

/** What the driver has found wrong with switches that are synchronized: altered tables, and duplicate datapath IDs. */
public final class SwitchFindings {
    /** A repair takes milliseconds. Its alarm stays long enough for monitoring to see it. */
    private static final long RETENTION_NS = 60_000_000_000L;

    /**
     * A switch's latest audit with a difference.
     *
     * @param missingFlows those that lacked their active entry. A move to another version is no repair.
     * @param consecutiveCount the audits with a difference since the last without one; 0 once the repair is confirmed
     */
    record FailedAudit(AuditResult result, List<IngressFlow> missingFlows, int consecutiveCount, long timeNs) {}

    private final Int2ObjectMap<FailedAudit> failedAudits = new Int2ObjectAVLTreeMap<>();
    private Int2ObjectMap<String> duplicateAddresses = Int2ObjectMaps.emptyMap();

    public void recordAudit(int switchNumber, AuditResult result, IngressTable flows, long nowNs) {
        FailedAudit previous = failedAudits.remove(switchNumber);
        if (result.hasDifference()) {
            int count = previous == null ? 1 : previous.consecutiveCount + 1;
            List<IngressFlow> missingFlows = flows.getFlowsAt(switchNumber).stream()
                    .filter(flow ->
                            !flow.paths.isEmpty() && result.missingVersions().contains(flow.paths.get(0).version))
                    .toList();
            failedAudits.put(switchNumber, new FailedAudit(result, missingFlows, count, nowNs));
        } else if (previous != null && nowNs - previous.timeNs < RETENTION_NS) {
            failedAudits.put(switchNumber, new FailedAudit(previous.result, List.of(), 0, previous.timeNs));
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
