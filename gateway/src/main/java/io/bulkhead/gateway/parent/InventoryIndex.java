package io.bulkhead.gateway.parent;

import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.network.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates the parent's numbers into IDs. Immutable. A number that the inventory no longer has, which an old history
 * entry may use, becomes {@code #number}.
 */
public final class InventoryIndex {
    private final ParentInventory inventory;
    private final Int2ObjectMap<String> domainIds = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<String> srlgIds = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<String> linkIds = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<String> enteredDomainIds = new Int2ObjectOpenHashMap<>();
    private final Map<String, String> endpointDomainIds = new HashMap<>();

    InventoryIndex(ParentInventory inventory) {
        this.inventory = inventory;
        for (DomainEntry domain : inventory.getDomainsList()) {
            domainIds.put(domain.getNumber(), domain.getId());
        }
        for (SharedSrlg srlg : inventory.getSharedSrlgsList()) {
            srlgIds.put(srlg.getNumber(), srlg.getId());
        }
        for (BoundaryLink link : inventory.getBoundaryLinksList()) {
            linkIds.put(link.getNumber(), link.getId());
            enteredDomainIds.put(2 * link.getNumber(), getDomainId(link.getDomainB()));
            enteredDomainIds.put(2 * link.getNumber() + 1, getDomainId(link.getDomainA()));
        }
        for (EndpointEntry endpoint : inventory.getEndpointsList()) {
            endpointDomainIds.put(endpoint.getId(), getDomainId(endpoint.getDomain()));
        }
    }

    public ParentInventory getInventory() {
        return inventory;
    }

    public String getDomainId(int number) {
        return getId(domainIds, number);
    }

    /** Returns the domains of all regions too, but no region. */
    public List<String> listAllDomainIds() {
        return inventory.getDomainsList().stream()
                .flatMap(child -> child.getMemberDomainsCount() == 0
                        ? Stream.of(child.getId())
                        : child.getMemberDomainsList().stream())
                .toList();
    }

    public List<String> listRegionIds() {
        return inventory.getDomainsList().stream()
                .filter(child -> child.getMemberDomainsCount() > 0)
                .map(DomainEntry::getId)
                .toList();
    }

    /** Returns the region that has {@code domainId}, or null. */
    public @Nullable String findRegionId(String domainId) {
        return inventory.getDomainsList().stream()
                .filter(child -> child.getMemberDomainsList().contains(domainId))
                .map(DomainEntry::getId)
                .findAny()
                .orElse(null);
    }

    public String getSrlgId(int number) {
        return getId(srlgIds, number);
    }

    public String getEndpointDomainId(String endpoint) {
        return endpointDomainIds.getOrDefault(endpoint, "#" + endpoint);
    }

    public List<String> listLinkIds(List<Integer> directedLinks) {
        List<String> ids = new ArrayList<>(directedLinks.size());
        directedLinks.forEach(link -> ids.add(getId(linkIds, link / 2)));
        return ids;
    }

    /** Returns the domains of the path that starts in {@code sourceDomainId} and follows {@code directedLinks}. */
    public List<String> listDomainIds(String sourceDomainId, List<Integer> directedLinks) {
        List<String> ids = new ArrayList<>(directedLinks.size() + 1);
        ids.add(directedLinks.isEmpty() ? sourceDomainId : getId(enteredDomainIds, directedLinks.get(0) ^ 1));
        directedLinks.forEach(link -> ids.add(getId(enteredDomainIds, link)));
        return ids;
    }

    private static String getId(Int2ObjectMap<String> ids, int number) {
        String id = ids.get(number);
        return id != null ? id : "#" + number;
    }

    public int getHostMtu() {
        return Network.getHostMtu(getInventory());
    }
}
