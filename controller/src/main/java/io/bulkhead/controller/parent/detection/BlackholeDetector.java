package io.bulkhead.controller.parent.detection;

import com.google.common.collect.Sets;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Finds a domain that drops all transit data, and moves its flows in one step. Waiting for each route to lose packets of
 * its own would take seconds at the rates of telemetry, and would give out capacity in that order instead of by priority.
 */
final class BlackholeDetector implements RouteChecks.Listener {

    /** Bounds the checks that one lossy route can cause. */
    private static final long MIN_SURVEY_INTERVAL_NS = 1_000 * Timing.MS;

    /** Longer than the interval of polls. After such a gap, a silent sentinel may show a new blackhole. */
    private static final long MIN_SILENCE_GAP_NS = 300 * Timing.MS;

    /** Moving a carrier's flows make-before-break would slow down the last checks of its proof, so it waits this long. */
    private static final long EVACUATION_DELAY_NS = 500 * Timing.MS;

    /** With cached counters, the findings of one survey come this far apart. */
    private static final long MAX_SURVEY_NS = 12_000 * Timing.MS;

    private final BoundaryTopology topology;
    private final Children children;
    private final RouteTable routes;
    private final TrustRegistry trust;
    private final TransitShutdown shutdown;
    private final RouteChecks checks;
    private final CounterRounds rounds;
    private final Int2ObjectMap<TransitDelivery> surveysByDomain = new Int2ObjectLinkedOpenHashMap<>();

    /** By domain that is only reported as silent: the others that could have caused all its losses. */
    private final Int2ObjectMap<BitSet> alternativeCauses = new Int2ObjectLinkedOpenHashMap<>();

    private final BitSet excludedDomains = new BitSet();
    private final BitSet domainsMissingPackets = new BitSet();
    private final BitSet domainsWithSilentSentinel = new BitSet();
    private final Int2LongMap silenceTimesNs = new Int2LongOpenHashMap();

    private Int2ObjectMap<List<CounterAnalysis.ReferenceRoute>> referencesByDomain = new Int2ObjectOpenHashMap<>();

    BlackholeDetector(
            BoundaryTopology topology,
            Children children,
            RouteTable routes,
            TrustRegistry trust,
            TransitShutdown shutdown,
            RouteChecks checks,
            CounterRounds rounds) {
        this.topology = topology;
        this.children = children;
        this.routes = routes;
        this.trust = trust;
        this.shutdown = shutdown;
        this.checks = checks;
        this.rounds = rounds;
    }

    void setReferences(Int2ObjectMap<List<CounterAnalysis.ReferenceRoute>> references) {
        referencesByDomain = references;
    }

    Collection<List<CounterAnalysis.ReferenceRoute>> getReferenceLists() {
        return referencesByDomain.values();
    }

    /** A survey starts at the first sign, since waiting for that route's own check would double the round trips. */
    void onSign(Route route, CounterScreen.Sign sign, int fromIndex, int toIndex) {
        if (sign.compareTo(CounterScreen.Sign.SUDDEN_SILENCE) >= 0 && route.isInUse()) {
            onPacketsMissing(route, fromIndex, toIndex);
            if (sign == CounterScreen.Sign.TOTAL_SILENCE && fromIndex > 0 && toIndex == fromIndex + 1) {
                domainsWithSilentSentinel.set(route.domains[fromIndex]);
            }
        }
    }

    @Override
    public void onPacketsMissing(Route route, int fromIndex, int toIndex) {
        // The pairs that span more add no domain that can be the only cause.
        for (int index = Math.max(1, fromIndex); toIndex - fromIndex <= 2 && index <= toIndex; index++) {
            if (index < route.links.length && (toIndex - fromIndex == 1 || index == fromIndex + 1)) {
                domainsMissingPackets.set(route.domains[index]);
            }
        }
    }

    @Override
    public void onLoss(Route route, Loss loss, boolean isProven, boolean passesProbes, long nowNs) {
        for (int index = Math.max(1, loss.fromIndex());
                index <= loss.toIndex() && index < route.links.length;
                index++) {
            TransitDelivery survey = surveysByDomain.get(route.domains[index]);
            if (survey != null && loss.kind() != Loss.Kind.STEADY) {
                survey.deliveries.remove(route);
                survey.losses.put(route, loss);
                if (isProven) {
                    survey.unprovenRoutes.remove(route);
                } else {
                    survey.unprovenRoutes.add(route);
                }
                survey.passesProbes |= passesProbes;

                survey.hasNewFindings = true;
            }
        }
    }

    @Override
    public long getEvidenceStartNs(int domain) {
        TransitDelivery survey = surveysByDomain.get(domain);
        return survey == null ? Long.MAX_VALUE : survey.evidenceStartNs;
    }

