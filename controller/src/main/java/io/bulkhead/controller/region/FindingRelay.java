package io.bulkhead.controller.region;

import io.bulkhead.allocation.RegionLeg;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.detection.ChildFindings;
import io.bulkhead.controller.parent.detection.FindingTracker;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowFinding;
import io.bulkhead.protocol.ImpairedLeg;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.RouteRecord;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells a region's parent its children's findings, under the parent's leg IDs, and the health of its flows. */
final class FindingRelay {
    private static final long SCAN_INTERVAL_NS = 500 * Timing.MS;

    private static final int ALL_ENDPOINTS = -1;

    private record LegKey(long legId, int endpoint) {}

    private final RegionContext context;
    private final FindingTracker tracker;
    private final UpwardReport report;
    private Findings reportedFindings = Findings.getDefaultInstance();
    private long scannedNs;

    FindingRelay(RegionContext context, FindingTracker tracker, UpwardReport report) {
        this.context = context;
        this.tracker = tracker;
        this.report = report;
    }

    /** Adds the findings to a Hello, or to another report if they have changed. */
    void addFindings(boolean isHello, long nowNs) {
        if (!isHello && nowNs - scannedNs < SCAN_INTERVAL_NS) {
            return;
        }
        scannedNs = nowNs;
        if (isHello) {
            tracker.onRegionHello();
        }
        Findings findings = collectFindings();
        if (isHello || !findings.equals(reportedFindings)) {
            reportedFindings = findings;
            report.editBackground().setFindings(findings);
        }
    }

    private Findings collectFindings() {
        Findings.Builder findings = Findings.newBuilder();
        Map<FlowFinding, FlowFinding.Builder> flowsByFinding = new LinkedHashMap<>();
        Map<LegKey, ImpairedLeg> legsByKey =
                new TreeMap<>(Comparator.comparingLong(LegKey::legId).thenComparingInt(LegKey::endpoint));
        LinkFaults linkFaults = context.trust().getLinkFaults();
        findings.setHasFaultyLinks(linkFaults.hasFaults());
        linkFaults.getFindings().values().stream()
                .filter(finding -> context.topology().isOuterLink(finding.getNumber()))
                .forEach(findings::addPorts);
        boolean hasImpairedLegs = !linkFaults.getFindings().isEmpty();
        for (Child child : context.children().getAll()) {
            ChildFindings childFindings = tracker.findChildFindings(child.number);
            hasImpairedLegs |= tracker.isSilent(child.number) || context.trust().isQuarantined(child.number);
            if (childFindings != null) {
                childFindings.addEndpoints(findings, tracker.isSilent(child.number));
                if (childFindings.hasImpairedLegs()) {
                    hasImpairedLegs = true;
                    addFirstLegs(child, legsByKey);
                }
            }
            for (Flow flow : child.ingressFlows) {
                Measurement measurement = FlowRecords.computeMeasurement(flow);
                boolean isMeasured = !measurement.equals(Measurement.getDefaultInstance());
                if (flow.getHealth() != null || isMeasured) {
                    FlowFinding.Builder finding = FlowFinding.newBuilder();
                    if (flow.getHealth() != null) {
                        finding.setHealth(flow.getHealth().toBuilder().clearChild());
                    }
                    if (isMeasured) {
                        finding.setMeasurement(measurement);
                    }
                    flowsByFinding
                            .computeIfAbsent(finding.build(), FlowFinding::toBuilder)
                            .addFlowKeys(flow.key);
                }
            }
        }
        if (hasImpairedLegs) {
            addRegionLegs(legsByKey);
        }
        flowsByFinding.values().forEach(findings::addFlows);
        return findings.addAllLegs(legsByKey.values()).build();
    }

    private void addFirstLegs(Child child, Map<LegKey, ImpairedLeg> legsByKey) {
        for (Flow flow : child.ingressFlows) {
            for (Path path : flow.getPaths()) {
                long legId = path.getRecord().getFirstLegId();
                int endpoint = flow.destination.getNumber();
                RouteRecord empty = RouteRecord.getDefaultInstance();
                addLeg(legId, ALL_ENDPOINTS, tracker.combineLegs(child.number, legId, empty), legsByKey);
                addLeg(legId, endpoint, tracker.findEndpointLeg(child.number, legId, empty, endpoint), legsByKey);
            }
        }
    }

    private void addRegionLegs(Map<LegKey, ImpairedLeg> legsByKey) {
        for (Route route : context.routes().getRoutes()) {
            if (route.isInherited
                    && (findImpairment(route, route.getRecord()) != null
                            || findEndpointLeg(route, route.getRecord()) != null)) {
                for (RegionLeg leg : RegionLeg.splitRoute(context.topology(), route.getRecord())) {
                    addLeg(leg.id(), ALL_ENDPOINTS, findImpairment(route, leg.route()), legsByKey);
                    addLeg(leg.id(), route.getRecord().getEndpoint(), findEndpointLeg(route, leg.route()), legsByKey);
                }
            }
        }
    }

    private @Nullable ImpairedLeg findEndpointLeg(Route route, RouteRecord part) {
        return tracker.findEndpointLeg(
                route.getSourceDomain(), 0, part, route.getRecord().getEndpoint());
    }

    /** {@code part} is all or some of {@code route}. A flow that starts in a quarantined domain shows that by its own health. */
    private @Nullable ImpairedLeg findImpairment(Route route, RouteRecord part) {
        ImpairedLeg total = tracker.combineLegs(route.getSourceDomain(), 0, part);
        boolean isQuarantined = part.getLinksList().stream()
                .anyMatch(
                        link -> context.trust().isQuarantined(context.topology().getToDomain(link)));
        return isQuarantined
                ? (total == null ? ImpairedLeg.newBuilder() : total.toBuilder())
                        .setIsQuarantined(true)
                        .build()
                : total;
    }

    private static void addLeg(
            long legId, int endpoint, @Nullable ImpairedLeg impairment, Map<LegKey, ImpairedLeg> legsByKey) {
        if (impairment != null) {
            ImpairedLeg.Builder leg = impairment.toBuilder().setLegId(legId);
            legsByKey.put(
                    new LegKey(legId, endpoint), (endpoint == ALL_ENDPOINTS ? leg : leg.setEndpoint(endpoint)).build());
        }
    }
}
