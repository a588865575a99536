package io.bulkhead.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.TokenRecord;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.json.JsonObject;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.ext.auth.JWTOptions;
import io.vertx.ext.auth.NoSuchKeyIdException;
import io.vertx.ext.auth.User;
import io.vertx.ext.auth.authentication.TokenCredentials;
import io.vertx.ext.auth.oauth2.OAuth2Auth;
import io.vertx.ext.auth.oauth2.OAuth2AuthorizationURL;
import io.vertx.ext.auth.oauth2.OAuth2FlowType;
import io.vertx.ext.auth.oauth2.OAuth2Options;
import io.vertx.ext.auth.oauth2.Oauth2Credentials;
import io.vertx.ext.auth.oauth2.providers.OpenIDConnectAuth;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's OpenID Connect provider. Its ID tokens are the bearer tokens of its users, so no gateway stores a
 * session, and each accepts the logins of the others. Only the event loop uses this class.
 */
public final class IdentityProvider {
    /** No stored token's name has a colon. */
    static final String NAME_PREFIX = "oidc:";

    private static final Logger LOG = LoggerFactory.getLogger(IdentityProvider.class);
    private static final long TIMEOUT_MS = 5_000;

    /** A key that the provider has withdrawn is accepted for this long, or for as long as the provider does not answer. */
    private static final long DISCOVERY_INTERVAL_MS = 300_000;

    /** How far the provider's clock may be ahead. {@link Tokens} checks {@code exp} without it. */
    private static final int CLOCK_LEEWAY_SECONDS = 60;

    /** Anyone can send a token with an unknown key. */
    private static final long MIN_DISCOVERY_INTERVAL_NS = 5_000_000_000L;

    private static final Pattern NAME = Pattern.compile("[^\\p{C}]{1,255}");

    /** {@code refreshToken} is null if the provider issued none. */
    public record Login(
            String token, long expiresInSeconds, @Nullable String refreshToken) {}

    private final Vertx vertx;
    private final OidcConfig config;
    private final Clock clock;
    private final HttpClientOptions httpOptions = new HttpClientOptions().setIdleTimeout(30);
    private @Nullable OAuth2Auth client;
    private Future<OAuth2Auth> discovery;
    private long discoveryStartNs;

    private IdentityProvider(Vertx vertx, Path directory, OidcConfig config, Clock clock) throws IOException {
        this.vertx = vertx;
        this.config = config;
        this.clock = clock;
        if (!config.caFile().isEmpty()) {
            Buffer authorities = Buffer.buffer(Files.readAllBytes(directory.resolve(config.caFile())));
            httpOptions.setTrustOptions(new PemTrustOptions().addCertValue(authorities));
        }
        discovery = startDiscovery();
        vertx.setPeriodic(DISCOVERY_INTERVAL_MS, unused -> discoverAgain());
    }

    /** Returns null if {@code directory} has no {@code oidc.json}. The provider need not be running. */
    public static @Nullable IdentityProvider load(Vertx vertx, Path directory, Clock clock) throws IOException {
        Path file = directory.resolve("oidc.json");
        return Files.exists(file)
                ? new IdentityProvider(vertx, directory, JsonFiles.read(file, OidcConfig.class), clock)
                : null;
    }

    public Future<String> createAuthorizationUrl(String redirectUri, String state, String codeChallenge) {
        return getClient()
                .map(oauth -> oauth.authorizeURL(new OAuth2AuthorizationURL()
                        .setScopes(config.scopes())
                        .setState(state)
                        .putAdditionalParameter("redirect_uri", redirectUri)
                        .putAdditionalParameter("code_challenge", codeChallenge)
                        .putAdditionalParameter("code_challenge_method", "S256")));
    }

    public Future<Login> redeemCode(String code, String codeVerifier, String redirectUri) {
        Oauth2Credentials credentials = new Oauth2Credentials()
                .setFlow(OAuth2FlowType.AUTH_CODE)
                .setCode(code)
                .setCodeVerifier(codeVerifier)
                .setRedirectUri(redirectUri);
        return requestTokens("code", oauth -> oauth.authenticate(credentials));
    }

    public Future<Login> refreshLogin(String refreshToken) {
        User user = User.create(new JsonObject().put("refresh_token", refreshToken));
        return requestTokens("refresh_token", oauth -> oauth.refresh(user));
    }

    /** Fails with 401 for an invalid or expired token, with 403 if it gives no role, and with 503 without the keys. */
    Future<TokenRecord> verifyToken(String jwt) {
        Function<OAuth2Auth, Future<User>> verify =
                oauth -> Future.succeededFuture().compose(unused -> oauth.authenticate(new TokenCredentials(jwt)));
        return getClient()
                .compose(
                        oauth -> verify.apply(oauth)
                                // A provider may replace a key and keep its ID.
                                .recover(failure -> discoverAgain()
                                        .compose(
                                                verify,
                                                unreachable -> Future.failedFuture(
                                                        failure instanceof NoSuchKeyIdException
                                                                ? unreachable
                                                                : failure)))
                                .recover(
                                        failure -> Future.failedFuture(
                                                failure instanceof ProblemException
                                                        ? failure
                                                        : createRejection(
                                                                401,
                                                                "the token has expired, or the identity provider has not signed it for this client"))))
                .map(user -> createToken(user.attributes().getJsonObject("accessToken", new JsonObject())));
    }

