package io.bulkhead.lab.flat;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlatSearchTest {
    private static final int SWITCH_COUNT = 8;
    private static final int DOMAIN_COUNT = 5;

    /** Each flow goes from switch 0 to switch 1. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void agreesWithExhaustiveSearch(int rootSwitch) {
        int feasibleCount = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            FlatNetwork network = createNetwork(random);
            FlowSpec flow = createFlow(random);
            int unusableArc = random.nextInt(network.getArcCount());
            List<int[]> candidates = new ArrayList<>();
            listSimplePaths(network, new int[0], 0, 1, candidates);
            candidates.removeIf(path -> !isCompliant(network, flow, path, unusableArc));
            boolean isFeasible = candidates.stream()
                    .anyMatch(a -> flow.getDiversityCount() == 0
                            || candidates.stream().anyMatch(b -> areDiverse(network, flow, a, b)));

            FlatSearch.Result result =
                    new FlatSearch(network, rootSwitch).findPaths(flow, arc -> arc != unusableArc, 100_000);

            List<int[]> paths = result.paths();
            assertThat(result.isConclusive()).isTrue();
            assertThat(paths).as("seed %d", seed).hasSize(!isFeasible ? 0 : flow.getDiversityCount() == 0 ? 1 : 2);
            assertThat(paths).allMatch(path -> candidates.stream().anyMatch(other -> Arrays.equals(path, other)));
            assertThat(paths.size() < 2 || areDiverse(network, flow, paths.get(0), paths.get(1)))
                    .isTrue();
            feasibleCount += isFeasible ? 1 : 0;
        }
        assertThat(feasibleCount).isBetween(500, 2500);
    }

    private static FlatNetwork createNetwork(Random random) {
        List<Link> links = new ArrayList<>();
        for (int i = 0; i < 16; i++) {
            int a = random.nextInt(SWITCH_COUNT);
            int b = (a + 1 + random.nextInt(SWITCH_COUNT - 1)) % SWITCH_COUNT;
            List<String> srlgs = random.nextBoolean() ? List.of("g" + random.nextInt(3)) : List.of();
            links.add(new Link("l" + i, "s" + a, "s" + b, random.nextInt(10), 1, srlgs, 0, 0));
        }
        return new FlatNetwork(new Network(
                IntStream.range(0, DOMAIN_COUNT)
                        .mapToObj(i -> new Domain("d" + i, null, null))
                        .toList(),
                IntStream.range(0, SWITCH_COUNT)
                        .mapToObj(i -> new Switch("s" + i, "d" + random.nextInt(DOMAIN_COUNT)))
                        .toList(),
                links,
                List.of(new Endpoint("source", "s0", 1), new Endpoint("destination", "s1", 2))));
    }

    private static FlowSpec createFlow(Random random) {
        return FlowSpec.newBuilder()
                .setSource("source")
                .setDestination("destination")
                .setMaxLatencyUs(5 + random.nextInt(25))
                .addAllDiversity(Stream.of(Diversity.values())
                        .filter(kind -> kind != Diversity.UNRECOGNIZED && random.nextInt(3) == 0)
                        .toList())
                .addAllExcludeDomains(random.nextInt(4) == 0 ? List.of("d0") : List.of())
                .build();
    }

    /** Lists the paths to switch 1 that extend {@code path}, which ends at {@code last}. */
    private static void listSimplePaths(FlatNetwork network, int[] path, int last, int visitedBits, List<int[]> paths) {
        if (last == 1) {
            paths.add(path);
            return;
        }
        for (int arc : network.getOutgoingArcs(last)) {
            int head = network.getHead(arc);
            if ((visitedBits & 1 << head) == 0) {
                int[] longer = Arrays.copyOf(path, path.length + 1);
                longer[path.length] = arc;
                listSimplePaths(network, longer, head, visitedBits | 1 << head, paths);
            }
        }
    }

    private static boolean isCompliant(FlatNetwork network, FlowSpec flow, int[] path, int unusableArc) {
        return network.getLatencyUs(path) <= flow.getMaxLatencyUs()
                && IntStream.of(path).noneMatch(arc -> arc == unusableArc)
                && Collections.disjoint(
                        listElements(network, path, List.of(Diversity.DOMAIN)), flow.getExcludeDomainsList());
    }

    private static boolean areDiverse(FlatNetwork network, FlowSpec flow, int[] a, int[] b) {
        Set<String> shared = listElements(network, a, flow.getDiversityList());
        shared.retainAll(listElements(network, b, flow.getDiversityList()));
        return List.of("s0", "s1", "d" + network.getDomain(0), "d" + network.getDomain(1))
                .containsAll(shared);
    }

    private static Set<String> listElements(FlatNetwork network, int[] path, List<Diversity> kinds) {
        Set<String> ids = new HashSet<>();
        for (int arc : path) {
            Link link = network.getNetwork().links().get(FlatNetwork.getLink(arc));
            ids.add(link.id());
            ids.addAll(kinds.contains(Diversity.SRLG) ? link.srlgs() : List.of());
            for (String id : List.of(link.a(), link.b())) {
                if (kinds.contains(Diversity.NODE)) {
                    ids.add(id);
                }
                if (kinds.contains(Diversity.DOMAIN)) {
                    ids.add(network.getNetwork().getSwitch(id).domain());
                }
            }
        }
        return ids;
    }
}
