package io.bulkhead.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.Receivers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of the northbound API.
 *
 * <p>A call that meets a connection failure, 429 or 503 is retried on each gateway in turn until the retry timeout.
 * All attempts of a change carry one {@code Idempotency-Key}, so it takes effect once, however late an attempt
 * arrives. Any other error response throws {@link ApiException}.
 */
public final class BulkheadClient implements AutoCloseable {
    public static final int MAX_BATCH_SIZE = 5_000;
    public static final int MAX_PAGE_SIZE = 10_000;

    private static final int MAX_DISCARD_COUNT = 1_000;

    /** The longest {@code wait} that a gateway accepts. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(60);

    private static final MediaType JSON = MediaType.get("application/json");

    private record BatchRequest(List<Change> requests, boolean dryRun) {}

    private record BatchResponse(List<ChangeResult> results) {}

    private record Export(List<FlowSpec> flows) {}

    private record OrphanPage(
            List<Orphan> orphans, @Nullable String nextCursor, List<String> unreadDomains) {}

    private final Gateways gateways;

    /** With a {@code retryTimeout} of zero, each call tries each gateway once. */
    public BulkheadClient(ClientConfig config, Duration retryTimeout) throws IOException {
        gateways = new Gateways(config, retryTimeout);
    }

    /** Creates or replaces a flow, and returns its revision once that is durable. */
    public long putFlow(FlowSpec spec) throws IOException {
        return sendJson("PUT", getFlowPath(spec.getId()), spec).path("revision").asLong();
    }

    /** Deletes a flow, and returns the revision of the delete once that is durable. An unknown ID gets 404. */
    public long deleteFlow(String id) throws IOException {
        return sendJson("DELETE", getFlowPath(id), null).path("revision").asLong();
    }

    /** Applies one change, which may be conditional, and returns its revision once that is durable. */
    public long submitChange(Change change) throws IOException {
        ChangeResult result = submitBatch(List.of(change), false).get(0);
        if (result.problem() != null) {
            throw new ApiException(result.problem());
        }
        return result.revision();
    }

    /**
     * Applies at most {@link #MAX_BATCH_SIZE} changes in order, and returns a result for each. A rejected change does
     * not stop the others. With {@code dryRun}, they are only validated.
     */
    public List<ChangeResult> submitBatch(List<Change> changes, boolean dryRun) throws IOException {
        byte[] body = sendChange("POST", "/v1/flows:batch", new BatchRequest(changes, dryRun));
        return ApiJson.MAPPER.readValue(body, BatchResponse.class).results();
    }

    /**
     * As {@link #submitBatch(List, boolean)}, under the caller's key. Of all requests with one key, the first to arrive
     * takes effect. Its repeats get the same results, and any other request gets 422.
     */
    public List<ChangeResult> submitBatch(List<Change> changes, String idempotencyKey) throws IOException {
        byte[] body = sendChange("POST", "/v1/flows:batch", Map.of(), new BatchRequest(changes, false), idempotencyKey);
        return ApiJson.MAPPER.readValue(body, BatchResponse.class).results();
    }

    /** Returns a flow as soon as it is not pending, or after {@code waitTimeout}. An unknown ID gets 404. */
    public Flow getFlow(String id, Duration waitTimeout) throws IOException {
        return getFlow(id, waitTimeout, false);
    }

    /** With {@code includesDeleted}, a recently deleted flow gets no 404. */
    public Flow getFlow(String id, Duration waitTimeout, boolean includesDeleted) throws IOException {
        Duration remaining = waitTimeout;
        for (; remaining.compareTo(MAX_WAIT) > 0; remaining = remaining.minus(MAX_WAIT)) {
            Flow flow = fetchFlow(id, MAX_WAIT, includesDeleted);
            if (flow.state() != FlowState.PENDING) {
                return flow;
            }
        }
        return fetchFlow(id, remaining, includesDeleted);
    }

    private Flow fetchFlow(String id, Duration waitTimeout, boolean includesDeleted) throws IOException {
        byte[] body = gateways.sendRequest(
                getReceiverPath(id),
                Map.of("wait", waitTimeout.toMillis() + "ms", "include_deleted", Boolean.toString(includesDeleted)),
                Gateways.RESPONSE_TIMEOUT.plus(waitTimeout),
                request -> request);
        return ApiJson.MAPPER.readValue(body, Flow.class);
    }

    /** Returns up to {@code limit} flows: the first ones, or those after the page that gave {@code cursor}. */
    public FlowPage getFlowPage(FlowQuery query, @Nullable String cursor, int limit) throws IOException {
        Map<String, String> parameters = new HashMap<>(query.parameters());
        parameters.put("limit", Integer.toString(limit));
        if (cursor != null) {
            parameters.put("cursor", cursor);
        }
        return ApiJson.MAPPER.readValue(getBody("/v1/flows", parameters), FlowPage.class);
    }

    /** Passes each flow that matches {@code query} to {@code consumer} as its page arrives. */
    public void forEachFlow(FlowQuery query, Consumer<Flow> consumer) throws IOException {
        String cursor = null;
        do {
            FlowPage page = getFlowPage(query, cursor, MAX_PAGE_SIZE);
            page.flows().forEach(consumer);
            cursor = page.nextCursor();
        } while (cursor != null);
    }

    public List<Flow> listFlows(FlowQuery query) throws IOException {
        List<Flow> flows = new ArrayList<>();
        forEachFlow(query, flows::add);
        return flows;
    }

