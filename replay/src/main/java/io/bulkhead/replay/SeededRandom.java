package io.bulkhead.replay;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** SipHash of a counter: the same on every replica, and unpredictable without the seed. */
final class SeededRandom implements RandomGenerator {
    private final HashFunction function;
    private long counter;

    /** Uses the first 16 bytes of {@code seed}. */
    SeededRandom(ByteString seed) {
        ByteBuffer key = seed.asReadOnlyByteBuffer();
        function = Hashing.sipHash24(key.getLong(), key.getLong());
    }

    @Override
    public long nextLong() {
        return function.hashLong(counter++).asLong();
    }
}
