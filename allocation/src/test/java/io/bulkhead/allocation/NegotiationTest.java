package io.bulkhead.allocation;

import static io.bulkhead.allocation.NetworkBuilder.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NegotiationTest {
    /** From a1 to d1 through domain b in 300 us, or through domain c in 500 us. */
    private static SimulatedNetwork createDiamond() {
        return new NetworkBuilder()
                .addLink("a1", "b1", 100)
                .addLink("b1", "b2", 100)
                .addLink("b2", "d1", 100)
                .addLink("a1", "c1", 100)
                .addLink("c1", "c2", 300)
                .addLink("c2", "d1", 100)
                .build();
    }

    private static Outcome routeFlow(SimulatedNetwork simulation, FlowSpec spec) {
        return simulation.routeFlow(spec, List.of(), null);
    }

    private static FlatPath installFlow(SimulatedNetwork simulation, FlowSpec spec) {
        FlatPath path = routeFlow(simulation, spec).paths().get(0);
        simulation.applyReservation(spec, path, 1);
        return path;
    }

    private static List<String> formatPaths(SimulatedNetwork simulation, Outcome outcome) {
        return outcome.paths().stream()
                .map(path -> path.links().stream()
                        .map(link -> simulation.network.links().get(link >> 1).id())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static void assertRefusal(Outcome outcome, RefusalReason reason, String detail) {
        Refusal refusal = Objects.requireNonNull(outcome.refusal());
        assertThat(refusal.getReason()).isEqualTo(reason);
        assertThat(refusal.getDetail()).contains(detail);
    }

    @Test
    void agreesOnAPairInOneRoundWithTheShorterPathFirst() {
        SimulatedNetwork simulation = createDiamond();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "d1", 500, Diversity.DOMAIN));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-b1 b1-b2 b2-d1", "a1-c1 c1-c2 c2-d1");
        assertThat(outcome.roundCount()).isEqualTo(1);
    }

    @Test
    void avoidsAFullInteriorLinkAfterOneCorrection() {
        SimulatedNetwork simulation = createDiamond();
        installFlow(simulation, createFlow("b1", "b2", 100));

        Outcome outcome = routeFlow(simulation, createFlow("a1", "d1", 500));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-c1 c1-c2 c2-d1");
        assertThat(outcome.roundCount()).isEqualTo(2);
    }

    @Test
    void avoidsAFullCutInTheFirstRound() {
        SimulatedNetwork simulation = createDiamond();
        installFlow(simulation, createFlow("b1", "b2", 100));
        simulation.reportCuts();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "d1", 500));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-c1 c1-c2 c2-d1");
        assertThat(outcome.roundCount()).isEqualTo(1);
    }

    @Test
    void countsARequestInItsCutsUntilItIsAnswered() {
        SimulatedNetwork simulation = createDiamond();
        simulation.reportCuts();
        CutLedger cuts = simulation.cutLedger;
        Step.Ask first = askWithCuts(simulation);

        cuts.addCharge(first.charge(), 7);
        cuts.closeBatches();
        cuts.setCuts(1, cuts.getCuts(1), 6);

        assertThat(cuts.hasRoom(first.charge())).isFalse();
        assertThat(askWithCuts(simulation).domains().stream()).containsExactly(0, 2, 3);
        cuts.setCuts(1, cuts.getCuts(1), 7);
        assertThat(cuts.hasRoom(first.charge())).isTrue();
        assertThat(askWithCuts(simulation).domains().stream()).containsExactly(0, 1, 3);
    }

    private static Step.Ask askWithCuts(SimulatedNetwork simulation) {
        Negotiation negotiation = new Negotiation(
                createFlow("a1", "d1", 500),
                new Negotiation.Options(List.of(), null, false, new BitSet(), new BitSet()));
        negotiation.setCuts(simulation.cutLedger.createSnapshot());
        return (Step.Ask) negotiation.advance(simulation.getView(), simulation.boundaryResidualsKbps);
    }

    @Test
    void separatesPortsOnOneSwitchInTheFirstRound() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a1", "b1", 1)
                .addLink("b1", "d1", 1)
                .addLink("a1", "c1", 1)
                .addLink("c1", "b1", 1)
                .addLink("b1", "e1", 1)
                .addLink("e1", "d1", 1)
                .addLink("a1", "d1", 50)
                .build();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "d1", 100, Diversity.NODE));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-b1 b1-d1", "a1-d1");
        assertThat(outcome.roundCount()).isEqualTo(1);
    }

    @Test
    void findsThePartnerOverTheOtherUplinkInTheFirstRound() {
        SimulatedNetwork simulation = createRing();
        FlowSpec spec = createFlow("a1", "b1", 1000, Diversity.LINK);
        FlatPath survivor = routeFlow(simulation, spec).paths().get(0);

        Outcome outcome = simulation.routeFlow(spec, List.of(survivor), survivor);

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-a2 a2-b1", "a1-a3 a3-b2 b2-b1");
        assertThat(outcome.roundCount()).isEqualTo(1);
    }

    @Test
    void findsAPairThatReentersTheSourceDomainAfterACorrection() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a0", "a1", 1468)
                .addLink("a1", "a2", 1367)
                .addLink("a2", "a0", 63, "duct")
                .addLink("b0", "b1", 2460, "duct")
                .addLink("a1", "b0", 780)
                .addLink("c0", "a1", 1917)
                .addLink("c0", "a0", 1276)
                .addLink("b1", "a2", 495)
                .build();

        Outcome outcome = routeFlow(simulation, createFlow("a0", "b1", 6000, Diversity.SRLG));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a0-a1 a1-b0 b0-b1", "c0-a0 c0-a1 a1-a2 b1-a2");
    }

    @Test
    void movesASurvivorThatHasNoPartner() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a1", "b1", 1)
                .addLink("b1", "b2", 1)
                .addLink("b2", "c1", 1)
                .addLink("a1", "b2", 5)
                .addLink("b1", "c1", 6)
                .build();
        FlatPath survivor = installFlow(simulation, createFlow("a1", "c1", 10));

        Outcome outcome = simulation.routeFlow(createFlow("a1", "c1", 10, Diversity.NODE), List.of(survivor), survivor);

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-b2 b2-c1", "a1-b1 b1-c1");
    }

    @Test
    void separatesAnSrlgThatSpansTheInteriorsOfTwoDomains() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a1", "b1", 1)
                .addLink("b1", "b2", 1, "conduit")
                .addLink("b2", "d1", 1)
                .addLink("a1", "c1", 1)
                .addLink("c1", "c2", 2, "conduit")
                .addLink("c1", "c3", 2)
                .addLink("c3", "c2", 2)
                .addLink("c2", "d1", 1)
                .build();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "d1", 10, Diversity.SRLG));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-b1 b1-b2 b2-d1", "a1-c1 c1-c3 c3-c2 c2-d1");
    }

    @Test
    void routesTheStandbyOfALocalFlowThroughANeighbour() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a1", "a2", 1)
                .addLink("a1", "b1", 2)
                .addLink("b1", "a2", 2)
                .build();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "a2", 10, Diversity.NODE));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-a2", "a1-b1 b1-a2");
        assertThat(outcome.paths().get(0).record().hasRoute()).isFalse();
    }

    /** Both of the nearest ports are on a2, and a second path to a2 has to go around the ring. */
    private static SimulatedNetwork createRing() {
        return new NetworkBuilder()
                .addLink("a1", "a2", 10)
                .addLink("a1", "a3", 20)
                .addLink("a3", "a2", 100)
                .addLink("a2", "b1", 10)
                .addLink("a2", "b2", 10)
                .addLink("a3", "b2", 10)
                .addLink("b2", "b1", 1)
                .build();
    }

    @Test
    void choosesThePortsWithTheShortestRealPair() {
        SimulatedNetwork simulation = createRing();

        Outcome outcome = routeFlow(simulation, createFlow("a1", "b1", 1000, Diversity.LINK));

        assertThat(formatPaths(simulation, outcome)).containsExactly("a1-a2 a2-b1", "a1-a3 a3-b2 b2-b1");
        assertThat(outcome.roundCount()).isEqualTo(1);
    }

    @Test
    void usesTheCapacityOfItsOwnReservation() {
        SimulatedNetwork simulation = createDiamond();
        FlowSpec spec = createFlow("a1", "d1", 300);
        FlatPath held = installFlow(simulation, spec);

        assertThat(simulation.routeFlow(spec, List.of(held), null).paths()).containsExactly(held);
        assertRefusal(routeFlow(simulation, spec), RefusalReason.NO_CAPACITY, "within 0.3 ms has 1000 kbit/s");
    }

    @Test
    void explainsEachConstraintThatRefusesAFlow() {
        SimulatedNetwork simulation = createDiamond();
        FlowSpec spec = createFlow("a1", "d1", 400, Diversity.NODE, Diversity.SRLG);

        assertRefusal(routeFlow(simulation, spec), RefusalReason.NO_DIVERSE_PATH, "node|srlg");
        assertThat(simulation.negotiateFlow(spec, List.of(), null, true).paths())
                .hasSize(1);
        assertRefusal(
                routeFlow(simulation, createFlow("a1", "d1", 250)),
                RefusalReason.LATENCY_BOUND,
                "least latency is 0.3 ms, bound is 0.25 ms");
        assertRefusal(
                routeFlow(
                        simulation,
                        spec.toBuilder().addAllExcludeDomains(List.of("b", "c")).build()),
                RefusalReason.NO_PATH,
                "exclude_domains");
    }

    @Test
    void namesADomainOnlyIfItsAbsenceIsTheCause() {
        SimulatedNetwork simulation = createDiamond();
        simulation.failDomain(1);
        simulation.avoidedDomains.set(2);

        assertRefusal(
                routeFlow(simulation, createFlow("a1", "d1", 300)), RefusalReason.DOMAIN_UNAVAILABLE, "through b");
        assertRefusal(routeFlow(simulation, createFlow("a1", "b1", 300)), RefusalReason.DOMAIN_UNAVAILABLE, "b has");
        assertThat(routeFlow(simulation, createFlow("a1", "c2", 400)).refusal()).isNull();
        assertRefusal(routeFlow(simulation, createFlow("a1", "c2", 150)), RefusalReason.LATENCY_BOUND, "0.4 ms");
    }

    /** Every path crosses the switch b1, which the refusal remembers as a port group of domain b. */
    @Test
    void repeatsARefusalWithoutTheDomainOfItsBottleneck() {
        SimulatedNetwork simulation = new NetworkBuilder()
                .addLink("a1", "b1", 100)
                .addLink("a1", "c1", 100)
                .addLink("c1", "b1", 100)
                .addLink("b1", "d1", 100)
                .addLink("b1", "e1", 100)
                .addLink("e1", "d1", 100)
                .build();
        Negotiation.Options options = new Negotiation.Options(List.of(), null, false, new BitSet(), new BitSet());
        Step.Refused refused = (Step.Refused) new Negotiation(createFlow("a1", "d1", 900, Diversity.NODE), options)
                .advance(simulation.getView(), simulation.boundaryResidualsKbps);
        simulation.failDomain(
                Objects.requireNonNull(simulation.topology.findDomain("b")).getNumber());

        Step step = Objects.requireNonNull(refused.shortage().createRecheck())
                .advance(simulation.getView(), simulation.boundaryResidualsKbps);

        assertThat(((Step.Refused) step).refusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }

    @Test
    void searchesAgainWhenAnAskWasNotSent() {
        SimulatedNetwork simulation = createDiamond();
        Negotiation negotiation = new Negotiation(
                createFlow("a1", "d1", 500),
                new Negotiation.Options(List.of(), null, false, new BitSet(), new BitSet()));
        long[] residualsKbps = new long[simulation.topology.getDirectedLinkCount()];
        Arrays.fill(residualsKbps, NetworkBuilder.CAPACITY_KBPS);

        Step.Ask first = (Step.Ask) negotiation.advance(simulation.getView(), residualsKbps);
        residualsKbps[first.directedLinks()[0]] = 0;
        Step.Ask second = (Step.Ask) negotiation.advance(simulation.getView(), residualsKbps);

        assertThat(first.requests()).extracting(Step.DomainRequest::domain).containsExactly(0, 1, 3);
        assertThat(second.requests()).extracting(Step.DomainRequest::domain).containsExactly(0, 2, 3);
    }
}
