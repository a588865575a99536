package io.bulkhead.model;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bulkhead.model.match.MatchConflicts;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The valid rows of a flow file, and an error for each of the others. */
public final class FlowSheet {
    /** A row always states these whole. */
    private static final Set<String> SERVICE_FIELDS = Set.of("protocol", "port", "ethernet");

    /** They have no meaning with other endpoints or another service. */
    private static final Set<String> ADDRESS_FIELDS =
            Set.of("source_prefix", "destination_prefix", "group_ip", "allow_fragments");

    /**
     * A valid flow and the 1-based line on which it starts.
     *
     * @param omittedFields the optional fields for which the row has no cell or key, not even an empty one
     */
    public record Row(long lineNumber, FlowSpec spec, List<FieldDescriptor> omittedFields) {
        /** Returns the row's flow with the omitted fields of {@code storedSpec}. */
        public FlowSpec mergeSpec(FlowSpec storedSpec) {
            FlowSpec.Builder merged = spec.toBuilder();
            boolean hasSameService = spec.getSource().equals(storedSpec.getSource())
                    && spec.getDestination().equals(storedSpec.getDestination())
                    && PacketMatches.formatService(spec).equals(PacketMatches.formatService(storedSpec));
            for (FieldDescriptor field : omittedFields) {
                // A row without destinations has a destination in their place.
                boolean isKept = field.isRepeated()
                        ? field.getNumber() != FlowSpec.DESTINATIONS_FIELD_NUMBER
                        : (storedSpec.hasField(field)
                                && !SERVICE_FIELDS.contains(field.getName())
                                && (hasSameService || !ADDRESS_FIELDS.contains(field.getName())));
                if (isKept) {
                    merged.setField(field, storedSpec.getField(field));
                }
            }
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
    private final MatchIndex<Row> rowsByMatch = new MatchIndex<>();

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

    /** Adds a flow, or throws if its ID is that of an earlier row, or its match overlaps one. */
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
        List<Selector> selectors = Selector.listSelectors(spec, spec.getSource());
        for (Selector selector : selectors) {
            Row other = rowsByMatch.findOwner(selector, unused -> true);
            if (other != null) {
                throw MatchConflicts.createError(spec, selector, other.spec(), " on line " + other.lineNumber());
            }
        }
        rowsByMatch.addOwner(selectors, row);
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
