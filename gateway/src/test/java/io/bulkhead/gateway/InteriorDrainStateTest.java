package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.time.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InteriorDrainStateTest extends GatewayTestBase {
    /** Has every element drained. */
    private record DrainedDomain(boolean isReserved) implements ConnectionListener<InteriorRequest, InteriorReply> {
        @Override
        public void onConnected(Connection<InteriorReply> connection, Identity peer) {
            connection.send(InteriorReply.newBuilder().setIsLeader(true).build());
        }

        @Override
        public void onMessage(Connection<InteriorReply> connection, InteriorRequest request) {
            connection.send(InteriorReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .addDrains(Drain.newBuilder().setElement(request.getGetFootprint()))
                    .setIsReserved(isReserved)
                    .build());
        }

        @Override
        public void onDisconnected(Connection<InteriorReply> connection) {
            // A connection has no state.
        }
    }

    @ParameterizedTest
    @CsvSource({"true, draining", "false, drained"})
    void stateFollowsTheDomainIfTheParentKnowsNoFlow(boolean isReserved, String expectedState) throws Exception {
        cluster.startDomain("core", new DrainedDomain(isReserved));
        int gatewayIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);

        var response = cluster.sendRequest(gatewayIndex, ADMIN_TOKEN, "GET", "/v1/drains/link/core-1?domain=core", "");

        assertThat(response.raw().body()).contains("\"" + expectedState + "\"");
    }
}
