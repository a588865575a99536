package io.bulkhead.cli.switchcheck;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A row of Open vSwitch's database, in the notation of RFC 7047. */
record OvsRow(Map<String, JsonNode> columns) {
    static List<OvsRow> readTable(Host host, String table) throws IOException {
        JsonNode listing = host.readJson("ovs-vsctl", "--timeout=10", "--format=json", "list", table);
        List<OvsRow> rows = new ArrayList<>();
        for (JsonNode values : listing.path("data")) {
            Map<String, JsonNode> columns = new HashMap<>();
            for (int index = 0; index < values.size(); index++) {
                columns.put(listing.path("headings").path(index).asText(), values.get(index));
            }
            rows.add(new OvsRow(columns));
        }
        return rows;
    }

    /** Returns the elements of a set. A single value is a set of one. */
    List<String> getStrings(String column) {
        JsonNode value = getNode(column);
        return value.path(0).asText().equals("set")
                ? Streams.stream(value.path(1)).map(OvsRow::formatAtom).toList()
                : List.of(formatAtom(value));
    }

    /** Returns an empty string for an absent value. */
    String getString(String column) {
        return String.join(",", getStrings(column));
    }

    long getLong(String column, long defaultValue) {
        return getNode(column).asLong(defaultValue);
    }

    String getMapValue(String column, String key, String defaultValue) {
        return Streams.stream(getNode(column).path(1))
                .filter(pair -> pair.path(0).asText().equals(key))
                .map(pair -> pair.path(1).asText())
                .findAny()
                .orElse(defaultValue);
    }

    /** Returns the rows of {@code table} that {@code column} refers to. */
    List<OvsRow> selectReferenced(String column, List<OvsRow> table) {
        List<String> uuids = getStrings(column);
        return table.stream()
                .filter(row -> uuids.contains(row.getString("_uuid")))
                .toList();
    }

    private JsonNode getNode(String column) {
        return columns.getOrDefault(column, Host.MAPPER.missingNode());
    }

    /** A UUID is the pair ["uuid", value]. */
    private static String formatAtom(JsonNode atom) {
        return (atom.isArray() ? atom.path(1) : atom).asText();
    }
}