    @Override
    public void onDelivery(Route route, int index, long startNs) {
        TransitDelivery survey = surveysByDomain.get(route.domains[index]);
        if (survey != null && startNs >= survey.evidenceStartNs) {
            survey.losses.remove(route);
            survey.hasNewFindings |=
                    survey.deliveries.put(route, route.getRecord().getLegIds(index - 1)) == null;
        }
    }

    void applyFindings(long nowNs) {
        for (Child child : children.getAll()) {
            TransitDelivery survey = surveysByDomain.get(child.number);
            if (survey != null && trust.getLinkFaults().hasFaults()) {
                removeExplainedLosses(child.number, survey, nowNs);
            }
            if (survey != null && (survey.hasNewFindings || isNewlyExcluded(child.number))) {
                survey.hasNewFindings = false;
                applyFindings(child, survey, nowNs);
            }
            if (isNewlyExcluded(child.number)) {
                // No survey of this group has proved the loss to be total, so the flows move make-before-break.
                impairTransitRoutes(
                        child.number, (route, index) -> survey == null || !survey.hasDeliveringLeg(route, index));
            }
            excludedDomains.set(child.number, trust.isBlackhole(child.number));
        }
        alternativeCauses
                .int2ObjectEntrySet()
                .removeIf(entry -> withdrawIfExplained(entry.getIntKey(), entry.getValue()));
        shutdown.shutRoutes(nowNs);
    }

    /** A port's fault may be found after the loss that it causes. */
    private void removeExplainedLosses(int domain, TransitDelivery survey, long nowNs) {
        boolean isChanged = survey.losses
                .entrySet()
                .removeIf(entry -> trust.getLinkFaults()
                        .explainLoss(
                                entry.getKey(),
                                entry.getValue().fromIndex(),
                                entry.getValue().toIndex(),
                                nowNs));
        if (isChanged && survey.losses.isEmpty() && !trust.isSuspect(domain)) {
            trust.clearSilence(domain);
        }
    }

    private boolean isNewlyExcluded(int domain) {
        return trust.isBlackhole(domain) && !excludedDomains.get(domain);
    }

    void advanceSurveys(long nowNs) {
        for (Child child : children.getAll()) {
            int domain = child.number;
            TransitDelivery survey = surveysByDomain.get(domain);
            // A survey that has seen deliveries cannot prove a blackhole that began after them.
            if (survey != null
                    && nowNs - survey.startNs
                            >= (survey.deliveries.isEmpty() ? MAX_SURVEY_NS : MIN_SURVEY_INTERVAL_NS)) {
                surveysByDomain.remove(domain);
            }
            if (survey != null && survey.needsPings(nowNs)) {
                rounds.requestPing(domain, nowNs);
            }
            boolean awaitsDelivery = trust.isSilent(domain) && referencesByDomain.containsKey(domain);
            if (domainsMissingPackets.get(domain) || awaitsDelivery) {
                checkReferences(domain, nowNs);
            }
        }
        domainsMissingPackets.clear();
        domainsWithSilentSentinel.clear();
    }

    private void checkReferences(int domain, long nowNs) {
        TransitDelivery previous = surveysByDomain.get(domain);

        boolean isNewSilence =
                domainsWithSilentSentinel.get(domain) && nowNs - silenceTimesNs.put(domain, nowNs) > MIN_SILENCE_GAP_NS;
        if (previous == null || isNewSilence || nowNs - previous.startNs >= MIN_SURVEY_INTERVAL_NS) {
            List<CounterAnalysis.ReferenceRoute> references = referencesByDomain.getOrDefault(domain, List.of());
            TransitDelivery survey = new TransitDelivery(
                    references, previous == null || isNewSilence ? nowNs : previous.evidenceStartNs, nowNs);
            if (previous != null) {
                // The routes that lost packets first have been left since, and cannot testify again.
                survey.losses.putAll(previous.losses);
                survey.unprovenRoutes.addAll(Sets.intersection(previous.unprovenRoutes, previous.losses.keySet()));
                survey.losses.values().removeIf(loss -> nowNs - loss.endNs() > LossAttribution.WINDOW_NS);
                if (!survey.losses.isEmpty()) {
                    survey.passesProbes = previous.passesProbes;
                    survey.nearlyProvenNs = previous.nearlyProvenNs;
                }
            }
            surveysByDomain.put(domain, survey);
            references.forEach(reference -> checks.checkReference(reference.route(), survey.evidenceStartNs, nowNs));
        }
    }

