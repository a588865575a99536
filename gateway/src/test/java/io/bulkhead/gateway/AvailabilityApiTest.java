package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.TestCluster.Response;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowAnnotation;
import io.bulkhead.protocol.FlowRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Availability through the API, across restarts of the gateway and silences of the parent. */
@Execution(ExecutionMode.CONCURRENT)
class AvailabilityApiTest extends GatewayTestBase {
    private static final String ID = "f000000";

    @Test
    void outageHasTheParentsTimesAndSurvivesARestart() throws Exception {
        List<String> ids = startFlows(1);
        long startMs = changeFlow(flow -> flow.setState(FlowState.PENDING)
                .setCause(ChangeCause.PATH_FAILURE)
                .clearPaths());
        long endMs = changeFlow(
                flow -> flow.setState(FlowState.INSTALLED).addPathsBuilder().setVersion(2));
        changeFlow(flow -> flow.getPathsBuilder(0).setVersion(3));
        JsonNode before = getReport("");

        cluster.stopGateway(0);
        long stoppedMs = System.currentTimeMillis();
        cluster.refuseFlows(ids, "while no gateway runs");
        Thread.sleep(500);
        cluster.installFlows(ids);
        long restartedMs = System.currentTimeMillis();
        cluster.restartGateway(0);

        JsonNode after = getReport("");
        assertThat(after.required("outages"))
                .isEqualTo(before.required("outages"))
                .hasSize(1);
        assertThat(after.at("/outages/0/start_ms").asLong()).isEqualTo(startMs);
        assertThat(after.at("/outages/0/end_ms").asLong()).isEqualTo(endMs);
        assertThat(after.at("/flow/path_failure_count").asInt()).isEqualTo(2);
        assertUnknown(stoppedMs, restartedMs);
    }

    @Test
    void streamHasNoOutageForANewReceiverAndOneFailureForACut() throws Exception {
        startFlows(1);
        changeFlow(flow -> {
            FlowRecord receiver = flow.build();
            flow.addReceivers(receiver).addReceiversBuilder().setState(FlowState.PENDING);
        });
        changeFlow(flow -> flow.setReceivers(1, flow.getReceivers(0)));
        for (int index : List.of(0, 1)) {
            cluster.parent.updateFlows(
                    List.of(ID),
                    flow -> flow.setCause(ChangeCause.PATH_FAILURE)
                            .getReceiversBuilder(index)
                            .removePaths(0));
        }

        JsonNode totals = getReport("").required("flow");
        assertThat(List.of("outage_count", "path_failure_count"))
                .map(field -> totals.required(field).asInt())
                .containsExactly(0, 1);
    }

    @Test
    void silenceOfTheParentIsUnknown() throws Exception {
        startFlows(1);
        getReport("");

        cluster.parent.setPaused(true);
        long pausedMs = System.currentTimeMillis();
        Thread.sleep(4_000);
        long resumedMs = System.currentTimeMillis();
        cluster.parent.setPaused(false);

        assertUnknown(pausedMs, resumedMs);
    }

    @Test
    void exportsCsvWithDeletedFlowsAndTextAsText() throws Exception {
        startFlows(3);
        changeFlow(flow -> flow.setAnnotation(FlowAnnotation.newBuilder()
                .setDescription("=cmd|' /C calc'!A1, \"x\"")
                .setRevision(99)));
        cluster.send("DELETE", "/v1/flows/f000002", "");
        cluster.parent.purgeDeletedFlows();

        Response csv = cluster.send("GET", "/v1/availability.csv", "");

        assertThat(csv.getHeader("Content-Type")).startsWith("text/csv");
        assertThat(csv.raw().body().lines())
                .satisfiesExactly(
                        line -> assertThat(line)
                                .startsWith("id,description,priority,from,to,availability_percent,ok_s,"),
                        line -> assertThat(line).startsWith(ID + ",\"'=cmd|' /C calc'!A1, \"\"x\"\"\",0,"),
                        line -> assertThat(line).startsWith("f000001,,0,"),
                        line -> assertThat(line).startsWith("f000002,,,"));
        assertThat(listValues("/v1/availability?search=CALC", "flows", "id")).containsExactly(ID);
        assertThat(cluster.createClient().getFlow(ID, Duration.ZERO).revision()).isEqualTo(99);
    }

    @Test
    void rejectsInvalidPeriodsAndUnknownFlows() throws Exception {
        assertProblem(cluster.send("GET", "/v1/availability?from=2027", ""), 400, "from", "2027");
        assertProblem(cluster.send("GET", "/v1/availability?to=2027-01-01T08:00", ""), 400, "to", "2027-01-01T08:00");
        assertProblem(cluster.send("GET", "/v1/availability?from=2999-01-01", ""), 400, "from", "2999-01-01");
        assertProblem(cluster.send("GET", "/v1/flows/none/availability", ""), 404, "id", "none");
        assertThat(cluster.send("GET", "/v1/availability?from=2020-01-01T00:00:00+01:00", "")
                        .getJson()
                        .path("from_ms")
                        .asLong())
                .isEqualTo(Instant.parse("2019-12-31T23:00:00Z").toEpochMilli());
    }

    @Test
    void corruptFileRaisesAnAlarmAndStopsNothingElse() throws Exception {
        cluster.stopGateway(0);
        Path file = cluster.getGatewayDirectory(0).resolve("availability.db");
        Files.writeString(file, "not a database".repeat(100));
        cluster.restartGateway(0);
        cluster.installFlows(cluster.putFlows(1));
        assertThat(cluster.send("GET", "/v1/availability", "").getStatus()).isEqualTo(503);
        await().atMost(TIMEOUT)
                .until(() -> listValues("/v1/alarms", "alarms", "kind").contains("availability_not_recorded"));

        Files.delete(file);

        await().atMost(TIMEOUT).until(() -> getReport("").at("/flow/ok_ms").asLong() > 0);
        await().atMost(TIMEOUT)
                .until(() -> listValues("/v1/alarms", "alarms", "kind").isEmpty());
    }

    private List<String> startFlows(int count) throws Exception {
        // Starts the observation before the flows exist.
        cluster.send("GET", "/v1/availability", "");
        List<String> ids = cluster.putFlows(count);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.getPathsBuilder(0).setVersion(1));
        return ids;
    }

    /** Returns the time of the change, which lasts for 50 ms. */
    private long changeFlow(Consumer<FlowRecord.Builder> change) throws Exception {
        cluster.parent.updateFlows(List.of(ID), change);
        Thread.sleep(50);
        return cluster.send("GET", "/v1/flows/" + ID, "")
                .getJson()
                .path("changed_at_ms")
                .asLong();
    }

    private void assertUnknown(long fromMs, long toMs) throws Exception {
        JsonNode flow = getReport("?from=" + fromMs + "&to=" + toMs).required("flow");
        assertThat(flow.path("unknown_ms").asLong()).isEqualTo(toMs - fromMs);
        assertThat(flow.path("availability_percent").isNull()).isTrue();
    }

    private JsonNode getReport(String query) throws Exception {
        return cluster.send("GET", "/v1/flows/" + ID + "/availability" + query, "")
                .getJson();
    }
}
