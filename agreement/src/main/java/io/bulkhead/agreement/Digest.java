package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 over a sequence of fields. The purpose and the length prefixes keep different sequences distinct. */
final class Digest {
    static final int SIZE_BYTES = 32;

    private final MessageDigest hash;
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    Digest(String purpose) {
        this(purpose, createSha256());
    }

    Digest(String purpose, MessageDigest sha256) {
        hash = sha256;
        add(ByteString.copyFromUtf8(purpose));
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not support SHA-256", e);
        }
    }

    Digest add(long value) {
        hash.update(number.putLong(0, value).array());
        return this;
    }

    Digest add(ByteString bytes) {
        add(bytes.size());
        bytes.asReadOnlyByteBufferList().forEach(hash::update);
        return this;
    }

    ByteString finish() {
        return UnsafeByteOperations.unsafeWrap(hash.digest());
    }
}
