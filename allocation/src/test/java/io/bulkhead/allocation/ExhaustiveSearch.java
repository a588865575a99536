package io.bulkhead.allocation;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The reference for one flow: every loop-free compliant path of the whole network, found by enumeration. */
final class ExhaustiveSearch {
    private final SimulatedNetwork simulation;
    private final Network network;
    private final FlowSpec spec;
    private final long[] residualsKbps;
    private final Set<String> excludedDomains;
    private final Map<String, Integer> riskNumbers = new HashMap<>();
    private final String source;
    private final String destination;

    /** As directed links. */
    final List<List<Integer>> paths = new ArrayList<>();

    ExhaustiveSearch(SimulatedNetwork simulation, FlowSpec spec, List<FlatPath> heldPaths, BitSet blockedDomains) {
        this.simulation = simulation;
        this.spec = spec;
        network = simulation.network;
        residualsKbps = simulation.flatResidualsKbps.clone();
        for (FlatPath path : heldPaths) {
            path.links().forEach(link -> residualsKbps[link] += path.record().getBandwidthKbps());
        }
        excludedDomains = new HashSet<>(spec.getExcludeDomainsList());
        blockedDomains.stream()
                .forEach(domain ->
                        excludedDomains.add(network.domains().get(domain).id()));
        source = network.getEndpoint(spec.getSource()).switchId();
        destination = network.getEndpoint(spec.getDestination()).switchId();
        extendPath(source, new ArrayList<>(), new HashSet<>(), 0);
    }

    boolean needsPair() {
        return spec.getDiversityCount() > 0 && !source.equals(destination);
    }

    boolean hasSolution() {
        if (!needsPair()) {
            return !paths.isEmpty();
        }
        BitSet[] risks = paths.stream().map(this::getRisks).toArray(BitSet[]::new);
        for (int first = 0; first < risks.length; first++) {
            for (int second = 0; second < first; second++) {
                if (!risks[first].intersects(risks[second])) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean hasPartner(List<Integer> path) {
        return paths.stream().anyMatch(partner -> areDiverse(path, partner));
    }

    boolean areDiverse(List<Integer> first, List<Integer> second) {
        return !getRisks(first).intersects(getRisks(second));
    }

    int getLatencyUs(List<Integer> path) {
        return path.stream()
                .mapToInt(link -> network.links().get(link >> 1).latencyUs())
                .sum();
    }

    private void extendPath(String switchId, List<Integer> path, Set<String> visitedSwitches, int latencyUs) {
        if (latencyUs > spec.getMaxLatencyUs()
                || excludedDomains.contains(getDomain(switchId))
                || !visitedSwitches.add(switchId)) {
            return;
        }
        if (switchId.equals(destination)) {
            paths.add(List.copyOf(path));
        }
        for (int link = 0; link < residualsKbps.length && !switchId.equals(destination); link++) {
            if (getToSwitch(link ^ 1).equals(switchId)
                    && !simulation.failedLinks.get(link >> 1)
                    && residualsKbps[link] >= spec.getBandwidthKbps()) {
                path.add(link);
                int nextLatencyUs = latencyUs + network.links().get(link >> 1).latencyUs();
                extendPath(getToSwitch(link), path, visitedSwitches, nextLatencyUs);
                path.remove(path.size() - 1);
            }
        }
        visitedSwitches.remove(switchId);
    }

    private BitSet getRisks(List<Integer> path) {
        List<Diversity> diversity = spec.getDiversityList();
        Set<String> risks = new HashSet<>();
        for (int directedLink : path) {
            Link link = network.links().get(directedLink >> 1);
            String switchId = getToSwitch(directedLink);
            String domain = getDomain(switchId);
            risks.add("link " + link.id());
            if (diversity.contains(Diversity.NODE) && !switchId.equals(destination)) {
                risks.add("switch " + switchId);
            }
            if (diversity.contains(Diversity.SRLG)) {
                link.srlgs().forEach(srlg -> risks.add("srlg " + srlg));
            }
            if (diversity.contains(Diversity.DOMAIN)
                    && !domain.equals(getDomain(source))
                    && !domain.equals(getDomain(destination))) {
                risks.add("domain " + domain);
            }
        }
        BitSet numbers = new BitSet();
        risks.forEach(risk -> numbers.set(riskNumbers.computeIfAbsent(risk, key -> riskNumbers.size())));
        return numbers;
    }

    private String getToSwitch(int directedLink) {
        Link link = network.links().get(directedLink >> 1);
        return (directedLink & 1) == 0 ? link.b() : link.a();
    }

    private String getDomain(String switchId) {
        return network.getSwitch(switchId).domain();
    }
}
