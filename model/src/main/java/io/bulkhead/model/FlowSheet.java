package io.bulkhead.model;

import io.bulkhead.model.match.MatchConflicts;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The valid rows of a flow file, and an error for each of the others. */
public final class FlowSheet {
    /** A valid row. */
    public static final class Row {
        private final long lineNumber;
        private final FlowSpec statedSpec;
        /** The optional fields for which the row has no cell or key, not even an empty one. */
        private final List<FlowField> omittedFields;

        private final FlowSpec spec;

        private Row(
                long lineNumber,
                FlowSpec statedSpec,
                List<FlowField> omittedFields,
                @Nullable FlowSpec storedSpec,
                FieldErrors errors) {
            this.lineNumber = lineNumber;
            this.statedSpec = statedSpec;
            this.omittedFields = omittedFields;
            try {
                spec = FlowSpecs.validate(mergeSpec(storedSpec), errors);
            } catch (InvalidFieldException e) {
                throw new InvalidFieldException(
                        e.getField(), e.getValue(), e.getDetail() + explainKeptFields(e.getMessage(), storedSpec));
            }
        }

        /** Returns the 1-based line on which the row starts. */
        public long lineNumber() {
            return lineNumber;
        }

        /** Returns the row's normalized flow, with what it keeps of the flow that was stored when it was read. */
        public FlowSpec spec() {
            return spec;
        }

        public boolean omitsFields() {
            return !omittedFields.isEmpty();
        }

        /** Returns the row's flow with the omitted fields of {@code storedSpec}. The result may be invalid. */
        public FlowSpec mergeSpec(@Nullable FlowSpec storedSpec) {
            if (storedSpec == null) {
                return statedSpec;
            }
            FlowSpec.Builder merged = statedSpec.toBuilder();
            streamKeptFields(storedSpec).forEach(field -> field.copyValue(storedSpec, merged));
            return merged.build();
        }

        /** Returns the names of the fields that {@link #mergeSpec} takes from {@code storedSpec}. */
        public List<String> listKeptFields(@Nullable FlowSpec storedSpec) {
            return storedSpec == null
                    ? List.of()
                    : streamKeptFields(storedSpec).map(FlowField::getName).toList();
        }

        /** Returns what to append to {@code error} if it names a value that is not in the file. */
        public String explainKeptFields(String error, @Nullable FlowSpec storedSpec) {
            String names = listKeptFields(storedSpec).stream()
                    .filter(name -> error.matches("(?s)(.*; )?" + Pattern.quote(name) + "[ :].*"))
                    .collect(Collectors.joining(" and "));
            return names.isEmpty()
                    ? ""
                    : " (the row omits " + names + ", so the stored value is kept; an empty cell or null clears it)";
        }

        /** A row always states its receivers, and either a protocol or an Ethernet header. */
        private Stream<FlowField> streamKeptFields(FlowSpec storedSpec) {
            return omittedFields.stream()
                    .filter(field -> !field.isRequired()
                            && !field.equals(FlowField.DESTINATIONS)
                            && (field.member() == null || statedSpec.hasEthernet())
                            && field.isSet(storedSpec));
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
    private final Map<List<FlowField>, List<FlowField>> fieldLists = new HashMap<>();

    private final Map<String, Row> rowsById = new HashMap<>();
    private final MatchIndex<Row> rowsByMatch = new MatchIndex<>();
    private final Map<String, FlowSpec> storedSpecsById;
    private boolean hasUnreadRows;

    FlowSheet(Map<String, FlowSpec> storedSpecsById) {
        this.storedSpecsById = storedSpecsById;
    }

    public List<Row> getRows() {
        return List.copyOf(rows);
    }

    public List<RowError> getErrors() {
        return List.copyOf(errors);
    }

    /** Returns whether an error has ended the reading, so that later rows are neither valid nor invalid. */
    public boolean hasUnreadRows() {
        return hasUnreadRows;
    }

    /** Returns the header cells that name no field, such as a column of comments. */
    public List<String> getIgnoredColumns() {
        return List.copyOf(ignoredColumns);
    }

    /**
     * Adds a flow, or throws if it is invalid with the fields that it keeps, if its ID is that of an earlier row, or if its
     * match overlaps one.
     *
     * @param errors those of the parser
     */
    void addRow(long lineNumber, FlowSpec statedSpec, List<FlowField> omittedFields, FieldErrors errors) {
        Row row = new Row(
                lineNumber,
                statedSpec,
                fieldLists.computeIfAbsent(omittedFields, List::copyOf),
                storedSpecsById.get(statedSpec.getId()),
                errors);
        FlowSpec spec = row.spec();
        Row sameId = rowsById.get(spec.getId());
        if (sameId != null) {
            throw new InvalidFieldException("id", spec.getId(), "is also on line " + sameId.lineNumber());
        }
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

    void addFatalError(long lineNumber, String message) {
        addError(lineNumber, message);
        hasUnreadRows = true;
    }

    void addIgnoredColumn(String name) {
        ignoredColumns.add(name);
    }
}
