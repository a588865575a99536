package io.bulkhead.deployment.inventory;

import io.bulkhead.deployment.DomainBoundary;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Adds to the inventory of another deployment's backup the elements that only a new {@code init} has, since a domain deletes the
 * rules of every element that it lacks. The two must have no {@link NumberConflicts}. The result has the backup's revision.
 */
public final class LaterElements {
    private LaterElements() {}

    public static ParentInventory addLaterElements(ParentInventory backup, ParentInventory initialized) {
        if (!isExtension(InventoryDiff.compare(backup, initialized))) {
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
                .addAllEndpoints(initialized.getEndpointsList())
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
        if (!isExtension(InventoryDiff.compare(backup, renumbered))) {
            return backup;
        }
        Set<String> earlierIds =
                backup.getEndpointsList().stream().map(AccessPort::getId).collect(Collectors.toSet());
        Map<Integer, Long> laterCounts = renumbered.getEndpointsList().stream()
                .filter(endpoint -> !earlierIds.contains(endpoint.getId()))
                .collect(Collectors.groupingBy(AccessPort::getSwitchNumber, Collectors.counting()));
        return renumbered.toBuilder()
                .clearEndpoints()
                .addAllEndpoints(renumbered.getEndpointsList().stream()
                        .filter(endpoint -> earlierIds.contains(endpoint.getId())
                                || laterCounts.getOrDefault(endpoint.getSwitchNumber(), 0L) == 1)
                        .toList())
                .build();
    }

    /** After any other difference, the network of {@code init} may be the earlier one. */
    private static boolean isExtension(List<InventoryChange> changes) {
        return changes.stream().anyMatch(change -> change.operation() == InventoryChange.Operation.ADD)
                && changes.stream().noneMatch(InventoryChange::isDisruptive);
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
