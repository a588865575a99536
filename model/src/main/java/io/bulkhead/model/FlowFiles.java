package io.bulkhead.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** Reads and writes files of flows. The name selects the format; a {@code .gz} suffix adds gzip. */
public final class FlowFiles {
    public enum Format {
        CSV,
        JSONL;

        public static Format forFile(Path file) {
            return getLowerCaseName(file).matches(".*\\.(jsonl|ndjson|json)(\\.gz)?") ? JSONL : CSV;
        }
    }

    /** After decompression. A million flows take 80 MB as CSV and 200 MB as JSON Lines. */
    private static final int MAX_FILE_BYTES = 512 << 20;

    /** The longest flow, with 256 excluded domains, takes 18 KiB. */
    private static final int MAX_LINE_BYTES = 1 << 20;

    private static final String NOT_UTF8_MESSAGE = "the content is not UTF-8 text; save it as \"CSV UTF-8\"";
    private static final ByteString LINE_FEED = ByteString.copyFromUtf8("\n");
    private static final ByteString CARRIAGE_RETURN = ByteString.copyFromUtf8("\r");

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .addModule(FlowSpecJson.createModule())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Rejects an oversized line before it fills the heap, and UTF-16, which can be valid UTF-8. */
    private static final class LineCheck extends FilterInputStream {
        private int lineBytes;

        LineCheck(InputStream input) {
            super(input);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int readCount = super.read(buffer, offset, length);
            for (int index = offset; index < offset + readCount; index++) {
                if (buffer[index] == 0) {
                    throw new IOException(NOT_UTF8_MESSAGE);
                }
                lineBytes = buffer[index] == '\n' || buffer[index] == '\r' ? 0 : lineBytes + 1;
                if (lineBytes > MAX_LINE_BYTES) {
                    throw new IOException("a line exceeds " + (MAX_LINE_BYTES >> 20) + " MiB");
                }
            }
            return readCount;
        }
    }

    private FlowFiles() {}

    /** Returns all flows of {@code file}, or throws an error that names the first invalid line. */
    public static List<FlowSpec> readFlows(Path file) throws IOException {
        FlowSheet sheet = readSheet(file);
        if (!sheet.getErrors().isEmpty()) {
            throw new IOException(file + ": " + sheet.getErrors().get(0));
        }
        return sheet.getRows().stream().map(FlowSheet.Row::spec).toList();
    }

    /** Reads {@code file} and collects the errors of its rows. Throws only if no row can be read. */
    public static FlowSheet readSheet(Path file) throws IOException {
        return readSheet(file, Map.of());
    }

