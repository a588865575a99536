package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;

/** One replica's private key, and the means to check others' signatures. No method throws on malformed input. */
public interface Keyring {
    /** Returns at most 2,048 bytes. Signatures are stored, so they should stay verifiable after a key's renewal. */
    ByteString sign(ByteString digest);

    boolean isSignedByReplica(int replica, ByteString digest, ByteString signature);

    /** Returns whether the input's credential is that of its origin, and its signature is that of {@code digest}. */
    boolean isAuthentic(SignedInput input, ByteString digest);
}
