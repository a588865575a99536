package io.bulkhead.deployment.inventory;

import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.deployment.inventory.InventoryChange.Kind;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.match.PrefixMap;
import io.bulkhead.model.match.Prefixes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds to the inventory of another deployment's backup the elements that only a new {@code init} has, since a domain deletes the
 * rules of every element that it lacks. The two must have no {@link NumberConflicts}. The result has the backup's revision.
 *
 * <p>Either network may be the earlier one. So an element that the other lacks, or has changed disruptively, stays as the backup has it.
 * Nothing is added if such an element then shares a port, a datapath ID or an address with another.
 */
public final class LaterElements {
    private LaterElements() {}

    public static ParentInventory addLaterElements(ParentInventory backup, ParentInventory initialized) {
        List<InventoryChange> changes = InventoryDiff.compare(backup, initialized);
        Collection<EndpointEntry> endpoints = revertChanges(
                initialized.getEndpointsList(),
                backup.getEndpointsList(),
                EndpointEntry::getNumber,
                changes,
                Kind.ENDPOINT);
        if (!hasAddition(changes) || hasOverlap(endpoints.stream().map(Prefixes::listPrefixes))) {
            return backup;
        }
        Set<String> domainIds =
                initialized.getDomainsList().stream().map(DomainEntry::getId).collect(Collectors.toSet());
        return backup.toBuilder()
                .clearDomains()
                .addAllDomains(
                        mergeByNumber(backup.getDomainsList(), initialized.getDomainsList(), DomainEntry::getNumber))
                .clearBoundaryLinks()
                .addAllBoundaryLinks(mergeByNumber(
                        backup.getBoundaryLinksList(), initialized.getBoundaryLinksList(), BoundaryLink::getNumber))
                .clearSharedSrlgs()
                .addAllSharedSrlgs(mergeSrlgs(backup.getSharedSrlgsList(), initialized.getSharedSrlgsList()))
                .clearEndpoints()
                .addAllEndpoints(endpoints)
                .clearRemovedDomains()
                .addAllRemovedDomains(backup.getRemovedDomainsList().stream()
                        .filter(id -> !domainIds.contains(id))
                        .toList())
                .build();
    }

    /**
     * Omits the later endpoints of a switch that has several. Their numbers may be exchanged, and the switch would then deliver
     * the packets of running rules to the wrong one.
     */
    public static DomainInventory addLaterElements(DomainInventory backup, DomainInventory initialized) {
        DomainInventory withSrlgs = initialized.toBuilder()
                .clearSharedSrlgs()
                .addAllSharedSrlgs(mergeSrlgs(backup.getSharedSrlgsList(), initialized.getSharedSrlgsList()))
                .build();
        DomainInventory renumbered =
                InventoryNumbers.renumberDomain(initialized, backup, DomainBoundary.extract(withSrlgs));
        List<InventoryChange> changes = InventoryDiff.compare(backup, renumbered);
        DomainInventory merged = renumbered.toBuilder()
                .clearSwitches()
                .addAllSwitches(revertChanges(
                        renumbered.getSwitchesList(),
                        backup.getSwitchesList(),
                        SwitchEntry::getNumber,
                        changes,
                        Kind.SWITCH))
                .clearLinks()
                .addAllLinks(revertChanges(
                        renumbered.getLinksList(), backup.getLinksList(), InteriorLink::getNumber, changes, Kind.LINK))
                .clearPorts()
                .addAllPorts(revertChanges(
                        renumbered.getPortsList(),
                        backup.getPortsList(),
                        BoundaryPort::getNumber,
                        changes,
                        Kind.BOUNDARY_LINK))
                .clearEndpoints()
                .addAllEndpoints(revertChanges(
                        renumbered.getEndpointsList(),
                        backup.getEndpointsList(),
                        AccessPort::getNumber,
                        changes,
                        Kind.ENDPOINT))
                .clearSharedSrlgs()
                .addAllSharedSrlgs(mergeSrlgs(backup.getSharedSrlgsList(), renumbered.getSharedSrlgsList()))
                .build();
        if (!hasAddition(changes) || hasCollision(merged, renumbered)) {
            return backup;
        }
        Set<String> earlierIds =
                backup.getEndpointsList().stream().map(AccessPort::getId).collect(Collectors.toSet());
        Map<Integer, Long> laterCounts = merged.getEndpointsList().stream()
                .filter(endpoint -> !earlierIds.contains(endpoint.getId()))
                .collect(Collectors.groupingBy(AccessPort::getSwitchNumber, Collectors.counting()));
        return merged.toBuilder()
                .clearEndpoints()
                .addAllEndpoints(merged.getEndpointsList().stream()
                        .filter(endpoint -> earlierIds.contains(endpoint.getId())
                                || laterCounts.getOrDefault(endpoint.getSwitchNumber(), 0L) == 1)
                        .toList())
                .build();
    }

