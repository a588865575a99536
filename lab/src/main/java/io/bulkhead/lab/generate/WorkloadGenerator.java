package io.bulkhead.lab.generate;

import com.google.common.collect.Maps;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates workloads. The same arguments give the same workload. */
public final class WorkloadGenerator {
    /** The SRLG that the scenario {@code fiber-cut} cuts. */
    public static final String LONG_HAUL_SRLG = getLongHaulSrlg(0);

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
        return addTraffic(new TopologyGenerator(size, new Random(seed)).generate(), size.areaCount(), traffic, seed);
    }

    /** Adds endpoints, flows, the long-haul SRLG, missing capacities and scenarios to a connected topology. */
    public static GeneratedWorkload addTraffic(Network topology, TrafficOptions traffic, long seed) {
        return addTraffic(topology, 1, traffic, seed);
    }

    static String getLongHaulSrlg(int area) {
        return "long-haul-" + (area + 1);
    }

    private static GeneratedWorkload addTraffic(Network topology, int areaCount, TrafficOptions traffic, long seed) {
        Random random = new Random(seed);
        ChangeGenerator changeGenerator = new ChangeGenerator(traffic.changesPerMinute(), random);
        FlowGenerator flowGenerator =
                new FlowGenerator(new Areas(new FlatNetwork(topology), areaCount), traffic.skew(), random);
        List<FlowSpec> plainFlows = Stream.generate(flowGenerator::drawFlow)
                .limit((long) traffic.flowCount() + changeGenerator.getCreationCount())
                .toList();
        FeatureGenerator features = new FeatureGenerator(traffic.featureShare(), seed);
        Map<String, Endpoint> hosts = Maps.uniqueIndex(flowGenerator.getEndpoints(), Endpoint::id);
        List<FlowSpec> drawnFlows = plainFlows.stream()
                .map(flow -> features.changeMatch(flow, Objects.requireNonNull(hosts.get(flow.getSource()))))
                .toList();
        List<Endpoint> endpoints = Stream.concat(hosts.values().stream(), features.getLans().stream())
                .toList();
        FlatNetwork bare =
                new FlatNetwork(new Network(topology.domains(), topology.switches(), topology.links(), endpoints));

        List<Placement> barePlacements = Placement.fitFlows(bare, drawnFlows);
        List<BitSet> longHauls = selectLongHauls(new Areas(bare, areaCount), barePlacements);
        BitSet longHaul = longHauls.get(0);
        FlatNetwork network = new FlatNetwork(addLongHauls(bare.getNetwork(), longHauls));
        List<Placement> placements = Placement.refitFlows(network, drawnFlows, barePlacements).stream()
                .map(placement -> new Placement(features.addRule(placement.flow()), placement.paths()))
                .toList();
        Network sized = assignCapacities(network, addReceiverPlacements(network, placements), longHauls);

        List<Placement> initial = placements.subList(0, traffic.flowCount());
        List<FlowSpec> flows = makeSomeInfeasible(network, initial);
        List<Change> changes = changeGenerator.generate(
                flows,
                placements.stream().skip(flows.size()).map(Placement::flow).toList(),
                FlowGenerator.getCarriers(sized));
        changes = changes.stream()
                .map(change -> change.flow() == null
                        ? change
                        : Change.put(change.atMs(), FeatureGenerator.addReceivers(change.flow(), sized)))
                .toList();
        return new GeneratedWorkload(
                new Workload(
                        sized,
                        flows.stream()
                                .map(flow -> FeatureGenerator.addReceivers(flow, sized))
                                .toList()),
                new ScenarioGenerator(new Areas(network, areaCount), initial, longHaul, changes).generate(),
                (int) initial.stream()
                        .filter(placement -> placement.usesAny(longHaul))
                        .count());
    }

    private static List<BitSet> selectLongHauls(Areas areas, List<Placement> placements) {
        int domainCount = areas.getDomainCountPerArea();
        List<List<Placement>> placementsByArea = areas.dividePlacements(placements);
        return IntStream.range(0, areas.count())
                .parallel()
                .mapToObj(area -> new CutSelector(areas, area, placementsByArea.get(area))
                        .selectLinks(area * domainCount + domainCount / 2, LONG_HAUL_FLOW_FRACTION, link -> true))
                .toList();
    }

    private static Network addLongHauls(Network network, List<BitSet> longHauls) {
        return replaceLinks(network, index -> {
            Link link = network.links().get(index);
            List<String> srlgs = new ArrayList<>(link.srlgs());
            for (int area = 0; area < longHauls.size(); area++) {
                if (longHauls.get(area).get(index)) {
                    srlgs.add(getLongHaulSrlg(area));
                }
            }
            return copyLink(link, link.reservableKbps(), srlgs);
        });
    }

    /** Returns {@code placements}, and one for each receiver that a stream gets beside its destination. */
    private static List<Placement> addReceiverPlacements(FlatNetwork network, List<Placement> placements) {
        List<FlowSpec> receivers = placements.stream()
                .map(Placement::flow)
                .flatMap(flow -> Receivers.listFlows(FeatureGenerator.addReceivers(flow, network.getNetwork())).stream()
                        .filter(receiver -> !receiver.getDestination().equals(flow.getDestination())))
                .toList();
        return Stream.concat(placements.stream(), Placement.fitFlows(network, receivers).stream())
                .toList();
    }

    private static Network assignCapacities(FlatNetwork network, List<Placement> placements, List<BitSet> longHauls) {
        BitSet failedLinks = new BitSet();
        longHauls.forEach(failedLinks::or);
        long[] beforeKbps = Placement.sumLoadsKbps(network, placements);
        long[] afterKbps = Placement.sumLoadsKbps(network, Placement.reroute(network, placements, failedLinks));
        return replaceLinks(network.getNetwork(), index -> {
            Link link = network.getNetwork().links().get(index);
            double neededKbps = Math.max(
                    CAPACITY_MARGIN * Math.max(beforeKbps[2 * index], beforeKbps[2 * index + 1]),
                    DISPLACED_LOAD_FRACTION * Math.max(afterKbps[2 * index], afterKbps[2 * index + 1]));
            return link.reservableKbps() == UNKNOWN_CAPACITY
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
