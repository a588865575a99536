package io.bulkhead.gateway;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.gateway.TestCluster.Response;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The changes whose requests or responses the parent does not see whole: interior drains, new tokens and switchovers. */
class IdempotencyKeyTest extends GatewayTestBase {
    private static final String FIRST_PATH = "/v1/drains/switch/core-1?domain=core";
    private static final String SECOND_PATH = "/v1/drains/switch/core-2?domain=core";

    /** Has every element, and the decisions up to {@code drainRevision}. */
    private static final class FakeDomain implements ConnectionListener<InteriorRequest, InteriorReply> {
        volatile long drainRevision = Long.MAX_VALUE;
        volatile InteriorReply.Code code = InteriorReply.Code.OK;

        @Override
        public void onConnected(Connection<InteriorReply> connection, Identity peer) {
            connection.send(InteriorReply.newBuilder().setIsLeader(true).build());
        }

        @Override
        public void onMessage(Connection<InteriorReply> connection, InteriorRequest request) {
            connection.send(InteriorReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setCode(request.getMinDrainRevision() > drainRevision ? InteriorReply.Code.STALE : code)
                    .build());
        }

        @Override
        public void onDisconnected(Connection<InteriorReply> connection) {
            // A connection has no state.
        }
    }

    private final FakeDomain domain = new FakeDomain();
    private int gatewayIndex;

    @Test
    void reusedKeyOfAnInteriorDrainIsRejected() throws Exception {
        startDomain();

        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(204);
        assertThat(sendWithKey("PUT", SECOND_PATH, "")).isEqualTo(422);
        assertThat(sendWithKey("DELETE", FIRST_PATH, "")).isEqualTo(422);
        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(204);
        assertThat(listValues("/v1/audit", "entries", "action")).containsExactly("interior.drain");
    }

    @Test
    void interiorDrainIsNeitherAcknowledgedNorDeniedUntilItsDomainHasIt() throws Exception {
        startDomain();
        domain.drainRevision = 0;
        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(503);
        assertThat(sendWithKey("GET", FIRST_PATH, "")).isEqualTo(503);

        domain.drainRevision = 1;
        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(204);
    }

    @Test
    void reusedKeyCreatesNoToken() throws Exception {
        String body = "{\"name\": \"reader\", \"role\": \"viewer\"}";
        assertThat(sendWithKey("PUT", "/v1/flows/f1", TestCluster.SPEC_JSON)).isEqualTo(202);

        assertThat(sendWithKey("POST", "/v1/tokens", body)).isEqualTo(422);
        assertThat(listValues("/v1/tokens", "tokens", "name")).containsExactly("admin");
    }

    @Test
    void retryOnALaggingGatewayReturnsNoUnstoredSecret() throws Exception {
        String body = "{\"name\": \"reader\", \"role\": \"viewer\"}";
        int laggingIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.replicas.delayOutputsUntilNextRequest(laggingIndex);
        assertThat(sendWithKey("POST", "/v1/tokens", body)).isEqualTo(201);

        gatewayIndex = laggingIndex;
        assertThat(sendWithKey("POST", "/v1/tokens", body)).isEqualTo(409);
    }

    @Test
    void retriedUndrainOfARemovedLinkGetsItsFirstResponse() throws Exception {
        String path = "/v1/drains/link/west-core";
        checkState(cluster.send("PUT", path, "").getStatus() == 204);
        cluster.parent.removeBoundaryLinks();
        gatewayIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        checkState(sendWithKey("DELETE", path, "") == 204);

        assertThat(sendWithKey("DELETE", path, "")).isEqualTo(204);
    }

    @Test
    void retriedSwitchoverGetsItsFirstResponseAfterTheFlowHasMovedAgain() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.getPathsBuilder(1).setVersion(2));
        String path = "/v1/flows/" + ids.get(0) + "/switchover";
        Response first = cluster.sendRequest(0, ADMIN_TOKEN, "POST", path, "", "Idempotency-Key", "key-1");
        checkState(first.getStatus() == 200 && cluster.send("POST", path, "").getStatus() == 200);

        int otherIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        Response retry = cluster.sendRequest(otherIndex, ADMIN_TOKEN, "POST", path, "", "Idempotency-Key", "key-1");

        assertThat(retry.getStatus()).isEqualTo(200);
        assertThat(retry.getJson()).isEqualTo(first.getJson());
        assertThat(listValues("/v1/audit", "entries", "action"))
                .containsExactly("flow.switchover", "flow.switchover", "flow.put");
    }

    @Test
    void retriedSwitchoverGetsItsFirstResponseAfterTheFlowHasGainedReceivers() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        String path = "/v1/flows/" + ids.get(0) + "/switchover";
        checkState(sendWithKey("POST", path, "") == 200);
        cluster.parent.updateFlows(ids, flow -> flow.addReceiversBuilder());
        checkState(cluster.send("POST", path, "").getStatus() == 400);

        assertThat(sendWithKey("POST", path, "")).isEqualTo(200);
    }

    @Test
    void retriedDrainGetsItsFirstResponseAfterTheDomainHasReachedItsLimit() throws Exception {
        startDomain();
        checkState(sendWithKey("PUT", FIRST_PATH, "") == 204);
        domain.code = InteriorReply.Code.TOO_MANY_DRAINS;

        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(204);
    }

    @Test
    void retriedUndrainGetsItsFirstResponseFromAGatewayThatLacksTheDomain() throws Exception {
        String path = "/v1/drains/domain/member?domain=core";
        cluster.parent.addSilentRegion(1, "other");
        int indexWithoutMember = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.parent.addSilentRegion(1, "member");
        gatewayIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        checkState(sendWithKey("DELETE", path, "") == 204);
        gatewayIndex = indexWithoutMember;

        assertThat(sendWithKey("DELETE", path, "")).isEqualTo(204);
    }

    @Test
    void rejectedDrainStaysRejectedAfterItsElementHasBeenAdded() throws Exception {
        startDomain();
        domain.code = InteriorReply.Code.NOT_FOUND;
        Response first =
                cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, "PUT", FIRST_PATH, "", "Idempotency-Key", "key-1");
        assertProblem(first, 404, "id", "core-1");
        assertThat(cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, "PUT", FIRST_PATH, "", "Idempotency-Key", "key-1")
                        .getJson())
                .isEqualTo(first.getJson());
        domain.code = InteriorReply.Code.OK;

        assertThat(sendWithKey("PUT", FIRST_PATH, "")).isEqualTo(404);
        assertThat(listValues("/v1/audit", "entries", "action")).isEmpty();
    }

    @Test
    void rejectedRevocationSparesALaterTokenOfThatName() throws Exception {
        checkState(sendWithKey("DELETE", "/v1/tokens/reader", "") == 404);
        cluster.send("POST", "/v1/tokens", "{\"name\": \"reader\", \"role\": \"viewer\"}");

        assertThat(sendWithKey("DELETE", "/v1/tokens/reader", "")).isEqualTo(404);
        assertThat(listValues("/v1/audit", "entries", "action")).containsExactly("token.create");
    }

    private void startDomain() throws IOException {
        cluster.startDomain("core", domain);
        gatewayIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
    }

    private int sendWithKey(String method, String path, String body) throws IOException, InterruptedException {
        return cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, method, path, body, "Idempotency-Key", "key-1")
                .getStatus();
    }
}
