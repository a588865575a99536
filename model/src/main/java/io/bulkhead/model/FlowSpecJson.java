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
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON form of a flow specification. */
public final class FlowSpecJson {
    private static final String ETHERNET = "ethernet";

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
        FieldErrors errors = new FieldErrors();
        return FlowSpecs.validate(readFields(node, errors), errors);
    }

    /** Returns the fields that {@code node} states, and adds the errors that each has by itself. */
    static FlowSpec readFields(JsonNode node, FieldErrors errors) {
        if (!node.isObject()) {
            throw new InvalidFieldException("flow", node.toString(), "must be a JSON object");
        }
        FlowSpec.Builder builder = FlowSpec.newBuilder();
        for (Map.Entry<String, JsonNode> property : node.properties()) {
            if (property.getKey().equals(ETHERNET)) {
                readEthernet(builder, property.getValue(), errors);
            } else {
                FlowField field = FlowField.findField(property.getKey());
                readProperty(builder, field == null || field.member() != null ? null : field, property, errors);
            }
        }
        FlowField.ALL.forEach(field ->
                field.checkPresence(builder, node.hasNonNull(field.descriptor().getName()), errors));
        return builder.build();
    }

    /** Returns the fields for which {@code node} has no key. */
    static List<FlowField> listOmittedFields(JsonNode node) {
        return FlowField.ALL.stream()
                .filter(field -> field.member() == null
                        ? !node.has(field.getName())
                        : !node.path(ETHERNET).isNull()
                                && !node.path(ETHERNET).has(field.member().getName()))
                .toList();
    }

    /** Gives {@code flow} a null for each of {@code fields} that it omits, and returns it. */
    static ObjectNode addNulls(ObjectNode flow, List<FlowField> fields) {
        for (FlowField field : listOmittedFields(flow)) {
            if (field.member() != null && flow.get(ETHERNET) instanceof ObjectNode header) {
                header.putNull(field.member().getName());
            } else if (fields.contains(field)) {
                flow.putNull(field.descriptor().getName());
            }
        }
        return flow;
    }

    /** Writes {@code spec} as an object. An optional flag, string or constant with its default value is omitted. */
    public static void writeSpec(JsonGenerator generator, FlowSpec spec) throws IOException {
        generator.writeStartObject();
        for (FlowField field : FlowField.ALL) {
            if (field.descriptor().isRepeated()) {
                if (field.isAlwaysWritten() || spec.getRepeatedFieldCount(field.descriptor()) > 0) {
                    generator.writeArrayFieldStart(field.getName());
                    writeValues(generator, null, field.getValues(spec));
                    generator.writeEndArray();
                }
            } else if (field.member() == null && (field.isAlwaysWritten() || spec.hasField(field.descriptor()))) {
                writeValues(generator, field.getName(), field.getValues(spec));
            }
        }
        if (spec.hasEthernet()) {
            generator.writeObjectFieldStart(ETHERNET);
            for (FlowField field : FlowField.ALL) {
                if (field.member() != null) {
                    writeValues(generator, field.member().getName(), field.getValues(spec));
                }
            }
            generator.writeEndObject();
        }
        generator.writeEndObject();
    }

    /** {@code name} is null in an array. */
    private static void writeValues(JsonGenerator generator, @Nullable String name, List<?> values) throws IOException {
        for (Object value : values) {
            if (name != null) {
                generator.writeFieldName(name);
            }
            if (value instanceof Integer number) {
                generator.writeNumber(number);
            } else if (value instanceof Boolean flag) {
                generator.writeBoolean(flag);
            } else {
                generator.writeString(value.toString());
            }
        }
    }

    private static void readEthernet(FlowSpec.Builder builder, JsonNode header, FieldErrors errors) {
        if (header.isObject()) {
            builder.setEthernet(EthernetHeader.getDefaultInstance());
            for (Map.Entry<String, JsonNode> property : header.properties()) {
                String name = ETHERNET + "." + property.getKey();
                readProperty(builder, FlowField.findField(name), Map.entry(name, property.getValue()), errors);
            }
        } else if (!header.isNull()) {
            errors.addError(ETHERNET, formatNode(header), "must be a JSON object");
        }
    }

    /** {@code field} is null if the property is unknown. */
    private static void readProperty(
            FlowSpec.Builder builder,
            @Nullable FlowField field,
            Map.Entry<String, JsonNode> property,
            FieldErrors errors) {
        JsonNode value = property.getValue();
        if (field == null) {
            errors.addError(
                    property.getKey(), formatNode(value), "is not one of the fields " + FlowField.describeFields());
        } else if (!value.isNull()) {
            errors.runCheck(() -> readField(builder, field, value));
        }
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
        String type = value.isIntegralNumber()
                ? "integer"
                : value.isBoolean() ? "boolean" : value.isTextual() ? "string" : "";
        if (!field.listJsonTypes().contains(type)) {
            throw new InvalidFieldException(
                    field.getName(), formatNode(value), "must be a JSON " + String.join(" or ", field.listJsonTypes()));
        }
        field.addValue(builder, value.asText());
    }

    private static String formatNode(JsonNode value) {
        return value.isTextual() ? value.asText() : value.toString();
    }
}
