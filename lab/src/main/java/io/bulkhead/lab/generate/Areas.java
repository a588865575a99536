package io.bulkhead.lab.generate;

import io.bulkhead.lab.flat.FlatNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A generated network's division into areas of consecutive domains. Areas are numbered by rows of two. */
record Areas(FlatNetwork network, int count) {
    int getDomainCountPerArea() {
        return network.getNetwork().domains().size() / count;
    }

    int getAreaOfDomain(int domain) {
        return domain / getDomainCountPerArea();
    }

    int getAreaOfSwitch(int switchIndex) {
        return getAreaOfDomain(network.getDomain(switchIndex));
    }

    List<Integer> listAdjacentAreas(int area) {
        return Stream.of(area - 2, area ^ 1, area + 2)
                .filter(other -> other >= 0 && other < count)
                .toList();
    }

    /** Returns the placements of the flows that start in each area. */
    List<List<Placement>> dividePlacements(List<Placement> placements) {
        Map<Integer, List<Placement>> placementsByArea = placements.parallelStream()
                .collect(Collectors.groupingBy(placement -> getAreaOfSwitch(
                        network.getEndpointSwitch(placement.flow().getSource()))));
        return IntStream.range(0, count)
                .mapToObj(area -> placementsByArea.getOrDefault(area, List.of()))
                .toList();
    }
}
