package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.conscrypt.Conscrypt;

/** SHA-256 over a sequence of fields. The purpose and the length prefixes keep different sequences distinct. */
final class Digest {
    static final int SIZE_BYTES = 32;

    /** Without the optimizing compiler, the JDK's SHA-256 is several times slower. */
    private static final Provider NATIVE_PROVIDER = Conscrypt.newProvider();

    /** The hashes of finished digests. Creating one takes longer than hashing a typical input. */
    private static final ThreadLocal<Queue<MessageDigest>> IDLE_HASHES = ThreadLocal.withInitial(ArrayDeque::new);

    private final MessageDigest hash;
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    Digest(String purpose) {
        hash = Objects.requireNonNullElseGet(IDLE_HASHES.get().poll(), Digest::createHash);
        add(ByteString.copyFromUtf8(purpose));
    }

    private static MessageDigest createHash() {
        try {
            return MessageDigest.getInstance("SHA-256", NATIVE_PROVIDER);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is not supported", e);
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

    /** Must be the last call. */
    ByteString finish() {
        byte[] result = hash.digest();
        IDLE_HASHES.get().add(hash);
        return UnsafeByteOperations.unsafeWrap(result);
    }
}
