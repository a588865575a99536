package io.bulkhead.controller.parent.detection;

import com.google.common.math.IntMath;
import com.google.common.primitives.UnsignedInts;
import io.bulkhead.controller.PortCauses;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.LinkFaults;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.HealthTracker;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.ImpairedLeg;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.TokenBucket;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the children's findings into the health of flows and the impairments of paths. It scans periodically while there
 * are any, so a flow or path that is newer than a finding needs no special case.
 */
public final class FindingTracker {
    private static final long SCAN_INTERVAL_NS = 500 * Timing.MS;

    /** A scan takes about 3 microseconds for each flow, so these keep scans to a tenth of the time, or a third during changes. */
    private static final long SCAN_INTERVAL_PER_FLOW_NS = 30_000;

    private static final long MIN_SCAN_INTERVAL_PER_FLOW_NS = 10_000;

    // Each change can rewrite the record of every flow that crosses the child.
    private static final int CHANGE_BURST_COUNT = 10;
    private static final long CHANGE_INTERVAL_NS = 2_000 * Timing.MS;

    private final ParentContext context;
    private final UpdateEngine engine;
    private final LinkFaults linkFaults;

    /** Null until the child's first Hello. They outlast its session, since silence changes nothing. */
    private final @Nullable ChildFindings[] findingsByDomain;

    private final @Nullable Findings[] pendingByDomain;
    private final TokenBucket[] changeLimits;

    /** The directions that had a finding in the latest scan. */
    private final Set<Flow> affectedFlows = new ObjectLinkedOpenHashSet<>();

    private final RestoredHealth restoredHealth;

    private long nextScanNs;
    private long earliestScanNs;
    private BitSet silentDomains = new BitSet();
    private boolean hasSentHello;

    /** Until a child has reported, every flow is unknown because of its source, so none needs a scan for its destination. */
    private boolean hasReport;

    public FindingTracker(ParentContext context, UpdateEngine engine) {
        this.context = context;
        this.engine = engine;
        linkFaults = context.trust().getLinkFaults();
        restoredHealth = new RestoredHealth(engine);
        int domainCount = context.topology().getDomainCount();
        findingsByDomain = new ChildFindings[domainCount];
        pendingByDomain = new Findings[domainCount];
        changeLimits = new TokenBucket[domainCount];
        nextScanNs = context.getTimeNs();
        earliestScanNs = nextScanNs;
        Arrays.setAll(changeLimits, unused -> new TokenBucket(CHANGE_BURST_COUNT, CHANGE_INTERVAL_NS));
    }

    /** Keeps the restored flows' health until each child has reported to this controller, or counts as silent. */
    public void restoreFindings() {
        for (Child child : context.children().getAll()) {
            for (Flow flow : child.ingressFlows) {
                if (flow.owner == flow && flow.getHealth() != null) {
                    restoredHealth.addFlow(flow, flow.getHealth());
                }
                if (!FlowRecords.computeMeasurement(flow).equals(Measurement.getDefaultInstance())) {
                    affectedFlows.add(flow);
                }
            }
        }
    }

    /** A region's Hello replaces its earlier findings, so from then on a child that has not reported counts as silent. */
    public void onRegionHello() {
        hasSentHello = true;
        hasReport = true;
    }

    /** A child's first findings, if it has any, apply at once, before its Hello makes the restored flows healthy. */
    public void onFindings(Child child, Findings findings, long nowNs) {
        pendingByDomain[child.number] = findings;
        hasReport = true;
        if (findingsByDomain[child.number] == null && !findings.equals(Findings.getDefaultInstance())) {
            applyFindings(nowNs);
        }
    }

