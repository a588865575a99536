package io.bulkhead.gateway.http;

import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.TokenRecord;
import io.vertx.core.http.HttpServerRequest;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks a request's bearer token against the role that its operation needs. */
public final class Authorizer {
    private static final Pattern BEARER = Pattern.compile("Bearer +(\\S+) *", Pattern.CASE_INSENSITIVE);

    private final Tokens tokens;
    private final AccessFailureLog failureLog;

    public Authorizer(Tokens tokens, AccessFailureLog failureLog) {
        this.tokens = tokens;
        this.failureLog = failureLog;
    }

    /** Returns the caller's token, or throws 401 or 403. */
    TokenRecord authorizeRequest(HttpServerRequest request, String operationId, AccessRole requiredRole) {
        Matcher bearer = BEARER.matcher(Objects.requireNonNullElse(request.getHeader("Authorization"), ""));
        if (!bearer.matches()) {
            throw rejectRequest(request, operationId, 401, "", "must be 'Bearer TOKEN'");
        }
        TokenRecord token = tokens.findBySecret(bearer.group(1));
        if (token == null) {
            throw rejectRequest(request, operationId, 401, "", "the token is unknown");
        }
        Tokens.State state = tokens.getState(token);
        if (state != Tokens.State.ACTIVE) {
            throw rejectRequest(
                    request, operationId, 401, token.getName(), "the token is " + EnumNames.formatName(state));
        }
        if (token.getRole().compareTo(requiredRole) < 0) {
            String detail = "the token has role " + EnumNames.formatName(token.getRole()) + ", and " + operationId
                    + " needs role " + EnumNames.formatName(requiredRole);
            throw rejectRequest(request, operationId, 403, token.getName(), detail);
        }
        return token;
    }

    private ProblemException rejectRequest(
            HttpServerRequest request, String operationId, int status, String actor, String detail) {
        String action = status == 401 ? "login.failed" : "access.denied";
        failureLog.recordFailure(action, actor, request.remoteAddress().hostAddress(), operationId, detail);
        return ProblemException.forField(status, "Authorization", "", detail);
    }
}
