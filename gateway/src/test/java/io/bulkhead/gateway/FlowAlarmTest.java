package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The alarms that gateways derive from their flows. */
@Execution(ExecutionMode.CONCURRENT)
class FlowAlarmTest extends GatewayTestBase {
    /** Exceeds the hold-off time and two reports. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(5);

    @Test
    void stormRaisesOneAlarmForEachKindAndPriority() throws Exception {
        cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        List<String> ids = cluster.putFlows(40_000);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(
                ids.subList(0, 1), flow -> flow.getSpecBuilder().setPriority(7).setDescription("Line 401"));
        cluster.parent.updateFlows(
                ids.subList(30_000, 40_000),
                flow -> flow.removePaths(1).getSpecBuilder().setPriority(6).addDiversity(Diversity.NODE));
        for (List<String> part : Lists.partition(ids.subList(0, 30_000), 5_000)) {
            cutFlows(part);
            Thread.sleep(1_000);
        }

        awaitAlarms(
                "/v1/alarms",
                "critical flow_down priority-7 1 raised",
                "minor flow_down priority-0 29999 raised",
                "major flow_unprotected priority-6 10000 raised");
        JsonNode critical = cluster.send("GET", "/v1/alarms?min_severity=critical", "")
                .getJson()
                .required("alarms");
        assertThat(critical).hasSize(1);
        assertThat(critical.at("/0/detail").asText()).isEqualTo("1 flow is down: f000000");
        assertThat(critical.at("/0/elements/0/detail").asText()).isEqualTo("path_failed; Line 401");
        assertThat(cluster.createClient().getStatus().alarmCount()).isEqualTo(3);
        assertThat(cluster.send("GET", "/metrics", "").raw().body())
                .contains("flows_down{priority=\"7\"} 1.0", "flows_unprotected{priority=\"6\"} 10000.0");

        cluster.installFlows(ids);
        awaitAlarms("/v1/alarms");
        assertThat(listAlarms("/v1/alarms?since=2020-01-01")).hasSize(3);
        assertThat(listAlarms("/v1/alarms?since=2999-01-01")).isEmpty();
    }

    @Test
    void newAndDeletedFlowsAndAFastRerouteRaiseNone() throws Exception {
        List<String> ids = cluster.putFlows(3);
        cluster.installFlows(ids.subList(1, 3));
        cutFlows(ids.subList(1, 2));
        cluster.installFlows(ids.subList(1, 2));
        cluster.parent.updateFlows(
                ids.subList(2, 3), flow -> flow.setDeleteRequested(true).clearPaths());

        Thread.sleep(REPORT_DELAY.toMillis());

        assertThat(listAlarms("/v1/alarms?include_cleared=true")).isEmpty();
    }

    @Test
    void acknowledgementOutlastsRepairsAndRestartsButNoFurtherFlow() throws Exception {
        List<String> ids = cluster.putFlows(3);
        cluster.installFlows(ids);
        cluster.refuseFlows(ids.subList(0, 2), "too slow");
        awaitAlarms("/v1/alarms", "minor flow_down priority-0 2 raised");
        cluster.send("PUT", "/v1/alarms/1/acknowledgement", "");

        cluster.installFlows(ids.subList(0, 1));
        cluster.restartGateway(0);
        Thread.sleep(REPORT_DELAY.toMillis());
        assertThat(listAlarms("/v1/alarms?include_cleared=true"))
                .containsExactly("minor flow_down priority-0 1 acknowledged");

        cluster.installFlows(ids.subList(1, 2));
        cutFlows(ids.subList(2, 3));
        awaitAlarms("/v1/alarms", "minor flow_down priority-0 1 raised");
    }

    @Test
    void acknowledgedAlarmLastsWhileTheHealthIsUnknown() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.refuseFlows(ids, "too slow");
        awaitAlarms("/v1/alarms", "minor flow_down priority-0 1 raised");
        cluster.send("PUT", "/v1/alarms/1/acknowledgement", "");

        setUnknownHealth(ids);
        assertAlarmsRemain("minor flow_down priority-0 1 acknowledged");

        cluster.installFlows(ids);
        awaitAlarms("/v1/alarms");
    }

    @Test
    void restartedGatewayClearsNoAlarmWhileTheHealthIsUnknown() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.refuseFlows(ids, "too slow");
        awaitAlarms("/v1/alarms", "minor flow_down priority-0 1 raised");
        cluster.stopGateway(0);
        setUnknownHealth(ids);

        cluster.restartGateway(0);
        assertAlarmsRemain("minor flow_down priority-0 1 raised");

        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.clearHealth());
        awaitAlarms("/v1/alarms");
    }

    private void setUnknownHealth(List<String> ids) {
        cluster.parent.updateFlows(
                ids,
                flow -> flow.getHealthBuilder()
                        .setLevel(FlowHealth.Level.UNKNOWN)
                        .setCause(FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE));
    }

    private void assertAlarmsRemain(String expected) {
        await().during(REPORT_DELAY)
                .atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listAlarms("/v1/alarms?include_cleared=true"))
                        .containsExactly(expected));
    }

    private void cutFlows(List<String> ids) {
        cluster.parent.updateFlows(
                ids,
                flow -> flow.setState(FlowState.PENDING)
                        .setCause(ChangeCause.PATH_FAILURE)
                        .clearPaths());
    }

    private void awaitAlarms(String path, String... expected) {
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listAlarms(path)).containsExactlyInAnyOrder(expected));
    }

    private List<String> listAlarms(String path) throws Exception {
        return cluster.send("GET", path, "")
                .getJson()
                .required("alarms")
                .valueStream()
                .map(alarm -> Stream.of("severity", "kind", "subject", "element_count", "state")
                        .map(field -> alarm.path(field).asText())
                        .collect(Collectors.joining(" ")))
                .toList();
    }
}
