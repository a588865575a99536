package io.bulkhead.gateway;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.replication.Write;
import java.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only gateway 1 knows of a revocation that the parent's backup lacks, and it is down. A failed set-up throws no AssertionError. */
class RestoredTokenTest extends GatewayTestBase {
    @Test
    void revokedTokenIsRefusedWhileAGatewayOfTheBackupIsDown() throws Exception {
        startGateway();

        assertThat(revokeAndRestore(backUpParent())).isEqualTo(503);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void revokedTokenIsRefusedWhileAGatewayThatFirstRanAfterTheBackupIsDown() throws Exception {
        List<Write> backup = backUpParent();
        startGateway();

        assertThat(revokeAndRestore(backup)).isIn(401, 503);
    }

    /** The restore of its backup would otherwise suspend the configured tokens. */
    @Test
    void gatewayRegistersAgainAtAParentWithEmptyDisksInTheSameTerm() throws Exception {
        waitUntilRegistered(0);
        cluster.createToken("before", "viewer");

        cluster.parent.discardAccessTables();
        cluster.createToken("after", "viewer");

        waitUntilRegistered(0);
    }

    private void startGateway() throws Exception {
        waitUntilRegistered(cluster.startGateway(Clock.systemUTC(), TIMEOUT));
    }

    private List<Write> backUpParent() {
        waitUntilRegistered(0);
        return cluster.parent.backUpAccessTables();
    }

    private void waitUntilRegistered(int gatewayIndex) {
        await().atMost(TIMEOUT).until(() -> cluster.parent.isRegistered("gateway-" + gatewayIndex));
    }

    /** Returns the status of gateway 0 for the revoked token. */
    private int revokeAndRestore(List<Write> backup) throws Exception {
        String successor = cluster.createToken("successor", "admin");
        cluster.stopGateway(0);
        checkState(cluster.sendRequest(1, successor, "DELETE", "/v1/tokens/admin", "")
                        .getStatus()
                == 204);
        cluster.stopGateway(1);

        cluster.parent.restoreAccessTables(backup);
        cluster.restartGateway(0);
        waitUntilRegistered(0);

        return cluster.sendRequest(0, ADMIN_TOKEN, "GET", "/v1/caller", "").getStatus();
    }
}
