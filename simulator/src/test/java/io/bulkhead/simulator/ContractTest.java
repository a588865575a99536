package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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
            var relaxed =
                    BatchEdits.editReserves(
                            commands, reserve -> reserve.getRequestBuilder().setBandwidthKbps(1))
                            .toBuilder();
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