    public void applyFindings(long nowNs) {
        for (int domain = 0; domain < pendingByDomain.length; domain++) {
            Findings pending = pendingByDomain[domain];
            if (pending != null && changeLimits[domain].tryAcquire(nowNs)) {
                boolean isFirst = findingsByDomain[domain] == null;
                pendingByDomain[domain] = null;
                findingsByDomain[domain] = new ChildFindings(
                        context.topology(), domain, pending, context.children().getChild(domain).unread.legIds);
                linkFaults.setFindings(domain, pending, nowNs);
                // A child's first findings precede the health of its flows.
                nextScanNs = isFirst && !pending.equals(Findings.getDefaultInstance()) ? nowNs : earliestScanNs;
                earliestScanNs = nextScanNs;
            }
        }
        BitSet nowSilent = new BitSet();
        context.children().getAll().forEach(child -> nowSilent.set(child.number, isSilent(child.number)));
        nextScanNs = nowSilent.equals(silentDomains) ? nextScanNs : earliestScanNs;
        silentDomains = nowSilent;
        boolean hasWaitEnded = restoredHealth.isAwaitingChildren()
                && context.children().getAll().stream()
                        .allMatch(child -> child.hasHadSession() || !child.isFailingOver(nowNs));
        boolean endsRestoration = hasWaitEnded && hasReport;
        if (nowNs - nextScanNs >= 0 || endsRestoration) {
            linkFaults.expireExplanations(nowNs);
            addAffectedFlows();
            nextScanNs = nowNs + Math.max(SCAN_INTERVAL_NS, affectedFlows.size() * SCAN_INTERVAL_PER_FLOW_NS);
            earliestScanNs = nowNs + affectedFlows.size() * MIN_SCAN_INTERVAL_PER_FLOW_NS;
            affectedFlows.removeIf(direction -> !submitFindings(direction));
        }
        if (endsRestoration) {
            restoredHealth.endWaitForChildren();
        } else if (hasWaitEnded) {
            // The first answer of a child restarts the others' grace period, in which no flow may become healthy.
            restoredHealth.replaceDownWithUnknown();
        }
    }

    public @Nullable ChildFindings findChildFindings(int domain) {
        return findingsByDomain[domain];
    }

    private void addAffectedFlows() {
        BitSet concernedDomains = new BitSet();
        linkFaults
                .getFindings()
                .keySet()
                .forEach(exit -> concernedDomains.set(context.topology().getFromDomain(exit)));
        for (Child child : context.children().getAll()) {
            ChildFindings findings = findingsByDomain[child.number];
            if (isSilent(child.number) || (findings != null && findings.concernsRoutes())) {
                concernedDomains.set(child.number);
            }
            if (findings != null) {
                for (Flow direction : listCandidateFlows(child, findings)) {
                    if (findings.findHealth(direction, false) != null
                            || hasImpairedFirstLeg(direction, findings)
                            || findings.getFlowKeys().contains(direction.key)) {
                        affectedFlows.add(direction);
                    }
                }
            }
        }
        for (Route route : context.routes().copyRoutesInDomains(concernedDomains)) {
            ChildFindings last = findingsByDomain[route.domains[route.domains.length - 1]];
            if ((last != null && last.concernsEndpoint(route.getRecord().getEndpoint()))
                    || combineLegs(route.getSourceDomain(), 0, route.getRecord()) != null) {
                route.paths.forEach(path -> affectedFlows.add(path.direction));
            }
        }
    }

    /** Some host may exceed its meter at all times, which must not cost a scan of all flows. */
    private Iterable<Flow> listCandidateFlows(Child child, ChildFindings findings) {
        if (!findings.concernsOnlyListedFlows() || findings.getFlowKeys().size() > child.ingressFlows.size()) {
            return child.ingressFlows;
        }
        return findings.getFlowKeys().stream()
                .map(context.flows()::findByKey)
                .filter(Objects::nonNull)
                .toList();
    }

    private static boolean hasImpairedFirstLeg(Flow direction, ChildFindings findings) {
        return findings.hasImpairedLegs()
                && (findings.concernsEndpoint(direction.destination.getNumber())
                        || direction.getPaths().stream()
                                .anyMatch(path ->
                                        findings.findLeg(path.getRecord().getFirstLegId()) != null));
    }

