package io.bulkhead.deployment.inventory;

import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.NextNumbers;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.LinkCapacities;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Renumbers inventories that were split from a network file, so that each element keeps the number under which logs
 * and switches know it. Results list their elements in the order of their numbers.
 */
public final class InventoryNumbers {
    private InventoryNumbers() {}

    public static ParentInventory renumberParent(ParentInventory split, ParentInventory previous) {
        NextNumbers next = previous.getNextNumbers();
        var domains =
                new Numbering(previous.getDomainsList(), DomainEntry::getId, DomainEntry::getNumber, next.getDomain());
        var links = new Numbering(
                previous.getBoundaryLinksList(), BoundaryLink::getId, BoundaryLink::getNumber, next.getBoundaryLink());
        var endpoints = new Numbering(
                previous.getEndpointsList(), EndpointEntry::getId, EndpointEntry::getNumber, next.getEndpoint());
        var srlgs = new Numbering(
                previous.getSharedSrlgsList(), SharedSrlg::getId, SharedSrlg::getNumber, next.getSharedSrlg());
        // In a split inventory, each number is also the element's index.
        List<DomainEntry> newDomains = split.getDomainsList().stream()
                .map(domain -> domain.toBuilder()
                        .setNumber(domains.assignNumber(domain.getId()))
                        .build())
                .toList();
        List<SharedSrlg> newSrlgs = split.getSharedSrlgsList().stream()
                .map(srlg -> srlg.toBuilder()
                        .setNumber(srlgs.assignNumber(srlg.getId()))
                        .build())
                .toList();
        Map<String, Long> toleratedKbps = previous.getBoundaryLinksList().stream()
                .collect(Collectors.toMap(BoundaryLink::getId, LinkCapacities::getToleratedKbps, Math::max));
        Stream<BoundaryLink> newLinks = split.getBoundaryLinksList().stream()
                .map(link -> link.toBuilder()
                        .setNumber(links.assignNumber(link.getId()))
                        .setFormerReservableKbps(computeFormerKbps(
                                toleratedKbps.getOrDefault(link.getId(), 0L),
                                link.getReservableKbps(),
                                link.getCapacityKbps()))
                        .setDomainA(newDomains.get(link.getDomainA()).getNumber())
                        .setDomainB(newDomains.get(link.getDomainB()).getNumber())
                        .clearSharedSrlgs()
                        .addAllSharedSrlgs(link.getSharedSrlgsList().stream()
                                .map(index -> newSrlgs.get(index).getNumber())
                                .toList())
                        .build());
        Stream<EndpointEntry> newEndpoints = split.getEndpointsList().stream()
                .map(endpoint -> endpoint.toBuilder()
                        .setNumber(endpoints.assignNumber(endpoint.getId()))
                        .setDomain(newDomains.get(endpoint.getDomain()).getNumber())
                        .build());
        ParentInventory.Builder renumbered = Inventories.copySettings(split)
                .addAllDomains(sortByNumber(newDomains.stream(), DomainEntry::getNumber))
                .addAllBoundaryLinks(sortByNumber(newLinks, BoundaryLink::getNumber))
                .addAllEndpoints(sortByNumber(newEndpoints, EndpointEntry::getNumber))
                .addAllSharedSrlgs(sortByNumber(newSrlgs.stream(), SharedSrlg::getNumber));
        Set<String> removedDomains = new TreeSet<>(previous.getRemovedDomainsList());
        previous.getDomainsList().forEach(domain -> removedDomains.add(domain.getId()));
        newDomains.forEach(domain -> removedDomains.remove(domain.getId()));
        renumbered.addAllRemovedDomains(removedDomains);
        NextNumbers newNext = NextNumbers.newBuilder()
                .setDomain(domains.getNextNumber())
                .setBoundaryLink(links.getNextNumber())
                .setEndpoint(endpoints.getNextNumber())
                .setSharedSrlg(srlgs.getNextNumber())
                .build();
        return (newNext.equals(NextNumbers.getDefaultInstance()) ? renumbered : renumbered.setNextNumbers(newNext))
                .build();
    }

