package io.bulkhead.model;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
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
    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^a-z0-9]");
    private static final Map<String, FlowField> FIELDS_BY_HEADING = FlowField.ALL.stream()
            .collect(Collectors.toMap(field -> normalizeHeading(field.getName()), field -> field));

    private record Header(int lineIndex, String delimiter) {}

    private final FlowSheet sheet = new FlowSheet();
    private final Map<FlowField, Integer> columnIndexes = new LinkedHashMap<>();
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
                        .filter(cell -> FIELDS_BY_HEADING.containsKey(normalizeHeading(cell)))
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
            FlowField field = FIELDS_BY_HEADING.get(normalizeHeading(cells.get(index)));
            if (field == null) {
                if (!cells.get(index).isEmpty()) {
                    sheet.addIgnoredColumn(cells.get(index));
                }
            } else if (columnIndexes.put(field, index) != null) {
                throw new IOException("line " + lineNumber + ": the header has column " + field.getName() + " twice");
            }
        }
        for (FlowField field : FlowField.ALL) {
            if (field.isRequired() && !columnIndexes.containsKey(field)) {
                throw new IOException("line " + lineNumber + ": the header lacks column " + field.getName());
            }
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
            columnIndexes.forEach((field, index) ->
                    errors.runCheck(() -> readCell(builder, field, index < cells.size() ? cells.get(index) : "")));
            sheet.addRow(lineNumber, FlowSpecs.validate(builder.build(), errors));
        } catch (InvalidFieldException e) {
            sheet.addError(lineNumber, e.getMessage());
        }
    }

    private static void readCell(FlowSpec.Builder builder, FlowField field, String cell) {
        if (cell.isEmpty()) {
            if (field.isRequired()) {
                throw new InvalidFieldException(field.getName(), "", "is required");
            }
        } else if (field.descriptor().isRepeated()) {
            LIST_SEPARATOR.splitAsStream(cell).forEach(element -> field.addValue(builder, element));
        } else {
            field.addValue(builder, cell);
        }
    }

    private static String stripCell(String cell) {
        return SURROUNDING_SPACE.matcher(cell).replaceAll("");
    }

    /** Makes "Bandwidth (kbps)" and "bandwidth_kbps" equal. */
    private static String normalizeHeading(String heading) {
        return NON_ALPHANUMERIC.matcher(heading.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
