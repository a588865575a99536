package io.bulkhead.deployment.inventory;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.bulkhead.deployment.inventory.InventoryChange.Kind;
import io.bulkhead.deployment.inventory.InventoryChange.Operation;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Compares two inventories of one group, in which the same element has the same number. */
public final class InventoryDiff {
    /** Each group checks its flows' paths after a change, and moves those that a latency or an SRLG has made noncompliant. */
    private static final Set<String> NON_DISRUPTIVE_FIELDS =
            Set.of("kind", "contract", "site_a", "site_b", "reservable_kbps", "latency_us");

    /** They change only how an endpoint's switch answers ARP and addresses its frames. The top group checks its streams against the groups. */
    private static final Set<String> DEVICE_FIELDS =
            Set.of("mac", "hosts", "next_hop_mac", "gateway_ip", "port_group", "vlan_group");

    private static final String CAPACITY_FIELD = "capacity_kbps";
    private static final String DATAPATH_FIELD = "datapath_id";

    private record Key(Kind kind, String id) {}

    /** SRLGs are compared by ID, because one may turn from private to shared while its links stay the same. */
    private record Element(int number, Message fields, Set<String> srlgs) {}

    private InventoryDiff() {}

    public static List<InventoryChange> compare(ParentInventory previous, ParentInventory next) {
        List<InventoryChange> changes = compare(indexElements(previous), indexElements(next));
        compareSetting("audit_log_mib", formatAuditLogLimit(previous), formatAuditLogLimit(next), changes);
        compareSetting("plan_budget", formatPlanBudget(previous), formatPlanBudget(next), changes);
        compareSetting(
                "host_mtu",
                Integer.toString(Network.getHostMtu(previous)),
                Integer.toString(Network.getHostMtu(next)),
                changes);
        return changes;
    }

    public static List<InventoryChange> compare(DomainInventory previous, DomainInventory next) {
        List<InventoryChange> changes = compare(indexElements(previous), indexElements(next));
        compareSetting(
                "host_mtu",
                Integer.toString(Network.getHostMtu(previous)),
                Integer.toString(Network.getHostMtu(next)),
                changes);
        return changes;
    }

    /** Lists the private SRLGs that become shared. That modifies no element, so {@link #compare} omits it. */
    public static List<InventoryChange> compareSrlgSharing(DomainInventory previous, DomainInventory next) {
        Set<String> ids = new TreeSet<>(
                InventoryNumbers.indexSrlgIds(next.getSharedSrlgsList()).values());
        ids.retainAll(previous.getPrivateSrlgsList());
        previous.getSharedSrlgsList().forEach(srlg -> ids.remove(srlg.getId()));
        List<InventoryChange> changes = new ArrayList<>();
        ids.forEach(id -> compareSetting("srlg " + id, "private", "shared", changes));
        return changes;
    }

    private static List<InventoryChange> compare(Map<Key, Element> previous, Map<Key, Element> next) {
        List<InventoryChange> changes = new ArrayList<>();
        previous.forEach((key, before) -> {
            Element after = next.get(key);
            if (after == null) {
                changes.add(new InventoryChange(Operation.REMOVE, key.kind, key.id, before.number, "", true));
            } else if (!after.equals(before)) {
                changes.add(describeModification(key, before, after, previous.values()));
            }
        });
        next.forEach((key, after) -> {
            if (!previous.containsKey(key)) {
                changes.add(new InventoryChange(Operation.ADD, key.kind, key.id, after.number, "", false));
            }
        });
        return changes;
    }

    private static void compareSetting(String name, String previous, String next, List<InventoryChange> changes) {
        if (!previous.equals(next)) {
            changes.add(new InventoryChange(Operation.MODIFY, Kind.SETTING, name, 0, previous + " -> " + next, false));
        }
    }

    private static String formatAuditLogLimit(ParentInventory inventory) {
        return inventory.getAuditLogMib() == 0 ? "default" : Integer.toString(inventory.getAuditLogMib());
    }

    private static String formatPlanBudget(ParentInventory inventory) {
        return inventory.hasPlanBudget() ? Integer.toString(inventory.getPlanBudget()) : "default";
    }