    private void applyFindings(Child child, TransitDelivery survey, long nowNs) {
        int domain = child.number;
        if (survey.losses.size() > survey.deliveries.size()) {
            recheckDeliveries(survey, nowNs);
        }
        if (!survey.isMostlySilent()) {
            if (survey.deliveries.size() > survey.losses.size()) {
                trust.clearSilence(domain);
            }
            return;
        }
        List<BitSet> causeSets = survey.listCauses();
        boolean deliversNothing =
                survey.deliveries.isEmpty() && survey.losses.values().stream().anyMatch(Loss::isConfirmed);
        boolean isKnownLiar = trust.hasMisbehaved(domain) || trust.isBlackhole(domain);
        boolean isSuspect = isKnownLiar || trust.isSuspect(domain);
        FaultHypotheses hypotheses = new FaultHypotheses(domain, causeSets);
        if (!isKnownLiar && !survey.isLossProven()) {
            // A stalled domain must lose neither its routes nor, for longer than its stall, its trust.
            if (isSuspect) {
                evacuateDomain(domain, survey, hypotheses);
            }
            return;
        }
        if (isSuspect) {
            trust.markSilent(domain);
        } else if (deliversNothing && !child.isRegion) {
            reportSilence(domain, causeSets);
        }
        boolean mayExclude = isKnownLiar || (isSuspect && hypotheses.justifiesExclusion(findNeighbours(domain)));
        survey.nearlyProvenNs = mayExclude ? Math.min(survey.nearlyProvenNs, nowNs) : Long.MAX_VALUE;
        if (mayExclude && deliversNothing && survey.isLossTotal()) {
            trust.exclude(domain, survey.passesProbes, nowNs);
            surveysByDomain.remove(domain);
            shutdown.addBlackhole(domain, nowNs);
            excludedDomains.set(domain);
        } else if (mayExclude && nowNs - survey.nearlyProvenNs < EVACUATION_DELAY_NS) {
            survey.hasNewFindings = true;
        } else if (trust.isSilent(domain)) {
            evacuateDomain(domain, survey, hypotheses);
        }
    }

    /** A route that is still being prepared has no flow to move, and its first probe will be later evidence than these losses. */
    private void evacuateDomain(int domain, TransitDelivery survey, FaultHypotheses hypotheses) {
        if (survey.losses.size() > 1 + survey.evacuatedLossCount * 3 / 2) {
            survey.evacuatedLossCount = survey.losses.size();
            impairTransitRoutes(
                    domain,
                    (route, index) -> (route.isVerified() || route.isDormant())
                            && hypotheses.implicatesRoute(route.domains)
                            && !survey.isPresumedToDeliver(route)
                            && !survey.hasDeliveringLeg(route, index));
        }
    }

    /** A blackhole may have reached these routes last. Each stays a delivery until it loses packets or goes out of use. */
    private void recheckDeliveries(TransitDelivery survey, long nowNs) {
        survey.deliveries.keySet().removeIf(route -> !route.isInUse());
        for (Route route : survey.deliveries.keySet()) {
            if (!checks.hasActiveCheck(route)) {
                if (survey.isPresumedToDeliver(route)) {
                    checks.checkReference(route, nowNs, nowNs);
                } else {
                    checks.checkRoute(route, true, nowNs);
                }
            }
        }
    }

    /** {@code filter} takes a route that crosses {@code domain}, and the domain's index in it. */
    private void impairTransitRoutes(int domain, BiPredicate<Route, Integer> filter) {
        for (Route route : routes.copyRoutesInDomain(domain)) {
            int index = TransitShutdown.findTransitIndex(route, domain);
            if (index > 0 && filter.test(route, index)) {
                checks.impairRoute(route, RouteChecks.LOSSY_HEALTH, index, index);
            }
        }
    }

    /** Each of a region's own ports may lead to another neighbour, so all but the first get numbers of their own. */
    private BitSet findNeighbours(int domain) {
        BitSet neighbours = new BitSet();
        for (int link = 0; link < topology.getLinkCount(); link++) {
            int exit = topology.findExit(domain, link);
            if (exit >= 0) {
                int neighbour = topology.getToDomain(exit);
                boolean isFurtherOuterPort = neighbour == topology.getOutsideDomain() && neighbours.get(neighbour);
                neighbours.set(isFurtherOuterPort ? topology.getDomainCount() + link : neighbour);
            }
        }
        return neighbours;
    }

    /** Too few routes cross the domain to tell it from their other domains, so this changes only its status. */
    private void reportSilence(int domain, List<BitSet> causeSets) {
        BitSet alternatives = (BitSet) causeSets.get(0).clone();
        causeSets.forEach(alternatives::and);
        if (alternatives.stream().noneMatch(trust::isSuspect)) {
            alternativeCauses.put(domain, alternatives);
            trust.markSilent(domain);
        }
    }

    /** Returns whether the report of {@link #reportSilence} has been settled. */
    private boolean withdrawIfExplained(int domain, BitSet alternatives) {
        if (!trust.isSuspect(domain) && alternatives.stream().anyMatch(trust::isSuspect)) {
            trust.clearSilence(domain);
        }
        return trust.isSuspect(domain) || !trust.isSilent(domain);
    }
}
