package io.bulkhead.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.InvalidFieldException;
import java.util.List;
import java.util.Map;

/** A JSON object in a request body. A null field counts as absent. Errors are {@link InvalidFieldException}s. */
public final class RequestObject {
    private static final int MAX_TEXT_LENGTH = 500;

    private final JsonNode node;

    /** Rejects a field that is not in {@code fieldNames}, since a misspelled option must not be ignored. */
    public RequestObject(String name, JsonNode node, String... fieldNames) {
        if (!node.isObject()) {
            throw new InvalidFieldException(name, node.toString(), "must be a JSON object");
        }
        this.node = node;
        List<String> knownNames = List.of(fieldNames);
        for (Map.Entry<String, JsonNode> property : node.properties()) {
            if (!knownNames.contains(property.getKey())) {
                throw createError(property.getKey(), "is not one of the fields " + String.join(", ", knownNames));
            }
        }
    }

    public boolean hasField(String name) {
        return node.hasNonNull(name);
    }

    public JsonNode getNode(String name) {
        if (!hasField(name)) {
            throw new InvalidFieldException(name, "", "is required");
        }
        return node.get(name);
    }

    /** Returns one line of text, which is safe to write to a log. */
    public String getText(String name) {
        JsonNode value = getNode(name);
        if (!value.isTextual()
                || value.asText().length() > MAX_TEXT_LENGTH
                || value.asText().chars().anyMatch(Character::isISOControl)) {
            throw createError(name, "must be a string of at most " + MAX_TEXT_LENGTH + " printable characters");
        }
        return value.asText();
    }

    public long getLong(String name, long minimum, long maximum) {
        JsonNode value = getNode(name);
        if (!value.isIntegralNumber()
                || !value.canConvertToLong()
                || value.asLong() < minimum
                || value.asLong() > maximum) {
            throw createError(name, "must be an integer between " + minimum + " and " + maximum);
        }
        return value.asLong();
    }

    /** Returns false for an absent field. */
    public boolean getFlag(String name) {
        if (hasField(name) && !getNode(name).isBoolean()) {
            throw createError(name, "must be true or false");
        }
        return node.path(name).asBoolean();
    }

    public InvalidFieldException createError(String name, String detail) {
        JsonNode value = node.path(name);
        return new InvalidFieldException(name, value.isValueNode() ? value.asText() : value.toString(), detail);
    }
}
