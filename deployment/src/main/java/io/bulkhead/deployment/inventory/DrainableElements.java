package io.bulkhead.deployment.inventory;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import java.util.Set;
import java.util.TreeSet;

/** The IDs of the elements that can pass from one group to another, by the group that stores their drains. */
public final class DrainableElements {
    private DrainableElements() {}

    /** A region's ports belong to the group above. */
    public static Set<String> collectIds(ParentInventory inventory) {
        Set<String> ids = new TreeSet<>();
        int outside = inventory.hasOutsideDomain() ? inventory.getOutsideDomain() : -1;
        inventory.getBoundaryLinksList().stream()
                .filter(link -> link.getDomainA() != outside && link.getDomainB() != outside)
                .forEach(link -> ids.add(link.getId()));
        return ids;
    }

    public static Set<String> collectIds(DomainInventory inventory) {
        Set<String> ids = new TreeSet<>();
        inventory.getSwitchesList().forEach(entry -> ids.add(entry.getId()));
        for (var link : inventory.getLinksList()) {
            ids.add(link.getId());
            link.getPrivateSrlgsList().forEach(srlg -> ids.add(inventory.getPrivateSrlgs(srlg)));
        }
        return ids;
    }
}
