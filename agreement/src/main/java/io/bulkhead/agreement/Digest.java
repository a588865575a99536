package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import org.conscrypt.Conscrypt;

/** SHA-256 over a sequence of fields. The purpose and the length prefixes keep different sequences distinct. */
final class Digest {
    static final int SIZE_BYTES = 32;

    /** Without the optimizing compiler, the JDK's SHA-256 is several times slower. It is cheaper to set up, though. */
    private static final int MIN_NATIVE_BYTES = 1 << 10;

    private static final Provider NATIVE_PROVIDER = Conscrypt.newProvider();

    private final MessageDigest hash;
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    Digest(String purpose) {
        this(purpose, 0);
    }

    /** @param byteCount about how many bytes will be added */
    Digest(String purpose, int byteCount) {
        try {
            hash = byteCount < MIN_NATIVE_BYTES
                    ? MessageDigest.getInstance("SHA-256")
                    : MessageDigest.getInstance("SHA-256", NATIVE_PROVIDER);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is not supported", e);
        }
        add(ByteString.copyFromUtf8(purpose));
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
