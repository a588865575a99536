package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bulkhead.client.ApiJson;
import io.bulkhead.gateway.TestCluster.Response;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;

/** Logins with the npm package oidc-provider. Skipped unless {@code npm ci} has run in its directory. */
@Execution(ExecutionMode.CONCURRENT)
class OidcIT extends BrowserTestBase {
    private static final Path PROVIDER_DIRECTORY = Path.of("src/test/identity-provider");

    /** The example of RFC 7636. */
    private static final String VERIFIER = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";

    private static final String CHALLENGE = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";

    private Process provider;
    private String issuer;

    /** Gateways 0 and 1 are the client "bulkhead", and gateway 2 is another client of the same provider. */
    @BeforeEach
    void startProvider() throws IOException {
        assumeTrue(
                Files.exists(PROVIDER_DIRECTORY.resolve("node_modules")),
                "npm ci has not run in " + PROVIDER_DIRECTORY);
        BufferedReader output = launchProvider(0);
        for (int index = 0; index < 3; index++) {
            String client = index < 2 ? "bulkhead" : "other";
            Files.writeString(cluster.getGatewayDirectory(index).resolve("oidc.json"), """
                    {"issuer": "%s", "client_id": "%s", "client_secret": "%2$s-secret", "ca_file": "ca.pem", "scopes": ["groups"],
                     "role_claim": "/realm/groups", "roles": {"operator": ["noc"], "viewer": ["staff"]}}""".formatted(issuer, client));
        }
        cluster.restartGateway(0);
        cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        cluster.startGateway(Clock.systemUTC(), TIMEOUT);
        registerGateways(output);
    }

    @AfterEach
    void stopProvider() throws InterruptedException {
        if (provider != null) {
            provider.destroyForcibly().waitFor();
        }
    }

    @Test
    void consoleLoginIsRenewedUntilTheProviderDisablesTheUser() throws Exception {
        browser.get(cluster.getUrl(0));
        clickButton("Corporate login");
        submitProviderPages("alice");
        awaitText("#caller", "oidc:alice (operator)");
        assertThat(browser.getCurrentUrl()).doesNotContain("code");
        String firstToken = (String) browser.executeScript("return sessionStorage.getItem('bulkhead-token')");
        await().atMost(TIMEOUT).until(() -> getCaller(0, firstToken).getStatus() == 401);

        clickButton("Quarantine");
        findElement("dialog [name=domain]").sendKeys("core\n");
        awaitText("#details", "quarantined");
        assertThat(listValues("/v1/audit?action=domain", "entries", "actor")).containsExactly("oidc:alice");

        sendLine("alice");
        awaitText("#sign-in .error", "The session has ended");
    }

    @Test
    void tokenHasItsRoleOnEveryGatewayOfItsClient() throws Exception {
        String token = logIn("bob").getJson().required("token").asText();

        assertThat(getCaller(1, token).getJson().path("role").asText()).isEqualTo("viewer");
        assertThat(cluster.sendRequest(1, token, "PUT", "/v1/flows/f1", TestCluster.SPEC_JSON)
                        .getStatus())
                .isEqualTo(403);
        assertThat(getCaller(2, token).getStatus()).as("for another audience").isEqualTo(401);

        String[] parts = token.split("\\.", -1);
        String payload = encode(new String(Base64.getUrlDecoder().decode(parts[1]), UTF_8).replace("staff", "noc"));
        for (String altered : List.of(
                parts[0] + "." + payload + "." + parts[2],
                encode("{\"alg\":\"none\"}") + "." + payload + ".",
                encode("{\"alg\":\"HS256\"}") + "." + payload + "." + parts[2],
                "a.b.c",
                ".")) {
            assertThat(getCaller(0, altered).getStatus()).as(altered).isEqualTo(401);
        }
        assertThat(listValues("/v1/audit?action=login.failed", "entries", "subject"))
                .contains("getCaller");
    }

