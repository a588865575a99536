package io.bulkhead.model;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bulkhead.model.FlowOverlay.Match;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The valid rows of a flow file, and an error for each of the others. */
public final class FlowSheet {
    /**
     * A valid flow and the 1-based line on which it starts.
     *
     * @param omittedFields the optional fields for which the row has no cell or key, not even an empty one
     */
    public record Row(long lineNumber, FlowSpec spec, List<FieldDescriptor> omittedFields) {
        /** Returns the row's flow with the omitted fields of {@code storedSpec}. */
        public FlowSpec mergeSpec(FlowSpec storedSpec) {
            FlowSpec.Builder merged = spec.toBuilder();
            omittedFields.forEach(field -> merged.setField(field, storedSpec.getField(field)));
            return merged.build();
        }
    }

    public record RowError(long lineNumber, String message) {
        @Override
        public String toString() {
            return "line " + lineNumber + ": " + message;
        }
    }

    private final List<Row> rows = new ArrayList<>();
    private final List<RowError> errors = new ArrayList<>();
    private final Set<String> ignoredColumns = new LinkedHashSet<>();
    /** Rows that omit the same fields share one list. */
    private final Map<List<FlowField>, List<FieldDescriptor>> descriptorLists = new HashMap<>();

    private final Map<String, Row> rowsById = new HashMap<>();
    private final Map<Match, Row> rowsByMatch = new HashMap<>();

    FlowSheet() {}

    public List<Row> getRows() {
        return List.copyOf(rows);
    }

    public List<RowError> getErrors() {
        return List.copyOf(errors);
    }

    /** Returns the header cells that name no field, such as a column of comments. */
    public List<String> getIgnoredColumns() {
        return List.copyOf(ignoredColumns);
    }

    /** Adds a flow, or throws if its ID or its match is that of an earlier row. */
    void addRow(long lineNumber, FlowSpec spec, List<FlowField> omittedFields) {
        Row sameId = rowsById.get(spec.getId());
        if (sameId != null) {
            throw new InvalidFieldException("id", spec.getId(), "is also on line " + sameId.lineNumber());
        }
        Row row = new Row(
                lineNumber,
                spec,
                descriptorLists.computeIfAbsent(
                        omittedFields,
                        fields -> fields.stream().map(FlowField::descriptor).toList()));
        Row sameMatch = rowsByMatch.putIfAbsent(Match.listMatches(spec).get(0), row);
        if (sameMatch != null) {
            throw new InvalidFieldException(
                    "port",
                    String.valueOf(spec.getPort()),
                    "flow " + sameMatch.spec().getId() + " on line " + sameMatch.lineNumber()
                            + " has the same source, destination, protocol and port");
        }
        rowsById.put(spec.getId(), row);
        rows.add(row);
    }

    void addError(long lineNumber, String message) {
        errors.add(new RowError(lineNumber, message));
    }

    void addIgnoredColumn(String name) {
        ignoredColumns.add(name);
    }
}
