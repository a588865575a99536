package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.util.ArrayDeque;
import java.util.Queue;
import org.conscrypt.Conscrypt;

/** SHA-256 over a sequence of fields. The purpose and the length prefixes keep different sequences distinct. */
final class Digest {
    static final int SIZE_BYTES = 32;

    /** Without the optimizing compiler, the JDK's SHA-256 is several times slower. */
    private static final Provider NATIVE_PROVIDER = Conscrypt.newProvider();

    /** Short fields share one call of the native hash. */
    private static final int BUFFER_BYTES = 1024;

    /** Those of finished digests. Creating one takes longer than hashing a typical input. */
    private static final ThreadLocal<Queue<State>> IDLE_STATES = ThreadLocal.withInitial(ArrayDeque::new);

    private record State(MessageDigest hash, ByteBuffer buffer) {}

    private final State state;

    Digest(String purpose) {
        State idle = IDLE_STATES.get().poll();
        state = idle != null ? idle : new State(createHash(), ByteBuffer.allocate(BUFFER_BYTES));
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
        if (state.buffer.remaining() < Long.BYTES) {
            flushBuffer();
        }
        state.buffer.putLong(value);
        return this;
    }

    Digest add(ByteString bytes) {
        add(bytes.size());
        if (bytes.size() <= state.buffer.remaining()) {
            bytes.copyTo(state.buffer);
        } else {
            flushBuffer();
            bytes.asReadOnlyByteBufferList().forEach(state.hash::update);
        }
        return this;
    }

    private void flushBuffer() {
        state.hash.update(state.buffer.flip());
        state.buffer.clear();
    }

    /** Must be the last call. */
    ByteString finish() {
        flushBuffer();
        byte[] result = state.hash.digest();
        IDLE_STATES.get().add(state);
        return UnsafeByteOperations.unsafeWrap(result);
    }
}
