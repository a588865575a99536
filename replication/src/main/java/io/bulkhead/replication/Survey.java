package io.bulkhead.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A leader's question of how well a follower could lead. The answer is a positive score, or {@link #DECLINED}.
 *
 * @param id distinguishes the surveys of one term
 * @param minScore the least score that is of interest
 * @param relayScore the answer of a follower with less than {@code minScore} that reaches a further child; 0 if none is relayed
 * @param reachedChildren those that the leader reaches
 */
public record Survey(long term, long id, int minScore, int relayScore, Set<String> reachedChildren) {
    /** The answer of a follower that cannot reach {@code minScore}. */
    public static final int DECLINED = 0;

    public Survey(long term, long id, int minScore) {
        this(term, id, minScore, 0, Set.of());
    }

    static Survey parse(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return new Survey(
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                UTF_8.decode(input).toString().lines().collect(Collectors.toSet()));
    }

    byte[] toByteArray() {
        byte[] children = String.join("\n", reachedChildren).getBytes(UTF_8);
        return ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES + children.length)
                .putLong(term)
                .putLong(id)
                .putInt(minScore)
                .putInt(relayScore)
                .put(children)
                .array();
    }
}
