package io.bulkhead.routing;

/** A domain's message is malformed, or contradicts the inventory or physics. */
public final class InvalidClaimException extends Exception {
    private static final long serialVersionUID = 1;

    /** A port that does not exist or belongs to another domain. */
    public static final String PHANTOM_PORT = "phantom_port";

    /** An endpoint that does not exist or belongs to another domain. */
    public static final String PHANTOM_ENDPOINT = "phantom_endpoint";

    /** A latency below that of light between two sites. */
    public static final String IMPOSSIBLE_LATENCY = "impossible_latency";

    /** A wrong size, a duplicate, or an answer that does not match its request. */
    public static final String MALFORMED = "malformed";

    private final String kind;
    private final String detail;

    public InvalidClaimException(String kind, String detail) {
        // A domain can cause these at will, so they do not pay for a stack trace.
        super(kind + ": " + detail, null, false, false);
        this.kind = kind;
        this.detail = detail;
    }

    public String getKind() {
        return kind;
    }

    public String getDetail() {
        return detail;
    }
}