    @Test
    void refusesAUserWithoutARoleAndACodeWithoutItsVerifier() throws Exception {
        assertThat(logIn("carol").getJson().path("detail").asText()).contains("of carol gives no role");

        browser.executeCdpCommand("Network.clearBrowserCookies", Map.of());
        Response response = redeemCode(fetchCode("alice"), VERIFIER.replace('d', 'e'));
        assertProblem(response, 401, "code", "");

        browser.get(cluster.getUrl(0) + "/?code=" + fetchCode(null) + "&state=foreign");
        awaitText("#sign-in .error", "has not begun that login");
    }

    @Test
    void storedTokensWorkWithoutTheProviderAndItsNewKeyIsFetched() throws Exception {
        stopProvider();
        cluster.restartGateway(0);
        assertThat(cluster.send("GET", "/login", "").getStatus()).isEqualTo(503);
        assertThat(getCaller(0, ADMIN_TOKEN).getStatus()).isEqualTo(200);

        registerGateways(launchProvider(URI.create(issuer).getPort()));
        await().atMost(TIMEOUT).until(() -> cluster.send("GET", "/login", "").getStatus() == 200);

        String token = logIn("alice").getJson().required("token").asText();
        assertThat(getCaller(1, token).getStatus())
                .as("on a gateway that has the earlier key")
                .isEqualTo(200);
    }

    private BufferedReader launchProvider(int port) throws IOException {
        provider = new ProcessBuilder(
                        "node", "provider.js", cluster.issueServerFiles().toString(), Integer.toString(port))
                .directory(PROVIDER_DIRECTORY.toFile())
                .redirectErrorStream(true)
                .start();
        BufferedReader output = provider.inputReader(UTF_8);
        issuer = output.lines()
                .filter(line -> line.startsWith("https://"))
                .findFirst()
                .orElseThrow();
        return output;
    }

    private void registerGateways(BufferedReader output) throws IOException {
        sendLine(cluster.getUrl(0) + "/");
        assertThat(output.lines().anyMatch("ready"::equals)).isTrue();
        for (int index = 0; index < 3; index++) {
            int gatewayIndex = index;
            await().atMost(TIMEOUT)
                    .until(() -> cluster.sendRequest(gatewayIndex, "", "GET", "/login", "")
                                    .getStatus()
                            == 200);
        }
    }

    private void sendLine(String line) throws IOException {
        provider.getOutputStream().write((line + "\n").getBytes(UTF_8));
        provider.getOutputStream().flush();
    }

    private Response logIn(String user) throws Exception {
        return redeemCode(fetchCode(user), VERIFIER);
    }

    /** Acts as {@code bulkhead login}. With a null {@code user}, the browser is logged in already. */
    private String fetchCode(@Nullable String user) throws Exception {
        String path = "/login?state=terminal&code_challenge=" + CHALLENGE + "&redirect_uri=" + cluster.getUrl(0) + "/";
        browser.get(cluster.send("GET", path, "")
                .getJson()
                .required("authorization_url")
                .asText());
        if (user != null) {
            submitProviderPages(user);
        }
        awaitText("#terminal-code", "paste this code");
        return findElement("#terminal-code input").getDomProperty("value");
    }

    private Response redeemCode(String code, String verifier) throws Exception {
        Map<String, String> body =
                Map.of("code", code, "code_verifier", verifier, "redirect_uri", cluster.getUrl(0) + "/");
        return cluster.sendRequest(0, "", "POST", "/login", ApiJson.MAPPER.writeValueAsString(body));
    }

    private void submitProviderPages(String user) {
        clickElement(By.name("login"));
        findElement("[name=login]").sendKeys(user + "\tpassword\n");
        clickButton("Continue");
    }

    private Response getCaller(int gatewayIndex, String token) throws Exception {
        return cluster.sendRequest(gatewayIndex, token, "GET", "/v1/caller", "");
    }

    private static String encode(String text) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
    }
}
