package io.bulkhead.model.network;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.Contract;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventoryOrBuilder;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes and reads the latency floors and bandwidth ceilings between a child's ports, and its shared SRLGs. */
public final class Contracts {
    /** No flow asks for more. */
    static final long UNLIMITED_KBPS = FlowSpecs.MAX_BANDWIDTH_KBPS;

    private Contracts() {}

    public static Contract computeDomainContract(DomainInventoryOrBuilder domain) {
        ContractGraph graph = new ContractGraph();
        domain.getPortsList().forEach(port -> graph.addPort(port.getLinkId(), port.getSwitchNumber()));
        for (InteriorLink link : domain.getLinksList()) {
            graph.addEdge(
                    link.getSwitchA(), link.getSwitchB(), link.getLatencyUs(), LinkCapacities.getReservableKbps(link));
        }
        return addSrlgs(
                graph.computeContract(),
                listSrlgIds(
                        domain.getSharedSrlgsList(),
                        domain.getLinksList().stream().flatMap(link -> link.getSharedSrlgsList().stream())));
    }

    private static Stream<String> listSrlgIds(List<SharedSrlg> srlgs, Stream<Integer> numbers) {
        Set<Integer> selected = numbers.collect(Collectors.toSet());
        return srlgs.stream()
                .filter(srlg -> selected.contains(srlg.getNumber()))
                .map(SharedSrlg::getId);
    }

    /** Returns {@code contract} with {@code sharedIds} too. */
    public static Contract addSrlgs(Contract contract, Stream<String> sharedIds) {
        return contract.toBuilder()
                .setListsSrlgs(true)
                .clearSharedSrlgs()
                .addAllSharedSrlgs(Stream.concat(contract.getSharedSrlgsList().stream(), sharedIds)
                        .distinct()
                        .sorted()
                        .toList())
                .build();
    }

    public static boolean permitsSrlg(Contract contract, String srlgId) {
        return !contract.getListsSrlgs() || Collections.binarySearch(contract.getSharedSrlgsList(), srlgId) >= 0;
    }

    /** Joins the contracts of {@code members} by the links between them. Each end of a link is a node. */
    static Contract computeRegionContract(List<DomainEntry> members, ParentInventory flat) {
        Map<Integer, Map<String, Integer>> portsByMember = new HashMap<>();
        members.forEach(member -> portsByMember.put(member.getNumber(), new HashMap<>()));
        ContractGraph graph = new ContractGraph();
        List<Integer> linkSrlgs = new ArrayList<>();
        for (BoundaryLink link : flat.getBoundaryLinksList()) {
            Map<String, Integer> portsOfA = portsByMember.get(link.getDomainA());
            Map<String, Integer> portsOfB = portsByMember.get(link.getDomainB());
            int nodeA = 2 * link.getNumber();
            if (portsOfA != null) {
                portsOfA.put(link.getId(), nodeA);
            }
            if (portsOfB != null) {
                portsOfB.put(link.getId(), nodeA + 1);
            }
            if (portsOfA != null && portsOfB != null) {
                graph.addEdge(nodeA, nodeA + 1, link.getLatencyUs(), LinkCapacities.getReservableKbps(link));
                linkSrlgs.addAll(link.getSharedSrlgsList());
            } else if (portsOfA != null || portsOfB != null) {
                graph.addPort(link.getId(), portsOfA != null ? nodeA : nodeA + 1);
            }
        }
        for (DomainEntry member : members) {
            Contract contract = member.getContract();
            Map<String, Integer> ports = portsByMember.getOrDefault(member.getNumber(), Map.of());
            ports.forEach((entryId, entry) -> ports.forEach((exitId, exit) -> graph.addEdge(
                    entry, exit, getFloorUs(contract, entryId, exitId), getCeilingKbps(contract, entryId, exitId))));
        }
        if (!members.stream().allMatch(member -> member.getContract().getListsSrlgs())) {
            return graph.computeContract();
        }
        return addSrlgs(
                graph.computeContract(),
                Stream.concat(
                        listSrlgIds(flat.getSharedSrlgsList(), linkSrlgs.stream()),
                        members.stream().flatMap(member -> member.getContract().getSharedSrlgsList().stream())));
    }

    public static int getFloorUs(Contract contract, String entryLinkId, String exitLinkId) {
        int cell = findCell(contract, entryLinkId, exitLinkId);
        return cell < 0 ? 0 : contract.getLatencyFloorsUs(cell);
    }

    public static long getCeilingKbps(Contract contract, String entryLinkId, String exitLinkId) {
        int cell = findCell(contract, entryLinkId, exitLinkId);
        return cell < 0 ? UNLIMITED_KBPS : contract.getBandwidthCeilingsKbps(cell);
    }

    /** Returns the IDs of the children with a port that their contract does not list. */
    public static List<String> listUncoveredChildren(ParentInventory inventory) {
        return inventory.getDomainsList().stream()
                .filter(child -> inventory.getBoundaryLinksList().stream()
                        .filter(link ->
                                link.getDomainA() == child.getNumber() || link.getDomainB() == child.getNumber())
                        .anyMatch(link -> !hasPort(child.getContract(), link.getId())))
                .map(DomainEntry::getId)
                .toList();
    }

    public static boolean hasPort(Contract contract, String linkId) {
        return findCell(contract, linkId, linkId) >= 0;
    }

    private static int findCell(Contract contract, String entryLinkId, String exitLinkId) {
        int row = Collections.binarySearch(contract.getLinkIdsList(), entryLinkId);
        int column = Collections.binarySearch(contract.getLinkIdsList(), exitLinkId);
        return row < 0 || column < 0 ? -1 : row * contract.getLinkIdsCount() + column;
    }
}
