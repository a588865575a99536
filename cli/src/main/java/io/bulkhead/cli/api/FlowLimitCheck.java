package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowWeights;
import io.bulkhead.model.match.Prefixes;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses an import as a whole if the API would reject its last flows for lack of memory. */
final class FlowLimitCheck {
    private FlowLimitCheck() {}

    static void checkLimits(BulkheadClient client, Map<String, FlowSpec> storedById, List<FlowSpec> requests)
            throws IOException {
        Map<String, EndpointEntry> endpointsById = new HashMap<>();
        Map<String, String> childrenByEndpoint = new HashMap<>();
        for (JsonNode endpoint : client.getJson("/v1/endpoints", Map.of()).path("endpoints")) {
            EndpointEntry.Builder entry =
                    EndpointEntry.newBuilder().setId(endpoint.path("id").asText());
            endpoint.path("prefixes").forEach(prefix -> entry.addPrefixes(Prefixes.parsePrefix(prefix.asText())));
            endpointsById.put(entry.getId(), entry.build());
            childrenByEndpoint.put(entry.getId(), endpoint.path("domain").asText());
        }
        JsonNode limits = client.getJson("/v1/limits", Map.of());
        Map<String, String> membersByEndpoint = new HashMap<>();
        for (JsonNode member : limits.path("members")) {
            member.path("endpoints")
                    .forEach(endpoint -> membersByEndpoint.put(
                            endpoint.asText(), member.path("id").asText()));
        }

        int totalWeight = 0;
        Multiset<String> weightsById = HashMultiset.create();
        for (FlowSpec request : requests) {
            FlowWeights.Charge charge = FlowWeights.computeCharge(
                    storedById.get(request.getId()),
                    request,
                    id -> endpointsById.getOrDefault(
                            id, EndpointEntry.newBuilder().setId(id).build()));
            totalWeight += charge.weight();
            for (FlowWeights.SourceCharge added : charge.sources()) {
                String child = childrenByEndpoint.getOrDefault(added.source().getId(), "");
                String domain = membersByEndpoint.getOrDefault(added.source().getId(), child);
                weightsById.add(domain, added.domainWeight());
                weightsById.add(child, domain.equals(child) ? 0 : added.regionWeight());
            }
        }
        checkLimit(limits, totalWeight, "", "the parent's replicas and the gateways");
        for (JsonNode limit : Iterables.concat(limits.path("domains"), limits.path("members"))) {
            String id = limit.path("id").asText();
            checkLimit(limit, weightsById.count(id), " that start in " + id, "the replicas of " + id);
        }
    }

    private static void checkLimit(JsonNode limit, int newCount, String scope, String processes) throws IOException {
        int storedCount = limit.path("flow_count").asInt();
        int maxCount = limit.path("max_flow_count").asInt();
        if (newCount > 0 && newCount > maxCount - storedCount) {
            throw new IOException("nothing was imported: " + newCount + " new and " + storedCount + " stored flows"
                    + scope + " exceed the limit of " + maxCount + "; raise the heap limit of " + processes);
        }
    }
}
