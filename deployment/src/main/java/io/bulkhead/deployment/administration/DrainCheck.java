package io.bulkhead.deployment.administration;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A drain acts only in the group that stores it, so an update must not give a drained element to another group. */
final class DrainCheck {
    /** By group: the IDs that it has drained, and that will not be its own. */
    private final Map<String, Set<String>> foreignDrains = new TreeMap<>();

    /** By group: the IDs that will be its own. */
    private final Map<String, Set<String>> nextIdsByGroup = new HashMap<>();

    private final Set<String> gainedIds = new HashSet<>();

    /** Returns the IDs of the elements that the group drains. A region's ports and SRLGs belong to the group above. */
    static Set<String> collectIds(ParentInventory inventory) {
        Set<String> ids = new HashSet<>();
        int outside = inventory.hasOutsideDomain() ? inventory.getOutsideDomain() : -1;
        inventory.getBoundaryLinksList().stream()
                .filter(link -> link.getDomainA() != outside && link.getDomainB() != outside)
                .forEach(link -> ids.add(link.getId()));
        if (!inventory.hasOutsideDomain()) {
            inventory.getSharedSrlgsList().forEach(srlg -> ids.add(srlg.getId()));
        }
        return ids;
    }

    static Set<String> collectIds(DomainInventory inventory) {
        Set<String> ids = new HashSet<>();
        inventory.getSwitchesList().forEach(entry -> ids.add(entry.getId()));
        for (var link : inventory.getLinksList()) {
            ids.add(link.getId());
            link.getPrivateSrlgsList().forEach(srlg -> ids.add(inventory.getPrivateSrlgs(srlg)));
        }
        return ids;
    }

    /** Returns the IDs of the domain's elements that its parent drains. */
    static Set<String> collectBoundaryIds(DomainInventory inventory) {
        Set<String> ids = new HashSet<>();
        inventory.getPortsList().forEach(port -> ids.add(port.getLinkId()));
        inventory.getSharedSrlgsList().forEach(srlg -> ids.add(srlg.getId()));
        return ids;
    }

    void addChange(Set<String> previousIds, Set<String> nextIds) {
        nextIds.stream().filter(id -> !previousIds.contains(id)).forEach(gainedIds::add);
    }

    void addDrains(String group, Collection<String> drainedIds, Set<String> nextIds) {
        nextIdsByGroup.put(group, nextIds);
        replaceDrains(group, drainedIds);
    }

    /** {@code group} must have been added. */
    void replaceDrains(String group, Collection<String> drainedIds) {
        Set<String> ids = new TreeSet<>(drainedIds);
        ids.removeAll(Objects.requireNonNull(nextIdsByGroup.get(group)));
        foreignDrains.put(group, ids);
    }

    boolean isAnyGained(Set<String> ids) {
        return !Collections.disjoint(gainedIds, ids);
    }

    void checkDrains() throws RefusalException {
        for (Map.Entry<String, Set<String>> drains : foreignDrains.entrySet()) {
            drains.getValue().retainAll(gainedIds);
            if (!drains.getValue().isEmpty()) {
                throw new RefusalException("the drains of " + drains.getValue() + " in group " + drains.getKey()
                        + " would end, since these pass to another group; undrain them, apply, and drain them again");
            }
        }
    }
}