    /** Returns the specifications of the flows that match {@code query} at one moment, without pending deletes. */
    public List<FlowSpec> exportFlows(FlowQuery query) throws IOException {
        return ApiJson.MAPPER
                .readValue(getBody("/v1/flows:export", query.parameters()), Export.class)
                .flows();
    }

    /** Follows the events after {@code afterSequence}. From 0, the latest event of every flow comes first. */
    public EventStream openEventStream(long afterSequence, FlowEventListener listener) {
        return new EventStream(gateways, afterSequence, listener);
    }

    /** Returns the entries that switches have and the parent has lost. A put of an orphan's match keeps it. */
    public OrphanList listOrphans() throws IOException {
        List<Orphan> orphans = new ArrayList<>();
        Set<String> unreadDomains = new TreeSet<>();
        for (String cursor = ""; cursor != null; ) {
            OrphanPage page =
                    ApiJson.MAPPER.readValue(getBody("/v1/orphans", Map.of("cursor", cursor)), OrphanPage.class);
            orphans.addAll(page.orphans());
            unreadDomains.addAll(page.unreadDomains());
            cursor = page.nextCursor();
        }
        return new OrphanList(orphans, List.copyOf(unreadDomains));
    }

    /** Returns once the discards are durable. An orphan stays in {@link #listOrphans} until its switch confirms. */
    public DiscardResult discardOrphans(List<String> ids) throws IOException {
        DiscardResult total = new DiscardResult(new ArrayList<>(), new ArrayList<>());
        for (int start = 0; start < ids.size(); start += MAX_DISCARD_COUNT) {
            List<String> part = ids.subList(start, Math.min(ids.size(), start + MAX_DISCARD_COUNT));
            DiscardResult result = ApiJson.MAPPER.readValue(
                    sendChange("POST", "/v1/orphans:discard", Map.of("ids", part)), DiscardResult.class);
            total.discarded().addAll(result.discarded());
            total.notFound().addAll(result.notFound());
        }
        return total;
    }

    public Status getStatus() throws IOException {
        return ApiJson.MAPPER.readValue(getBody("/v1/status", Map.of()), Status.class);
    }

    public void quarantineDomain(String domain, String reason) throws IOException {
        sendChange("PUT", getQuarantinePath(domain), Map.of("reason", reason));
    }

    /** Lifts a domain's quarantine, and clears its suspicion and evidence. */
    public void releaseDomain(String domain) throws IOException {
        sendChange("DELETE", getQuarantinePath(domain), null);
    }

    /** As {@link #releaseDomain(String)}, but gets 412 unless the domain's status still has {@code revision}. */
    public void releaseDomain(String domain, long revision) throws IOException {
        String idempotencyKey = UUID.randomUUID().toString();
        gateways.sendRequest(
                getQuarantinePath(domain),
                Map.of(),
                Gateways.RESPONSE_TIMEOUT,
                request -> request.delete()
                        .header("Idempotency-Key", idempotencyKey)
                        .header("If-Match", "\"" + revision + "\""));
    }

    /** Returns the URL of the gateway that gets the next request, with a final slash. */
    public String getGatewayUrl() {
        return gateways.getCurrentUrl().toString();
    }

    /** Reads any resource, such as {@code /v1/domains}. */
    public JsonNode getJson(String path, Map<String, String> parameters) throws IOException {
        return ApiJson.MAPPER.readTree(getBody(path, parameters));
    }

    /** Changes any resource. {@code body} is written with {@link ApiJson#MAPPER}. */
    public JsonNode sendJson(String method, String path, @Nullable Object body) throws IOException {
        return ApiJson.MAPPER.readTree(sendChange(method, path, body));
    }

    /** As {@link #sendJson(String, String, Object)}, with query parameters. */
    public JsonNode sendJson(String method, String path, Map<String, String> parameters, @Nullable Object body)
            throws IOException {
        return ApiJson.MAPPER.readTree(sendChange(method, path, parameters, body));
    }

    /** Reads any resource as it is, such as {@code /v1/availability.csv}. */
    public byte[] getBody(String path, Map<String, String> parameters) throws IOException {
        return gateways.sendRequest(path, parameters, Gateways.RESPONSE_TIMEOUT, request -> request);
    }

    private byte[] sendChange(String method, String path, @Nullable Object body) throws IOException {
        return sendChange(method, path, Map.of(), body);
    }

    private byte[] sendChange(String method, String path, Map<String, String> parameters, @Nullable Object body)
            throws IOException {
        return sendChange(method, path, parameters, body, UUID.randomUUID().toString());
    }

    private byte[] sendChange(
            String method, String path, Map<String, String> parameters, @Nullable Object body, String idempotencyKey)
            throws IOException {
        RequestBody content =
                RequestBody.create(body == null ? new byte[0] : ApiJson.MAPPER.writeValueAsBytes(body), JSON);

        return gateways.sendRequest(
                path,
                parameters,
                Gateways.RESPONSE_TIMEOUT,
                request -> request.method(method, content).header("Idempotency-Key", idempotencyKey));
    }

    /** Returns the path of a flow, or of one receiver if {@code id} is "ID/RECEIVER". No put or delete takes the latter. */
    public static String getReceiverPath(String id) {
        return "/v1/flows/" + Receivers.validateFlowId("id", id).replace("/", "%2F");
    }

    private static String getFlowPath(String id) {
        return "/v1/flows/" + FlowSpecs.validateId("id", id);
    }

    private static String getQuarantinePath(String domain) {
        return "/v1/domains/" + FlowSpecs.validateId("domain", domain) + "/quarantine";
    }

    @Override
    public void close() {
        gateways.close();
    }
}