    /**
     * Renumbers one domain's inventory.
     *
     * @param previous the domain's present inventory, or {@code split} itself for a new domain
     * @param boundary numbers the ports and endpoints, and decides which SRLGs are shared
     */
    public static DomainInventory renumberDomain(
            DomainInventory split, DomainInventory previous, DomainBoundary boundary) {
        var switches = new Numbering(
                previous.getSwitchesList(), SwitchEntry::getId, SwitchEntry::getNumber, previous.getNextSwitchNumber());
        var links = new Numbering(
                previous.getLinksList(), InteriorLink::getId, InteriorLink::getNumber, previous.getNextLinkNumber());
        Map<String, Integer> sharedSrlgs = boundary.sharedSrlgs();

        List<SwitchEntry> newSwitches = split.getSwitchesList().stream()
                .map(entry -> entry.toBuilder()
                        .setNumber(switches.assignNumber(entry.getId()))
                        .build())
                .toList();
        SortedMap<Integer, SharedSrlg> newSharedSrlgs = new TreeMap<>();
        Stream.concat(split.getSharedSrlgsList().stream().map(SharedSrlg::getId), split.getPrivateSrlgsList().stream())
                .filter(sharedSrlgs::containsKey)
                .map(id -> SharedSrlg.newBuilder()
                        .setId(id)
                        .setNumber(getNumber(sharedSrlgs, id))
                        .build())
                .forEach(srlg -> newSharedSrlgs.put(srlg.getNumber(), srlg));
        List<String> privateSrlgs = new ArrayList<>(previous.getPrivateSrlgsList());
        Map<Integer, String> splitSrlgIds = indexSrlgIds(split.getSharedSrlgsList());
        Map<String, Long> toleratedKbps = previous.getLinksList().stream()
                .collect(Collectors.toMap(InteriorLink::getId, LinkCapacities::getToleratedKbps));
        List<InteriorLink> newLinks = new ArrayList<>();
        for (InteriorLink link : split.getLinksList()) {
            InteriorLink.Builder builder = link.toBuilder()
                    .setNumber(links.assignNumber(link.getId()))
                    .setFormerReservableKbps(computeFormerKbps(
                            toleratedKbps.getOrDefault(link.getId(), 0L),
                            link.getReservableKbps(),
                            link.getCapacityKbps()))
                    .setSwitchA(newSwitches.get(link.getSwitchA()).getNumber())
                    .setSwitchB(newSwitches.get(link.getSwitchB()).getNumber())
                    .clearSharedSrlgs()
                    .clearPrivateSrlgs();
            for (String id : listSrlgIds(link, splitSrlgIds, split.getPrivateSrlgsList())) {
                if (sharedSrlgs.containsKey(id)) {
                    builder.addSharedSrlgs(getNumber(sharedSrlgs, id));
                } else {
                    if (!privateSrlgs.contains(id)) {
                        privateSrlgs.add(id);
                    }
                    builder.addPrivateSrlgs(privateSrlgs.indexOf(id));
                }
            }
            newLinks.add(builder.build());
        }
        Stream<BoundaryPort> newPorts = split.getPortsList().stream()
                .map(port -> port.toBuilder()
                        .setNumber(getNumber(boundary.boundaryLinks(), port.getLinkId()))
                        .setSwitchNumber(newSwitches.get(port.getSwitchNumber()).getNumber())
                        .build());
        Stream<AccessPort> newEndpoints = split.getEndpointsList().stream()
                .map(endpoint -> endpoint.toBuilder()
                        .setNumber(getNumber(boundary.endpoints(), endpoint.getId()))
                        .setSwitchNumber(
                                newSwitches.get(endpoint.getSwitchNumber()).getNumber())
                        .build());
        return DomainInventory.newBuilder()
                .setId(split.getId())
                .setLegIdKey(previous.getLegIdKey())
                .setHostMtu(split.getHostMtu())
                .setRevision(previous.getRevision())
                .setNextSwitchNumber(switches.getNextNumber())
                .setNextLinkNumber(links.getNextNumber())
                .addAllSwitches(sortByNumber(newSwitches.stream(), SwitchEntry::getNumber))
                .addAllLinks(sortByNumber(newLinks.stream(), InteriorLink::getNumber))
                .addAllPorts(sortByNumber(newPorts, BoundaryPort::getNumber))
                .addAllEndpoints(sortByNumber(newEndpoints, AccessPort::getNumber))
                .addAllSharedSrlgs(newSharedSrlgs.values())
                .addAllPrivateSrlgs(privateSrlgs)
                .build();
    }

