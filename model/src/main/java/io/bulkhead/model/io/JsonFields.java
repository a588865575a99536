package io.bulkhead.model.io;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to the fields of a JSON object. A null field counts as absent. Every getter throws an {@link
 * IllegalArgumentException} that names the field and its value.
 */
public final class JsonFields {
    private static final int MAX_QUOTED_LENGTH = 80;

    private final JsonNode node;

    public JsonFields(JsonNode node) {
        if (!node.isObject()) {
            throw new IllegalArgumentException("found " + quote(node) + "; expected a JSON object");
        }
        this.node = node;
    }

    public boolean has(String name) {
        return node.hasNonNull(name);
    }

    /** Rejects a field whose name is not in {@code knownNames}. */
    public void checkFieldNames(List<String> knownNames) {
        node.fieldNames().forEachRemaining(name -> {
            if (has(name) && !knownNames.contains(name)) {
                throw new IllegalArgumentException("unknown field " + quote(TextNode.valueOf(name))
                        + "; the nearest is \"" + FieldNames.findNearest(name, knownNames) + "\", of " + knownNames);
            }
        });
    }

    public void checkFieldNames(String... knownNames) {
        checkFieldNames(List.of(knownNames));
    }

    public JsonNode getNode(String name) {
        if (!has(name)) {
            throw new IllegalArgumentException(name + " is missing");
        }
        return node.get(name);
    }

    public String getString(String name) {
        JsonNode value = getNode(name);
        if (!value.isTextual()) {
            throw reject(name, "a string");
        }
        return value.textValue();
    }

    public @Nullable String findString(String name) {
        return has(name) ? getString(name) : null;
    }

    /** Returns false for an absent field. */
    public boolean getFlag(String name) {
        if (has(name) && !getNode(name).isBoolean()) {
            throw reject(name, "true or false");
        }
        return node.path(name).booleanValue();
    }

    public long getLong(String name) {
        return getLong(name, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public long getLong(String name, long min, long max) {
        JsonNode value = getNode(name);
        if (!value.canConvertToExactIntegral()
                || !value.canConvertToLong()
                || value.longValue() < min
                || value.longValue() > max) {
            throw reject(name, min == Long.MIN_VALUE ? "an integer" : "an integer from " + min + " to " + max);
        }
        return value.longValue();
    }

    public @Nullable Long findLong(String name) {
        return has(name) ? getLong(name) : null;
    }

    public int getInt(String name, int min, int max) {
        return (int) getLong(name, min, max);
    }

    public double getDouble(String name, double min, double max) {
        JsonNode value = getNode(name);
        if (!value.isNumber() || !(value.doubleValue() >= min && value.doubleValue() <= max)) {
            throw reject(name, "a number from " + min + " to " + max);
        }
        return value.doubleValue();
    }

    /** Returns the constant whose name is the field's value in any letter case. */
    public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
        String value = getString(name);
        for (E constant : type.getEnumConstants()) {
            if (constant.name().equalsIgnoreCase(value)) {
                return constant;
            }
        }
        throw reject(name, "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }

    /** Returns an empty list for an absent field. */
    public List<String> getStrings(String name) {
        List<String> strings = new ArrayList<>();
        for (JsonNode element : getArray(name)) {
            if (!element.isTextual()) {
                throw reject(name, "an array of strings");
            }
            strings.add(element.textValue());
        }
        return List.copyOf(strings);
    }

    /** Parses each element of an array. Returns an empty list for an absent field. */
    public <T> List<T> getObjects(String name, Function<JsonFields, T> parser) {
        List<T> objects = new ArrayList<>();
        for (JsonNode element : getArray(name)) {
            try {
                objects.add(parser.apply(new JsonFields(element)));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(name + "[" + objects.size() + "]: " + e.getMessage(), e);
            }
        }
        return List.copyOf(objects);
    }

    /** Returns the exception for a field whose value is not what {@code expectation} describes. */
    public IllegalArgumentException reject(String name, String expectation) {
        return new IllegalArgumentException(name + "=" + quote(node.path(name)) + "; expected " + expectation);
    }

    private JsonNode getArray(String name) {
        if (has(name) && !getNode(name).isArray()) {
            throw reject(name, "an array");
        }
        return node.path(name);
    }

    private static String quote(JsonNode value) {
        String text = value.isMissingNode() ? "nothing" : value.toString();
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
