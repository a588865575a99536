package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import io.bulkhead.protocol.PathRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the search over one and two tiers of regions with exhaustive search on seeded random networks. */
class RegionCompletenessTest {
    private static final int SEED_COUNT = Integer.getInteger("bulkhead.routing.seeds", 500);
    private static final int FLOW_COUNT = 16;

    /** @param records the top group's view of {@code paths} */
    private record PlacedFlow(FlowSpec spec, List<PathRecord> records, List<FlatPath> paths) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void placesTheFeasibleFlowsBeforeAndAfterAFailure(int tierCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork network = new SimulatedNetwork(RandomNetworks.createNetwork(random));
            SimulatedGroup top = new SimulatedGroup(
                    network,
                    RegionSplitter.split(
                            network.topology.getInventory(), drawRegions(random, network.network, tierCount)),
                    Network.PARENT_GROUP);
            List<PlacedFlow> flows = new ArrayList<>();
            for (int index = 0; index < FLOW_COUNT; index++) {
                FlowSpec spec = RandomNetworks.createFlow(random, network.network).toBuilder()
                        .setId("seed-" + seed + "-flow-" + index)
                        .build();
                flows.add(placeAndCheck(network, top, new PlacedFlow(spec, List.of(), List.of()), -1));
            }
            for (int link = 0; link < network.network.links().size(); link++) {
                if (random.nextInt(10) == 0) {
                    network.failLink(link);
                }
            }
            top.refreshViews();
            flows.forEach(flow -> rerouteIfAffected(network, top, flow));
        }
    }

    private static Map<String, String> drawRegions(Random random, Network network, int tierCount) {
        Map<String, String> regionIds = new HashMap<>();
        int regionCount = random.nextInt(1, 4);
        network.domains().forEach(domain -> regionIds.put(domain.id(), "inner-" + random.nextInt(regionCount)));
        for (int index = 0; tierCount == 4 && index < regionCount; index++) {
            regionIds.put("inner-" + index, "outer-" + random.nextInt(2));
        }
        return regionIds;
    }

    private void rerouteIfAffected(SimulatedNetwork network, SimulatedGroup top, PlacedFlow flow) {
        int[] intact = IntStream.range(0, flow.paths.size())
                .filter(index ->
                        flow.paths.get(index).links().stream().noneMatch(link -> network.failedLinks.get(link >> 1)))
                .toArray();
        if (intact.length < flow.paths.size()) {
            placeAndCheck(network, top, flow, intact.length == 0 ? -1 : intact[0]);
        }
    }

    private PlacedFlow placeAndCheck(SimulatedNetwork network, SimulatedGroup top, PlacedFlow flow, int survivorIndex) {
        FlowSpec spec = flow.spec;
        if (network.network
                .getEndpoint(spec.getSource())
                .switchId()
                .equals(network.network.getEndpoint(spec.getDestination()).switchId())) {
            // Only the domain knows that endpoints on one switch need one path.
            return flow;
        }
        ExhaustiveSearch reference = new ExhaustiveSearch(network, spec, flow.paths, new BitSet());
        Step step = top.negotiateFlow(spec, flow.records, survivorIndex < 0 ? null : flow.records.get(survivorIndex));

        assertThat(step instanceof Step.Agreed).as(() -> spec + ": " + step).isEqualTo(reference.hasSolution());
        List<PathRecord> records = new ArrayList<>();
        if (step instanceof Step.Agreed agreed) {
            if (agreed.keepsSurvivor()) {
                records.add(flow.records.get(survivorIndex));
            }
            records.addAll(agreed.newPaths());
        }
        List<FlatPath> paths = records.stream()
                .map(record -> network.flattenPath(spec, top.expandPath(spec, record)))
                .toList();
        if (!paths.isEmpty()) {
            CompletenessTest.checkPaths(spec, reference, paths);
        }
        if (survivorIndex >= 0
                && reference.hasPartner(flow.paths.get(survivorIndex).links())) {
            assertThat(paths).as("%s keeps its survivor", spec).contains(flow.paths.get(survivorIndex));
        }
        flow.paths.forEach(path -> network.applyReservation(spec, path, -1));
        paths.forEach(path -> network.applyReservation(spec, path, 1));
        return new PlacedFlow(spec, records, paths);
    }
}
