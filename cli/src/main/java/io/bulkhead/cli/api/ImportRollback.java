package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reverts the puts of an import that another client's change has made invalid since its validation. */
final class ImportRollback {
    private final List<Change> inverses = new ArrayList<>();
    private final Set<String> remainingIds = new HashSet<>();

    /** A put may take an orphan over, whose traffic the inverse would end. */
    static boolean mayHaveOrphans(BulkheadClient client) throws IOException {
        JsonNode page = client.getJson("/v1/orphans", Map.of("limit", "1"));
        return !page.path("orphans").isEmpty() || !page.path("unread_domains").isEmpty();
    }

    /** @param previous null if the put has created the flow */
    void addPut(String id, @Nullable FlowSpec previous, long revision) {
        inverses.add((previous == null ? Change.createDelete(id) : Change.createPut(previous))
                .withExpectedRevision(revision));
    }

    void addIrreversiblePut(String id) {
        remainingIds.add(id);
    }

    /**
     * Returns the IDs of the flows that keep their imported request. One that another client has changed since keeps that change.
     * In reverse order, each inverse finds its match free again.
     */
    Set<String> revertPuts(BulkheadClient client) throws IOException {
        for (List<Change> batch : Lists.partition(Lists.reverse(inverses), BulkheadClient.MAX_BATCH_SIZE)) {
            List<ChangeResult> results = client.submitBatch(batch, false);
            for (int index = 0; index < batch.size(); index++) {
                Problem problem = results.get(index).problem();
                if (problem != null && problem.status() != 412) {
                    remainingIds.add(batch.get(index).id());
                }
            }
        }
        return remainingIds;
    }
}
