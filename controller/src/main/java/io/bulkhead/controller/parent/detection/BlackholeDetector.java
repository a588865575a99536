package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Finds a domain that drops all transit data, and moves its flows in one step. Waiting for each route to lose packets of
 * its own would take seconds at the rates of telemetry, and would give out capacity in that order instead of by priority.
 */
final class BlackholeDetector implements RouteChecks.Listener {

    /** Bounds the checks that one lossy route can cause. */
    private static final long MIN_SURVEY_INTERVAL_NS = 1_000 * Timing.MS;

    /** With cached counters, the findings of one survey come this far apart. */
    private static final long MAX_SURVEY_NS = 12_000 * Timing.MS;

    private final BoundaryTopology topology;
    private final Children children;
    private final RouteTable routes;
    private final TrustRegistry trust;
    private final TransitShutdown shutdown;
    private final RouteChecks checks;
    private final CounterRounds rounds;
    private final Int2ObjectMap<TransitSurvey> surveysByDomain = new Int2ObjectLinkedOpenHashMap<>();

    /** By domain that is only reported as silent: the others that could have caused all its losses. */
    private final Int2ObjectMap<BitSet> alternativeCulprits = new Int2ObjectLinkedOpenHashMap<>();

    private final BitSet domainsMissingPackets = new BitSet();

    private Int2ObjectMap<List<CounterAnalysis.Witness>> witnessesByDomain = new Int2ObjectOpenHashMap<>();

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

    void setWitnesses(Int2ObjectMap<List<CounterAnalysis.Witness>> witnesses) {
        witnessesByDomain = witnesses;
    }

    Collection<List<CounterAnalysis.Witness>> getWitnessLists() {
        return witnessesByDomain.values();
    }

    /** A survey starts at the first sign, since waiting for that route's own check would double the round trips. */
    void onSign(Route route, CounterScreen.Sign sign, int fromIndex, int toIndex) {
        if (sign == CounterScreen.Sign.SUDDEN_SILENCE && route.isInUse()) {
            onPacketsMissing(route, fromIndex, toIndex);
        }
    }

    @Override
    public void onPacketsMissing(Route route, int fromIndex, int toIndex) {
        // The pairs that span more add no domain that can be the only culprit.
        for (int index = Math.max(1, fromIndex); toIndex - fromIndex <= 2 && index <= toIndex; index++) {
            if (index < route.links.length && (toIndex - fromIndex == 1 || index == fromIndex + 1)) {
                domainsMissingPackets.set(route.domains[index]);
            }
        }
    }

    @Override
    public void onLoss(Route route, Loss loss, boolean passesProbes, long nowNs) {
        for (int index = Math.max(1, loss.fromIndex());
                index <= loss.toIndex() && index < route.links.length;
                index++) {
            TransitSurvey survey = surveysByDomain.get(route.domains[index]);
            if (survey != null && loss.kind() != Loss.Kind.STEADY) {
                survey.deliveries.remove(route);
                survey.losses.put(route, loss);
                survey.passesProbes |= passesProbes;
                survey.hasConfirmedLoss |= loss.isConfirmed();
                survey.hasNewFindings = true;
            }
        }
    }

    @Override
    public void onDelivery(Route route, int index) {
        TransitSurvey survey = surveysByDomain.get(route.domains[index]);
        if (survey != null) {
            survey.losses.remove(route);
            survey.hasNewFindings |= survey.deliveries.put(route, route.record.getLegIds(index - 1)) == null;
        }
    }

    void applyFindings(long nowNs) {
        for (Child child : children.getAll()) {
            TransitSurvey survey = surveysByDomain.get(child.number);
            if (survey != null && survey.hasNewFindings) {
                survey.hasNewFindings = false;
                applyFindings(child, survey, nowNs);
            }
        }
        alternativeCulprits
                .int2ObjectEntrySet()
                .removeIf(entry -> withdrawIfExplained(entry.getIntKey(), entry.getValue()));
        shutdown.shutRoutes(nowNs);
    }

