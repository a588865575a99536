package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LEGS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REQUESTS;

import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.replication.StoreContents;
import java.util.HashSet;
import java.util.Set;

/** Finds what a domain's store refers to, and a later inventory must therefore keep. */
public final class DomainUsage {
    private DomainUsage() {}

    public static InventoryUsage read(DomainInventory inventory, StoreContents store) {
        InventoryUsage usage = new InventoryUsage();
        for (StoredLeg leg : StoreTables.readTable(store, DOMAIN_TABLE_LEGS, StoredLeg.parser())) {
            usage.switches().set(leg.getStartSwitch());
            leg.getLinksList().forEach(directedLink -> usage.links().set(directedLink >> 1));
            if (leg.getExitPort() >= 0) {
                usage.boundaryLinks().set(leg.getExitPort());
            }
        }
        for (StoredHop stored : StoreTables.readTable(store, DOMAIN_TABLE_HOPS, StoredHop.parser())) {
            usage.boundaryLinks().set(stored.getHop().getEntryPort());
            if (stored.getHop().hasEndpoint()) {
                usage.endpoints().set(stored.getHop().getEndpoint());
            }
        }
        Set<String> endpointIds = new HashSet<>();
        for (Ingress request : StoreTables.readTable(store, DOMAIN_TABLE_REQUESTS, Ingress.parser())) {
            endpointIds.add(request.getSpec().getSource());
            endpointIds.add(request.getSpec().getDestination());
        }
        for (AccessPort endpoint : inventory.getEndpointsList()) {
            if (endpointIds.contains(endpoint.getId())) {
                usage.endpoints().set(endpoint.getNumber());
                usage.switches().set(endpoint.getSwitchNumber());
            }
        }
        for (InteriorLink link : inventory.getLinksList()) {
            if (usage.links().get(link.getNumber())) {
                usage.switches().set(link.getSwitchA());
                usage.switches().set(link.getSwitchB());
            }
        }
        StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_DRAINS, DrainList.parser())
                .forEach(usage::addDrains);
        return usage;
    }
}
