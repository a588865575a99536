package io.bulkhead.gateway.http;

import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.TokenRecord;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a request's bearer token against the role that its operation needs. */
public final class Authorizer {
    private static final Pattern BEARER = Pattern.compile("Bearer +(\\S+) *", Pattern.CASE_INSENSITIVE);

    private final Tokens tokens;
    private final AccessFailureLog failureLog;
    private final @Nullable IdentityProvider identityProvider;

    public Authorizer(Tokens tokens, AccessFailureLog failureLog, @Nullable IdentityProvider identityProvider) {
        this.identityProvider = identityProvider;
        this.tokens = tokens;
        this.failureLog = failureLog;
    }

    /**
     * Returns the caller's token, or fails with 401 or 403. The gateway's copy of the tokens may lag, so a success holds
     * only after {@link #createRevocationCheck}.
     */
    Future<TokenRecord> authorizeRequest(HttpServerRequest request, String operationId, AccessRole requiredRole) {
        String secret = findSecret(request);
        if (secret == null) {
            throw rejectRequest(request, operationId, 401, "", "must be 'Bearer TOKEN'");
        }
        // A JWT has dots, and the secret of a stored token has none.
        if (identityProvider != null && secret.contains(".")) {
            return identityProvider
                    .verifyToken(secret)
                    .onFailure(failure -> {
                        if (failure instanceof ProblemException problem
                                && problem.getProblem().status() != 503) {
                            recordFailure(
                                    request,
                                    operationId,
                                    problem.getProblem().status(),
                                    "",
                                    problem.getProblem().detail());
                        }
                    })
                    .map(token -> checkToken(request, operationId, requiredRole, token));
        }
        TokenRecord token = tokens.findBySecret(secret);
        // Only the parent knows whether an unknown token is new, a suspended one resumed, and whether one with too low
        // a role is revoked.
        Future<Void> update =
                token == null || token.getSuspended() || token.getRole().compareTo(requiredRole) < 0
                        ? tokens.createReadBarrier().get()
                        : Future.succeededFuture();
        return update.map(unused -> checkToken(request, operationId, requiredRole, tokens.findBySecret(secret)));
    }

    /**
     * Returns a check that fails with 401 if the revocation of {@code token} was acknowledged before this call, or has
     * reached the gateway since. It sends no request if the parent has answered another meanwhile.
     */
    Supplier<Future<?>> createRevocationCheck(HttpServerRequest request, String operationId, TokenRecord token) {
        Supplier<Future<Void>> barrier = tokens.createReadBarrier();
        return () -> barrier.get().map(unused -> checkToken(request, operationId, token.getRole(), token));
    }

    static @Nullable String findSecret(HttpServerRequest request) {
        Matcher bearer = BEARER.matcher(Objects.requireNonNullElse(request.getHeader("Authorization"), ""));
        return bearer.matches() ? bearer.group(1) : null;
    }

    /** Returns {@code token}, or throws the 401 or 403 that the gateway's copy of the tokens gives. */
    TokenRecord checkToken(
            HttpServerRequest request, String operationId, AccessRole requiredRole, @Nullable TokenRecord token) {
        if (token == null) {
            throw rejectRequest(request, operationId, 401, "", "the token is unknown");
        }
        Tokens.State state = tokens.getState(token);
        if (state == Tokens.State.SUSPENDED) {
            List<String> awaited = tokens.listAwaitedGateways(token);
            String detail = "the token is suspended since the parent's restore";
            if (!awaited.isEmpty()) {
                throw new ProblemException(
                        503,
                        detail + ", until " + String.join(" and ", awaited)
                                + " can show that it was not revoked; start that gateway, or run 'bulkhead token add'");
            }
            throw rejectRequest(
                    request,
                    operationId,
                    401,
                    token.getName(),
                    detail
                            + "; an admin can run 'bulkhead token resume', after 'bulkhead token add' if no admin token is active");
        }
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
        recordFailure(request, operationId, status, actor, detail);
        return ProblemException.forField(status, "Authorization", "", detail);
    }

    private void recordFailure(HttpServerRequest request, String operationId, int status, String actor, String detail) {
        String action = status == 401 ? "login.failed" : "access.denied";
        failureLog.recordFailure(action, actor, request.remoteAddress().hostAddress(), operationId, detail);
    }
}
