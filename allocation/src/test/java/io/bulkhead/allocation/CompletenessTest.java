package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the hierarchical search with exhaustive search on seeded random networks. */
class CompletenessTest {
    private static final int SEED_COUNT = Integer.getInteger("bulkhead.routing.seeds", 1000);
    private static final int FLOW_COUNT = 16;

    private record PlacedFlow(FlowSpec spec, List<FlatPath> paths) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void placesExactlyTheFeasibleFlowsBeforeAndAfterAFailure(boolean defersLongSearches) {
        checkNetworks(RandomNetworks::createNetwork, defersLongSearches);
    }

    @Test
    void detoursOfLatencyZeroRefuseNoFlow() {
        checkNetworks(RandomNetworks::createNetworkWithZeroLatencies, false);
    }

    /** Each link has its switches, latency and capacity in Mbit/s. A switch's letter is its domain, and the order decides the ties. */
    @Test
    void loopThatTiesWithTheOnlyPathRefusesNoFlow() {
        List<Link> links = Stream.of(
                        "a3 c4 0 6, b2 b1 0 6, b4 b3 0 4, b4 b6 0 10, b2 a3 0 10, b3 a4 0 10, b4 c2 0 10, b6 a4 500 4",
                        "c4 c0 0 3, c6 c2 0 10, c0 c1 0 6, c1 b3 0 3, c2 b3 0 6, c4 b1 0 4, c6 a3 500 6")
                .flatMap(Splitter.on(", ")::splitToStream)
                .map(Splitter.on(' ')::splitToList)
                .map(words -> new Link(
                        words.get(0) + words.get(1),
                        words.get(0),
                        words.get(1),
                        Integer.parseInt(words.get(2)),
                        1_000 * Long.parseLong(words.get(3)),
                        List.of()))
                .toList();
        Network network = new Network(
                Stream.of("a", "b", "c").map(id -> new Domain(id, null, null)).toList(),
                links.stream()
                        .flatMap(link -> Stream.of(link.a(), link.b()))
                        .distinct()
                        .sorted()
                        .map(id -> new Switch(id, id.substring(0, 1)))
                        .toList(),
                links,
                List.of(new Endpoint("from", "a4", 0x0a000001), new Endpoint("to", "a3", 0x0a000002)));
        FlowSpec spec = FlowSpec.newBuilder()
                .setSource("from")
                .setDestination("to")
                .setBandwidthKbps(3_500)
                .setMaxLatencyUs(10_000)
                .build();

        assertThat(placeAndCheck(new SimulatedNetwork(network), spec, List.of(), null))
                .hasSize(1);
    }

    private static void checkNetworks(Function<Random, Network> networkFactory, boolean defersLongSearches) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(networkFactory.apply(random));
            simulation.defersLongSearches = defersLongSearches;
            List<PlacedFlow> flows = new ArrayList<>();
            for (int index = 0; index < FLOW_COUNT; index++) {
                FlowSpec spec = RandomNetworks.createFlow(random, simulation.network).toBuilder()
                        .setId("seed-" + seed + "-flow-" + index)
                        .build();
                flows.add(new PlacedFlow(spec, placeAndCheck(simulation, spec, List.of(), null)));
            }
            for (int link = 0; link < simulation.network.links().size(); link++) {
                if (random.nextInt(10) == 0) {
                    simulation.failLink(link);
                }
            }
            flows.forEach(flow -> rerouteIfAffected(simulation, flow));
        }
    }

    private static void rerouteIfAffected(SimulatedNetwork simulation, PlacedFlow flow) {
        List<FlatPath> survivors = flow.paths.stream()
                .filter(path -> path.links().stream().noneMatch(link -> simulation.failedLinks.get(link >> 1)))
                .toList();
        if (survivors.size() < flow.paths.size()) {
            placeAndCheck(simulation, flow.spec, flow.paths, survivors.isEmpty() ? null : survivors.get(0));
        }
    }

    private static List<FlatPath> placeAndCheck(
            SimulatedNetwork simulation, FlowSpec spec, List<FlatPath> heldPaths, @Nullable FlatPath survivor) {
        ExhaustiveSearch reference = new ExhaustiveSearch(simulation, spec, heldPaths, new BitSet());
        // Every other search has outdated cuts.
        if (spec.getMaxLatencyUs() % 2 == 0) {
            simulation.reportCuts();
        }
        Outcome outcome = simulation.routeFlow(spec, heldPaths, survivor);

        assertThat(outcome.refusal() == null).as(() -> spec + ": " + outcome).isEqualTo(reference.hasSolution());
        if (outcome.refusal() == null) {
            checkPaths(spec, reference, outcome.paths());
        } else if (outcome.refusal().getReason() == RefusalReason.NO_CAPACITY) {
            assertThat(reference.paths).as(() -> spec + ": " + outcome).isEmpty();
        }
        // A domain prefers moving both paths of a local flow to asking the parent for a partner.
        if (survivor != null && outcome.roundCount() > 0 && reference.hasPartner(survivor.links())) {
            assertThat(outcome.paths()).as("%s keeps its survivor", spec).contains(survivor);
        }
        heldPaths.forEach(path -> simulation.applyReservation(spec, path, -1));
        outcome.paths().forEach(path -> simulation.applyReservation(spec, path, 1));
        return outcome.paths();
    }

    static void checkPaths(FlowSpec spec, ExhaustiveSearch reference, List<FlatPath> paths) {
        assertThat(paths).as(spec.getId()).hasSize(reference.needsPair() ? 2 : 1);
        for (FlatPath path : paths) {
            assertThat(reference.paths.contains(path.links()))
                    .as("%s: %s is compliant", spec.getId(), path.links())
                    .isTrue();
            assertThat(path.record().getLatencyUs()).as(spec.getId()).isEqualTo(reference.getLatencyUs(path.links()));
        }
        if (reference.needsPair()) {
            assertThat(reference.areDiverse(paths.get(0).links(), paths.get(1).links()))
                    .as("%s is diverse", spec.getId())
                    .isTrue();
        }
    }
}
