package io.bulkhead.lab.flat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A network as arrays, by the indexes of its elements. Immutable.
 *
 * <p>An <em>arc</em> is one direction of a link: {@code 2 * link} from its switch a, and {@code 2 * link + 1} from its
 * switch b. A path is an array of arcs. A <em>risk</em> is anything that diverse paths may not share. Risks number the
 * links first, then the switches, the domains and the SRLGs.
 */
public final class FlatNetwork {
    private final Network network;
    private final int[] heads;
    private final int[] latenciesUs;
    private final int[] switchDomains;
    private final int[][] outgoingArcs;
    private final int[][] srlgRisks;
    private final List<String> riskNames = new ArrayList<>();

    public FlatNetwork(Network network) {
        this.network = network;
        network.links().forEach(link -> riskNames.add("link " + link.id()));
        network.switches().forEach(element -> riskNames.add("switch " + element.id()));
        network.domains().forEach(domain -> riskNames.add("domain " + domain.id()));
        Map<String, Integer> risksBySrlg = new HashMap<>();
        for (String srlg : network.srlgs()) {
            risksBySrlg.put(srlg, riskNames.size());
            riskNames.add("SRLG " + srlg);
        }
        switchDomains = network.switches().stream()
                .mapToInt(element -> network.getDomainIndex(element.domain()))
                .toArray();
        latenciesUs = network.links().stream().mapToInt(Link::latencyUs).toArray();
        srlgRisks = network.links().stream()
                .map(link -> link.srlgs().stream().mapToInt(risksBySrlg::get).toArray())
                .toArray(int[][]::new);
        heads = network.links().stream()
                .flatMap(link -> Stream.of(link.b(), link.a()))
                .mapToInt(network::getSwitchIndex)
                .toArray();
        List<IntArrayList> arcs =
                Stream.generate(IntArrayList::new).limit(switchDomains.length).toList();
        for (int arc = 0; arc < heads.length; arc++) {
            arcs.get(getTail(arc)).add(arc);
        }
        outgoingArcs = arcs.stream().map(IntArrayList::toIntArray).toArray(int[][]::new);
    }

    public static int getLink(int arc) {
        return arc >> 1;
    }

    public Network getNetwork() {
        return network;
    }

    public int getSwitchCount() {
        return switchDomains.length;
    }

    public int getLinkCount() {
        return latenciesUs.length;
    }

    public int getArcCount() {
        return heads.length;
    }

    public int getHead(int arc) {
        return heads[arc];
    }

    public int getTail(int arc) {
        return heads[arc ^ 1];
    }

    public int getDomain(int switchIndex) {
        return switchDomains[switchIndex];
    }

    public int getEndpointSwitch(String endpointId) {
        return network.getSwitchIndex(network.getEndpoint(endpointId).switchId());
    }

    /** The caller must not change the array. */
    public int[] getOutgoingArcs(int switchIndex) {
        return outgoingArcs[switchIndex];
    }

    public int getLatencyUs(int arc) {
        return latenciesUs[getLink(arc)];
    }

    public long getLatencyUs(int[] path) {
        long latencyUs = 0;
        for (int arc : path) {
            latencyUs += getLatencyUs(arc);
        }
        return latencyUs;
    }

    public long getCapacityKbps(int arc) {
        return network.links().get(getLink(arc)).reservableKbps();
    }

    public List<String> getLinkIds(int[] path) {
        return IntList.of(path)
                .intStream()
                .mapToObj(arc -> network.links().get(getLink(arc)).id())
                .toList();
    }

    public String getRiskName(int risk) {
        return riskNames.get(risk);
    }

    /** Returns the risks that a path diverse from {@code path} must avoid, in path order and possibly repeated. */
    public IntList getRisks(int[] path, Collection<Diversity> diversity) {
        IntList risks = new IntArrayList();
        for (int arc : path) {
            int head = getHead(arc);
            int destination = getHead(path[path.length - 1]);
            risks.add(getLink(arc));
            if (diversity.contains(Diversity.SRLG)) {
                risks.addElements(risks.size(), srlgRisks[getLink(arc)]);
            }
            if (diversity.contains(Diversity.NODE) && head != destination) {
                risks.add(getSwitchRisk(head));
            }
            int domain = getDomain(head);
            if (diversity.contains(Diversity.DOMAIN)
                    && domain != getDomain(getTail(arc))
                    && domain != getDomain(getTail(path[0]))
                    && domain != getDomain(destination)) {
                risks.add(getDomainRisk(domain));
            }
        }
        return risks;
    }

    int getRiskCount() {
        return riskNames.size();
    }

    int getDomainRisk(int domain) {
        return getLinkCount() + getSwitchCount() + domain;
    }

    /** Returns whether taking {@code arc} incurs a risk whose count is not zero. */
    boolean isBlocked(int arc, int[] blockCounts) {
        int head = getHead(arc);
        int count = blockCounts[getLink(arc)]
                | blockCounts[getSwitchRisk(head)]
                | blockCounts[getDomainRisk(getDomain(head))];
        for (int risk : srlgRisks[getLink(arc)]) {
            count |= blockCounts[risk];
        }
        return count != 0;
    }

    private int getSwitchRisk(int switchIndex) {
        return getLinkCount() + switchIndex;
    }
}
