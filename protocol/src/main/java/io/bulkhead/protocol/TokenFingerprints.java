package io.bulkhead.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Names a revoked token to the parent's children. They learn no other token's fingerprint, so they cannot revoke one. */
public final class TokenFingerprints {
    /** The most that a child keeps: all stored tokens, and as many from lost logs. */
    public static final int MAX_COUNT = 20_000;

    private TokenFingerprints() {}

    public static long computeFingerprint(TokenRecord token) {
        return ByteBuffer.wrap(Arrays.copyOf(token.getSecretHash().toByteArray(), Long.BYTES))
                .getLong();
    }
}