    void advanceSurveys(long nowNs) {
        for (Child child : children.getAll()) {
            int domain = child.number;
            TransitSurvey survey = surveysByDomain.get(domain);
            // A survey that has seen deliveries cannot prove a blackhole that began after them.
            if (survey != null
                    && nowNs - survey.startNs
                            >= (survey.deliveries.isEmpty() ? MAX_SURVEY_NS : MIN_SURVEY_INTERVAL_NS)) {
                surveysByDomain.remove(domain);
            }
            if (survey != null && survey.needsPings(nowNs) && !child.isRegion) {
                rounds.requestPing(domain, nowNs);
            }
            boolean awaitsDelivery = trust.isSilent(domain) && witnessesByDomain.containsKey(domain);
            if (domainsMissingPackets.get(domain) || awaitsDelivery) {
                checkWitnesses(domain, nowNs);
            }
        }
        domainsMissingPackets.clear();
    }

    private void checkWitnesses(int domain, long nowNs) {
        TransitSurvey previous = surveysByDomain.get(domain);
        if (previous == null || nowNs - previous.startNs >= MIN_SURVEY_INTERVAL_NS) {
            List<CounterAnalysis.Witness> witnesses = witnessesByDomain.getOrDefault(domain, List.of());
            TransitSurvey survey = new TransitSurvey(witnesses, nowNs);
            if (previous != null) {
                // The routes that lost packets first have been left since, and cannot testify again.
                survey.losses.putAll(previous.losses);
                survey.losses.values().removeIf(loss -> nowNs - loss.endNs() > LossAttribution.WINDOW_NS);
            }
            surveysByDomain.put(domain, survey);
            witnesses.forEach(witness -> checks.checkWitness(witness.route(), nowNs));
        }
    }

    private void applyFindings(Child child, TransitSurvey survey, long nowNs) {
        int domain = child.number;
        if (!survey.isMostlySilent()) {
            if (survey.deliveries.size() > survey.losses.size()) {
                trust.clearSilence(domain);
            }
            return;
        }
        List<BitSet> culpritSets = survey.listCulprits();
        boolean deliversNothing = survey.deliveries.isEmpty() && survey.hasConfirmedLoss;
        if (!trust.isSuspect(domain)) {
            if (deliversNothing && !child.isRegion) {
                reportSilence(domain, culpritSets);
            }
            return;
        }
        trust.markSilent(domain);
        FaultHypotheses hypotheses = new FaultHypotheses(domain, culpritSets);
        boolean isLossTotal = deliversNothing && survey.isLossTotal();
        boolean isKnownLiar = trust.hasMisbehaved(domain) || trust.isBlackhole(domain);
        if (isLossTotal && (isKnownLiar || hypotheses.justifiesExclusion(findNeighbours(domain)))) {
            trust.exclude(domain, survey.passesProbes, nowNs);
            surveysByDomain.remove(domain);
            shutdown.addBlackhole(domain);
        } else if (survey.losses.size() > survey.evacuatedLossCount + survey.evacuatedLossCount / 2) {
            survey.evacuatedLossCount = survey.losses.size();
            for (Route route : List.copyOf(routes.getRoutes())) {
                int index = TransitShutdown.findTransitIndex(route, domain);
                if (index > 0
                        && hypotheses.implicatesRoute(route.domains)
                        && !checks.hasActiveCheck(route)
                        && !survey.deliveries.containsValue(route.record.getLegIds(index - 1))) {
                    checks.impairRoute(route, index, index);
                }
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
    private void reportSilence(int domain, List<BitSet> culpritSets) {
        BitSet alternatives = (BitSet) culpritSets.get(0).clone();
        culpritSets.forEach(alternatives::and);
        if (alternatives.stream().noneMatch(trust::isSuspect)) {
            alternativeCulprits.put(domain, alternatives);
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
