package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Decides which domain slow routes point at. Any domain on a route can delay its probes, so a domain becomes suspect
 * only when it is the only one that all recent slow routes have in common. A single liar is on each of them.
 */
public final class DelayAttribution {
    /** Several passes of a small network's audits. */
    private static final long WINDOW_NS = 60_000 * Timing.MS;

    private static final int MIN_ROUTE_COUNT = 4;

    private record Finding(Route route, long atNs) {}

    private final TrustRegistry trust;
    private final RegionAccusations accusations;
    private final ArrayDeque<Finding> findings = new ArrayDeque<>();

    public DelayAttribution(TrustRegistry trust, Children children) {
        this.trust = trust;
        accusations = new RegionAccusations(children, commands -> commands.setIsAccusedOfDelay(true));
    }

    /** Takes the result of this group's own audit. */
    void recordDelay(Route route, long nowNs) {
        addFinding(route, nowNs);
        if (findings.size() >= MIN_ROUTE_COUNT && findCommonDomains().cardinality() == 1) {
            blameCommonDomains(
                    findings.size() + " audits of routes with no other domain in common exceeded the claimed latency",
                    nowNs);
        }
    }

    public void addFinding(Route route, long nowNs) {
        findings.removeIf(finding -> nowNs - finding.atNs() > WINDOW_NS);
        findings.add(new Finding(route, nowNs));
        accusations.reportDelay(route);
    }

    public void blameCommonDomains(String detail, long nowNs) {
        findCommonDomains().stream()
                .filter(domain ->
                        !accusations.excuseRegion(domain, findings.getLast().route(), nowNs))
                .forEach(domain -> trust.suspect(domain, TrustRegistry.EXCESS_LATENCY_EVIDENCE, detail, false, nowNs));
    }

    private BitSet findCommonDomains() {
        return findings.stream()
                .map(finding -> LossAttribution.getCulprits(finding.route(), finding.route().links.length))
                .reduce((common, domains) -> {
                    common.and(domains);
                    return common;
                })
                .orElseGet(BitSet::new);
    }
}
