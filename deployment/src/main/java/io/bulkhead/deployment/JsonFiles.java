package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bulkhead.model.io.FieldNames;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Reads and writes records as JSON with snake_case names. A missing or unknown field is an error. */
public final class JsonFiles {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(SerializationFeature.INDENT_OUTPUT, SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .addMixIn(Address.class, AddressAsText.class)
            .build();

    private JsonFiles() {}

    public static <T> T read(Path file, Class<T> type) throws IOException {
        try {
            return MAPPER.readValue(Files.readAllBytes(file), type);
        } catch (JsonMappingException e) {
            String field = e.getPath().stream()
                    .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                    .collect(Collectors.joining());

            throw new IOException(file + ": $" + field + ": " + describeError(e), e);
        } catch (JsonProcessingException e) {
            throw new IOException(file + ", line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
    }

    private static String describeError(JsonMappingException error) {
        if (error.getCause() instanceof IllegalArgumentException cause) {
            return String.valueOf(cause.getMessage());
        }
        if (error instanceof UnrecognizedPropertyException unknown) {
            List<String> names =
                    unknown.getKnownPropertyIds().stream().map(String::valueOf).toList();
            return "is not a field of this version, whose nearest is \""
                    + FieldNames.findNearest(unknown.getPropertyName(), names)
                    + "\"; correct its name, or run the version of Bulkhead that wrote the file";
        }
        return error.getOriginalMessage().contains(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES.name())
                ? "is missing; correct its spelling or, if a version before 0.2.0 wrote the file, run 'bulkhead init' again"
                : error.getOriginalMessage();
    }

    /** Writes a file that only its owner can read. */
    public static void write(Path file, Object value) throws IOException {
        PrivateFiles.write(file, MAPPER.writeValueAsBytes(value));
    }

    private abstract static class AddressAsText {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Address parse(String text) {
            return Address.parse(text);
        }

        @JsonValue
        @Override
        public abstract String toString();
    }
}
