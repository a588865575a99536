package io.bulkhead.lab.generate;

import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates workloads. The same arguments give the same workload. */
public final class WorkloadGenerator {
    /** The SRLG that the scenario {@code fiber-cut} cuts. */
    public static final String LONG_HAUL_SRLG = "long-haul-1";

    /** The capacity of a link that is to be sized for its load. */
    static final long UNKNOWN_CAPACITY = 0;

    /** A little over a third, since some SRLG-diverse flows leave the links once these form an SRLG. */
    private static final double LONG_HAUL_FLOW_FRACTION = 0.35;

    private static final int FLOWS_PER_INFEASIBLE_FLOW = 1000;
    private static final double CAPACITY_MARGIN = 1.15;

    /** Less than all of it, so that a reroute that ignores capacity overloads some links. */
    private static final double DISPLACED_LOAD_FRACTION = 0.9;

    private static final int[] CAPACITY_STEPS = {10, 12, 15, 20, 25, 30, 40, 50, 60, 80};

    private WorkloadGenerator() {}

    public static GeneratedWorkload generate(TopologyOptions size, TrafficOptions traffic, long seed) {
        return addTraffic(new TopologyGenerator(size, new Random(seed)).generate(), traffic, seed);
    }

    /** Adds endpoints, flows, the long-haul SRLG, missing capacities and scenarios to a connected topology. */
    public static GeneratedWorkload addTraffic(Network topology, TrafficOptions traffic, long seed) {
        Random random = new Random(seed);
        ChangeGenerator changeGenerator = new ChangeGenerator(traffic.changesPerMinute(), random);
        FlowGenerator flowGenerator = new FlowGenerator(new FlatNetwork(topology), traffic.skew(), random);
        List<FlowSpec> drawnFlows = Stream.generate(flowGenerator::drawFlow)
                .limit((long) traffic.flowCount() + changeGenerator.getCreationCount())
                .toList();
        FlatNetwork bare = new FlatNetwork(
                new Network(topology.domains(), topology.switches(), topology.links(), flowGenerator.getEndpoints()));

        BitSet longHaul = new CutSelector(bare, Placement.fitFlows(bare, drawnFlows))
                .selectLinks(topology.domains().size() / 2, LONG_HAUL_FLOW_FRACTION, link -> true);
        FlatNetwork network = new FlatNetwork(addLongHaul(bare.getNetwork(), longHaul));
        List<Placement> placements = Placement.fitFlows(network, drawnFlows);
        Network sized = assignCapacities(network, placements, longHaul);

        List<Placement> initial = placements.subList(0, traffic.flowCount());
        List<FlowSpec> flows = makeSomeInfeasible(network, initial);
        List<Change> changes = changeGenerator.generate(
                flows,
                placements.stream().skip(flows.size()).map(Placement::flow).toList(),
                FlowGenerator.getCarriers(sized));
        return new GeneratedWorkload(
                new Workload(sized, flows), new ScenarioGenerator(network, initial, longHaul, changes).generate(), (int)
                        initial.stream()
                                .filter(placement -> placement.usesAny(longHaul))
                                .count());
    }

    private static Network addLongHaul(Network network, BitSet longHaul) {
        return replaceLinks(network, index -> {
            Link link = network.links().get(index);
            List<String> srlgs = new ArrayList<>(link.srlgs());
            if (longHaul.get(index)) {
                srlgs.add(LONG_HAUL_SRLG);
            }
            return copyLink(link, link.capacityKbps(), srlgs);
        });
    }

    private static Network assignCapacities(FlatNetwork network, List<Placement> placements, BitSet longHaul) {
        long[] beforeKbps = Placement.sumLoadsKbps(network, placements);
        long[] afterKbps = Placement.sumLoadsKbps(network, Placement.reroute(network, placements, longHaul));
        return replaceLinks(network.getNetwork(), index -> {
            Link link = network.getNetwork().links().get(index);
            double neededKbps = Math.max(
                    CAPACITY_MARGIN * Math.max(beforeKbps[2 * index], beforeKbps[2 * index + 1]),
                    DISPLACED_LOAD_FRACTION * Math.max(afterKbps[2 * index], afterKbps[2 * index + 1]));
            return link.capacityKbps() == UNKNOWN_CAPACITY
                    ? copyLink(link, roundUpCapacity(neededKbps), link.srlgs())
                    : link;
        });
    }

    /** Returns the next of 10, 12, 15, ... 80, 100, 120, ... Mbit/s, in kbit/s. */
    private static long roundUpCapacity(double neededKbps) {
        for (long unitKbps = 1000; ; unitKbps *= 10) {
            for (int step : CAPACITY_STEPS) {
                if (step * unitKbps >= neededKbps) {
                    return step * unitKbps;
                }
            }
        }
    }

    private static List<FlowSpec> makeSomeInfeasible(FlatNetwork network, List<Placement> placements) {
        List<FlowSpec> flows =
                new ArrayList<>(placements.stream().map(Placement::flow).toList());
        for (int i = FLOWS_PER_INFEASIBLE_FLOW - 1; i < flows.size(); i += FLOWS_PER_INFEASIBLE_FLOW) {
            int latencyUs = (int) network.getLatencyUs(placements.get(i).paths().get(0));
            flows.set(
                    i,
                    flows.get(i).toBuilder()
                            .setMaxLatencyUs(Math.max(1, latencyUs / 2))
                            .build());
        }
        return flows;
    }

    private static Network replaceLinks(Network network, IntFunction<Link> createLink) {
        List<Link> links =
                IntStream.range(0, network.links().size()).mapToObj(createLink).toList();
        return new Network(network.domains(), network.switches(), links, network.endpoints());
    }

    private static Link copyLink(Link link, long capacityKbps, List<String> srlgs) {
        return new Link(
                link.id(), link.a(), link.b(), link.latencyUs(), capacityKbps, srlgs, link.portA(), link.portB());
    }
}
