package io.bulkhead.model.network;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.match.Prefixes;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A network split into what each controller group may know. A domain's number is its index in {@link
 * Network#domains()}, and an endpoint's its index in {@link Network#endpoints()}. All other numbers are dense and in
 * network order (links between regions first), so that each equals its element's index in its inventory list, except for ports and shared SRLGs in a
 * domain's inventory.
 *
 * @param domains indexed by domain number
 */
public record Inventories(ParentInventory parent, List<DomainInventory> domains) {
    public Inventories {
        domains = List.copyOf(domains);
    }

    /**
     * Splits {@code network}.
     *
     * @param keyGenerator the source of each domain's leg ID key; a {@code SecureRandom} outside tests
     */
    public static Inventories split(Network network, RandomGenerator keyGenerator) {
        return new InventorySplitter(network).split(keyGenerator);
    }

    /** Returns an inventory without elements that has the settings of {@code source}. */
    public static ParentInventory.Builder copySettings(ParentInventory source) {
        ParentInventory.Builder copy = ParentInventory.newBuilder()
                .setAuditLogMib(source.getAuditLogMib())
                .setHostMtu(source.getHostMtu());
        return source.hasPlanBudget() ? copy.setPlanBudget(source.getPlanBudget()) : copy;
    }

    /** Returns the number, the ID and the addresses that the parent has of {@code endpoint}. */
    public static EndpointEntry.Builder describeAddresses(AccessPort endpoint) {
        return EndpointEntry.newBuilder()
                .setNumber(endpoint.getNumber())
                .setId(endpoint.getId())
                .setIp(endpoint.getIp())
                .addAllPrefixes(
                        endpoint.getVlanId() == 0 ? endpoint.getPrefixesList() : Prefixes.listPrefixes(endpoint));
    }
}
