package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses an import as a whole if the API would reject its last flows for lack of memory. */
final class FlowLimitCheck {
    private FlowLimitCheck() {}

    static void checkLimits(BulkheadClient client, List<FlowSpec> newRequests, long newExclusionCount)
            throws IOException {
        List<FlowSpec> newFlows = newRequests.stream()
                .flatMap(request -> Receivers.listFlows(request).stream())
                .toList();
        JsonNode limits = client.getJson("/v1/limits", Map.of());
        int exclusionFlowCount = Math.toIntExact(
                LongMath.divide(newExclusionCount, FlowLimits.EXCLUSIONS_PER_FLOW, RoundingMode.CEILING));
        String exclusions = exclusionFlowCount == 0
                ? ""
                : ", of which " + exclusionFlowCount + " stand for " + newExclusionCount + " exclude_domains entries,";
        checkLimit(limits, newFlows.size() + exclusionFlowCount, exclusions, "the parent's replicas and the gateways");
        Map<String, String> domainsByEndpoint = new HashMap<>();
        for (JsonNode endpoint : client.getJson("/v1/endpoints", Map.of()).path("endpoints")) {
            domainsByEndpoint.put(
                    endpoint.path("id").asText(), endpoint.path("domain").asText());
        }
        checkDomainLimits(limits.path("domains"), domainsByEndpoint, newFlows);
        Map<String, String> membersByEndpoint = new HashMap<>();
        for (JsonNode member : limits.path("members")) {
            member.path("endpoints")
                    .forEach(endpoint -> membersByEndpoint.put(
                            endpoint.asText(), member.path("id").asText()));
        }
        checkDomainLimits(limits.path("members"), membersByEndpoint, newFlows);
    }

    private static void checkDomainLimits(
            JsonNode limits, Map<String, String> domainsByEndpoint, List<FlowSpec> newFlows) throws IOException {
        Multiset<String> ingressDomains = HashMultiset.create();
        for (FlowSpec spec : newFlows) {
            ingressDomains.add(domainsByEndpoint.getOrDefault(spec.getSource(), ""));
            if (spec.getBidirectional()) {
                ingressDomains.add(domainsByEndpoint.getOrDefault(spec.getDestination(), ""));
            }
        }
        for (JsonNode limit : limits) {
            String id = limit.path("id").asText();
            checkLimit(limit, ingressDomains.count(id), " that start in " + id, "the replicas of " + id);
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
