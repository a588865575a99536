package io.bulkhead.gateway.http;

import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.SharedUsage;
import io.bulkhead.protocol.Outcome;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Ends a request with an RFC 9457 problem. */
public final class ProblemException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The response body. {@code field} and {@code value} are extension members. */
    public record Problem(
            String type,
            String title,
            int status,
            String detail,
            @Nullable String field,
            @Nullable String value) {}

    private final transient Problem problem;

    public ProblemException(int status, String detail) {
        this(status, detail, null, null);
    }

    public ProblemException(int status, InvalidFieldException cause) {
        this(status, cause.getMessage(), cause.getField(), cause.getValue());
    }

    private ProblemException(int status, String detail, @Nullable String field, @Nullable String value) {
        super(detail, null, false, false);
        problem = new Problem(
                "about:blank", HttpResponseStatus.valueOf(status).reasonPhrase(), status, detail, field, value);
    }

    public static ProblemException forField(int status, String field, String value, String detail) {
        return new ProblemException(status, new InvalidFieldException(field, value, detail));
    }

    /** Refuses a token that has used its share of the gateway's {@code unit}. */
    public static ProblemException forUsage(SharedUsage usage, String owner, String unit) {
        return new ProblemException(
                429,
                "the gateway has " + usage.getTotal() + " " + unit + ", " + usage.getAmount(owner)
                        + " of them for this token");
    }

    /** Translates the parent's rejection of a request. */
    public static ProblemException forOutcome(Outcome outcome) {
        int status = switch (outcome.getCode()) {
            case INVALID -> 400;
            case TOKEN_REVOKED -> 401;
            case NOT_FOUND -> 404;
            case DUPLICATE_MATCH, ALREADY_EXISTS, FLOW_LIMIT, WRONG_STATE -> 409;
            case REVISION_MISMATCH -> 412;
            case IDEMPOTENCY_KEY_REUSED -> 422;
            case OVERLOADED -> 429;
            case UNAVAILABLE -> 503;
            case ACCEPTED, UNRECOGNIZED -> 500;
        };
        return outcome.getField().isEmpty()
                ? new ProblemException(status, outcome.getDetail())
                : forField(status, outcome.getField(), outcome.getValue(), outcome.getDetail());
    }

    public Problem getProblem() {
        return problem;
    }
}