    /** Returns whether the direction still has a finding. */
    private boolean submitFindings(Flow direction) {
        if (direction.isRemoved()) {
            return false;
        }
        boolean hasFinding = false;
        boolean dropsFrames = false;

        for (Path path : direction.getPaths()) {
            ImpairedLeg total = combinePathLegs(path);
            FlowHealth doubt = findDoubt(path, total);
            engine.health.setDoubt(path, doubt);
            hasFinding |= doubt != null;
            if (total != null && total.getDropsFrames()) {
                dropsFrames |= path.equals(direction.getPaths().get(0));
                hasFinding = true;
            }
            Impairment impairment = findImpairment(path, total);
            engine.failures.impairPath(path, impairment);
            hasFinding |= impairment != null;
        }
        ChildFindings source = findingsByDomain[direction.source.getDomain()];
        if (source != null) {
            Measurement measurement = source.findMeasurement(direction);
            engine.health.setChildMeasurement(direction, measurement);
            hasFinding |= !measurement.equals(Measurement.getDefaultInstance());
        }
        engine.health.refreshHealth(direction.owner);
        hasFinding |= submitHealth(direction, direction.source.getDomain(), dropsFrames);
        hasFinding |= submitHealth(direction, direction.destination.getDomain(), dropsFrames);
        return hasFinding;
    }

    private @Nullable FlowHealth findDoubt(Path path, @Nullable ImpairedLeg total) {
        if (total != null && total.getIsUnverified()) {
            return HealthTracker.PATH_UNVERIFIED;
        }
        if (total == null || !total.getIsQuarantined()) {
            return null;
        }
        RouteRecord route = path.getRecord().getRoute();
        for (int index = 0; index < route.getLinksCount(); index++) {
            int domain = context.topology().getToDomain(route.getLinks(index));
            ImpairedLeg leg = addLeg(null, domain, route.getLegIds(index));
            if (leg != null && leg.getIsQuarantined()) {
                return HealthTracker.createQuarantineHealth(domain);
            }
        }
        return HealthTracker.createQuarantineHealth(path.direction.source.getDomain());
    }

    private boolean submitHealth(Flow direction, int domain, boolean dropsFrames) {
        ChildFindings findings = findingsByDomain[domain];
        if (findings == null) {
            return domain != context.topology().getOutsideDomain();
        }
        FlowHealth health = ChildFindings.addPortCause(
                findings.findHealth(direction, isSilent(domain)), dropsFrames ? Cause.FRAMES_DROPPED : Cause.NONE);
        engine.reportHealth(direction, domain, health);
        return health != null;
    }

    /** Returns whether the child has been without a session for longer than a failover takes. */
    public boolean isSilent(int domain) {
        Child child = context.children().getChild(domain);
        return child.getSession() == null
                && (!child.isFailingOver(context.getTimeNs()) || (hasSentHello && !child.hasHadSession()));
    }

    /** A region leaves the paths of the group above to that group, which knows their latency. */
    private @Nullable ImpairedLeg combinePathLegs(Path path) {
        if (!path.isPlacedHere() && !path.isPlacedByChild()) {
            return null;
        }
        int sourceDomain = path.direction.source.getDomain();
        long firstLegId = path.getRecord().getFirstLegId();
        RouteRecord route = path.getRecord().getRoute();
        ImpairedLeg total = combineLegs(sourceDomain, firstLegId, route);
        ImpairedLeg last = findEndpointLeg(sourceDomain, firstLegId, route, path.direction.destination.getNumber());
        return last == null ? total : addImpairment(total, last);
    }

    /** Returns the impairment that a path's last leg has only towards {@code endpoint}, which {@link #combineLegs} omits. */
    public @Nullable ImpairedLeg findEndpointLeg(int sourceDomain, long firstLegId, RouteRecord route, int endpoint) {
        int index = route.getLinksCount() - 1;
        ChildFindings findings =
                findingsByDomain[index < 0 ? sourceDomain : context.topology().getToDomain(route.getLinks(index))];
        long sourceLegId = route.getPrefixId() == 0 ? firstLegId : route.getPrefixId();
        ImpairedLeg leg =
                findings == null ? null : findings.findLeg(index < 0 ? sourceLegId : route.getLegIds(index), endpoint);
        return leg == null ? null : addImpairment(null, leg);
    }

