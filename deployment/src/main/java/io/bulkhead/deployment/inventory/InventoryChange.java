package io.bulkhead.deployment.inventory;

import java.util.Locale;

/**
 * One element that differs between two inventories of a group.
 *
 * @param detail the fields that a modification changes; otherwise empty
 * @param isDisruptive whether the change could break a flow that uses the element
 */
public record InventoryChange(
        Operation operation, Kind kind, String id, int number, String detail, boolean isDisruptive) {
    public enum Operation {
        ADD,
        REMOVE,
        MODIFY
    }

    public enum Kind {
        SETTING,
        DOMAIN,
        BOUNDARY_LINK,
        ENDPOINT,
        SWITCH,
        LINK
    }

    @Override
    public String toString() {
        String summary = (operation + " " + kind).toLowerCase(Locale.ROOT).replace('_', ' ') + " " + id;
        return detail.isEmpty() ? summary : summary + " (" + detail + ")";
    }
}
