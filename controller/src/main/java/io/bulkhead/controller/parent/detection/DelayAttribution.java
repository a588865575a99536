package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.child.TrustRegistry.Suspicion;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Decides which domain slow routes point at. Any domain on a route can delay its probes, so a domain becomes suspect
 * only when it is the only one that all recent slow routes have in common. A single liar is on each of them.
 */
final class DelayAttribution {
    /** Several passes of a small network's audits. */
    private static final long WINDOW_NS = 60_000 * Timing.MS;

    private static final int MIN_ROUTE_COUNT = 4;

    private record Finding(Route route, BitSet domains, long atNs) {}

    private final TrustRegistry trust;
    private final Children children;
    private final ArrayDeque<Finding> findings = new ArrayDeque<>();

    DelayAttribution(TrustRegistry trust, Children children) {
        this.trust = trust;
        this.children = children;
    }

    void recordDelay(Route route, long nowNs) {
        BitSet domains = new BitSet();
        for (int domain : route.domains) {
            domains.set(domain);
        }
        findings.removeIf(finding -> nowNs - finding.atNs() > WINDOW_NS);
        findings.add(new Finding(route, domains, nowNs));
        BitSet commonDomains = (BitSet) domains.clone();
        findings.forEach(finding -> commonDomains.and(finding.domains()));
        if (findings.size() >= MIN_ROUTE_COUNT && commonDomains.cardinality() == 1) {
            String detail =
                    findings.size() + " audits of routes with no other domain in common exceeded the claimed latency";
            trust.suspect(
                    commonDomains.nextSetBit(0),
                    TrustRegistry.EXCESS_LATENCY_EVIDENCE,
                    detail,
                    Suspicion.STRONG,
                    nowNs);
        }
        domains.stream()
                .filter(domain -> children.getChild(domain).isRegion && trust.isSuspect(domain))
                .forEach(region -> findings.forEach(finding -> addSlowPorts(region, finding.route())));
    }

    private void addSlowPorts(int region, Route route) {
        for (int index = 0; index < route.links.length; index++) {
            if (route.domains[index] == region || route.domains[index + 1] == region) {
                trust.addSlowPort(region, route.getPort(index));
            }
        }
    }
}
