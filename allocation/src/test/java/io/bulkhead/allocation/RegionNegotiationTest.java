package io.bulkhead.allocation;

import static io.bulkhead.allocation.NetworkBuilder.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import io.bulkhead.protocol.PathRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionNegotiationTest {
    private static final int GRID_WIDTH = 4;
    private static final int RING_SIZE = 10;

    /** Each of {@code regions} has the letters of its domains. */
    private static SimulatedGroup createTopGroup(SimulatedNetwork network, String... regions) {
        Map<String, String> regionIds = new HashMap<>();
        for (String region : regions) {
            region.chars().forEach(domain -> regionIds.put(Character.toString(domain), "region-" + region));
        }
        return new SimulatedGroup(
                network, RegionSplitter.split(network.topology.getInventory(), regionIds), Network.PARENT_GROUP);
    }

    /** The search for a partner of the survivor tries a loop through d, e and f, which region de cannot correct. */
    @Test
    void findsPairOverLegsOfRejectedLoop() {
        SimulatedNetwork network = new NetworkBuilder()
                .addLink("a0", "a1", 1_000)
                .addLink("a1", "a2", 1_012)
                .addLink("a2", "a0", 1_487)
                .addLink("b1", "b0", 736)
                .addLink("c0", "c1", 1_166)
                .addLink("d1", "d0", 183)
                .addLink("g0", "g1", 131)
                .addLink("a2", "b1", 1_792)
                .addLink("b1", "c1", 1_998)
                .addLink("c0", "d1", 71)
                .addLink("d0", "e0", 681)
                .addLink("e0", "f0", 270)
                .addLink("f0", "e0", 1_416)
                .addLink("f0", "g0", 1_065)
                .addLink("g0", "a2", 1_953)
                .addLink("g1", "b0", 370)
                .build();
        List.of("a2-b1", "c0-d1").forEach(id -> network.failLink(network.network.getLinkIndex(id)));
        SimulatedGroup top = createTopGroup(network, "a", "bc", "de", "f", "g");
        List<PathRecord> paths =
                ((Step.Agreed) top.negotiateFlow(createFlow("c0", "a0", 10_000), List.of(), null)).newPaths();
        network.failedLinks.clear();
        top.refreshViews();

        Step step = top.negotiateFlow(createFlow("c0", "a0", 10_000, Diversity.LINK), paths, paths.get(0));

        assertThat(step).isInstanceOf(Step.Agreed.class);
    }

    /** Longer pairs take capacity from other flows. */
    @Test
    void findsPairsAsShortAsTwoTiersDo() {
        Random random = new Random(1);
        SimulatedNetwork network = createGridOfRings(random);
        SimulatedGroup flat = createTopGroup(network);
        SimulatedGroup top = createTopGroup(network, "abef", "cdgh", "ijmn", "klop");
        List<FlowSpec> flows = IntStream.range(0, 500)
                .mapToObj(index -> createFlow(
                        drawSwitch(random, random.nextInt(8)),
                        drawSwitch(random, random.nextInt(8, 16)),
                        100_000,
                        Diversity.NODE))
                .toList();

        assertThat(sumLatenciesUs(top, flows)).isLessThanOrEqualTo(sumLatenciesUs(flat, flows));
    }

    private static SimulatedNetwork createGridOfRings(Random random) {
        NetworkBuilder builder = new NetworkBuilder();
        Set<String> linkIds = new HashSet<>();
        for (int domain = 0; domain < GRID_WIDTH * GRID_WIDTH; domain++) {
            for (int index = 0; index < RING_SIZE; index++) {
                builder.addLink(
                        getSwitchId(domain, index),
                        getSwitchId(domain, (index + 1) % RING_SIZE),
                        random.nextInt(50, 200));
            }
            int left = domain % GRID_WIDTH == 0 ? -1 : domain - 1;
            for (int neighbour : new int[] {left, left, domain - GRID_WIDTH, domain - GRID_WIDTH}) {
                String from = drawSwitch(random, domain);
                String to = drawSwitch(random, neighbour);
                if (neighbour >= 0 && linkIds.add(from + to)) {
                    builder.addLink(from, to, random.nextInt(100, 400));
                }
            }
        }
        return builder.build();
    }

    private static String drawSwitch(Random random, int domain) {
        return getSwitchId(domain, random.nextInt(RING_SIZE));
    }

    private static String getSwitchId(int domain, int index) {
        return Character.toString('a' + domain) + index;
    }

    private static long sumLatenciesUs(SimulatedGroup top, List<FlowSpec> flows) {
        return flows.stream()
                .flatMap(flow -> ((Step.Agreed) top.negotiateFlow(flow, List.of(), null)).newPaths().stream())
                .mapToLong(PathRecord::getLatencyUs)
                .sum();
    }
}