    private static boolean hasAddition(List<InventoryChange> changes) {
        return changes.stream().anyMatch(change -> change.operation() == InventoryChange.Operation.ADD);
    }

    /** Returns {@code initialized} without the disruptive {@code changes} of its {@code kind}. */
    private static <T> Collection<T> revertChanges(
            List<T> initialized,
            List<T> backup,
            Function<T, Integer> getNumber,
            List<InventoryChange> changes,
            Kind kind) {
        Set<Integer> numbers = changes.stream()
                .filter(change -> change.isDisruptive() && change.kind() == kind)
                .map(InventoryChange::number)
                .collect(Collectors.toSet());
        return mergeByNumber(
                backup.stream()
                        .filter(element -> numbers.contains(getNumber.apply(element)))
                        .toList(),
                initialized,
                getNumber);
    }

    private static boolean hasCollision(DomainInventory inventory, DomainInventory initialized) {
        List<List<Integer>> ports = new ArrayList<>();
        for (InteriorLink link : inventory.getLinksList()) {
            ports.add(List.of(link.getSwitchA(), link.getPortA()));
            ports.add(List.of(link.getSwitchB(), link.getPortB()));
        }
        inventory.getPortsList().forEach(port -> ports.add(List.of(port.getSwitchNumber(), port.getSwitchPort())));
        // Endpoints may share a port, but only one network's rules on that were checked.
        Set<AccessPort> checkedEndpoints = Set.copyOf(initialized.getEndpointsList());
        inventory.getEndpointsList().stream()
                .collect(Collectors.partitioningBy(
                        checkedEndpoints::contains,
                        Collectors.mapping(
                                endpoint -> List.of(endpoint.getSwitchNumber(), endpoint.getSwitchPort()),
                                Collectors.toSet())))
                .values()
                .forEach(ports::addAll);
        return hasDuplicate(ports)
                || hasDuplicate(inventory.getSwitchesList().stream()
                        .map(SwitchEntry::getDatapathId)
                        .toList())
                || hasOverlap(inventory.getEndpointsList().stream().map(Prefixes::listPrefixes));
    }

    private static boolean hasDuplicate(List<?> values) {
        return Set.copyOf(values).size() < values.size();
    }

    private static boolean hasOverlap(Stream<List<Prefix>> prefixesByEndpoint) {
        PrefixMap<Prefix> earlier = new PrefixMap<>();
        for (List<Prefix> prefixes : prefixesByEndpoint.toList()) {
            if (prefixes.stream().anyMatch(prefix -> earlier.findOwner(prefix) != null)) {
                return true;
            }
            prefixes.forEach(prefix -> earlier.putPrefix(prefix, prefix));
        }
        return false;
    }

    private static Collection<SharedSrlg> mergeSrlgs(List<SharedSrlg> backup, List<SharedSrlg> initialized) {
        return mergeByNumber(backup, initialized, SharedSrlg::getNumber);
    }

    private static <T> Collection<T> mergeByNumber(
            List<T> backup, List<T> initialized, Function<T, Integer> getNumber) {
        Map<Integer, T> elements = new TreeMap<>();
        initialized.forEach(element -> elements.put(getNumber.apply(element), element));
        backup.forEach(element -> elements.put(getNumber.apply(element), element));
        return elements.values();
    }
}
