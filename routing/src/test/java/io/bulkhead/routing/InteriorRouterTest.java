package io.bulkhead.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.SideRequest;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InteriorRouterTest {
    private static final int CAPACITY_KBPS = 1000;
    private static final int SOURCE = 0;
    private static final int DESTINATION = 3;

    /** A trap: the shortest path from a0 to a3 has no partner, but a pair exists. */
    private final DomainInventory inventory = createInventory(List.of(
            createLink("a0", "a1", 1),
            createLink("a1", "a2", 1),
            createLink("a2", "a3", 1),
            createLink("a0", "a2", 5),
            createLink("a1", "a3", 6),
            createLink("a3", "b0", 1)));

    private final InteriorGraph graph = new InteriorGraph(inventory);
    private final InteriorRouter router = new InteriorRouter(graph);
    private final Leg shortest = graph.createLeg(SOURCE, new int[] {0, 2, 4}, Leg.NO_EXIT_PORT);

    private static Link createLink(String a, String b, int latencyUs) {
        return new Link(a + "-" + b, a, b, latencyUs, CAPACITY_KBPS, List.of());
    }

    private static DomainInventory createInventory(List<Link> links) {
        List<String> ids = List.of("a0", "a1", "a2", "a3", "b0");
        Network network = new Network(
                List.of(new Domain("a", null, null), new Domain("b", null, null)),
                Lists.transform(ids, id -> new Switch(id, id.substring(0, 1))),
                links,
                Lists.transform(ids, id -> new Endpoint(id, id, 0x0a000001 + ids.indexOf(id))));
        return Inventories.split(network, new Random(1)).domains().get(0);
    }

    private LocalPlacement placePair(int maxLatencyUs, List<Reservation> credits, @Nullable Leg survivor) {
        FlowSpec spec = FlowSpec.newBuilder()
                .setSource("a0")
                .setDestination("a3")
                .setBandwidthKbps(CAPACITY_KBPS)
                .setMaxLatencyUs(maxLatencyUs)
                .addDiversity(Diversity.NODE)
                .build();
        return router.placeLocalFlow(spec, SOURCE, DESTINATION, credits, survivor);
    }

    @Test
    void movesASurvivorOutOfATrapWithItsOwnCapacity() {
        router.getLedger().reserve(shortest, CAPACITY_KBPS);

        LocalPlacement placement = placePair(7, List.of(new Reservation(shortest, CAPACITY_KBPS)), shortest);

        assertThat(placement.refusal()).isNull();
        assertThat(placement.legs()).extracting(Leg::getLatencyUs).containsExactly(6, 7);
        assertThat(router.getLedger().getResidualKbps(0)).isZero();
    }

    @Test
    void recomputesCachedDistancesWhenCapacityOrTopologyChanges() {
        InteriorState state = new InteriorState(graph);
        InteriorPathFinder finder = new InteriorPathFinder(graph, state, router.getLedger());
        IntSupplier distanceUs = () -> {
            finder.startFlow(1);
            return finder.computeDistancesUs(DESTINATION, true, new int[] {SOURCE})[0];
        };
        Leg firstLink = graph.createLeg(SOURCE, new int[] {0}, Leg.NO_EXIT_PORT);
        assertThat(distanceUs.getAsInt()).isEqualTo(3);

        router.getLedger().reserve(firstLink, CAPACITY_KBPS);
        assertThat(distanceUs.getAsInt()).isEqualTo(6);
        assertThat(distanceUs.getAsInt()).isEqualTo(6);
        assertThat(finder.isCapacityLimited()).isTrue();

        router.getLedger().release(firstLink, CAPACITY_KBPS);
        assertThat(distanceUs.getAsInt()).isEqualTo(3);

        state.setLinkUsable(2, false);
        assertThat(distanceUs.getAsInt()).isEqualTo(7);
    }

    @Test
    void offersTheBestSinglePathWithARefusal() {
        LocalPlacement placement = placePair(6, List.of(), null);

        assertThat(placement.legs()).containsExactly(shortest);
        assertThat(placement.refusal()).extracting(Refusal::getReason).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
    }

    @Test
    void reportsThatCapacityIsTheLimit() {
        router.getLedger().reserve(shortest, 1);

        LocalPlacement placement = placePair(7, List.of(), null);

        assertThat(placement.legs()).isEmpty();
        assertThat(placement.refusal()).extracting(Refusal::getReason).isEqualTo(RefusalReason.NO_CAPACITY);
    }

    @Test
    void avoidsAFailedSwitchUntilItReturns() {
        assertThat(router.setSwitchUsable(1, false)).isTrue();
        assertThat(router.setSwitchUsable(1, false)).isFalse();

        assertThat(router.isUsable(shortest)).isFalse();
        assertThat(placePair(7, List.of(), shortest).legs())
                .extracting(Leg::getLatencyUs)
                .containsExactly(6);
        assertThat(router.computeAdvertisement().getAccessCostsList())
                .extracting(row -> row.getLatenciesUs(0))
                .containsExactly(0, 6, Latency.UNREACHABLE, 1);

        router.setSwitchUsable(1, true);
        assertThat(placePair(7, List.of(), null).refusal()).isNull();
    }

    @Test
    void rejectsARequestWithAnUnknownPortOrFixedLeg() {
        SideRequest side = SideRequest.newBuilder()
                .addAllTerminals(List.of(Terminal.ofEndpoint(0), Terminal.ofPort(0)))
                .setTargetUs(10)
                .setLimitUs(10)
                .build();
        LegRequest request = LegRequest.newBuilder().addSides(side).build();

        assertThat(findLegs(request)).extracting(Leg::getExitPort).containsExactly(0);
        assertThat(findLegs(request.toBuilder().addFixedLegIds(1).build())).isEmpty();
        assertThat(findLegs(request.toBuilder()
                        .setSides(0, side.toBuilder().setTerminals(1, Terminal.ofPort(9)))
                        .build()))
                .isEmpty();
    }

    private List<Leg> findLegs(LegRequest request) {
        return router.answerRequest(request, null, null, id -> null).legs();
    }

    @Test
    void derivesALegIdFromTheContentAndTheKey() {
        InteriorGraph sameKey = new InteriorGraph(inventory);
        InteriorGraph otherKey =
                new InteriorGraph(inventory.toBuilder().setLegIdKey(7).build());
        int[] links = shortest.getLinks();

        assertThat(sameKey.createLeg(SOURCE, links, Leg.NO_EXIT_PORT).getId()).isEqualTo(shortest.getId());
        assertThat(sameKey.createLeg(SOURCE, links, 0).getId()).isNotEqualTo(shortest.getId());
        assertThat(otherKey.createLeg(SOURCE, links, Leg.NO_EXIT_PORT).getId()).isNotEqualTo(shortest.getId());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> sameKey.createLeg(1, links, Leg.NO_EXIT_PORT))
                .withMessage("links [0, 2, 4] are not a walk from switch 1");
    }
}
