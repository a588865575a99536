package io.bulkhead.controller.domain;

import io.bulkhead.openflow.DataPlane.AuditResult;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the driver has found wrong with switches that are synchronized: altered tables, duplicate datapath IDs, and packets dropped at the ingress. */
final class SwitchFindings {
    /** A repair takes milliseconds. Its alarm stays long enough for monitoring to see it. */
    private static final long RETENTION_NS = 60_000_000_000L;

    /** The parent applies one change of findings in 2 s. Hosts that exceed their meters may take only half of those. */
    private static final long METER_REPORT_INTERVAL_NS = 4_000_000_000L;

    /**
     * A switch's latest audit with a difference.
     *
     * @param consecutiveCount the audits with a difference since the last without one; 0 once the repair is confirmed
     */
    record FailedAudit(AuditResult result, int consecutiveCount, long timeNs) {}

    private final Int2ObjectMap<FailedAudit> failedAudits = new Int2ObjectAVLTreeMap<>();
    private Int2ObjectMap<String> duplicateAddresses = Int2ObjectMaps.emptyMap();

    /** By flow: the time of the latest fragment. */
    private final Map<IngressFlow, Long> fragmentTimesNs = new LinkedHashMap<>();

    /** By flow: when its meter was last seen to have dropped packets. */
    private final Map<IngressFlow, Long> meterDropTimesNs = new LinkedHashMap<>();

    private final TokenBucket meterReportLimit = new TokenBucket(1, METER_REPORT_INTERVAL_NS);
    private List<IngressFlow> reportedMeterDrops = List.of();

    void recordMeterDrop(IngressFlow flow, long nowNs) {
        meterDropTimesNs.put(flow, nowNs);
    }

    /** Returns the flows whose meters have dropped packets recently, and forgets the others. */
    List<IngressFlow> pruneMeterDrops(long nowNs) {
        meterDropTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= RETENTION_NS);
        List<IngressFlow> flows = List.copyOf(meterDropTimesNs.keySet());
        if (!flows.equals(reportedMeterDrops) && meterReportLimit.tryAcquire(nowNs)) {
            reportedMeterDrops = flows;
        }
        return reportedMeterDrops;
    }

    void recordFragment(IngressFlow flow, long nowNs) {
        fragmentTimesNs.put(flow, nowNs);
    }

    /** Returns the flows whose hosts have sent fragments recently, and forgets the others. */
    Set<IngressFlow> pruneFragments(long nowNs) {
        fragmentTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= RETENTION_NS);
        return fragmentTimesNs.keySet();
    }

    void recordAudit(int switchNumber, AuditResult result, long nowNs) {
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

    void setDuplicateAddresses(Int2ObjectMap<String> addresses) {
        duplicateAddresses = addresses;
    }
}
