package io.bulkhead.model;

import io.bulkhead.model.io.SpreadsheetText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.SequenceReader;

/** Flows as CSV, including the forms in which spreadsheets save it. */
final class FlowCsv {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_HEADER_LINE_NUMBER = 50;
    private static final Pattern LIST_SEPARATOR = Pattern.compile("[|,;\\s]+");

    private static final Pattern NUMBER_WITH_COMMA = Pattern.compile("[0-9.]+,[0-9.]+");

    /** The lookbehind tries a run of spaces only from its start, which keeps the time linear. */
    private static final Pattern SURROUNDING_SPACE = Pattern.compile("^[\\s\\h]+|(?<![\\s\\h])[\\s\\h]++$");

    /** A title has hardly a valid cell in these columns, and a flow with a typing error still has several. */
    private static final Set<String> TYPED_FIELDS = Set.of("protocol", "port", "bandwidth_kbps", "max_latency_us");

    private static final int MIN_TYPED_CELL_COUNT = 2;

    /** Every kind of flow states these. */
    private static final Set<String> MANDATORY_FIELDS = Set.of("id", "source", "bandwidth_kbps", "max_latency_us");

    private static final Set<String> NAME_FIELDS = Set.of("source", "destination", "protocol");
    private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

    private record Header(List<String> linesAbove, String line, String delimiter) {}

    private final FlowSheet sheet;
    private final Map<Integer, FlowColumn> columnsByIndex = new LinkedHashMap<>();
    private final List<FlowField> absentFields = new ArrayList<>(FlowField.ALL);
    private final List<Integer> unknownIndexes = new ArrayList<>();
    private List<String> headings = List.of();

    private FlowCsv(FlowSheet sheet) {
        this.sheet = sheet;
    }

    static FlowSheet parseSheet(BufferedReader reader, boolean hasFinalLineEnd, FlowSheet sheet) throws IOException {
        return new FlowCsv(sheet).readRows(findHeader(reader), reader, hasFinalLineEnd);
    }

    static void writeFlows(Writer writer, Iterable<FlowSpec> specs, List<FlowField> columns) throws IOException {
        CSVPrinter printer = new CSVPrinter(
                writer, CSVFormat.RFC4180.builder().setRecordSeparator('\n').get());
        printer.printRecord(columns.stream().map(FlowField::getName));
        for (FlowSpec spec : specs) {
            printer.printRecord(columns.stream()
                    .map(field ->
                            field.getValues(spec).stream().map(String::valueOf).collect(Collectors.joining("|")))
                    .map(SpreadsheetText::escapeCell));
        }
        printer.flush();
    }

    /** The header is the first line that names three fields; the character between them is the delimiter. */
    private static Header findHeader(BufferedReader reader) throws IOException {
        List<String> linesAbove = new ArrayList<>();
        for (String line = reader.readLine();
                line != null && linesAbove.size() < MAX_HEADER_LINE_NUMBER;
                line = reader.readLine()) {
            for (String delimiter : DELIMITERS) {
                long fieldCount = Arrays.stream(line.split(Pattern.quote(delimiter), -1))
                        .filter(cell -> FlowColumn.findColumn(cell) != null)
                        .count();
                if (fieldCount >= 3) {
                    return new Header(linesAbove, line, delimiter);
                }
            }
            linesAbove.add(line);
        }
        throw new IOException("no header in the first " + MAX_HEADER_LINE_NUMBER + " lines; expected the columns "
                + FlowField.describeFields() + ", separated by commas, semicolons or tabs");
    }

