package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Problem;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.match.MatchConflicts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Validates any number of puts as if each valid one were applied before the next. */
final class PutValidation {
    /** Well below the 10 batches that a gateway accepts at once. */
    private static final int THREAD_COUNT = 6;

    private PutValidation() {}

    /**
     * Returns the error of each invalid put, by its index in {@code specs}.
     *
     * @param refusedIds the stored flows that are refused. One may have no match, or yield it to a put that takes an orphan over.
     */
    static Map<Integer, String> findErrors(
            BulkheadClient client, List<FlowSpec> storedSpecs, Set<String> refusedIds, List<FlowSpec> specs)
            throws IOException, InterruptedException {
        List<ChangeResult> results = submitDryRuns(client, specs);
        Map<String, String> portGroups = new HashMap<>();
        for (JsonNode endpoint : client.getJson("/v1/endpoints", Map.of()).path("endpoints")) {
            portGroups.put(
                    endpoint.path("id").asText(), endpoint.path("port_group").asText());
        }
        FlowOverlay overlay = new FlowOverlay(new FlowOverlay.Base() {
            @Override
            public String getPortGroup(String endpoint) {
                return portGroups.getOrDefault(endpoint, endpoint);
            }
        });
        storedSpecs.forEach(overlay::putFlow);
        // Only the parent knows whether such a flow is in the way.
        Set<String> yieldingIds = new HashSet<>(refusedIds);
        Map<Integer, String> errors = new HashMap<>();
        for (int index = 0; index < specs.size(); index++) {
            Problem problem = results.get(index).problem();
            String error = problem == null || isConflict(problem)
                    ? findConflict(overlay, specs.get(index), problem == null ? yieldingIds : Set.of())
                    : problem.detail();
            if (error == null) {
                overlay.putFlow(specs.get(index));
                yieldingIds.remove(specs.get(index).getId());
            } else {
                errors.put(index, error);
            }
        }
        return errors;
    }

    /**
     * A dry run does not know the earlier batches, so the overlay decides these errors. The specifications are valid by
     * themselves, so an error about {@code diversity_group} is that of a full group.
     */
    private static boolean isConflict(Problem problem) {
        return (problem.status() == 409 && problem.field() != null && MatchConflicts.FIELDS.contains(problem.field()))
                || "diversity_group".equals(problem.field());
    }

    private static @Nullable String findConflict(FlowOverlay overlay, FlowSpec spec, Set<String> ignoredIds) {
        InvalidFieldException conflict = overlay.findMatchConflict(spec, ignoredIds);
        if (conflict == null) {
            conflict = overlay.findGroupConflict(spec);
        }
        return conflict == null ? null : conflict.getMessage();
    }

    /** A dry run changes nothing, so the batches are sent in parallel. */
    private static List<ChangeResult> submitDryRuns(BulkheadClient client, List<FlowSpec> specs)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            List<Future<List<ChangeResult>>> responses =
                    Batches.partitionChanges(
                                    specs.stream().map(Change::createPut).toList())
                            .stream()
                            .map(batch -> executor.submit(() -> client.submitBatch(batch, true)))
                            .toList();
            List<ChangeResult> results = new ArrayList<>();
            for (Future<List<ChangeResult>> response : responses) {
                results.addAll(response.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } finally {
            executor.shutdownNow();
        }
    }
}
