package io.bulkhead.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The filters of a listing, as query parameters of {@code GET /v1/flows}. A flow must pass all of them. */
public record FlowQuery(Map<String, String> parameters) {
    /** All flows that are not deleted. */
    public static final FlowQuery ALL = new FlowQuery(Map.of());

    /** All flows, and the deleted ones that the parent still remembers. */
    public static final FlowQuery INCLUDING_DELETED = ALL.withFilter("include_deleted", "true");

    public FlowQuery {
        parameters = Map.copyOf(parameters);
    }

    /** A null {@code value} adds no filter. */
    public FlowQuery withFilter(String name, @Nullable String value) {
        if (value == null) {
            return this;
        }
        Map<String, String> extended = new HashMap<>(parameters);
        extended.put(name, value);
        return new FlowQuery(extended);
    }
}
