package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Aligned columns of text, with one line for each row and {@code -} for an empty cell. */
public final class Table<T> {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");
    private static final int COLUMN_GAP = 2;

    private final List<String> headings = new ArrayList<>();
    private final List<Function<T, Object>> accessors = new ArrayList<>();

    public Table<T> addColumn(String heading, Function<T, Object> accessor) {
        headings.add(heading);
        accessors.add(accessor);
        return this;
    }

    public static Function<JsonNode, Object> selectText(String field) {
        return row -> row.path(field).asText("");
    }

    /** Selects a field of Unix milliseconds, as UTC time. */
    public static Function<JsonNode, Object> selectTime(String field) {
        return row ->
                row.hasNonNull(field) ? Instant.ofEpochMilli(row.get(field).asLong()) : "";
    }

    /** Text from a domain or a user must not reach the terminal as an escape sequence. */
    static String removeControlCharacters(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    public void print(PrintWriter output, Iterable<T> rows) {
        List<List<String>> lines = new ArrayList<>(List.of(headings));
        for (T row : rows) {
            lines.add(accessors.stream()
                    .map(accessor -> removeControlCharacters(accessor.apply(row).toString()))
                    .map(cell -> cell.isEmpty() ? "-" : cell)
                    .toList());
        }
        int[] widths = new int[headings.size()];
        for (List<String> cells : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], cells.get(column).length());
            }
        }
        for (List<String> cells : lines) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String cell = cells.get(column);
                line.append(cell).append(" ".repeat(widths[column] - cell.length() + COLUMN_GAP));
            }
            output.print(line.toString().stripTrailing() + System.lineSeparator());
        }
    }
}
