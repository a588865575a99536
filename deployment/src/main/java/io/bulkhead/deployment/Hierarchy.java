package io.bulkhead.deployment;

import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.RegionSplitter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The tree of a deployment's controller groups.
 *
 * @param regionIds the region of each domain or region that is not a child of the top group
 */
public record Hierarchy(Map<String, String> regionIds) {
    public static final Hierarchy TWO_TIERS = new Hierarchy(Map.of());

    public static Hierarchy fromNetwork(Network network) {
        Map<String, String> regionIds = new LinkedHashMap<>();
        for (Domain domain : network.domains()) {
            if (domain.region() != null) {
                regionIds.put(domain.id(), domain.region());
            }
        }
        return new Hierarchy(regionIds);
    }

    /** Returns the IDs of all groups of {@code network}: the top group, the regions and the domains. */
    public static List<String> listGroups(Network network) {
        List<String> groups = new ArrayList<>(List.of(Network.PARENT_GROUP));
        groups.addAll(fromNetwork(network).listRegions());
        network.domains().forEach(domain -> groups.add(domain.id()));
        return groups;
    }

    public List<String> listRegions() {
        return regionIds.values().stream().distinct().toList();
    }

    public String getParentGroup(String group) {
        return regionIds.getOrDefault(group, Network.PARENT_GROUP);
    }

    /** Returns the inventory of the top group and of each region, every group before its children. */
    public Map<String, ParentInventory> splitInventory(ParentInventory flat) {
        return RegionSplitter.split(flat, regionIds);
    }
}