    /** As {@link #readSheet(Path)}, but a row keeps the fields that it omits from the stored flow with its ID. */
    public static FlowSheet readSheet(Path file, Map<String, FlowSpec> storedSpecsById) throws IOException {
        try (InputStream stored = Files.newInputStream(file)) {
            try {
                return readSheet(
                        isCompressed(file) ? new GZIPInputStream(stored) : stored,
                        Format.forFile(file),
                        storedSpecsById);
            } catch (IOException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
        }
    }

    static FlowSheet readSheet(InputStream input, Format format, Map<String, FlowSpec> storedSpecsById)
            throws IOException {
        // A rope needs no second copy while it grows, so the limit applies before the heap is full.
        ByteString content = ByteString.readFrom(BoundedInputStream.builder()
                .setInputStream(new LineCheck(
                        BOMInputStream.builder().setInputStream(input).get()))
                .setMaxCount(MAX_FILE_BYTES + 1L)
                .get());
        if (content.size() > MAX_FILE_BYTES) {
            throw new IOException("the content exceeds " + (MAX_FILE_BYTES >> 20) + " MiB");
        }
        if (!content.isValidUtf8()) {
            throw new IOException(NOT_UTF8_MESSAGE);
        }
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(content.newInput(), UTF_8))) {
            boolean hasFinalLineEnd = content.endsWith(LINE_FEED) || content.endsWith(CARRIAGE_RETURN);
            FlowSheet sheet = new FlowSheet(storedSpecsById);
            return format == Format.CSV
                    ? FlowCsv.parseSheet(reader, hasFinalLineEnd, sheet)
                    : parseJsonLines(reader, sheet);
        }
    }

    /**
     * Replaces a regular {@code file} atomically, so that a failure leaves its earlier content. If this user cannot give a
     * new file the same owner and group, overwrites it once the new content is complete.
     */
    public static void writeFlows(Path file, Iterable<FlowSpec> specs) throws IOException {
        writeFile(file, writer -> writeFlows(writer, Format.forFile(file), specs));
    }

    /**
     * As {@link #writeFlows(Path, Iterable)}, but states every field except the description, so that an import keeps no rule of a
     * stored flow.
     */
    public static void writeAllRules(Path file, Iterable<FlowSpec> specs) throws IOException {
        List<FlowField> rules = FlowField.ALL.stream()
                .filter(field -> field.descriptor().getNumber() != FlowSpec.DESCRIPTION_FIELD_NUMBER)
                .toList();
        writeFile(file, writer -> {
            if (Format.forFile(file) == Format.CSV) {
                FlowCsv.writeFlows(writer, specs, rules);
                return;
            }
            for (FlowSpec spec : specs) {
                writer.write(FlowSpecJson.addNulls(MAPPER.valueToTree(spec), rules) + "\n");
            }
        });
    }

    private static void writeFile(Path file, IOConsumer<Writer> encoder) throws IOException {
        // True for a cycle of symbolic links, which then fails to open.
        boolean exists = !Files.notExists(file);
        if (exists && !Files.isRegularFile(file)) {
            encodeFlows(Files.newOutputStream(file), file, encoder);
            return;
        }
        if (exists && !Files.isWritable(file)) {
            throw new AccessDeniedException(file.toString());
        }
        Path target = file;
        while (Files.isSymbolicLink(target)) {
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        Path temporary = Files.createFile(target.resolveSibling(target.getFileName() + "." + UUID.randomUUID()));
        try {
            boolean canRename = !exists || copyAttributes(target, temporary);
            encodeFlows(Files.newOutputStream(temporary), file, encoder);
            if (canRename) {
                try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
                    channel.force(true);
                }
                Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.write(target, Files.readAllBytes(temporary));
            }
        } catch (IOException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    /** Copies the permissions, and returns whether this user may also copy the owner and the group. */
    private static boolean copyAttributes(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        view.setPermissions(attributes.permissions());
        try {
            view.setGroup(attributes.group());
            view.setOwner(attributes.owner());
            return true;
        } catch (FileSystemException e) {
            return false;
        }
    }

    /** Compresses if the name of {@code file} says so, and closes {@code stored}. */
    private static void encodeFlows(OutputStream stored, Path file, IOConsumer<Writer> encoder) throws IOException {
        try (stored;
                OutputStream output = isCompressed(file) ? new GZIPOutputStream(stored) : stored;
                Writer writer = new BufferedWriter(new OutputStreamWriter(output, UTF_8))) {
            encoder.accept(writer);
        }
    }

    public static void writeFlows(Writer writer, Format format, Iterable<FlowSpec> specs) throws IOException {
        if (format == Format.CSV) {
            FlowCsv.writeFlows(
                    writer,
                    specs,
                    FlowField.ALL.stream()
                            .filter(field -> field.needsColumn(specs))
                            .toList());
            return;
        }
        for (FlowSpec spec : specs) {
            writer.write(MAPPER.writeValueAsString(spec));
            writer.write('\n');
        }
        writer.flush();
    }

    private static FlowSheet parseJsonLines(BufferedReader reader, FlowSheet sheet) throws IOException {
        long lineNumber = 0;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            lineNumber++;
            try {
                if (!line.isBlank()) {
                    JsonNode flow = MAPPER.readTree(line);
                    FieldErrors errors = new FieldErrors();
                    sheet.addRow(
                            lineNumber,
                            FlowSpecJson.readFields(flow, errors),
                            FlowSpecJson.listOmittedFields(flow),
                            errors);
                }
            } catch (InvalidFieldException e) {
                sheet.addError(lineNumber, e.getMessage());
            } catch (JsonProcessingException e) {
                sheet.addError(lineNumber, "expected one JSON object per line: " + e.getOriginalMessage());
            }
        }
        return sheet;
    }

    private static boolean isCompressed(Path file) {
        return getLowerCaseName(file).endsWith(".gz");
    }

    private static String getLowerCaseName(Path file) {
        return String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    }
}
