package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain b, or the region around it, claims more than the inventory gives it. The network has no coordinates. */
class ContractTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");
    private static final Map<String, String> SHARED_REGION = Map.of("a", "ra", "b", "rm", "c", "rm", "e", "re");

    static Stream<Arguments> listLiars() {
        Map<String, String> separateRegions = Map.of("a", "ra", "b", "rb", "c", "rc", "e", "re");
        return Stream.of(
                arguments("b", Map.of()),
                arguments("b", SHARED_REGION),
                arguments("b", separateRegions),
                arguments("rb", separateRegions));
    }

    @ParameterizedTest
    @MethodSource("listLiars")
    void falseLatencyAttractsNoFlow(String liar, Map<String, String> regionIds) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(4_000, 1), regionIds);
        startLie(fixture, liar);

        fixture.putFlow(FLOW, 500);

        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    @ParameterizedTest
    @MethodSource("listLiars")
    void confirmedLegCountsAsItsFloor(String liar, Map<String, String> regionIds) {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1), regionIds);
        startLie(fixture, liar);

        fixture.putFlow(FLOW, 500);

        assertThat(fixture.isRoutedThrough(FLOW, "b")).isTrue();
        assertThat(fixture.getRecord(FLOW).getPaths(0).getLatencyUs()).isEqualTo(1_700);
    }

    /** The contract of x may be out of date, so the member that crosses x must not stay beside one in the duct. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithAnUncontractedSrlgGivesWay(boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "ra", "x", "rm", "c", "rm", "f", "rm", "d", "rd", "e", "re") : Map.of(),
                "200 a x e",
                "200 a c",
                "200/1000000/duct c f",
                "200 f e",
                "900 a d e");
        claimDuct(fixture, "x");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);
        assertThat(fixture.isRoutedThrough(first, "x")).isTrue();

        FlowSpec second = fixture.putFlow(createMember(fixture).addExcludeDomains("d"), 5_000);

        assertThat(fixture.isRoutedThrough(second, "c")).isTrue();
        assertThat(fixture.isRoutedThrough(first, "d")).isTrue();
    }

    @Test
    void membersWithTheSameUncontractedSrlgSettleApart() {
        ChainFixture fixture = new ChainFixture("200 a x e", "300 a y e", "900 a d e", "200/1000000/duct c f");
        claimDuct(fixture, "x");
        claimDuct(fixture, "y");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);

        FlowSpec second = fixture.putFlow(createMember(fixture), 5_000);

        assertThat(fixture.isRoutedThrough(first, "x")).isTrue();
        assertThat(fixture.isRoutedThrough(second, "d")).isTrue();
    }

    private static void claimDuct(ChainFixture fixture, String domain) {
        fixture.liar.getScript(domain).reportFilter = report -> {
            Report.Builder forged = report.toBuilder();
            forged.getRepliesBuilderList()
                    .forEach(reply ->
                            reply.getAnswerBuilder().getLegsBuilderList().forEach(leg -> leg.addSharedSrlgs(0)));
            return forged.build();
        };
    }

    private static FlowSpec.Builder createMember(ChainFixture fixture) {
        return fixture.createFlow("a", "e")
                .setSource(NetworkBuilder.getEndpointId("a", 1))
                .setDestination(NetworkBuilder.getEndpointId("e", 0))
                .setDiversityGroup("group");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void legAboveCeilingCountsAsRejection(boolean hasRegions) {
        Network wide = createDiamond(500, 1);
        List<Link> links = wide.links().stream()
                .map(link -> !ContainmentFixture.isInDomainB(wide, link)
                        ? link
                        : new Link(
                                link.id(),
                                link.a(),
                                link.b(),
                                link.latencyUs(),
                                FLOW.getBandwidthKbps() - 1,
                                link.srlgs(),
                                link.portA(),
                                link.portB()))
                .toList();
        ContainmentFixture fixture = new ContainmentFixture(
                new Network(wide.domains(), wide.switches(), links, wide.endpoints()),
                hasRegions ? SHARED_REGION : Map.of());
        fixture.compromiseDomain("b").commandFilter = commands -> {
            var relaxed = commands.toBuilder();
            relaxed.getReservesBuilderList()
                    .forEach(reserve -> reserve.getRequestBuilder().setBandwidthKbps(1));
            relaxed.getHopsBuilderList().forEach(hop -> hop.setRateKbps(Math.min(1, hop.getRateKbps())));
            return relaxed.build();
        };
        FlowSpec onlyThroughB =
                createFlow(2, "a", "e").toBuilder().addExcludeDomains("c").build();

        fixture.putFlow(FLOW, 500);
        fixture.putFlow(onlyThroughB, 2_000);

        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
        assertThat(fixture.getRecord(onlyThroughB).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
    }

    private static void startLie(ContainmentFixture fixture, String liar) {
        fixture.simulation.cluster().setLie(liar, Optional.of(Lie.of(Behavior.FALSE_COSTS)));
        fixture.runForMs(500);
    }
}
