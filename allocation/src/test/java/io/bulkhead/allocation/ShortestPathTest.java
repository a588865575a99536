package io.bulkhead.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.allocation.SimulatedNetwork.Outcome;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Networks too large to enumerate, whose full boundary links make a search long enough to run from both ends. */
class ShortestPathTest {
    private static final int NO_PATH = -1;

    @Test
    void findsTheShortestPathAroundFullLinksOrNamesLinksThatExplainTheRefusal() {
        int refusalCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            SimulatedNetwork simulation = new SimulatedNetwork(RandomNetworks.createLargeNetwork(random));
            fillBoundaryLinks(simulation, random, random.nextInt(30, 85));
            for (int index = 0; index < 40; index++) {
                FlowSpec spec = RandomNetworks.createFlow(random, simulation.network).toBuilder()
                        .setBandwidthKbps(1)
                        .clearDiversity()
                        .clearExcludeDomains()
                        .build();

                Outcome outcome = simulation.negotiateFlow(spec, List.of(), null, true);

                int latencyUs = outcome.paths().isEmpty()
                        ? NO_PATH
                        : outcome.paths().get(0).record().getLatencyUs();
                int leastUs = computeLeastLatencyUs(simulation, spec);
                if (isLocal(simulation, spec)) {
                    // The parent cannot compare the leg between the endpoints with paths that leave the domain.
                    assertThat(latencyUs == NO_PATH)
                            .as("seed %d: %s", seed, spec)
                            .isEqualTo(leastUs == NO_PATH);
                    continue;
                }
                assertThat(latencyUs).as("seed %d: %s", seed, spec).isEqualTo(leastUs);
                if (latencyUs == NO_PATH) {
                    refusalCount++;
                    assertThat(isRefusedByItsShortageAlone(simulation, spec))
                            .as("seed %d: %s", seed, spec)
                            .isTrue();
                }
            }
        }
        assertThat(refusalCount).isGreaterThan(100);
    }

    private static boolean isLocal(SimulatedNetwork simulation, FlowSpec spec) {
        return simulation.topology.getEndpoint(spec.getSource()).getDomain()
                == simulation.topology.getEndpoint(spec.getDestination()).getDomain();
    }

    private static void fillBoundaryLinks(SimulatedNetwork simulation, Random random, int percent) {
        for (BoundaryLink link : simulation.topology.getInventory().getBoundaryLinksList()) {
            for (int direction = 0; direction < 2; direction++) {
                if (random.nextInt(100) < percent) {
                    simulation.boundaryResidualsKbps[2 * link.getNumber() + direction] = 0;
                    simulation.flatResidualsKbps[2 * simulation.network.getLinkIndex(link.getId()) + direction] = 0;
                }
            }
        }
    }

    private static boolean isRefusedByItsShortageAlone(SimulatedNetwork simulation, FlowSpec spec) {
        CapacityDeficit shortage =
                ((Step.Refused) advanceOnce(simulation, spec, simulation.boundaryResidualsKbps)).shortage();
        long[] residualsKbps = new long[simulation.boundaryResidualsKbps.length];
        Arrays.setAll(residualsKbps, link -> shortage.cut.hasDirectedLink(link) ? 0 : 1);
        return advanceOnce(simulation, spec, residualsKbps) instanceof Step.Refused;
    }

    private static Step advanceOnce(SimulatedNetwork simulation, FlowSpec spec, long[] residualsKbps) {
        return new Negotiation(spec, new Negotiation.Options(List.of(), null, true, new BitSet(), new BitSet()))
                .advance(simulation.getView(), residualsKbps);
    }

    /** Bellman-Ford over all switches. */
    private static int computeLeastLatencyUs(SimulatedNetwork simulation, FlowSpec spec) {
        Network network = simulation.network;
        Map<String, Integer> distancesUs = new HashMap<>();
        distancesUs.put(network.getEndpoint(spec.getSource()).switchId(), 0);
        for (boolean isChanged = true; isChanged; ) {
            isChanged = false;
            for (int directedLink = 0; directedLink < simulation.flatResidualsKbps.length; directedLink++) {
                Link link = network.links().get(directedLink >> 1);
                Integer fromUs = distancesUs.get(directedLink % 2 == 0 ? link.a() : link.b());
                String to = directedLink % 2 == 0 ? link.b() : link.a();
                if (fromUs != null
                        && simulation.flatResidualsKbps[directedLink] > 0
                        && fromUs + link.latencyUs() < distancesUs.getOrDefault(to, spec.getMaxLatencyUs() + 1)) {
                    distancesUs.put(to, fromUs + link.latencyUs());
                    isChanged = true;
                }
            }
        }
        return distancesUs.getOrDefault(
                network.getEndpoint(spec.getDestination()).switchId(), NO_PATH);
    }
}