    private static InventoryChange describeModification(
            Key key, Element before, Element after, Collection<Element> previous) {
        List<String> details = new ArrayList<>();
        boolean isDisruptive = false;
        if (!before.srlgs.equals(after.srlgs)) {
            details.add("srlgs " + before.srlgs + " -> " + after.srlgs);
        }
        for (FieldDescriptor field : before.fields.getDescriptorForType().getFields()) {
            Object oldValue = before.fields.getField(field);
            Object newValue = after.fields.getField(field);
            if (!oldValue.equals(newValue)) {
                String name = field.getName();
                details.add(
                        oldValue instanceof Message || field.isRepeated()
                                ? name
                                : name + " " + formatValue(name, oldValue) + " -> " + formatValue(name, newValue));
                boolean isCapacityIncrease = name.equals(CAPACITY_FIELD) && (long) newValue > (long) oldValue;
                // The ID of another switch would have that one take this one's rules.
                boolean isReplacement = name.equals(DATAPATH_FIELD)
                        && previous.stream()
                                .noneMatch(other -> other.fields instanceof SwitchEntry entry
                                        && newValue.equals(entry.getDatapathId()));
                isDisruptive |= !isCapacityIncrease
                        && !isReplacement
                        && !NON_DISRUPTIVE_FIELDS.contains(name)
                        && !DEVICE_FIELDS.contains(name);
            }
        }
        if (hasGatewayInLan(before.fields) && !hasGatewayInLan(after.fields) && !isDisruptive) {
            details.add("gateway_ip leaves the prefixes");
            isDisruptive = true;
        }
        return new InventoryChange(
                Operation.MODIFY, key.kind, key.id, before.number, String.join(", ", details), isDisruptive);
    }

    /** A gateway outside the prefixes needs another route on every device. */
    private static boolean hasGatewayInLan(Message element) {
        return element instanceof AccessPort endpoint
                && Prefixes.containsIp(endpoint.getPrefixesList(), endpoint.getGatewayIp());
    }

    private static String formatValue(String field, Object value) {
        return switch (field) {
            case "mac", "next_hop_mac" -> Addresses.formatMac((long) value);
            case "ip", "gateway_ip" -> Addresses.formatIp((int) value);
            default -> value.toString();
        };
    }

    private static Map<Key, Element> indexElements(ParentInventory inventory) {
        Map<Key, Element> elements = new LinkedHashMap<>();
        Map<Integer, String> srlgIds = InventoryNumbers.indexSrlgIds(inventory.getSharedSrlgsList());
        inventory
                .getDomainsList()
                .forEach(domain -> addElement(elements, Kind.DOMAIN, domain.getId(), domain.getNumber(), domain));
        for (var link : inventory.getBoundaryLinksList()) {
            Set<String> srlgs = new TreeSet<>();
            link.getSharedSrlgsList().forEach(number -> srlgs.add(Objects.requireNonNull(srlgIds.get(number))));
            Message fields = link.toBuilder()
                    .clearSharedSrlgs()
                    .clearFormerReservableKbps()
                    .setReservableKbps(LinkCapacities.getReservableKbps(link))
                    .build();
            elements.put(new Key(Kind.BOUNDARY_LINK, link.getId()), new Element(link.getNumber(), fields, srlgs));
        }
        for (var endpoint : inventory.getEndpointsList()) {
            addElement(elements, Kind.ENDPOINT, endpoint.getId(), endpoint.getNumber(), endpoint);
        }
        return elements;
    }

    private static Map<Key, Element> indexElements(DomainInventory inventory) {
        Map<Key, Element> elements = new LinkedHashMap<>();
        Map<Integer, String> srlgIds = InventoryNumbers.indexSrlgIds(inventory.getSharedSrlgsList());
        for (var entry : inventory.getSwitchesList()) {
            addElement(elements, Kind.SWITCH, entry.getId(), entry.getNumber(), entry);
        }
        for (var link : inventory.getLinksList()) {
            Set<String> srlgs =
                    new TreeSet<>(InventoryNumbers.listSrlgIds(link, srlgIds, inventory.getPrivateSrlgsList()));
            Message fields = link.toBuilder()
                    .clearSharedSrlgs()
                    .clearPrivateSrlgs()
                    .clearFormerReservableKbps()
                    .setReservableKbps(LinkCapacities.getReservableKbps(link))
                    .build();
            elements.put(new Key(Kind.LINK, link.getId()), new Element(link.getNumber(), fields, srlgs));
        }
        for (var port : inventory.getPortsList()) {
            addElement(elements, Kind.BOUNDARY_LINK, port.getLinkId(), port.getNumber(), port);
        }
        for (var endpoint : inventory.getEndpointsList()) {
            addElement(elements, Kind.ENDPOINT, endpoint.getId(), endpoint.getNumber(), endpoint);
        }
        return elements;
    }

    private static void addElement(Map<Key, Element> elements, Kind kind, String id, int number, Message fields) {
        elements.put(new Key(kind, id), new Element(number, fields, Set.of()));
    }
}
