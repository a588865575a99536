package io.bulkhead.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.bulkhead.client.BulkheadClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "login",
        description = "Log in with the gateway's OpenID Connect provider, and print a token.",
        footer = "%nExample: export BULKHEAD_TOKEN=$(bulkhead login)")
public final class LoginCommand extends ApiCommand {
    private static final int VERIFIER_BYTE_COUNT = 32;

    /** The browser may run on another machine, so the console shows the code, and the user pastes it. */
    @Override
    protected int execute(BulkheadClient client) throws IOException {
        byte[] random = new byte[VERIFIER_BYTE_COUNT];
        new SecureRandom().nextBytes(random);
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        String verifier = encoder.encodeToString(random);
        String redirectUri = client.getGatewayUrl();
        String challenge = encoder.encodeToString(
                Hashing.sha256().hashString(verifier, UTF_8).asBytes());
        JsonNode url = client.getJson(
                        "/login", Map.of("redirect_uri", redirectUri, "state", "terminal", "code_challenge", challenge))
                .path("authorization_url");
        if (!url.isTextual()) {
            throw new IOException("the gateway has no oidc.json; use a token");
        }
        printMessage("Open this address in a browser, log in, and paste the code that it shows:");
        printMessage(url.asText());
        String code = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
        if (code == null || code.isBlank()) {
            throw new IOException("standard input has no code");
        }
        JsonNode login = client.sendJson(
                "POST", "/login", Map.of("code", code.strip(), "code_verifier", verifier, "redirect_uri", redirectUri));
        printMessage("The token expires in " + login.path("expires_in_seconds").asLong() + " s.");
        printResult(login, () -> printLine(login.path("token").asText()));
        return 0;
    }
}
