package io.bulkhead.model;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.Map;

/** The JSON form of a flow specification. */
public final class FlowSpecJson {
    private FlowSpecJson() {}

    /** Returns a Jackson module that reads and writes {@link FlowSpec} values. */
    public static Module createModule() {
        return new SimpleModule("FlowSpec")
                .addSerializer(FlowSpec.class, new JsonSerializer<>() {
                    @Override
                    public void serialize(FlowSpec spec, JsonGenerator generator, SerializerProvider provider)
                            throws IOException {
                        writeSpec(generator, spec);
                    }
                })
                .addDeserializer(FlowSpec.class, new JsonDeserializer<>() {
                    @Override
                    public FlowSpec deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                        return parseSpec(context.readTree(parser));
                    }
                });
    }

    /**
     * Returns the validated and normalized specification.
     *
     * @throws InvalidFieldException if a field is invalid, missing or unknown
     */
    public static FlowSpec parseSpec(JsonNode node) {
        if (!node.isObject()) {
            throw new InvalidFieldException("flow", node.toString(), "must be a JSON object");
        }
        FlowSpec.Builder builder = FlowSpec.newBuilder();
        FieldErrors errors = new FieldErrors();
        for (Map.Entry<String, JsonNode> property : node.properties()) {
            FlowField field = FlowField.findField(property.getKey());
            JsonNode value = property.getValue();
            if (field == null) {
                errors.addError(
                        property.getKey(), formatNode(value), "is not one of the fields " + FlowField.describeFields());
            } else if (!value.isNull()) {
                errors.runCheck(() -> readField(builder, field, value));
            }
        }
        for (FlowField field : FlowField.ALL) {
            if (field.isRequired() && !node.hasNonNull(field.getName())) {
                errors.addError(field.getName(), "", "is required");
            }
        }
        return FlowSpecs.validate(builder.build(), errors);
    }

    /** Writes {@code spec} as an object. An optional flag, string or constant with its default value is omitted. */
    public static void writeSpec(JsonGenerator generator, FlowSpec spec) throws IOException {
        generator.writeStartObject();
        for (FlowField field : FlowField.ALL) {
            if (field.descriptor().isRepeated()) {
                generator.writeArrayFieldStart(field.getName());
                for (Object element : field.getValues(spec)) {
                    generator.writeString(FlowField.formatValue(element));
                }
                generator.writeEndArray();
                continue;
            }
            Object value = spec.getField(field.descriptor());
            if (value instanceof Integer number) {
                generator.writeNumberField(field.getName(), number);
            } else if (value instanceof Boolean flag) {
                if (flag) {
                    generator.writeBooleanField(field.getName(), true);
                }
            } else if (field.isRequired() || spec.hasField(field.descriptor())) {
                generator.writeStringField(field.getName(), FlowField.formatValue(value));
            }
        }
        generator.writeEndObject();
    }

    private static void readField(FlowSpec.Builder builder, FlowField field, JsonNode value) {
        if (!field.descriptor().isRepeated()) {
            readScalar(builder, field, value);
        } else if (value.isArray()) {
            value.forEach(element -> readScalar(builder, field, element));
        } else {
            throw new InvalidFieldException(field.getName(), formatNode(value), "must be an array of strings");
        }
    }

    private static void readScalar(FlowSpec.Builder builder, FlowField field, JsonNode value) {
        switch (field.descriptor().getJavaType()) {
            case INT -> requireType(value.isIntegralNumber(), field, value, "integer");
            case BOOLEAN -> requireType(value.isBoolean(), field, value, "boolean");
            default -> requireType(value.isTextual(), field, value, "string");
        }
        field.addValue(builder, value.asText());
    }

    private static void requireType(boolean hasType, FlowField field, JsonNode value, String typeName) {
        if (!hasType) {
            throw new InvalidFieldException(field.getName(), formatNode(value), "must be a JSON " + typeName);
        }
    }

    private static String formatNode(JsonNode value) {
        return value.isTextual() ? value.asText() : value.toString();
    }
}
