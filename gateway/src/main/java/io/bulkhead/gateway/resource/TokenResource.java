package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.http.RequestObject;
import io.bulkhead.gateway.http.Tokens;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.TokenRecord;
import io.vertx.core.Future;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes tokens. A secret exists only in the response that creates it. */
public final class TokenResource {
    private static final long MAX_LIFETIME_SECONDS = Duration.ofDays(3_650).toSeconds();

    private record Token(
            String name,
            AccessRole role,
            Tokens.State state,
            @Nullable Long createdAtMs,
            @Nullable Long expiresAtMs) {}

    private record CreatedToken(@JsonUnwrapped Token token, String secret) {}

    private final ParentLink parent;
    private final ChangeSender sender;
    private final Tokens tokens;
    private final Clock clock;

    public TokenResource(ParentLink parent, ChangeSender sender, Tokens tokens, Clock clock) {
        this.parent = parent;
        this.sender = sender;
        this.tokens = tokens;
        this.clock = clock;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getCaller", request -> request.sendJson(200, describeToken(request.getToken())));
        router.bindOperation("listTokens", this::listTokens);
        router.bindOperation("createToken", this::createToken);
        router.bindOperation("resumeToken", this::resumeToken);
        router.bindOperation("revokeToken", this::revokeToken);
    }

    private Future<?> listTokens(ApiRequest request) {
        return parent.awaitCurrentMirror()
                .map(unused ->
                        tokens.listTokens().stream().map(this::describeToken).toList())
                .compose(list -> request.sendJson(200, Map.of("tokens", list)));
    }

    private Future<?> createToken(ApiRequest request) {
        RequestObject body = request.parseObject("name", "role", "lifetime_seconds");
        String name = FlowSpecs.validateId("name", body.getText("name"));
        AccessRole role = EnumNames.parseName(AccessRole.class, "role", body.getText("role"));
        long lifetimeSeconds = body.hasField("lifetime_seconds")
                ? body.getLong("lifetime_seconds", 1, MAX_LIFETIME_SECONDS)
                : ApiToken.DEFAULT_LIFETIME.toSeconds();
        // The parent checks this too, but does not know the tokens of the configuration.
        if (tokens.findByName(name) != null) {
            throw createNameConflict(name);
        }
        String secret = ApiToken.generateSecret();
        long timeMs = clock.millis();
        TokenRecord token = TokenRecord.newBuilder()
                .setName(name)
                .setRole(role)
                .setSecretHash(Tokens.hashSecret(secret))
                .setCreatedAtMs(timeMs)
                .setExpiresAtMs(timeMs + lifetimeSeconds * 1000)
                .build();
        String detail = "role " + EnumNames.formatName(role) + ", lifetime " + lifetimeSeconds + " s";
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder().setPutToken(token),
                        ChangeSender.createAuditItem("token.create", name, detail))
                .compose(unused -> {
                    // The reply may be that of an earlier attempt with this Idempotency-Key, which had another secret.
                    if (!Objects.equals(token, tokens.findByName(name))) {
                        throw createNameConflict(name);
                    }
                    return request.sendJson(201, new CreatedToken(describeToken(token, Tokens.State.ACTIVE), secret));
                });
    }

    private static ProblemException createNameConflict(String name) {
        return ProblemException.forField(409, "name", name, "is the name of an existing or revoked token");
    }

    /** A token cannot revoke itself, so that an admin token always remains. */
    private Future<?> revokeToken(ApiRequest request) {
        String name = request.getPathId("name");
        if (name.equals(request.getToken().getName())) {
            throw ProblemException.forField(409, "name", name, "is the caller's own token; use another admin token");
        }
        return changeToken(
                request,
                name,
                "token.revoke",
                token -> GatewayMessage.newBuilder()
                        .setPutToken(token.toBuilder().setRevoked(true)));
    }

    private Future<?> resumeToken(ApiRequest request) {
        return changeToken(
                request,
                request.getPathId("name"),
                "token.resume",
                token -> GatewayMessage.newBuilder().setResumeToken(token));
    }

    private Future<?> changeToken(
            ApiRequest request,
            String name,
            String action,
            Function<TokenRecord, GatewayMessage.Builder> messageFactory) {
        return parent.awaitCurrentMirror()
                .compose(unused -> sender.runCheckedChange(
                        request,
                        false,
                        () -> sender.sendChange(
                                request,
                                messageFactory.apply(requireToken(name)),
                                ChangeSender.createAuditItem(action, name, ""))))
                .compose(unused -> request.getResponse().setStatusCode(204).end());
    }

    private TokenRecord requireToken(String name) {
        TokenRecord token = tokens.findByName(name);
        if (token == null) {
            throw ProblemException.forField(404, "name", name, "no such token");
        }
        return token;
    }

    private Token describeToken(TokenRecord token) {
        return describeToken(token, tokens.getState(token));
    }

    private static Token describeToken(TokenRecord token, Tokens.State state) {
        return new Token(
                token.getName(),
                token.getRole(),
                state,
                token.getCreatedAtMs() == 0 ? null : token.getCreatedAtMs(),
                token.getExpiresAtMs() == 0 ? null : token.getExpiresAtMs());
    }
}
