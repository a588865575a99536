package io.bulkhead.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AccessRole;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An operation of the OpenAPI document, which is the only definition of paths, roles and parameter names.
 *
 * @param requiredRole from {@code x-role}; null if that is {@code anonymous}
 * @param maxBodyBytes from {@code x-max-body-bytes}
 */
record Operation(
        String id,
        HttpMethod method,
        String path,
        @Nullable AccessRole requiredRole,
        List<String> queryParameters,
        List<String> headers,
        int maxBodyBytes) {
    private static final int DEFAULT_MAX_BODY_BYTES = 64 << 10;

    /** Returns the operations of {@code document} by ID. */
    static Map<String, Operation> parseOperations(JsonNode document) {
        Map<String, Operation> operations = new LinkedHashMap<>();
        for (Map.Entry<String, JsonNode> path : document.required("paths").properties()) {
            for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
                Operation operation = parseOperation(document, path.getKey(), method.getKey(), method.getValue());
                operations.put(operation.id(), operation);
            }
        }
        return operations;
    }

    /** Returns a regular expression, because Vert.x would read the colon of {@code flows:batch} as a parameter. */
    String getPathPattern() {
        return path.replace(".", "\\.").replaceAll("\\{(\\w+)}", "(?<$1>[^/]+)");
    }

    private static Operation parseOperation(JsonNode document, String path, String method, JsonNode definition) {
        List<String> queryParameters = new ArrayList<>();
        List<String> headers = new ArrayList<>();
        for (JsonNode entry : Iterables.concat(definition.path("parameters"), definition.path("x-parameters"))) {
            JsonNode parameter = entry.has("$ref")
                    ? document.requiredAt(entry.get("$ref").asText().substring(1))
                    : entry;
            String location = parameter.required("in").asText();
            if (location.equals("query")) {
                queryParameters.add(parameter.required("name").asText());
            } else if (location.equals("header")) {
                headers.add(parameter.required("name").asText());
            }
        }
        String role = definition.required("x-role").asText();
        return new Operation(
                definition.required("operationId").asText(),
                HttpMethod.valueOf(method.toUpperCase(Locale.ROOT)),
                path,
                role.equals("anonymous") ? null : EnumNames.parseName(AccessRole.class, "x-role", role),
                List.copyOf(queryParameters),
                List.copyOf(headers),
                definition.path("x-max-body-bytes").asInt(DEFAULT_MAX_BODY_BYTES));
    }
}
