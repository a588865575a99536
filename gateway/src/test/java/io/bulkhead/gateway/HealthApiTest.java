package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.client.Status;
import io.bulkhead.gateway.TestCluster.Response;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.FlowRecord;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HealthApiTest extends GatewayTestBase {
    @Test
    void combinesParentEvidenceWithStateAndPaths() throws Exception {
        List<String> ids = cluster.putFlows(8);
        cluster.installFlows(ids);
        List<Consumer<FlowRecord.Builder>> updates = List.of(
                flow -> {},
                flow -> flow.removePaths(1).getSpecBuilder().addDiversity(Diversity.NODE),
                flow -> flow.setState(FlowState.REFUSED),
                flow -> flow.getHealthBuilder().setLevel(Level.DEGRADED).setCause(Cause.PACKET_LOSS),
                flow -> flow.clearPaths().getHealthBuilder().setLevel(Level.DEGRADED),
                flow -> flow.setCause(ChangeCause.PATH_FAILURE).getReverseBuilder(),
                flow -> flow.getHealthBuilder().setLevel(Level.DOWN).setCause(Cause.RULE_MISSING),
                flow -> flow.getHealthBuilder().setLevel(Level.UNKNOWN).setCause(Cause.SOURCE_DOMAIN_UNREACHABLE));
        for (int index = 0; index < ids.size(); index++) {
            cluster.parent.updateFlows(List.of(ids.get(index)), updates.get(index));
        }

        BulkheadClient client = cluster.createClient();
        assertThat(client.listFlows(FlowQuery.ALL))
                .map(flow -> flow.health() + " " + flow.healthCause() + " " + flow.forwarding())
                .containsExactly(
                        "OK null true",
                        "DEGRADED no_standby true",
                        "DEGRADED rules_not_met true",
                        "DEGRADED packet_loss true",
                        "DOWN not_installed false",
                        "DOWN path_failed false",
                        "DOWN rule_missing false",
                        "UNKNOWN source_domain_unreachable false");
        assertThat(listValues("/v1/flows?health=down", "flows", "id")).isEqualTo(ids.subList(4, 7));
        client.deleteFlow(ids.get(4));
        assertThat(client.getStatus().flowHealth()).isEqualTo(new Status.HealthCounts(1, 3, 2, 1));
    }

    @Test
    void showsMeasurementsWarningsAndTheDrainOfAQuarantinedDomain() throws Exception {
        List<String> ids = cluster.putFlows(2);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids.subList(0, 1), flow -> {
            flow.getSpecBuilder().setPriority(7);
            flow.getHealthBuilder()
                    .setLevel(Level.DEGRADED)
                    .setCause(Cause.DOMAIN_QUARANTINED)
                    .setChild(1);
            flow.getMeasurementBuilder().setLossPpm(900).setLatencyUs(57_000).setLatencyErrorUs(9_000);
            flow.getPathsBuilderList().forEach(path -> path.addSharedSrlgs(0));
        });
        BulkheadClient client = cluster.createClient();

        Flow flow = client.listFlows(FlowQuery.ALL).get(0);
        assertThat(flow.healthCause()).isEqualTo("domain_quarantined");
        assertThat(flow.healthDetail()).contains("'bulkhead drain start domain core'");
        assertThat(flow)
                .extracting(Flow::maxQueueDelayMs, Flow::measuredLossPpm, Flow::measuredLatencyUs, Flow::latencyErrorUs)
                .containsExactly((int) QueueModel.getMaxDelayMs(QueueClasses.EXPEDITED), 900, 57_000, 9_000);
        assertThat(flow.sharedSrlgs()).containsExactly("#0");
        assertThat(flow.confirmedBy()).isEmpty();

        Flow plain = client.listFlows(FlowQuery.ALL).get(1);
        assertThat(plain.measuredLatencyUs()).isNull();
        assertThat(plain.sharedSrlgs()).isEmpty();
        cluster.parent.updateFlows(
                ids.subList(1, 2), record -> record.setState(FlowState.DELETED).clearPaths());
        assertThat(sendGet(0, "/v1/flows/" + ids.get(1) + "?include_deleted=true")
                        .raw()
                        .body())
                .contains(
                        "\"confirmed_by\":[\"" + plain.paths().get(0).domains().get(0) + "\"]");
    }

    @Test
    void exceededMeterHidesNoRefusal() throws Exception {
        List<String> ids = cluster.putFlows(2);
        cluster.installFlows(ids);

        cluster.parent.updateFlows(
                ids, flow -> flow.getHealthBuilder().setLevel(Level.DEGRADED).setCause(Cause.METER_EXCEEDED));
        cluster.parent.updateFlows(ids.subList(1, 2), flow -> flow.setState(FlowState.REFUSED));

        assertThat(listValues("/v1/flows?health=degraded", "flows", "health_cause"))
                .containsExactly("meter_exceeded", "rules_not_met");
    }

    @Test
    void flowWithinOneSwitchLacksNoStandby() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);

        cluster.parent.updateFlows(ids, flow -> {
            flow.removePaths(1).getSpecBuilder().addDiversity(Diversity.LINK);
            flow.getPathsBuilder(0).setNeedsNoStandby(true);
        });

        assertThat(listValues("/v1/flows?health=ok", "flows", "id")).isEqualTo(ids);
    }

    @Test
    void doesNotPresentMirrorAsCurrentWithoutParent() throws Exception {
        int gatewayIndex = cluster.startGateway(Clock.systemUTC(), Duration.ofSeconds(2));
        List<String> ids = cluster.putFlows(2);
        cluster.installFlows(ids.subList(0, 1));
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(sendGet(gatewayIndex, "/metrics").raw().body())
                                .contains("flow_health{health=\"ok\"} 1.0"));
        int requestCount = cluster.parent.getSequenceRequestCount();
        FutureTask<Response> waiting =
                new FutureTask<>(() -> sendGet(gatewayIndex, "/v1/flows/" + ids.get(1) + "?wait=5s"));
        new Thread(waiting).start();
        await().atMost(TIMEOUT).until(() -> cluster.parent.getSequenceRequestCount() > requestCount);

        cluster.parent.stopReplies();

        assertThat(sendGet(gatewayIndex, "/metrics").raw().body())
                .contains("flow_health{health=\"ok\"} 0.0", "flow_health{health=\"unknown\"} 2.0");
        assertThat(waiting.get().getStatus()).isEqualTo(503);
    }

    private Response sendGet(int gatewayIndex, String path) throws Exception {
        return cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, "GET", path, "");
    }
}
