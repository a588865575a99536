package io.bulkhead.model.network;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the inventory of a two-tier parent among a tree of groups. Links, endpoints and shared SRLGs keep their
 * numbers in every tier. A region has the lowest number of its domains.
 */
public final class RegionSplitter {
    private static final String REGION_KIND = "region";

    private final ParentInventory flat;
    private final Map<String, String> regionIds;
    private final Map<String, ParentInventory> inventories = new LinkedHashMap<>();

    private RegionSplitter(ParentInventory flat, Map<String, String> regionIds) {
        this.flat = flat;
        this.regionIds = regionIds;
    }

    /**
     * Returns the inventory of each group by its ID, every group before its children.
     *
     * @param regionIds the region of each domain or region that is not a child of the top group; it has no cycle
     */
    public static Map<String, ParentInventory> split(ParentInventory flat, Map<String, String> regionIds) {
        RegionSplitter splitter = new RegionSplitter(flat, regionIds);
        splitter.addGroup(Network.PARENT_GROUP, 0, flat.getDomainsList());
        return splitter.inventories;
    }

    private void addGroup(String groupId, int depth, List<DomainEntry> members) {
        Map<String, List<DomainEntry>> membersByChild = new LinkedHashMap<>();
        for (DomainEntry member : members) {
            membersByChild
                    .computeIfAbsent(findChildId(groupId, member.getId()), unused -> new ArrayList<>())
                    .add(member);
        }
        ParentInventory.Builder inventory =
                Inventories.copySettings(flat).setDepth(depth).addAllSharedSrlgs(flat.getSharedSrlgsList());
        Map<Integer, Integer> childNumbers = new HashMap<>();
        membersByChild.forEach((childId, childMembers) -> {
            DomainEntry child = createChild(childId, childMembers);
            inventory.addDomains(child);
            childMembers.forEach(member -> childNumbers.put(member.getNumber(), child.getNumber()));
        });
        int outside = Collections.max(childNumbers.values()) + 1;
        if (depth > 0) {
            inventory.setOutsideDomain(outside);
        }
        addLinks(inventory, childNumbers, outside);
        for (EndpointEntry endpoint : flat.getEndpointsList()) {
            Integer child = childNumbers.get(endpoint.getDomain());
            if (child != null) {
                inventory.addEndpoints(endpoint.toBuilder().setDomain(child));
            }
        }
        inventories.put(groupId, inventory.build());
        for (DomainEntry child : inventory.getDomainsList()) {
            if (child.getMemberDomainsCount() > 0) {
                addGroup(child.getId(), depth + 1, membersByChild.getOrDefault(child.getId(), List.of()));
            }
        }
    }

    /** Returns the child of {@code groupId} that is, or contains, {@code id}. */
    private String findChildId(String groupId, String id) {
        String regionId = regionIds.getOrDefault(id, Network.PARENT_GROUP);
        return regionId.equals(groupId) ? id : findChildId(groupId, regionId);
    }

    private DomainEntry createChild(String id, List<DomainEntry> members) {
        if (members.get(0).getId().equals(id)) {
            return members.get(0);
        }
        return DomainEntry.newBuilder()
                .setNumber(
                        members.stream().mapToInt(DomainEntry::getNumber).min().orElseThrow())
                .setId(id)
                .setKind(REGION_KIND)
                .setContract(Contracts.computeRegionContract(members, flat))
                .addAllMemberDomains(members.stream().map(DomainEntry::getId).toList())
                .build();
    }

    private void addLinks(ParentInventory.Builder inventory, Map<Integer, Integer> childNumbers, int outside) {
        for (BoundaryLink link : flat.getBoundaryLinksList()) {
            int childA = childNumbers.getOrDefault(link.getDomainA(), outside);
            int childB = childNumbers.getOrDefault(link.getDomainB(), outside);
            if (childA == childB) {
                continue;
            }
            BoundaryLink.Builder entry = link.toBuilder().setDomainA(childA).setDomainB(childB);
            if (childA == outside || childB == outside) {
                reduceToPort(entry, childA == outside);
            }
            inventory.addBoundaryLinks(entry);
        }
    }

    /** Both ends get the site of the region's own, so that its ports have the same sites as in the group above. */
    private static void reduceToPort(BoundaryLink.Builder link, boolean isOutsideAtA) {
        link.clearLatencyUs().clearSharedSrlgs();
        if (!(isOutsideAtA ? link.hasSiteB() : link.hasSiteA())) {
            link.clearSiteA().clearSiteB();
        } else if (isOutsideAtA) {
            link.setSiteA(link.getSiteB());
        } else {
            link.setSiteB(link.getSiteA());
        }
    }
}