    /** A lower limit evicts no flow. Only a link without flows can lose capacity. */
    private static long computeFormerKbps(long toleratedKbps, long reservableKbps, long capacityKbps) {
        return toleratedKbps > reservableKbps && toleratedKbps <= capacityKbps ? toleratedKbps : 0;
    }

    /** Returns every element of the top group's and the regions' inventories, for {@link #renumberParent}. */
    public static ParentInventory collectElements(Collection<ParentInventory> inventories) {
        ParentInventory.Builder all = ParentInventory.newBuilder();
        for (ParentInventory inventory : inventories) {
            inventory.getDomainsList().stream()
                    .filter(child -> child.getMemberDomainsCount() == 0)
                    .forEach(all::addDomains);
            all.addAllBoundaryLinks(inventory.getBoundaryLinksList())
                    .addAllEndpoints(inventory.getEndpointsList())
                    .addAllSharedSrlgs(inventory.getSharedSrlgsList())
                    .addAllRemovedDomains(inventory.getRemovedDomainsList())
                    .mergeNextNumbers(inventory.getNextNumbers());
        }
        return all.build();
    }

    /** Returns the parent's inventory with the shared SRLGs of {@code previous} too. One stays shared, so that its drain keeps its effect. */
    public static ParentInventory retainSharedSrlgs(Inventories split, ParentInventory previous) {
        ParentInventory.Builder extended = split.parent().toBuilder();
        Set<String> ids =
                new HashSet<>(indexSrlgIds(extended.getSharedSrlgsList()).values());
        for (SharedSrlg srlg : previous.getSharedSrlgsList()) {
            if (ids.add(srlg.getId())) {
                extended.addSharedSrlgs(srlg.toBuilder().setNumber(extended.getSharedSrlgsCount()));
            }
        }
        for (DomainEntry.Builder domain : extended.getDomainsBuilderList()) {
            List<String> privateIds = split.domains().get(domain.getNumber()).getPrivateSrlgsList();
            domain.setContract(
                    Contracts.addSrlgs(domain.getContract(), privateIds.stream().filter(ids::contains)));
        }
        return extended.build();
    }

    static Map<Integer, String> indexSrlgIds(List<SharedSrlg> srlgs) {
        return srlgs.stream().collect(Collectors.toMap(SharedSrlg::getNumber, SharedSrlg::getId));
    }

    static List<String> listSrlgIds(InteriorLink link, Map<Integer, String> sharedIds, List<String> privateIds) {
        return Stream.concat(
                        link.getSharedSrlgsList().stream().map(number -> Objects.requireNonNull(sharedIds.get(number))),
                        link.getPrivateSrlgsList().stream().map(privateIds::get))
                .toList();
    }

    private static int getNumber(Map<String, Integer> numbers, String id) {
        return Objects.requireNonNull(numbers.get(id), id);
    }

    private static <T> List<T> sortByNumber(Stream<T> elements, ToIntFunction<T> getNumber) {
        return elements.sorted(Comparator.comparingInt(getNumber)).toList();
    }
}
