package io.bulkhead.controller.domain.ingress;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_INGRESS_DROPS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_INGRESS_DROPS_MARKER;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.StoredIngressDrops;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The flows whose packets an ingress switch has dropped. They are logged, since a meter's count does not show a new leader when it grew. */
public final class IngressDrops {
    private static final long RETENTION_MS = 60_000;

    /** The parent applies one change of findings in 2 s. Hosts that exceed their meters may take only two thirds of those. */
    private static final long METER_REPORT_INTERVAL_NS = 3_000_000_000L;

    private final Environment environment;
    private final IngressTable flows;
    private final Map<IngressFlow, StoredIngressDrops.Builder> recordsByFlow = new LinkedHashMap<>();
    private final Map<Long, StoredIngressDrops> loggedRecordsByKey = new LinkedHashMap<>();
    private final TokenBucket meterReportLimit = new TokenBucket(1, METER_REPORT_INTERVAL_NS);
    private final long startWallTimeMs;
    private final long startNs;
    private List<IngressFlow> reportedMeterDrops = List.of();

    IngressDrops(Environment environment, IngressTable flows) {
        this.environment = environment;
        this.flows = flows;
        startWallTimeMs = environment.getWallTimeMs();
        startNs = environment.getTimeNs();
    }

    /** Follows the restore of the flows. The previous leader's clock may have been ahead. */
    public void restore(StoreContents store, DataPlane dataPlane, SwitchGenerations generations) {
        if (store.getTable(DOMAIN_TABLE_INGRESS_DROPS_MARKER.getNumber()).isEmpty()) {
            generations.deferWrite(StoreTables.createWrite(
                    DOMAIN_TABLE_INGRESS_DROPS_MARKER, 0, StoredIngressDrops.getDefaultInstance()));
        } else {
            flows.getFlows().forEach(flow -> dataPlane.restoreDropCount(flow.match, 0));
        }
        for (StoredIngressDrops stored :
                StoreTables.readTable(store, DOMAIN_TABLE_INGRESS_DROPS, StoredIngressDrops.parser())) {
            loggedRecordsByKey.put(stored.getFlowKey(), stored);
            IngressFlow flow = flows.findFlow(stored.getFlowKey());
            if (flow != null) {
                long maxExpiryMs = getTimeMs() + RETENTION_MS;
                recordsByFlow.put(
                        flow,
                        stored.toBuilder()
                                .setMeterExpiryMs(Math.min(stored.getMeterExpiryMs(), maxExpiryMs))
                                .setFragmentExpiryMs(Math.min(stored.getFragmentExpiryMs(), maxExpiryMs)));
                dataPlane.restoreDropCount(flow.match, stored.getMeterDropCount());
            }
        }
    }

    public void recordMeterReading(IngressFlow flow, long dropCount, boolean hasNewDrops) {
        StoredIngressDrops.Builder record = getRecord(flow).setMeterDropCount(dropCount);
        if (hasNewDrops) {
            record.setMeterExpiryMs(getTimeMs() + RETENTION_MS);
        }
    }

    public void recordFragment(IngressFlow flow) {
        getRecord(flow).setFragmentExpiryMs(getTimeMs() + RETENTION_MS);
    }

    private StoredIngressDrops.Builder getRecord(IngressFlow flow) {
        return recordsByFlow.computeIfAbsent(flow, unused -> StoredIngressDrops.newBuilder());
    }

    /** Returns the flows whose meters have dropped packets recently. */
    public List<IngressFlow> listMeterDrops() {
        List<IngressFlow> present = listFlows(StoredIngressDrops.Builder::getMeterExpiryMs);
        if (!present.equals(reportedMeterDrops) && meterReportLimit.tryAcquire(environment.getTimeNs())) {
            reportedMeterDrops = present;
        }
        return reportedMeterDrops;
    }

    /** Returns the flows whose hosts have sent fragments recently. */
    public List<IngressFlow> listFragmentDrops() {
        return listFlows(StoredIngressDrops.Builder::getFragmentExpiryMs);
    }

    private List<IngressFlow> listFlows(ToLongFunction<StoredIngressDrops.Builder> getExpiryMs) {
        long nowMs = getTimeMs();
        return recordsByFlow.entrySet().stream()
                .filter(entry -> getExpiryMs.applyAsLong(entry.getValue()) > nowMs)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Forgets the removed flows, and logs what has changed since the previous call. */
    public void writeChanges() {
        recordsByFlow.keySet().removeIf(flow -> !flow.equals(flows.findFlow(flow.key)));
        List<Write> writes = new ArrayList<>();
        recordsByFlow.forEach((flow, record) -> {
            StoredIngressDrops stored = record.setFlowKey(flow.key).build();
            if (!stored.equals(loggedRecordsByKey.put(flow.key, stored))) {
                writes.add(StoreTables.createWrite(DOMAIN_TABLE_INGRESS_DROPS, flow.key, stored));
            }
        });
        for (long key : List.copyOf(loggedRecordsByKey.keySet())) {
            if (!recordsByFlow.containsKey(flows.findFlow(key))) {
                loggedRecordsByKey.remove(key);
                writes.add(StoreTables.createWrite(DOMAIN_TABLE_INGRESS_DROPS, key, null));
            }
        }
        if (!writes.isEmpty()) {
            environment.getLog().append(writes, () -> {});
        }
    }

    /** Returns the wall time, without the clock's steps during this term. */
    private long getTimeMs() {
        return startWallTimeMs + (environment.getTimeNs() - startNs) / 1_000_000;
    }
}
