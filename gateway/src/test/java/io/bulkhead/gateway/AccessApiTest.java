package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.SPEC_JSON;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.TestCluster.Response;
import io.bulkhead.protocol.Overview;
import java.net.http.HttpRequest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AccessApiTest extends GatewayTestBase {
    @Test
    void requiresTokenForEveryOperationUnderV1AndOperatorForEveryChange() throws Exception {
        String viewer = cluster.createToken("dashboard", "viewer");
        JsonNode paths =
                cluster.sendRequest(0, "", "GET", "/openapi.json", "").getJson().required("paths");
        assertThat(paths.size()).isGreaterThan(10);
        for (Map.Entry<String, JsonNode> entry : paths.properties()) {
            String path = entry.getKey().replaceAll("\\{\\w+}", "1");
            for (Map.Entry<String, JsonNode> operation : entry.getValue().properties()) {
                String method = operation.getKey().toUpperCase(Locale.ROOT);
                if (path.startsWith("/v1/")) {
                    assertProblem(cluster.sendRequest(0, "", method, path, ""), 401, "Authorization", "");
                    assertProblem(cluster.sendRequest(0, "wrong", method, path, ""), 401, "Authorization", "");
                }
                if (path.equals("/v1/what-if/flows/1")) {
                    // This POST changes nothing, so a viewer's request reaches validation.
                    assertProblem(cluster.sendRequest(0, viewer, method, path, ""), 400, "source", "");
                } else if (path.equals("/login") && method.equals("POST")) {
                    // A user has no token yet, and a gateway without a provider issues none.
                    assertProblem(cluster.sendRequest(0, viewer, method, path, ""), 404, "", "");
                } else if (!method.equals("GET")) {
                    assertProblem(cluster.sendRequest(0, viewer, method, path, ""), 403, "Authorization", "");
                }
            }
        }
    }

    @Test
    void keepsTokensAndAuditLogFromOperators() throws Exception {
        String operator = cluster.createToken("alice", "operator");

        assertThat(cluster.sendRequest(0, operator, "PUT", "/v1/flows/f1", SPEC_JSON)
                        .getStatus())
                .isEqualTo(202);
        assertThat(cluster.sendRequest(0, operator, "POST", "/v1/tokens", "{}").getStatus())
                .isEqualTo(403);
        assertThat(cluster.sendRequest(0, operator, "GET", "/v1/audit", "").getStatus())
                .isEqualTo(403);
    }

    @Test
    void revokesTokenOnEveryGatewayAndNeverReusesItsName() throws Exception {
        String secret = cluster.createToken("alice", "viewer");
        int otherIndex = cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        assertThat(cluster.sendRequest(otherIndex, secret, "GET", "/v1/flows", "")
                        .getStatus())
                .isEqualTo(200);

        assertThat(cluster.send("DELETE", "/v1/tokens/alice", "").getStatus()).isEqualTo(204);

        cluster.sendRequest(otherIndex, "", "GET", "/readyz", "");
        Response response = cluster.sendRequest(otherIndex, secret, "GET", "/v1/flows", "");
        assertThat(response.getJson().path("detail").asText()).contains("revoked");
        assertThat(response.getHeader("WWW-Authenticate")).isEqualTo("Bearer");
        assertThat(listValues("/v1/tokens", "tokens", "state")).containsExactly("active", "revoked");
        assertProblem(
                cluster.send("POST", "/v1/tokens", "{\"name\": \"alice\", \"role\": \"admin\"}"), 409, "name", "alice");
        assertProblem(cluster.send("DELETE", "/v1/tokens/admin", ""), 409, "name", "admin");
    }

    @Test
    void countsATokenThatExpiresSoon() throws Exception {
        String secret = cluster.createToken("alice", "viewer");
        int laterIndex = cluster.startGateway(Clock.offset(Clock.systemUTC(), Duration.ofDays(80)), TIMEOUT);
        assertThat(cluster.sendRequest(laterIndex, secret, "GET", "/v1/flows", "")
                        .raw()
                        .statusCode())
                .isEqualTo(200);

        assertThat(cluster.send("GET", "/metrics", "").raw().body()).contains("bulkhead_gateway_tokens_expiring 0");
        assertThat(cluster.sendRequest(laterIndex, "", "GET", "/metrics", "")
                        .raw()
                        .body())
                .containsPattern("bulkhead_gateway_tokens_expiring [1-9]");
    }

    @Test
    void rejectsExpiredToken() throws Exception {
        String secret = cluster.createToken("alice", "viewer");
        int laterIndex = cluster.startGateway(Clock.offset(Clock.systemUTC(), Duration.ofDays(91)), TIMEOUT);

        Response response = cluster.sendRequest(laterIndex, secret, "GET", "/v1/flows", "");

        assertProblem(response, 401, "Authorization", "");
        assertThat(response.raw().body()).contains("expired");
    }

    @Test
    void rejectsChangeWhoseTokenExpiresBeforeItsBodyArrives() throws Exception {
        String secret = cluster.createToken("alice", "operator");
        AtomicReference<Duration> offset = new AtomicReference<>(Duration.ZERO);
        InstantSource time = () -> Instant.now().plus(offset.get());
        int index = cluster.startGateway(time.withZone(ZoneOffset.UTC), TIMEOUT);
        HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.ofString(SPEC_JSON);
        HttpRequest.BodyPublisher lateBody = HttpRequest.BodyPublishers.fromPublisher(
                subscriber -> CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                        .execute(() -> {
                            offset.set(Duration.ofDays(91));
                            body.subscribe(subscriber);
                        }),
                body.contentLength());

        assertProblem(cluster.sendRequest(index, secret, "PUT", "/v1/flows/f1", lateBody), 401, "Authorization", "");
        assertThat(cluster.send("GET", "/v1/flows/f1", "").getStatus()).isEqualTo(404);
    }

    @Test
    void auditsAcceptedChangesAndFailedLoginsWithoutSecrets() throws Exception {
        String secret = cluster.createToken("alice", "operator");
        cluster.sendRequest(0, secret, "PUT", "/v1/flows/f1", SPEC_JSON);
        cluster.sendRequest(0, secret, "DELETE", "/v1/flows/absent", "");
        cluster.sendRequest(0, secret, "PUT", "/v1/domains/core/quarantine", "{\"reason\": \"vendor notice\"}");
        cluster.sendRequest(0, "mistyped-secret", "GET", "/v1/flows", "");

        assertThat(listValues("/v1/audit", "entries", "action"))
                .containsExactly("login.failed", "domain.quarantine", "flow.put", "token.create");
        assertThat(listValues("/v1/audit?actor=alice", "entries", "subject")).containsExactly("core", "f1");
        assertThat(cluster.send("GET", "/v1/audit", "").raw().body())
                .contains("vendor notice", "127.0.0.1", "\"bandwidth_kbps\":256")
                .doesNotContain(secret, "mistyped-secret");
    }

    @Test
    void limitsRateOfAuditedLoginFailures() throws Exception {
        for (int attempt = 0; attempt < 50; attempt++) {
            cluster.sendRequest(0, "wrong", "GET", "/v1/flows", "");
        }

        assertThat(listValues("/v1/audit?action=login", "entries", "action")).hasSizeBetween(10, 22);
    }

    @Test
    void pagesAuditLogInsideAndAcrossBatches() throws Exception {
        List<String> ids = cluster.putFlows(12_000);

        String cursor = cluster.send("GET", "/v1/audit?limit=9000", "")
                .getJson()
                .path("next_cursor")
                .asText();

        assertThat(listValues("/v1/audit?limit=2&cursor=" + cursor, "entries", "subject"))
                .containsExactly(ids.get(2_999), ids.get(2_998));
        assertThat(listValues("/v1/audit?subject=" + ids.get(0), "entries", "revision"))
                .containsExactly("1");
    }

    @Test
    void raisesAcknowledgesAndClearsAlarm() throws Exception {
        cluster.parent.updateOverview(
                overview -> overview.addAlarmsBuilder().setKind("link_down").setSubject("west-core"));
        assertThat(listValues("/v1/alarms", "alarms", "state")).containsExactly("raised");

        assertThat(cluster.send("PUT", "/v1/alarms/1/acknowledgement", "").getStatus())
                .isEqualTo(204);
        assertProblem(cluster.send("PUT", "/v1/alarms/2/acknowledgement", ""), 404, "id", "2");
        assertThat(listValues("/v1/alarms", "alarms", "acknowledged_by")).containsExactly("admin");

        cluster.parent.updateOverview(Overview.Builder::clearAlarms);
        assertThat(listValues("/v1/alarms", "alarms", "state")).isEmpty();
        assertThat(listValues("/v1/alarms?include_cleared=true", "alarms", "state"))
                .containsExactly("cleared");
    }
}
