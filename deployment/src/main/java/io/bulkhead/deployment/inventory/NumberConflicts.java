package io.bulkhead.deployment.inventory;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the numbers by which groups and switches' rules name elements to each other, in two inventories of one group. */
public final class NumberConflicts {
    private record Key(String kind, int number) {}

    private record Element(String kind, String id) {}

    private NumberConflicts() {}

    /** Describes each element of {@code former} that has another number in {@code present}, or whose number another has there. */
    public static List<String> listConflicts(ParentInventory former, ParentInventory present) {
        return compareNumbers(indexNumbers(former), indexNumbers(present));
    }

    public static List<String> listConflicts(DomainInventory former, DomainInventory present) {
        return compareNumbers(indexNumbers(former), indexNumbers(present));
    }

    private static Map<Element, Integer> indexNumbers(ParentInventory inventory) {
        Map<Element, Integer> numbers = new LinkedHashMap<>();
        inventory
                .getEndpointsList()
                .forEach(each -> numbers.put(new Element("endpoint", each.getId()), each.getNumber()));
        inventory
                .getBoundaryLinksList()
                .forEach(each -> numbers.put(new Element("link", each.getId()), each.getNumber()));
        inventory
                .getSharedSrlgsList()
                .forEach(each -> numbers.put(new Element("SRLG", each.getId()), each.getNumber()));
        inventory.getDomainsList().forEach(each -> numbers.put(new Element("domain", each.getId()), each.getNumber()));
        return numbers;
    }

    private static Map<Element, Integer> indexNumbers(DomainInventory inventory) {
        Map<Element, Integer> numbers = new LinkedHashMap<>();
        inventory
                .getEndpointsList()
                .forEach(each -> numbers.put(new Element("endpoint", each.getId()), each.getNumber()));
        inventory.getPortsList().forEach(each -> numbers.put(new Element("link", each.getLinkId()), each.getNumber()));
        inventory
                .getSharedSrlgsList()
                .forEach(each -> numbers.put(new Element("SRLG", each.getId()), each.getNumber()));
        return numbers;
    }

    private static List<String> compareNumbers(Map<Element, Integer> former, Map<Element, Integer> present) {
        Map<Key, Element> owners = new HashMap<>();
        present.forEach((element, number) -> owners.put(new Key(element.kind(), number), element));
        return former.entrySet().stream()
                .filter(entry -> !Objects.equals(present.get(entry.getKey()), entry.getValue()))
                .filter(entry -> present.containsKey(entry.getKey())
                        || owners.containsKey(new Key(entry.getKey().kind(), entry.getValue())))
                .map(entry -> entry.getKey().kind() + " " + entry.getKey().id() + " had number " + entry.getValue())
                .toList();
    }
}
