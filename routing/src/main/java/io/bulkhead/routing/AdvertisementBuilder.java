package io.bulkhead.routing;

import static io.bulkhead.routing.InteriorState.ARC_SIZE;

import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.UplinkCosts;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Reduces a domain to its virtual big switch. No order in the result depends on the numbers of switches or links. */
final class AdvertisementBuilder {
    private static final int MAX_UPLINK_COUNT = 8;

    private AdvertisementBuilder() {}

    static CostAdvertisement buildAdvertisement(InteriorGraph graph, InteriorState state) {
        CostAdvertisement.Builder advertisement = CostAdvertisement.newBuilder();
        UplinkDetours[] columns = Arrays.stream(graph.ports)
                .mapToObj(port -> new UplinkDetours(graph, state, graph.findPortSwitch(port)))
                .toArray(UplinkDetours[]::new);
        for (int port : graph.ports) {
            int node = graph.findPortSwitch(port);
            advertisement.addPorts(port).addPortGroups(graph.switchGroups[node]);
            for (UplinkDetours column : columns) {
                advertisement.addPortLatenciesUs(column.getDistanceUs(node));
            }
        }
        for (int node : graph.groupSwitches) {
            if (graph.switchEndpoints[node].length > 0) {
                advertisement.addAccessCosts(buildAccessCosts(graph, state, node, columns));
            }
        }
        return advertisement.build();
    }

    private static AccessCosts buildAccessCosts(
            InteriorGraph graph, InteriorState state, int node, UplinkDetours[] columns) {
        AccessCosts.Builder access = AccessCosts.newBuilder().setGroup(graph.switchGroups[node]);
        Arrays.stream(graph.switchEndpoints[node]).sorted().forEach(access::addEndpoints);
        for (UplinkDetours column : columns) {
            access.addLatenciesUs(column.getDistanceUs(node));
        }
        int[] arcs = state.getArcs()[node];
        if (state.isSwitchUsable(node) && arcs.length <= MAX_UPLINK_COUNT * ARC_SIZE) {
            IntStream.range(0, arcs.length / ARC_SIZE)
                    .mapToObj(index -> buildUplinkCosts(graph, arcs[index * ARC_SIZE], columns))
                    .sorted(Comparator.comparingInt(UplinkCosts::getId))
                    .forEach(access::addUplinks);
        }
        return access.build();
    }

    private static UplinkCosts buildUplinkCosts(InteriorGraph graph, int uplink, UplinkDetours[] columns) {
        UplinkCosts.Builder costs = UplinkCosts.newBuilder().setId(graph.uplinkIds[uplink]);
        for (UplinkDetours column : columns) {
            costs.addLatenciesUs(column.getDistanceWithoutUs(uplink));
        }
        return costs.build();
    }
}
