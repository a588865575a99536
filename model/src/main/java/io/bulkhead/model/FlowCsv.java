package io.bulkhead.model;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/** Flows as CSV, including the forms in which spreadsheets save it. */
final class FlowCsv {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_HEADER_LINE_NUMBER = 50;
    private static final Pattern LIST_SEPARATOR = Pattern.compile("[|,;\\s]+");
    private static final Pattern SURROUNDING_SPACE = Pattern.compile("^[\\s\\h]+|[\\s\\h]+$");
    private static final Pattern DIVERSITY_LIST =
            Pattern.compile("(?i)(link|node|srlg|domain)([|,;\\s]+(link|node|srlg|domain)){0,3}");

    private record Header(int lineIndex, String delimiter) {}

    private final FlowSheet sheet = new FlowSheet();
    private final Map<Integer, FlowColumn> columnsByIndex = new LinkedHashMap<>();
    private final List<FlowField> absentFields = new ArrayList<>(FlowField.ALL);
    private final List<Integer> unknownIndexes = new ArrayList<>();
    private List<String> headings = List.of();

    private FlowCsv() {}

    static FlowSheet parseSheet(List<String> lines) throws IOException {
        return new FlowCsv().readRows(lines, findHeader(lines));
    }

    /** Every cell is an ID, a number or a keyword, so none can start a spreadsheet formula. */
    static void writeFlows(Writer writer, Iterable<FlowSpec> specs) throws IOException {
        CSVPrinter printer = new CSVPrinter(
                writer, CSVFormat.RFC4180.builder().setRecordSeparator('\n').get());
        List<FlowField> columns =
                FlowField.ALL.stream().filter(field -> field.needsColumn(specs)).toList();
        printer.printRecord(columns.stream().map(FlowField::getName));
        for (FlowSpec spec : specs) {
            printer.printRecord(columns.stream()
                    .map(field -> field.getValues(spec).stream()
                            .map(FlowField::formatValue)
                            .collect(Collectors.joining("|"))));
        }
        printer.flush();
    }

    /** The header is the first line that names three fields; the character between them is the delimiter. */
    private static Header findHeader(List<String> lines) throws IOException {
        for (int index = 0; index < Math.min(lines.size(), MAX_HEADER_LINE_NUMBER); index++) {
            for (String delimiter : DELIMITERS) {
                long fieldCount = Arrays.stream(lines.get(index).split(Pattern.quote(delimiter), -1))
                        .filter(cell -> FlowColumn.findColumn(cell) != null)
                        .count();
                if (fieldCount >= 3) {
                    return new Header(index, delimiter);
                }
            }
        }
        throw new IOException("no header in the first " + MAX_HEADER_LINE_NUMBER + " lines; expected the columns "
                + FlowField.describeFields() + ", separated by commas, semicolons or tabs");
    }

    private FlowSheet readRows(List<String> lines, Header header) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(header.delimiter())
                .setIgnoreSurroundingSpaces(true)
                .get();
        long lineNumber = header.lineIndex() + 1L;
        try (CSVParser parser =
                CSVParser.parse(String.join("\n", lines.subList(header.lineIndex(), lines.size())), format)) {
            for (CSVRecord record : parser) {
                List<String> cells = record.stream().map(FlowCsv::stripCell).toList();
                if (headings.isEmpty()) {
                    readHeader(lineNumber, cells);
                } else if (!cells.equals(headings) && !cells.stream().allMatch(String::isEmpty)) {
                    readRow(lineNumber, cells);
                }
                lineNumber = header.lineIndex() + parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException e) {
            sheet.addError(lineNumber, "a quoted cell is not closed, or has text after its closing quote");
        }
        return sheet;
    }

    private void readHeader(long lineNumber, List<String> cells) throws IOException {
        headings = cells;
        for (int index = 0; index < cells.size(); index++) {
            FlowColumn column = FlowColumn.findColumn(cells.get(index));
            if (column == null) {
                if (!cells.get(index).startsWith(FlowColumn.COMMENT_PREFIX)) {
                    unknownIndexes.add(index);
                }
            } else if (absentFields.remove(column.field())) {
                columnsByIndex.put(index, column);
            } else {
                throw new IOException("line " + lineNumber + ": the header has column "
                        + column.field().getName() + " twice");
            }
        }
        for (FlowField field : absentFields) {
            if (field.isRequired()) {
                throw new IOException("line " + lineNumber + ": the header lacks column " + field.getName());
            }
        }
        List<String> misspellings = new ArrayList<>();
        for (int index : unknownIndexes) {
            FlowField rule = FlowColumn.findSimilarRule(cells.get(index));
            if (rule != null) {
                misspellings.add(createHeadingError(index, rule).getMessage());
            } else if (!cells.get(index).isEmpty()) {
                sheet.addIgnoredColumn(cells.get(index));
            }
        }
        if (!misspellings.isEmpty()) {
            throw new IOException("line " + lineNumber + ": " + String.join("; ", misspellings));
        }
    }

    private InvalidFieldException createHeadingError(int index, FlowField rule) {
        return new InvalidFieldException(
                "column " + (index + 1),
                headings.get(index),
                "is not a field, but resembles " + rule.getName() + " (rename it, or start its heading with "
                        + FlowColumn.COMMENT_PREFIX + " to ignore it)");
    }

    /** Recognizes a diversity column by its values, and reports values that have no heading. */
    private void checkUnknownCell(int index, String cell) {
        if (absentFields.contains(FlowField.DIVERSITY)
                && DIVERSITY_LIST.matcher(cell).matches()) {
            throw createHeadingError(index, FlowField.DIVERSITY);
        }
        if (headings.get(index).isEmpty() && !cell.isEmpty()) {
            sheet.addIgnoredColumn("number " + (index + 1));
        }
    }

    private void readRow(long lineNumber, List<String> cells) {
        if (cells.stream().skip(headings.size()).anyMatch(cell -> !cell.isEmpty())) {
            sheet.addError(
                    lineNumber,
                    "the row has " + cells.size() + " cells and the header has " + headings.size()
                            + "; quote each value that contains the delimiter");
            return;
        }
        try {
            FlowSpec.Builder builder = FlowSpec.newBuilder();
            FieldErrors errors = new FieldErrors();
            List<FlowField> omittedFields =
                    cells.size() < headings.size() ? new ArrayList<>(absentFields) : absentFields;
            columnsByIndex.forEach((index, column) -> {
                errors.runCheck(() -> readCell(builder, column, index < cells.size() ? cells.get(index) : ""));
                if (index >= cells.size()) {
                    omittedFields.add(column.field());
                }
            });
            for (int index : unknownIndexes) {
                errors.runCheck(() -> checkUnknownCell(index, index < cells.size() ? cells.get(index) : ""));
            }
            sheet.addRow(lineNumber, FlowSpecs.validate(builder.build(), errors), omittedFields);
        } catch (InvalidFieldException e) {
            sheet.addError(lineNumber, e.getMessage());
        }
    }

    private static void readCell(FlowSpec.Builder builder, FlowColumn column, String cell) {
        FlowField field = column.field();
        if (cell.isEmpty()) {
            if (field.isRequired()) {
                throw new InvalidFieldException(field.getName(), "", "is required");
            }
        } else if (field.descriptor().isRepeated()) {
            LIST_SEPARATOR.splitAsStream(cell).forEach(element -> field.addValue(builder, element));
        } else {
            field.addValue(builder, column.convertCell(cell));
        }
    }

    private static String stripCell(String cell) {
        return SURROUNDING_SPACE.matcher(cell).replaceAll("");
    }
}
