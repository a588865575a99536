package io.bulkhead.lab.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecJson;
import io.bulkhead.model.io.JsonFields;
import org.jspecify.annotations.Nullable;

/** The fields {@code op}, {@code id} and {@code flow}, which changes files and {@code requests.jsonl} share. */
public final class OperationJson {
    private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(FlowSpecJson.createModule());

    private enum Operation {
        PUT,
        DELETE
    }

    private OperationJson() {}

    /** Returns the flow of a put, or null for a delete. */
    public static @Nullable FlowSpec parseFlow(JsonFields fields) {
        return fields.getEnum("op", Operation.class) == Operation.PUT
                ? FlowSpecJson.parseSpec(fields.getNode("flow"))
                : null;
    }

    /** A null {@code flow} means a delete. */
    public static ObjectNode format(String flowId, @Nullable FlowSpec flow) {
        ObjectNode json = MAPPER.createObjectNode();
        json.put("op", flow == null ? "delete" : "put").put("id", flowId);
        return flow == null ? json : json.set("flow", MAPPER.valueToTree(flow));
    }
}
