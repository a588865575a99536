package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.SPEC_JSON;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static io.bulkhead.gateway.TestCluster.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowPage;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.client.Status;
import io.bulkhead.gateway.TestCluster.Response;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FlowApiTest extends GatewayTestBase {
    @Test
    void distinguishesPendingDeleteFromPendingPut() throws Exception {
        cluster.parent.updateFlows(cluster.putFlows(2).subList(0, 1), flow -> flow.setDeleteRequested(true));

        assertThat(listValues("/v1/flows?state=pending", "flows", "delete_requested"))
                .containsExactly("true", "false");
    }

    @Test
    void putsReadsAndDeletesFlow() throws Exception {
        Response put =
                cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "Content-Type", "application/x-www-form-urlencoded");
        assertThat(put.getStatus()).isEqualTo(202);
        assertThat(put.getHeader("ETag")).isEqualTo("\"1\"");

        cluster.installFlows(List.of("f1"));
        BulkheadClient client = cluster.createClient();
        Flow flow = client.getFlow("f1", Duration.ZERO);
        assertThat(flow.spec()).isEqualTo(createSpec("f1"));
        assertThat(flow.state()).isEqualTo(FlowState.INSTALLED);
        assertThat(flow.paths())
                .containsExactly(
                        new Flow.Path("active", List.of("west", "east"), List.of("east-west"), 1_500),
                        new Flow.Path(
                                "standby", List.of("west", "core", "east"), List.of("west-core", "core-east"), 2_500));

        assertThat(client.deleteFlow("f1")).isEqualTo(2);
        assertProblem(cluster.send("GET", "/v1/flows/f1", ""), 404, "id", "f1");
        assertThat(client.listFlows(FlowQuery.ALL)).isEmpty();
        assertThat(client.listFlows(FlowQuery.INCLUDING_DELETED))
                .extracting(Flow::state)
                .containsExactly(FlowState.DELETED);
        assertThat(listValues("/v1/flows/f1/history", "entries", "state"))
                .containsExactly("pending", "installed", "deleted");
    }

    @Test
    void historyKeepsTheDomainOfALocalPathWhenTheSourceChanges() throws Exception {
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON);
        cluster.parent.updateFlows(List.of("f1"), flow -> flow.addPathsBuilder().setLatencyUs(100));

        cluster.parent.updateFlows(List.of("f1"), flow -> flow.getSpecBuilder().setSource("pdc-1"));

        assertThat(cluster.send("GET", "/v1/flows/f1/history", "").getJson().findValues("domains"))
                .map(domains -> domains.get(0).asText())
                .containsExactly("west", "east");
    }

    @Test
    void historyOfAStreamHasEachChangeOnceAndItsFormerReceivers() throws Exception {
        for (int revision = 1; revision <= 2; revision++) {
            String receiver = "pdc-" + revision;
            FlowRecord.Builder flow = FlowRecord.newBuilder().setRevision(revision);
            flow.getSpecBuilder()
                    .setId("s/" + receiver)
                    .setSource("pmu-1")
                    .setDestination(receiver)
                    .addDestinations(receiver);
            cluster.parent.addFlow(flow.setState(FlowState.PENDING));
        }

        assertThat(listValues("/v1/flows/s/history", "entries", "destination")).containsExactly("pdc-1", "pdc-2");
    }

    @Test
    void historyOfAStreamNamesNoReceiverForItsRevisionWithOneDestination() throws Exception {
        FlowRecord.Builder flow = FlowRecord.newBuilder().setRevision(1).setState(FlowState.PENDING);
        flow.getSpecBuilder().setId("s").setSource("pmu-1").setDestination("pdc-1");
        cluster.parent.addFlow(flow);
        flow.setRevision(2)
                .getSpecBuilder()
                .setId("s/pdc-2")
                .setDestination("pdc-2")
                .addDestinations("pdc-2");
        cluster.parent.addFlow(flow);

        assertThat(listValues("/v1/flows/s/history", "entries", "destination")).containsExactly("null", "pdc-2");
    }

    @Test
    void streamThatEndsBeforeItsFirstEventHasAnId() throws Exception {
        cluster.putFlows(1);
        String secret = cluster.createToken("alice", "viewer");
        FutureTask<Response> stream = new FutureTask<>(() -> cluster.sendRequest(0, secret, "GET", "/v1/events", ""));
        new Thread(stream).start();
        await().atMost(TIMEOUT)
                .until(() -> cluster.send("GET", "/metrics", "").raw().body().contains("event_streams 1"));

        cluster.send("DELETE", "/v1/tokens/alice", "");

        assertThat(stream.get().raw().body())
                .contains("\nid: 1\nevent: position\ndata: {}\n\n")
                .doesNotContain("event: flow");
    }

    @Test
    void rejectsInvalidRequestsBeforeTheParentSeesThem() throws Exception {
        assertProblem(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON.replace("4713", "70000")), 400, "port", "70000");
        assertProblem(
                cluster.send("PUT", "/v1/flows/f1", SPEC_JSON.replace("\"port\"", "\"prt\"")), 400, "prt", "4713");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON.replace("{", "{\"id\": \"f2\",")), 400, "id", "f2");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON + "x"), 400, "body", "");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", "[".repeat(5_000)), 400, "body", "");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", " "), 400, "flow", "");
        assertProblem(cluster.send("PUT", "/v1/flows/a%0Ab", SPEC_JSON), 400, "id", "a?b");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", " ".repeat(70_000)), 413, "Content-Length", "70000");
        assertProblem(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-Match", "one"), 400, "If-Match", "one");
        assertProblem(cluster.send("GET", "/v1/flows?stat=refused", ""), 400, "stat", "refused");
        assertProblem(cluster.send("GET", "/v1/flows?state=broken", ""), 400, "state", "broken");
        assertProblem(cluster.send("GET", "/v1/flows?limit=0", ""), 400, "limit", "0");
        assertProblem(cluster.send("GET", "/v1/flows/f1?wait=61s", ""), 400, "wait", "61s");
        assertProblem(cluster.send("GET", "/v2/flows", ""), 404, "path", "/v2/flows");
        assertProblem(cluster.send("POST", "/v1/flows/f1", ""), 405, "method", "POST");
        String oversizedBatch = "{\"requests\": [" + "{},".repeat(5_000) + "{}]}";
        assertProblem(cluster.send("POST", "/v1/flows:batch", oversizedBatch), 413, "requests", "5001 entries");
        assertThat(cluster.parent.getSubmitCount()).isZero();
    }

    @Test
    void rejectsDuplicatedFragments() throws Exception {
        String duplicated = SPEC_JSON.replace("{", "{\"protection\": \"one_plus_one\",");
        String fragments = duplicated.replace("{", "{\"allow_fragments\": true,");

        assertProblem(cluster.send("PUT", "/v1/flows/f1", fragments), 400, "protection", "one_plus_one");
        assertThat(cluster.send("PUT", "/v1/flows/f1", duplicated).getStatus()).isEqualTo(202);
    }

    @Test
    void leavesIfMatchAnyToParent() throws Exception {
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON);
        int readCount = cluster.parent.getSequenceRequestCount();

        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-Match", "*")
                        .getStatus())
                .isEqualTo(202);

        assertThat(cluster.parent.getSequenceRequestCount())
                .as("reads of a revision, which another client could change before the put")
                .isEqualTo(readCount);
    }

    @Test
    void honorsPreconditions() throws Exception {
        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-Match", "*")
                        .getStatus())
                .isEqualTo(412);
        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-None-Match", "*")
                        .getStatus())
                .isEqualTo(202);
        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-None-Match", "*")
                        .getStatus())
                .isEqualTo(412);
        assertProblem(cluster.send("DELETE", "/v1/flows/f1", "", "If-Match", "\"7\""), 412, "revision", "7");
        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-Match", "\"1\"")
                        .getStatus())
                .isEqualTo(202);
        assertThat(cluster.send("DELETE", "/v1/flows/f1", "", "If-Match", "*").getStatus())
                .isEqualTo(202);
    }

    @Test
    void ifMatchZeroCreatesNoFlow() throws Exception {
        assertProblem(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "If-Match", "\"0\""), 412, "revision", "0");
        assertThat(cluster.parent.getSubmitCount()).isZero();
    }

    @Test
    void rejectsPreconditionThatTheOperationDoesNotEvaluate() throws Exception {
        String batch = "{\"requests\": [{\"op\": \"put\", \"id\": \"f1\", \"flow\": " + SPEC_JSON + "}]}";
        for (String header : List.of("If-Match", "If-None-Match")) {
            assertProblem(cluster.send("POST", "/v1/flows:batch", batch, header, "*"), 400, header, "*");
            assertProblem(cluster.send("PUT", "/v1/domains/west/quarantine", "{}", header, "*"), 400, header, "*");
        }
        assertThat(cluster.parent.getSubmitCount()).isZero();
        assertThat(cluster.send("GET", "/v1/flows", "", "If-None-Match", "\"7\"")
                        .getStatus())
                .isEqualTo(200);
        cluster.send("PUT", "/v1/flows/f1", SPEC_JSON);
        assertProblem(cluster.send("DELETE", "/v1/flows/f1", "", "If-None-Match", "*"), 412, "revision", "0");
    }

    @Test
    void returnsResultForEachRequestOfBatch() throws Exception {
        String batch = """
                {"requests": [
                  {"op": "put", "id": "a", "flow": %s},
                  {"op": "replace", "id": "b"},
                  {"op": "put", "id": "c", "flow": %s},
                  7,
                  {"op": "delete", "id": "a", "if_revision": 1}]}""".formatted(SPEC_JSON, SPEC_JSON.replace("pmu-1", "unknown"));
        JsonNode results =
                cluster.send("POST", "/v1/flows:batch", batch).getJson().path("results");

        assertThat(results)
                .extracting(result -> result.path("status").asInt())
                .containsExactly(202, 400, 400, 400, 202);
        assertThat(results)
                .extracting(result -> result.at("/problem/field").asText())
                .containsExactly("", "op", "source", "requests[3]", "");
        assertThat(results.get(4).path("revision").asLong()).isEqualTo(2);
    }

    @Test
    void changesNothingInDryRun() throws Exception {
        BulkheadClient client = cluster.createClient();
        assertThat(client.submitBatch(List.of(Change.createPut(createSpec("a"))), true))
                .containsExactly(new ChangeResult("a", 0, null));
        assertThat(client.listFlows(FlowQuery.ALL)).isEmpty();
        assertThat(listValues("/v1/audit", "entries", "action")).isEmpty();
    }

    @Test
    void pagesAndFiltersListing() throws Exception {
        List<String> ids = cluster.putFlows(12_000);
        cluster.installFlows(ids.subList(0, 3));
        cluster.refuseFlows(ids.subList(3, 5), "too far");
        BulkheadClient client = cluster.createClient();

        assertThat(client.listFlows(FlowQuery.ALL).stream().map(Flow::id).toList())
                .isEqualTo(ids);
        FlowQuery installed = FlowQuery.ALL.withFilter("state", "installed");
        FlowPage first = client.getFlowPage(installed, null, 2);
        FlowPage last = client.getFlowPage(installed, first.nextCursor(), 1);
        assertThat(last.flows()).extracting(Flow::id).containsExactly(ids.get(2));
        assertThat(last.nextCursor()).isNull();
        assertThat(listValues("/v1/flows?reason=latency_bound", "flows", "id")).isEqualTo(ids.subList(3, 5));
        assertThat(listValues("/v1/flows?domain=core", "flows", "id")).isEqualTo(ids.subList(0, 3));
        assertThat(listValues("/v1/flows?link=east-west", "flows", "id")).isEqualTo(ids.subList(0, 3));
        assertThat(listValues("/v1/flows?search=F01199", "flows", "id")).isEqualTo(ids.subList(11_990, 12_000));
        assertThat(client.getStatus().flows()).isEqualTo(new Status.FlowCounts(11_995, 3, 2));
    }

    @Test
    void waitsWhileFlowIsPending() throws Exception {
        List<String> ids = cluster.putFlows(1);
        BulkheadClient client = cluster.createClient();
        assertThat(client.getFlow(ids.get(0), Duration.ofMillis(50)).state()).isEqualTo(FlowState.PENDING);

        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                .execute(() -> cluster.refuseFlows(ids, "too far"));
        assertThat(client.getFlow(ids.get(0), TIMEOUT).detail()).isEqualTo("too far");
    }

    @Test
    void readsWaitForMirrorThatLags() throws Exception {
        cluster.parent.setFeeding(false);
        List<String> ids = cluster.putFlows(1);

        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(() -> cluster.parent.setFeeding(true));
        assertThat(listValues("/v1/flows", "flows", "id")).isEqualTo(ids);
    }

    @Test
    void answersOverloadWithRetryAfterAndAcceptsTheRetry() throws Exception {
        cluster.parent.setOverloaded(true);
        Response response = cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "k");
        assertThat(response.getStatus()).isEqualTo(429);
        assertThat(response.getHeader("Retry-After")).isEqualTo("1");

        cluster.parent.setOverloaded(false);
        assertThat(cluster.send("PUT", "/v1/flows/f1", SPEC_JSON, "Idempotency-Key", "k")
                        .getStatus())
                .isEqualTo(202);
    }

    @Test
    void servesMetricsWithoutToken() throws Exception {
        cluster.putFlows(2);
        cluster.createClient().getStatus();

        assertThat(cluster.sendRequest(0, "", "GET", "/metrics", "").raw().body())
                .contains("bulkhead_gateway_flows{state=\"pending\"} 2.0")
                .contains(
                        "bulkhead_gateway_request_duration_seconds_count{operation=\"submitBatch\",status=\"200\"} 1");
    }

    @Test
    void exportsEveryFlowButPendingDeletesInOneResponse() throws Exception {
        List<String> ids = cluster.putFlows(10_002);
        cluster.parent.updateFlows(ids.subList(0, 1), flow -> flow.setDeleteRequested(true));

        assertThat(cluster.createClient().exportFlows(FlowQuery.ALL))
                .extracting(FlowSpec::getId)
                .isEqualTo(ids.subList(1, ids.size()));
    }
}