    private static @Nullable Impairment findImpairment(Path path, @Nullable ImpairedLeg total) {
        if (total == null || total.getCause() == Cause.NONE) {
            return null;
        }
        long latencyUs = Integer.toUnsignedLong(path.getRecord().getLatencyUs()) + total.getExcessLatencyUs();
        if (total.getCause() == Cause.LATENCY_EXCEEDED
                && latencyUs <= Integer.toUnsignedLong(path.flow.getSpec().getMaxLatencyUs())) {
            return null;
        }
        Level level = total.getDeliversNothing() ? Level.DOWN : Level.DEGRADED;
        return Impairment.fromFinding(ChildFindings.createHealth(level, total.getCause()));
    }

    /** Returns the latency of the path's first leg, with the excess that its domain has found. */
    long getFirstLegLatencyUs(Path path) {
        ImpairedLeg leg =
                addLeg(null, path.direction.source.getDomain(), path.getRecord().getFirstLegId());
        return Integer.toUnsignedLong(path.getRecord().getFirstLegLatencyUs())
                + (leg == null ? 0 : leg.getExcessLatencyUs());
    }

    /** Returns the total impairment of a first leg, which may be 0, and a route or a part of one; null if there is none. */
    public @Nullable ImpairedLeg combineLegs(int sourceDomain, long firstLegId, RouteRecord route) {
        ImpairedLeg total = addLeg(addLeg(null, sourceDomain, firstLegId), sourceDomain, route.getPrefixId());
        for (int index = 0; index < route.getLinksCount(); index++) {
            total = addLink(total, route.getLinks(index));
            total = addLeg(total, context.topology().getToDomain(route.getLinks(index)), route.getLegIds(index));
        }
        if (hasReport && hasUnverifiedLeg(route)) {
            return (total == null ? ImpairedLeg.newBuilder() : total.toBuilder())
                    .setIsUnverified(true)
                    .build();
        }
        return total;
    }

    /**
     * The neighbours' counters verify a silent transit domain whose last findings this controller has. No counter follows the
     * last leg.
     */
    private boolean hasUnverifiedLeg(RouteRecord route) {
        for (int index = 0; index < route.getLinksCount(); index++) {
            int domain = context.topology().getToDomain(route.getLinks(index));
            if ((index == route.getLinksCount() - 1 || findingsByDomain[domain] == null)
                    && domain != context.topology().getOutsideDomain()
                    && isSilent(domain)) {
                return true;
            }
        }
        return false;
    }

    /** A leg ID counts only in {@code domain}, so that no child can name a path that does not cross it. */
    private @Nullable ImpairedLeg addLeg(@Nullable ImpairedLeg total, int domain, long legId) {
        ChildFindings findings = findingsByDomain[domain];
        ImpairedLeg leg = findings == null ? null : findings.findLeg(legId);
        return leg == null ? total : addImpairment(total, leg);
    }

    private @Nullable ImpairedLeg addLink(@Nullable ImpairedLeg total, int directedLink) {
        Cause cause = linkFaults.findCause(directedLink);
        if (cause == Cause.NONE) {
            return total;
        }
        ImpairedLeg.Builder link = ImpairedLeg.newBuilder();
        return addImpairment(
                total, (PortCauses.movesFlows(cause) ? link.setCause(cause) : link.setDropsFrames(true)).build());
    }

    private static ImpairedLeg addImpairment(@Nullable ImpairedLeg total, ImpairedLeg leg) {
        ImpairedLeg.Builder sum = total == null ? ImpairedLeg.newBuilder() : total.toBuilder();
        if (sum.getCause() == Cause.NONE
                || (sum.getCause() == Cause.LATENCY_EXCEEDED && leg.getCause() != Cause.NONE)) {
            sum.setCause(leg.getCause());
        }
        int excessUs = UnsignedInts.min(leg.getExcessLatencyUs(), Integer.MAX_VALUE);
        return sum.setExcessLatencyUs(IntMath.saturatedAdd(sum.getExcessLatencyUs(), excessUs))
                .setDeliversNothing(sum.getDeliversNothing() || leg.getDeliversNothing())
                .setDropsFrames(sum.getDropsFrames() || leg.getDropsFrames())
                .setIsQuarantined(sum.getIsQuarantined() || leg.getIsQuarantined())
                .setIsUnverified(sum.getIsUnverified() || leg.getIsUnverified())
                .build();
    }
}
