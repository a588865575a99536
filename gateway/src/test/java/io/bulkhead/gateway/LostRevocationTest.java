package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.gateway.http.Tokens;
import io.bulkhead.protocol.TokenFingerprints;
import io.bulkhead.protocol.TokenRecord;
import java.time.Clock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LostRevocationTest extends GatewayTestBase {
    @Test
    void gatewayWithoutACopyRepeatsTheRevocationsThatAChildHasKept() throws Exception {
        String leaked = cluster.createToken("leaked", "viewer");
        String successor = cluster.createToken("successor", "admin");
        cluster.stopGateway(0);
        cluster.parent.addChildRevocations(Stream.of(leaked, ADMIN_TOKEN, "unknown")
                .map(secret -> TokenFingerprints.computeFingerprint(TokenRecord.newBuilder()
                        .setSecretHash(Tokens.hashSecret(secret))
                        .build()))
                .toList());
        int index = cluster.startGateway(Clock.systemUTC(), TIMEOUT);

        for (String secret : new String[] {leaked, ADMIN_TOKEN}) {
            assertThat(cluster.sendRequest(index, secret, "GET", "/v1/flows", "")
                            .getStatus())
                    .isEqualTo(401);
        }
        assertThat(cluster.sendRequest(index, successor, "GET", "/v1/audit", "")
                        .getJson()
                        .findValuesAsText("action"))
                .filteredOn("token.revoke"::equals)
                .hasSize(2);
    }
}
