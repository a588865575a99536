package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_HOPS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LEGS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_REQUESTS;

import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Finds what the flows in a domain's store use, and a later inventory must therefore keep. */
public final class DomainUsage {
    private DomainUsage() {}

    public static InventoryUsage read(DomainInventory inventory, StoreContents store) {
        return read(inventory, inventory, store);
    }

    /** Omits the pending removals that a change to {@code next} completes. */
    public static InventoryUsage read(DomainInventory inventory, DomainInventory next, StoreContents store) {
        InventoryUsage usage = new InventoryUsage();
        Long2LongOpenHashMap ratesByLeg = new Long2LongOpenHashMap();
        addHops(store, usage, ratesByLeg);
        addIngressLegs(store, ratesByLeg);
        BitSet removedSwitches = new BitSet();
        inventory.getSwitchesList().forEach(entry -> removedSwitches.set(entry.getNumber()));
        next.getSwitchesList().forEach(entry -> removedSwitches.clear(entry.getNumber()));
        addRemovals(inventory, next, removedSwitches, store, usage, ratesByLeg);
        for (long legId : ratesByLeg.keySet()) {
            if (store.getTable(DOMAIN_TABLE_LEGS.getNumber()).containsKey(legId)) {
                StoredLeg leg = StoreTables.readRecord(store, DOMAIN_TABLE_LEGS, legId, StoredLeg.parser());
                usage.switches().set(leg.getStartSwitch());
                leg.getLinksList().forEach(directedLink -> usage.links().set(directedLink >> 1));
                usage.addReservation(leg.getLinksList(), ratesByLeg.get(legId));
                if (leg.getExitPort() >= 0) {
                    usage.boundaryLinks().set(leg.getExitPort());
                }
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
        BitSet aheadSwitches = findAheadSwitches(store);
        if (!aheadSwitches.isEmpty()) {
            // While no switch has answered, nothing shows that one of them is dead.
            int switchCount = inventory.getSwitchesCount();
            if (findUnreadSwitches(store, StoredUnreadSwitch::getMayHaveLostRules)
                                    .cardinality()
                            == switchCount
                    && removedSwitches.cardinality() < switchCount) {
                removedSwitches.clear();
            }
            aheadSwitches.and(removedSwitches);
            addAllElements(inventory, aheadSwitches, usage);
        }
        return usage;
    }

    /** Returns the switches that may have rules which the store lacks. Their legs may cross any link. */
    public static BitSet findAheadSwitches(StoreContents store) {
        return findUnreadSwitches(store, stored -> stored.getIsAhead() || stored.getMayHaveLostRules());
    }

    private static BitSet findUnreadSwitches(StoreContents store, Predicate<StoredUnreadSwitch> isSelected) {
        DomainTable table = DomainTable.DOMAIN_TABLE_UNREAD_SWITCHES;
        BitSet switches = new BitSet();
        for (long number : store.getTable(table.getNumber()).keySet()) {
            StoredUnreadSwitch stored = StoreTables.readRecord(store, table, number, StoredUnreadSwitch.parser());
            switches.set((int) number, isSelected.test(stored));
        }
        return switches;
    }

    /** Omits {@code omittedSwitches}, and their links, ports and endpoints. */
    private static void addAllElements(DomainInventory inventory, BitSet omittedSwitches, InventoryUsage usage) {
        inventory.getSwitchesList().stream()
                .filter(entry -> !omittedSwitches.get(entry.getNumber()))
                .forEach(entry -> usage.switches().set(entry.getNumber()));
        inventory.getLinksList().stream()
                .filter(link -> !omittedSwitches.get(link.getSwitchA()) && !omittedSwitches.get(link.getSwitchB()))
                .forEach(link -> usage.links().set(link.getNumber()));
        inventory.getPortsList().stream()
                .filter(port -> !omittedSwitches.get(port.getSwitchNumber()))
                .forEach(port -> usage.boundaryLinks().set(port.getNumber()));
        inventory.getEndpointsList().stream()
                .filter(endpoint -> !omittedSwitches.get(endpoint.getSwitchNumber()))
                .forEach(endpoint -> usage.endpoints().set(endpoint.getNumber()));
    }

    /** A dormant hop belongs to a plan, and carries no flow until an activation gives it a rate. */
    private static void addHops(StoreContents store, InventoryUsage usage, Long2LongOpenHashMap ratesByLeg) {
        LongSet activatedKeys = new LongOpenHashSet();
        StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_ACTIVATED_HOPS, StoredHopRates.parser())
                .forEach(rates -> activatedKeys.addAll(rates.getKeysList()));
        for (long key : store.getTable(DOMAIN_TABLE_HOPS.getNumber()).keySet()) {
            Hop hop = StoreTables.readRecord(store, DOMAIN_TABLE_HOPS, key, StoredHop.parser())
                    .getHop();
            if (!hop.getIsDormant() || activatedKeys.contains(key)) {
                ratesByLeg.addTo(hop.getLegId(), hop.getRateKbps());
                usage.boundaryLinks().set(hop.getEntryPort());
                if (hop.hasEndpoint()) {
                    usage.endpoints().set(hop.getEndpoint());
                }
            }
        }
    }

    /**
     * Only its ingress switch can confirm a removal, so the paths leave with that switch. A switch that stays may still forward,
     * so it keeps its endpoints too: the parent completes the delete of a flow whose source has left.
     */
    private static void addRemovals(
            DomainInventory inventory,
            DomainInventory next,
            BitSet removedSwitches,
            StoreContents store,
            InventoryUsage usage,
            Long2LongOpenHashMap ratesByLeg) {
        BitSet forwardingSwitches = new BitSet();
        for (StoredRemoval removal :
                StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_REMOVALS, StoredRemoval.parser())) {
            if (removal.getRetiringPathsCount() > 0 && !removedSwitches.get(removal.getIngressSwitch())) {
                removal.getRetiringPathsList().forEach(path -> ratesByLeg.addTo(path.getLegId(), 0));
                forwardingSwitches.set(removal.getIngressSwitch());
            }
        }
        BitSet keptEndpoints = new BitSet();
        next.getEndpointsList().forEach(endpoint -> keptEndpoints.set(endpoint.getNumber()));
        for (AccessPort endpoint : inventory.getEndpointsList()) {
            if (forwardingSwitches.get(endpoint.getSwitchNumber()) && !keptEndpoints.get(endpoint.getNumber())) {
                usage.endpoints().set(endpoint.getNumber());
            }
        }
    }

    /** A silent switch may still send on a retiring path. */
    private static void addIngressLegs(StoreContents store, Long2LongOpenHashMap ratesByLeg) {
        for (StoredIngress ingress :
                StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_INGRESSES, StoredIngress.parser())) {
            ingress.getPathsList().forEach(path -> ratesByLeg.addTo(path.getLegId(), path.getBandwidthKbps()));
            ingress.getRetiringPathsList().forEach(path -> ratesByLeg.addTo(path.getLegId(), 0));
        }
        for (StoredActivation activation :
                StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_ACTIVATED_INGRESSES, StoredActivation.parser())) {
            activation.getIngressesList().stream()
                    .flatMap(ingress -> ingress.getPathsList().stream())
                    .forEach(path -> ratesByLeg.addTo(path.getFirstLegId(), 0));
        }
    }
}