    /** {@code reader} is at the line after the header. */
    private FlowSheet readRows(Header header, Reader reader, boolean hasFinalLineEnd) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(header.delimiter())
                .setIgnoreSurroundingSpaces(true)
                .get();
        int skippedLineCount = header.linesAbove().size();
        long lineNumber = skippedLineCount + 1L;
        try (CSVParser parser =
                CSVParser.parse(new SequenceReader(new StringReader(header.line() + "\n"), reader), format)) {
            for (Iterator<CSVRecord> records = parser.iterator(); records.hasNext(); ) {
                CSVRecord record = records.next();
                List<String> cells = stripCells(record.toList());
                long rowLineNumber = lineNumber;
                lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
                if (headings.isEmpty()) {
                    readHeader(rowLineNumber, cells);
                    rejectFlowsAbove(header, format);
                }
                if (rejectQuotedFlows(rowLineNumber, record, header.delimiter())) {
                    break;
                }
                if (!cells.equals(headings) && !cells.stream().allMatch(String::isEmpty)) {
                    if (!hasFinalLineEnd && cells.size() < headings.size() && !records.hasNext()) {
                        sheet.addError(
                                rowLineNumber,
                                "the last row has " + cells.size() + " of " + headings.size()
                                        + " cells and no line end, so the file may be truncated; end the row if it is complete");
                    } else {
                        readRow(rowLineNumber, cells, header.delimiter());
                    }
                }
            }
        } catch (UncheckedIOException e) {
            sheet.addFatalError(lineNumber, "a quoted cell is not closed, or has text after its closing quote");
        }
        return sheet;
    }

    /** Sorting a sheet together with its header puts flows above it, which must not pass for a title. */
    private void rejectFlowsAbove(Header header, CSVFormat format) throws IOException {
        CSVFormat lenientFormat =
                format.builder().setLenientEof(true).setTrailingData(true).get();
        for (int index = 0; index < header.linesAbove().size(); index++) {
            try (CSVParser parser = CSVParser.parse(header.linesAbove().get(index), lenientFormat)) {
                if (parser.stream()
                        .anyMatch(record -> resemblesFlow(streamTypedIndexes(stripCells(record.toList()), 0)))) {
                    sheet.addError(
                            index + 1,
                            "this flow is above the header, which is on line "
                                    + (header.linesAbove().size() + 1) + "; move the header to the top");
                }
            }
        }
    }

    /** Two stray quotes in different rows form one valid cell, which hides the rows between them. Returns whether it found one. */
    private boolean rejectQuotedFlows(long lineNumber, CSVRecord record, String delimiter) {
        for (int index = 0; index < record.size(); index++) {
            if (containsFlow(record.get(index), index, delimiter)) {
                sheet.addFatalError(
                        lineNumber,
                        "the quote in column " + (index + 1) + " opens a cell that spans several lines and contains a"
                                + " flow's values; remove the stray quotes, or if the cell is a note, put it on one line");
                return true;
            }
        }
        return false;
    }

    /** Without its quotes, the first line of {@code cell} would continue its row, and each other line would start a row. */
    private boolean containsFlow(String cell, int columnIndex, String delimiter) {
        if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
            return false;
        }
        List<List<String>> lines = Arrays.stream(LINE_END.split(cell, -1))
                .map(line -> stripCells(List.of(line.split(Pattern.quote(delimiter), -1))))
                .toList();
        // A list of numbers in a note has valid typed cells too.
        return (hasRowWidths(lines) || hasFlowColumns(lines, columnIndex))
                && resemblesFlow(IntStream.range(0, lines.size())
                        .flatMap(index -> streamTypedIndexes(lines.get(index), index == 0 ? columnIndex : 0)));
    }

    /** Returns whether {@code lines} have as many cells as if they went from one column to the same column of a later row. */
    private boolean hasRowWidths(List<List<String>> lines) {
        return lines.stream().mapToLong(List::size).sum() == (lines.size() - 1L) * headings.size() + 1;
    }

    /** Returns whether {@code lines} reach all {@link #MANDATORY_FIELDS}, and have a letter in one of {@link #NAME_FIELDS}. */
    private boolean hasFlowColumns(List<List<String>> lines, int columnIndex) {
        Set<String> reachedFields = new HashSet<>();
        boolean hasName = false;
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            int index = lineIndex == 0 ? columnIndex : 0;
            for (String cell : lines.get(lineIndex)) {
                FlowColumn column = columnsByIndex.get(index++);
                if (column != null) {
                    String field = column.field().getName();
                    reachedFields.add(field);
                    hasName |= NAME_FIELDS.contains(field) && cell.chars().anyMatch(Character::isLetter);
                }
            }
        }
        return hasName && reachedFields.containsAll(MANDATORY_FIELDS);
    }

    private static boolean resemblesFlow(IntStream typedIndexes) {
        return typedIndexes.distinct().limit(MIN_TYPED_CELL_COUNT).count() == MIN_TYPED_CELL_COUNT;
    }

    /** Returns the columns of {@link #TYPED_FIELDS} that have a valid cell, if {@code cells} start in column {@code startIndex}. */
    private IntStream streamTypedIndexes(List<String> cells, int startIndex) {
        return IntStream.range(startIndex, startIndex + cells.size()).filter(index -> {
            FlowColumn column = columnsByIndex.get(index);
            return column != null
                    && TYPED_FIELDS.contains(column.field().getName())
                    && isValidCell(column, cells.get(index - startIndex));
        });
    }

    private static boolean isValidCell(FlowColumn column, String cell) {
        try {
            readCell(FlowSpec.newBuilder(), column, cell);
            return !cell.isEmpty();
        } catch (InvalidFieldException e) {
            return false;
        }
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
        boolean hasEthernet = columnsByIndex.values().stream()
                .anyMatch(column -> column.field().member() != null);
        for (FlowField field : absentFields) {
            if (field.isRequired()
                    && !(field.equals(FlowField.DESTINATION) && !absentFields.contains(FlowField.DESTINATIONS))
                    && !(hasEthernet && (field.equals(FlowField.PROTOCOL) || field.equals(FlowField.PORT)))) {
                throw new IOException("line " + lineNumber + ": the header lacks column " + field.getName()
                        + FlowColumn.describeUnits(field));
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

    /** Recognizes a rule's column by its values, and reports values that have no heading. */
    private void checkUnknownCell(int index, String cell) {
        for (FlowField rule : FlowColumn.listRulesOfValue(cell)) {
            if (absentFields.contains(rule)) {
                throw createHeadingError(index, rule);
            }
        }
        if (headings.get(index).isEmpty() && !cell.isEmpty()) {
            sheet.addIgnoredColumn("number " + (index + 1));
        }
    }

    /** Returns whether a surplus empty cell may come from an unquoted delimiter in one value, which has shifted the later ones. */
    private boolean mayBeShifted(List<String> cells, String delimiter) {
        return cells.size() > headings.size()
                && IntStream.range(0, headings.size() - 1).anyMatch(index -> maySplitValue(cells, index, delimiter));
    }

    private boolean maySplitValue(List<String> cells, int index, String delimiter) {
        FlowColumn column = columnsByIndex.get(index);
        String value = cells.get(index) + delimiter + cells.get(index + 1);
        if (cells.get(index).isEmpty()
                || cells.get(index + 1).isEmpty()
                || (column != null
                        && !isValidCell(column, value)
                        && !NUMBER_WITH_COMMA.matcher(value).matches())) {
            return false;
        }
        return columnsByIndex.entrySet().stream()
                .filter(later -> later.getKey() > index)
                .allMatch(later -> {
                    String cell = cells.get(later.getKey() + 1);
                    return cell.isEmpty()
                            ? !later.getValue().field().isRequired()
                            : isValidCell(later.getValue(), cell);
                });
    }

    private void readRow(long lineNumber, List<String> cells, String delimiter) {
        if (cells.stream().skip(headings.size()).anyMatch(cell -> !cell.isEmpty()) || mayBeShifted(cells, delimiter)) {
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
            absentFields.forEach(field -> field.checkPresence(builder, false, errors));
            columnsByIndex.forEach((index, column) -> column.field()
                    .checkPresence(
                            builder, index < cells.size() && !cells.get(index).isEmpty(), errors));
            for (int index : unknownIndexes) {
                errors.runCheck(() -> checkUnknownCell(index, index < cells.size() ? cells.get(index) : ""));
            }
            sheet.addRow(lineNumber, builder.build(), omittedFields, errors);
        } catch (InvalidFieldException e) {
            sheet.addError(lineNumber, e.getMessage());
        }
    }

    private static void readCell(FlowSpec.Builder builder, FlowColumn column, String cell) {
        FlowField field = column.field();
        if (cell.isEmpty()) {
            return;
        }
        if (field.descriptor().isRepeated()) {
            LIST_SEPARATOR.splitAsStream(cell).forEach(element -> field.addValue(builder, element));
        } else if (field.descriptor().getNumber() == FlowSpec.DESCRIPTION_FIELD_NUMBER) {
            field.addValue(builder, SpreadsheetText.unescapeCell(cell));
        } else {
            field.addValue(builder, column.convertCell(cell));
        }
    }

    private static List<String> stripCells(List<String> cells) {
        return cells.stream()
                .map(cell -> SURROUNDING_SPACE.matcher(cell).replaceAll(""))
                .toList();
    }
}
