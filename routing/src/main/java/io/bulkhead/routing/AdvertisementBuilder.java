package io.bulkhead.routing;

import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Reduces a domain to its virtual big switch. */
final class AdvertisementBuilder {
    private AdvertisementBuilder() {}

    static CostAdvertisement buildAdvertisement(InteriorGraph graph, InteriorState state) {
        CostAdvertisement.Builder advertisement = CostAdvertisement.newBuilder();
        int[][] portDistancesUs = Arrays.stream(graph.ports)
                .mapToObj(port -> state.getDistancesUs(graph.findPortSwitch(port)))
                .toArray(int[][]::new);
        for (int port : graph.ports) {
            advertisement.addPorts(port);
            Arrays.stream(getColumn(portDistancesUs, graph.findPortSwitch(port)))
                    .forEach(advertisement::addPortLatenciesUs);
        }
        // Sorted by cost, so that the order reveals nothing about switch numbers.
        Map<int[], IntList> endpointsByCosts = new TreeMap<>(Arrays::compare);
        for (int switchNumber = 0; switchNumber < graph.getSwitchCount(); switchNumber++) {
            if (graph.switchEndpoints[switchNumber].length > 0) {
                endpointsByCosts
                        .computeIfAbsent(getColumn(portDistancesUs, switchNumber), costs -> new IntArrayList())
                        .addAll(IntList.of(graph.switchEndpoints[switchNumber]));
            }
        }
        endpointsByCosts.forEach((latenciesUs, endpoints) -> {
            AccessCosts.Builder row = AccessCosts.newBuilder();
            endpoints.intStream().sorted().forEach(row::addEndpoints);
            Arrays.stream(latenciesUs).forEach(row::addLatenciesUs);
            advertisement.addAccessCosts(row);
        });
        return advertisement.build();
    }

    private static int[] getColumn(int[][] rows, int column) {
        int[] values = new int[rows.length];
        Arrays.setAll(values, row -> rows[row][column]);
        return values;
    }
}
