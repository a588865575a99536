package io.bulkhead.model.io;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads and writes JSON and JSON Lines files, compressed or not. Malformed content causes an {@link
 * IllegalArgumentException} that names the file.
 */
public final class JsonFiles {
    /** A network of 6,000 switches takes about 8 MiB, and one of 60,000 about 80. */
    private static final int MAX_OBJECT_MIB = 256;

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_YAML_COMMENTS)
            // JsonFields rejects NaN, and names its field.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private JsonFiles() {}

    public static <T> T readObject(Path file, Function<JsonFields, T> parser) throws IOException {
        try (InputStream input = InputFiles.open(file)) {
            byte[] content = input.readNBytes((MAX_OBJECT_MIB << 20) + 1);
            if (content.length > MAX_OBJECT_MIB << 20) {
                throw new IllegalArgumentException("the content exceeds " + MAX_OBJECT_MIB + " MiB");
            }
            return parser.apply(new JsonFields(MAPPER.reader()
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(content)));
        } catch (JsonProcessingException e) {
            throw describeSyntaxError(file, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    public static <T> List<T> readLines(Path file, Function<JsonFields, T> parser) throws IOException {
        List<T> values = new ArrayList<>();
        forEachLine(file, fields -> values.add(parser.apply(fields)));
        return values;
    }

    public static void forEachLine(Path file, Consumer<JsonFields> consumer) throws IOException {
        try (JsonParser parser = MAPPER.createParser(InputFiles.open(file))) {
            while (parser.nextToken() != null) {
                int lineNumber = parser.currentTokenLocation().getLineNr();
                JsonNode line = MAPPER.readTree(parser);
                try {
                    consumer.accept(new JsonFields(line));
                } catch (IllegalArgumentException e) {
                    throw new IllegalArgumentException(file + ", line " + lineNumber + ": " + e.getMessage(), e);
                }
            }
        } catch (JsonProcessingException e) {
            throw describeSyntaxError(file, e);
        }
    }

    public static void writeObject(Path file, JsonNode object) throws IOException {
        try (OutputStream output = InputFiles.create(file)) {
            MAPPER.writerWithDefaultPrettyPrinter().writeValue(output, object);
        }
    }

    public static <T> void writeLines(Path file, Iterable<T> values, Function<T, ? extends JsonNode> formatter)
            throws IOException {
        try (OutputStream output = InputFiles.create(file)) {
            for (T value : values) {
                output.write(MAPPER.writeValueAsBytes(formatter.apply(value)));
                output.write('\n');
            }
        }
    }

    private static IllegalArgumentException describeSyntaxError(Path file, JsonProcessingException cause) {
        JsonLocation location = cause.getLocation();
        String line = location == null ? "" : ", line " + location.getLineNr();
        return new IllegalArgumentException(file + line + ": invalid JSON: " + cause.getOriginalMessage(), cause);
    }
}
