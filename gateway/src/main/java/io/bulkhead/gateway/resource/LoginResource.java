package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.IdentityProvider;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.model.InvalidFieldException;
import io.vertx.core.Future;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The gateway's side of the authorization code flow. The client keeps the state and the PKCE verifier. */
public final class LoginResource {
    private record LoginOptions(@Nullable String authorizationUrl) {}

    private final @Nullable IdentityProvider provider;

    public LoginResource(@Nullable IdentityProvider provider) {
        this.provider = provider;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("getLoginOptions", this::getLoginOptions);
        router.bindOperation("logIn", this::logIn);
    }

    private Future<?> getLoginOptions(ApiRequest request) {
        UnaryOperator<String> getParameter = name -> Objects.requireNonNullElse(request.findParameter(name), "");
        return provider == null
                ? request.sendJson(200, new LoginOptions(null))
                : provider.createAuthorizationUrl(
                                getParameter.apply("redirect_uri"),
                                getParameter.apply("state"),
                                getParameter.apply("code_challenge"))
                        .compose(url -> request.sendJson(200, new LoginOptions(url)));
    }

    private Future<?> logIn(ApiRequest request) {
        if (provider == null) {
            throw new ProblemException(404, "the gateway has no oidc.json");
        }
        boolean isRefresh = request.parseObject("code", "code_verifier", "redirect_uri", "refresh_token")
                .hasField("refresh_token");
        JsonNode body = request.parseBody();
        Future<IdentityProvider.Login> login = isRefresh
                ? provider.refreshLogin(getSecret(body, "refresh_token"))
                : provider.redeemCode(
                        getSecret(body, "code"), getSecret(body, "code_verifier"), getSecret(body, "redirect_uri"));
        return login.compose(result -> request.sendJson(200, result));
    }

    /** Unlike other text, it has no limit of length, and no error repeats it. */
    private static String getSecret(JsonNode body, String field) {
        if (!body.path(field).isTextual() || body.path(field).asText().isEmpty()) {
            throw new InvalidFieldException(field, "", "must be a string that is not empty");
        }
        return body.path(field).asText();
    }
}
