package io.bulkhead.cli.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.model.FlowSpecJson;
import java.util.ArrayList;
import java.util.List;

/** Divides changes into the batches that a gateway accepts. */
final class Batches {
    /**
     * A gateway accepts 8 MiB, but only 1,000,000 JSON tokens, and 12 MiB of batches at once. This size meets both with the
     * six parallel batches of {@link PutValidation}.
     */
    private static final int MAX_CHANGES_BYTES = 2_000_000;

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .registerModule(FlowSpecJson.createModule());

    private Batches() {}

    /** Returns consecutive views of {@code changes}. */
    static List<List<Change>> partitionChanges(List<Change> changes) throws JsonProcessingException {
        List<List<Change>> batches = new ArrayList<>();
        int startIndex = 0;
        int batchBytes = 0;
        for (int index = 0; index < changes.size(); index++) {
            int changeBytes = MAPPER.writeValueAsBytes(changes.get(index)).length + ",".length();
            if (index - startIndex == BulkheadClient.MAX_BATCH_SIZE
                    || (index > startIndex && batchBytes + changeBytes > MAX_CHANGES_BYTES)) {
                batches.add(changes.subList(startIndex, index));
                startIndex = index;
                batchBytes = 0;
            }
            batchBytes += changeBytes;
        }
        if (startIndex < changes.size()) {
            batches.add(changes.subList(startIndex, changes.size()));
        }
        return batches;
    }
}
