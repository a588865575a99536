package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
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
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(RandomNetworks.createNetwork(random));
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
