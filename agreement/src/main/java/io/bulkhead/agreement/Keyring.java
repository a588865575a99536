package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;

/** One replica's private key, and the means to check others' signatures. No method throws on malformed input. */
public interface Keyring {
    /** Returns at most 2,048 bytes. */
    ByteString sign(ByteString digest);

    /** Returns false if the key has been replaced since {@link #sign} returned {@code ownSignature}. */
    boolean isSignedWithCurrentKey(ByteString ownSignature);

    /** Must refuse a revoked key, or its holder and one other liar could forge a certificate. */
    boolean isSignedByReplica(int replica, ByteString digest, ByteString signature);

    /** Like {@link #isSignedByReplica}, but also accepts a key of that replica that is revoked or has expired. */
    boolean wasSignedByReplica(int replica, ByteString digest, ByteString signature);

    /** Returns whether the input's credential is that of its origin, and its signature is that of {@code digest}. */
    boolean isAuthentic(SignedInput input, ByteString digest);
}
