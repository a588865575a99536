package io.bulkhead.controller.parent.state;

import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.ImpairmentRecord;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.RouteFindings;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Logs what has been measured on each route, so that no flow's health improves only because its leader is new. */
public final class RouteFindingLog implements RouteTable.Listener {
    private final RouteTable routes;
    private final LogBatch batch;
    private final IntSet loggedLabels = new IntOpenHashSet();

    public RouteFindingLog(RouteTable routes, LogBatch batch) {
        this.routes = routes;
        this.batch = batch;
        routes.addListener(this);
    }

    /** Requires the routes to be restored. */
    public void restoreFindings(StoreContents store) {
        new TreeMap<>(store.getTable(LogBatch.ROUTE_FINDING_TABLE)).forEach((label, value) -> {
            Route route = routes.findRoute(label.intValue());
            RouteFindings findings = LogBatch.parseValue(RouteFindings.parser(), value);
            if (route == null || findings.getImpairment().getToIndex() >= route.domains.length) {
                batch.delete(LogBatch.ROUTE_FINDING_TABLE, label);
                return;
            }
            loggedLabels.add(route.label);
            route.measurement = findings.getMeasurement();
            route.isUnobserved = findings.getIsUnobserved();
            if (findings.hasImpairment()) {
                routes.setImpairment(route, fromRecord(findings.getImpairment()));
            }
        });
    }

    public void setMeasurement(Route route, Measurement measurement, boolean isUnobserved) {
        route.measurement = measurement;
        route.isUnobserved = isUnobserved;
        writeFindings(route);
    }

    @Override
    public void onImpairmentChanged(Route route) {
        writeFindings(route);
    }

    @Override
    public void onRouteRemoved(Route route) {
        deleteFindings(route);
    }

    private void writeFindings(Route route) {
        RouteFindings.Builder findings = RouteFindings.newBuilder().setIsUnobserved(route.isUnobserved);
        if (!route.measurement.equals(Measurement.getDefaultInstance())) {
            findings.setMeasurement(route.measurement);
        }
        // A Hello settles a late report of a failure.
        if (route.impairment != null && route.impairment.health().getCause() != FlowHealth.Cause.PATH_FAILED) {
            findings.setImpairment(toRecord(route.impairment));
        }
        RouteFindings record = findings.build();
        if (record.equals(RouteFindings.getDefaultInstance())) {
            deleteFindings(route);
        } else {
            loggedLabels.add(route.label);
            batch.put(LogBatch.ROUTE_FINDING_TABLE, route.label, record);
        }
    }

    private void deleteFindings(Route route) {
        if (loggedLabels.remove(route.label)) {
            batch.delete(LogBatch.ROUTE_FINDING_TABLE, route.label);
        }
    }

    private static ImpairmentRecord toRecord(Impairment impairment) {
        return ImpairmentRecord.newBuilder()
                .setHealth(impairment.health())
                .setFromIndex(impairment.fromIndex())
                .setToIndex(impairment.toIndex())
                .setMeasuredLatencyUs(impairment.measuredLatencyUs())
                .addAllFirstLegIds(impairment.excessUsByFirstLegId().keySet())
                .addAllFirstLegExcessesUs(impairment.excessUsByFirstLegId().values())
                .build();
    }

    private static Impairment fromRecord(ImpairmentRecord record) {
        Map<Long, Long> excessUsByFirstLegId = new LinkedHashMap<>();
        for (int index = 0; index < record.getFirstLegIdsCount(); index++) {
            excessUsByFirstLegId.put(record.getFirstLegIds(index), record.getFirstLegExcessesUs(index));
        }
        return new Impairment(
                record.getHealth(),
                record.getFromIndex(),
                record.getToIndex(),
                record.getMeasuredLatencyUs(),
                excessUsByFirstLegId);
    }
}
