package io.bulkhead.routing;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jgrapht.Graph;
import org.jgrapht.GraphPath;
import org.jgrapht.alg.shortestpath.BidirectionalDijkstraShortestPath;
import org.jgrapht.alg.shortestpath.SuurballeKDisjointShortestPaths;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.SimpleDirectedWeightedGraph;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times the search inside one domain and JGraphT's on the same flows, in a ring with chords. The router has cached the
 * distances to each destination, as in a running domain. Its disjoint pair need not have the least total latency.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 2)
@Measurement(iterations = 5, time = 2)
public class PathSearchBenchmark {
    private static final int FLOW_COUNT = 1000;
    private static final int SWITCHES_PER_CHORD = 5;
    private static final long CAPACITY_KBPS = 1_000_000;
    private static final FlowSpec SINGLE_PATH = FlowSpec.newBuilder()
            .setBandwidthKbps(64)
            .setMaxLatencyUs(1_000_000)
            .build();
    private static final FlowSpec DISJOINT_PAIR =
            SINGLE_PATH.toBuilder().addDiversity(Diversity.LINK).build();

    private record Flow(int source, int destination) {}

    @Param({"150", "1500"})
    public int switchCount;

    private final Graph<Integer, DefaultWeightedEdge> libraryGraph =
            new SimpleDirectedWeightedGraph<>(DefaultWeightedEdge.class);
    private final List<Flow> flows = new ArrayList<>();
    private InteriorRouter router;
    private int flowIndex;

    @Setup
    public void createFlows() {
        Random random = new Random(1);
        InteriorGraph graph = new InteriorGraph(
                Inventories.split(createNetwork(random), random).domains().get(0));
        router = new InteriorRouter(graph);
        for (int index = 0; index < switchCount; index++) {
            libraryGraph.addVertex(index);
        }
        for (int link = 0; link < 2 * graph.getLinkCount(); link++) {
            int from = graph.getFromSwitch(link);
            libraryGraph.setEdgeWeight(
                    libraryGraph.addEdge(from, graph.getToSwitch(link)),
                    graph.createLeg(from, new int[] {link}, -1).getLatencyUs());
        }
        while (flows.size() < FLOW_COUNT) {
            int source = random.nextInt(switchCount);
            Flow flow = new Flow(source, (source + random.nextInt(1, switchCount)) % switchCount);
            checkResults(flow);
            flows.add(flow);
        }
    }

    @Benchmark
    public List<Leg> findPathWithBulkhead() {
        return placeFlow(SINGLE_PATH, takeFlow());
    }

    @Benchmark
    public GraphPath<Integer, DefaultWeightedEdge> findPathWithJGraphT() {
        return findLibraryPath(takeFlow());
    }

    @Benchmark
    public List<Leg> findPairWithBulkhead() {
        return placeFlow(DISJOINT_PAIR, takeFlow());
    }

    @Benchmark
    public List<GraphPath<Integer, DefaultWeightedEdge>> findPairWithJGraphT() {
        Flow flow = takeFlow();
        return new SuurballeKDisjointShortestPaths<>(libraryGraph).getPaths(flow.source(), flow.destination(), 2);
    }

    private Flow takeFlow() {
        flowIndex = (flowIndex + 1) % FLOW_COUNT;
        return flows.get(flowIndex);
    }

    private List<Leg> placeFlow(FlowSpec spec, Flow flow) {
        return router.placeLocalFlow(spec, flow.source(), flow.destination(), List.of(), null)
                .legs();
    }

    private GraphPath<Integer, DefaultWeightedEdge> findLibraryPath(Flow flow) {
        return BidirectionalDijkstraShortestPath.findPathBetween(libraryGraph, flow.source(), flow.destination());
    }

    private void checkResults(Flow flow) {
        long latencyUs = placeFlow(SINGLE_PATH, flow).get(0).getLatencyUs();
        long expectedUs = Math.round(findLibraryPath(flow).getWeight());
        if (latencyUs != expectedUs) {
            throw new IllegalStateException(flow + " has latency " + latencyUs + " us, expected " + expectedUs);
        }
        if (placeFlow(DISJOINT_PAIR, flow).size() != 2) {
            throw new IllegalStateException(flow + " has no disjoint pair, although the ring provides one");
        }
    }

    /** A chord spans less than half of the ring and no two start at one switch, so no links are parallel. */
    private Network createNetwork(Random random) {
        List<Switch> switches = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < switchCount; index++) {
            switches.add(new Switch("s" + index, "d"));
            addLink(links, index, 1, random);
            if (index % SWITCHES_PER_CHORD == 0) {
                addLink(links, index, random.nextInt(2, switchCount / 4), random);
            }
        }
        return new Network(List.of(new Domain("d", null, null)), switches, links, List.of());
    }

    private void addLink(List<Link> links, int from, int span, Random random) {
        String to = "s" + (from + span) % switchCount;
        links.add(new Link("l" + links.size(), "s" + from, to, random.nextInt(20, 300), CAPACITY_KBPS, List.of()));
    }
}
