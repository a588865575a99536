package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bulkhead.client.ApiJson;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Corporate login with a stub provider, whose clock and keys a test sets. {@link OidcIT} has a real one. */
@Execution(ExecutionMode.CONCURRENT)
class LoginTest extends GatewayTestBase {
    private static final String CLIENT_SECRET = "q7+x9/k%4==";

    private HttpServer provider;
    private String issuer;
    private volatile KeyPair key;
    private volatile String keyId = "first";

    @BeforeEach
    void startProvider() throws Exception {
        key = generateKey();
        provider = HttpServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
        issuer = "http://" + Address.LOOPBACK + ":" + provider.getAddress().getPort();
        Map<String, String> discovery =
                Map.of("issuer", issuer, "jwks_uri", issuer + "/keys", "token_endpoint", issuer + "/token");
        provider.createContext("/", exchange -> sendJson(exchange, 200, () -> discovery));
        provider.createContext("/keys", exchange -> sendJson(exchange, 200, this::createKeySet));
        provider.createContext("/token", this::issueToken);
        provider.start();
        Files.writeString(cluster.getGatewayDirectory(0).resolve("oidc.json"), """
                {"issuer": "%s", "client_id": "bulkhead", "client_secret": "%s",
                 "role_claim": "groups", "roles": {"viewer": ["staff"]}}""".formatted(issuer, CLIENT_SECRET));
        cluster.restartGateway(0);
        await().atMost(TIMEOUT).until(() -> getCallerStatus(createToken(0, "")) == 200);
    }

    @AfterEach
    void stopProvider() {
        provider.stop(0);
    }

    @Test
    void providerClockMayBeAheadButExpiryIsExact() throws Exception {
        assertThat(getCallerStatus(createToken(50, ""))).isEqualTo(200);
        assertThat(getCallerStatus(createToken(600, ""))).isEqualTo(401);
        assertThat(getCallerStatus(createToken(-301, ""))).isEqualTo(401);
    }

    @Test
    void clientSecretIsFormEncoded() throws Exception {
        assertThat(cluster.sendRequest(0, "", "POST", "/login", "{\"refresh_token\": \"refresh\"}")
                        .getStatus())
                .isEqualTo(200);
    }

    @Test
    void acceptsATokenOfTwentyKilobytes() throws Exception {
        assertThat(getCallerStatus(createToken(0, "x".repeat(15_000)))).isEqualTo(200);
    }

    @Test
    void fetchesANewKeyWithTheSameId() throws Exception {
        String previousToken = createToken(0, "");
        key = generateKey();

        await().atMost(TIMEOUT).until(() -> getCallerStatus(createToken(0, "")) == 200);
        assertThat(getCallerStatus(previousToken)).isEqualTo(401);
    }

    @Test
    void unknownKeyGets503WhileTheProviderIsUnreachable() throws Exception {
        stopProvider();
        keyId = "second";

        await().atMost(TIMEOUT).until(() -> getCallerStatus(createToken(0, "")) == 503);
        keyId = "first";
        assertThat(getCallerStatus(createToken(-600, ""))).isEqualTo(401);
    }

    private int getCallerStatus(String token) throws Exception {
        return cluster.sendRequest(0, token, "GET", "/v1/caller", "").getStatus();
    }

    private void issueToken(HttpExchange exchange) throws IOException {
        String basic = exchange.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
        String credentials = URLDecoder.decode(new String(Base64.getDecoder().decode(basic), UTF_8), UTF_8);
        if (credentials.equals("bulkhead:" + CLIENT_SECRET)) {
            sendJson(exchange, 200, () -> Map.of("access_token", "opaque", "id_token", createToken(0, "")));
        } else {
            sendJson(exchange, 401, () -> Map.of("error", "invalid_client"));
        }
    }

    private Object createKeySet() {
        BigInteger modulus = ((RSAPublicKey) key.getPublic()).getModulus();
        return Map.of(
                "keys",
                List.of(Map.of(
                        "kty",
                        "RSA",
                        "alg",
                        "RS256",
                        "kid",
                        keyId,
                        "e",
                        "AQAB",
                        "n",
                        encodeBase64(modulus.toByteArray()))));
    }

    /** The token expires 300 s after its {@code iat}. */
    private String createToken(long clockOffsetSeconds, String otherGroup) throws GeneralSecurityException {
        long issuedAt = Instant.now().getEpochSecond() + clockOffsetSeconds;
        String header = "{\"alg\": \"RS256\", \"kid\": \"%s\"}".formatted(keyId);
        String claims = """
                {"iss": "%s", "sub": "alice", "aud": "bulkhead", "iat": %d, "exp": %d, "groups": ["staff", "%s"]}""".formatted(issuer, issuedAt, issuedAt + 300, otherGroup);
        String content = encodeBase64(header.getBytes(UTF_8)) + "." + encodeBase64(claims.getBytes(UTF_8));
        Signature signature = Signature.getInstance("SHA256withRSA");
        signature.initSign(key.getPrivate());
        signature.update(content.getBytes(UTF_8));
        return content + "." + encodeBase64(signature.sign());
    }

    private static KeyPair generateKey() throws GeneralSecurityException {
        return KeyPairGenerator.getInstance("RSA").generateKeyPair();
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    private static void sendJson(HttpExchange exchange, int status, Callable<Object> body) throws IOException {
        try (exchange) {
            byte[] bytes = ApiJson.MAPPER.writeValueAsBytes(body.call());
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        } catch (Exception e) {
            throw new IOException(e);
        }
    }
}