    /** Vert.x checks {@code aud} and {@code exp} only if they are present, and no {@code azp} of a bearer token. */
    private TokenRecord createToken(JsonObject verifiedClaims) {
        JsonNode claims = Json.parseBody(verifiedClaims.toBuffer().getBytes());
        JsonNode audience = claims.path("aud");
        String name = claims.path(config.nameClaim()).asText("");
        if ((audience.isArray() ? audience.isEmpty() : !audience.isTextual())
                || claims.path("exp").asLong() <= 0
                || !NAME.matcher(name).matches()) {
            throw createRejection(401, "the token lacks a valid claim aud, exp or " + config.nameClaim());
        }
        if (!config.isAuthorizedParty(claims)) {
            throw createRejection(401, "the token was issued to another client");
        }
        AccessRole role = config.findRole(claims);
        if (role == null) {
            throw createRejection(403, "the claim " + config.roleClaim() + " of " + name + " gives no role");
        }
        return TokenRecord.newBuilder()
                .setName(NAME_PREFIX + name)
                .setRole(role)
                .setCreatedAtMs(1_000 * claims.path("iat").asLong())
                .setExpiresAtMs(1_000 * claims.path("exp").asLong())
                .build();
    }

    private Future<Login> requestTokens(String field, Function<OAuth2Auth, Future<User>> request) {
        return getClient()
                .compose(oauth -> request.apply(oauth)
                        .timeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .recover(failure -> Future.failedFuture(describeGrantFailure(field, failure))))
                .compose(user -> {
                    String idToken = user.principal().getString("id_token");
                    if (idToken == null) {
                        throw ProblemException.forField(401, field, "", "got no ID token from the identity provider");
                    }
                    return verifyToken(idToken)
                            .map(token -> new Login(
                                    idToken,
                                    Math.max(0, (token.getExpiresAtMs() - clock.millis()) / 1_000),
                                    user.principal().getString("refresh_token")));
                });
    }

    /** The provider's text may repeat the secret that it was sent, so only its error code is passed on. */
    private static ProblemException describeGrantFailure(String field, Throwable failure) {
        Matcher code = Pattern.compile("invalid_(?:grant|client|request|scope)|unauthorized_client")
                .matcher(String.valueOf(failure.getMessage()));
        return code.find()
                ? ProblemException.forField(401, field, "", "is refused by the identity provider: " + code.group())
                : new ProblemException(503, "the identity provider did not issue a token");
    }

    private Future<OAuth2Auth> getClient() {
        return client != null ? Future.succeededFuture(client) : discoverAgain();
    }

    private Future<OAuth2Auth> discoverAgain() {
        if (discovery.isComplete() && System.nanoTime() - discoveryStartNs > MIN_DISCOVERY_INTERVAL_NS) {
            discovery = startDiscovery();
        }
        return discovery;
    }

    /** A new client has only the provider's present keys. */
    private Future<OAuth2Auth> startDiscovery() {
        discoveryStartNs = System.nanoTime();
        // Vert.x omits the form encoding of RFC 6749, 2.3.1 in a Basic header. It needs the raw client ID as the
        // audience.
        boolean usesBasicHeader = URLEncoder.encode(config.clientId(), UTF_8).equals(config.clientId());
        String secret = usesBasicHeader ? URLEncoder.encode(config.clientSecret(), UTF_8) : config.clientSecret();
        OAuth2Options options = new OAuth2Options()
                .setSite(config.issuer())
                .setClientId(config.clientId())
                .setClientSecret(secret.isEmpty() ? null : secret)
                .setUseBasicAuthorization(usesBasicHeader)
                .setJWTOptions(new JWTOptions().setLeeway(CLOCK_LEEWAY_SECONDS))
                .setHttpClientOptions(httpOptions);
        return OpenIDConnectAuth.discover(vertx, options)
                .timeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .map(discovered -> {
                    // Vert.x would ask these endpoints about a token that it cannot verify, and check no audience.
                    options.setIntrospectionPath(null).setUserInfoPath(null);
                    if (options.getJWTOptions().getIssuer() == null) {
                        discovered.close();
                        throw new IllegalStateException("its discovery document has no issuer");
                    }
                    OAuth2Auth previous = client;
                    if (previous != null) {
                        vertx.setTimer(2 * TIMEOUT_MS, unused -> previous.close());
                    }
                    client = discovered;
                    return discovered;
                })
                .recover(failure -> {
                    LOG.warn("Cannot read the configuration and keys of {}: {}", config.issuer(), failure.toString());
                    return Future.failedFuture(new ProblemException(
                            503, "the gateway cannot reach the identity provider; its log has the cause"));
                });
    }

    private static ProblemException createRejection(int status, String detail) {
        return ProblemException.forField(status, "Authorization", "", detail);
    }
}
