package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;

/** One replica's private key, and the means to check others' signatures. No method throws on malformed input. */
public interface Keyring {
    /** Returns at most 2,048 bytes. */
    ByteString sign(ByteString digest);

    /** Must refuse a revoked key, or its holder and one other liar could forge a certificate. */
    default boolean isSignedByReplica(int replica, ByteString digest, ByteString signature) {
        return wasSignedByReplica(replica, digest, signature, Long.MAX_VALUE);
    }

    /** Like {@link #isSignedByReplica}, but ignores the revocations after {@code revocationTime}. */
    boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature, long revocationTime);

    /** Returns the time of the last revocation, on the authority's clock, or 0 if there has been none. */
    long getRevocationTime();

    /** Returns whether the input's credential is that of its origin, and its signature is that of {@code digest}. */
    boolean isAuthentic(SignedInput input, ByteString digest);
}
