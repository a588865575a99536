package io.bulkhead.replication;

import java.nio.ByteBuffer;

/**
 * A leader's question of how well a follower could lead. The answer is a positive score, or {@link #DECLINED}.
 *
 * @param id distinguishes the surveys of one term
 * @param minScore the least score that is of interest
 */
public record Survey(long term, long id, int minScore) {
    /** The answer of a follower that cannot reach {@code minScore}. */
    public static final int DECLINED = 0;

    static Survey parse(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return new Survey(input.getLong(), input.getLong(), input.getInt());
    }

    byte[] toByteArray() {
        return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                .putLong(term)
                .putLong(id)
                .putInt(minScore)
                .array();
    }
}
