package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.StoredReply;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replies to recent changes, by idempotency key. Without them, an attempt that a paused gateway delivers late
 * would undo the client's later changes, and the retry of a conditional change would fail on its own success.
 */
final class ReplyCache {

    private static final LeaderMessage KEY_REUSED = LeaderMessage.newBuilder()
            .setOutcome(Outcome.newBuilder()
                    .setCode(Outcome.Code.IDEMPOTENCY_KEY_REUSED)
                    .setField("Idempotency-Key")
                    .setDetail("was already used for a different request"))
            .build();

    private final Consumer<Write> writer;
    private final long maxBytes;
    private final Long2ObjectLinkedOpenHashMap<StoredReply> replies = new Long2ObjectLinkedOpenHashMap<>();
    private long byteCount;
    private long lastSequence;

    ReplyCache(StoreContents contents, Consumer<Write> writer, long maxBytes) {
        this.maxBytes = maxBytes;
        this.writer = writer;
        AccessTable.REPLIES.getEntries(contents).long2ObjectEntrySet().stream()
                .map(entry -> Map.entry(
                        entry.getLongKey(), AccessTable.REPLIES.parseValue(StoredReply.parser(), entry.getValue())))
                .sorted(Comparator.comparingLong(entry -> entry.getValue().getSequence()))
                .forEachOrdered(entry -> indexReply(entry.getKey(), entry.getValue()));
    }

    /** Returns the reply to an earlier attempt of the request, or null if this is the first. */
    @Nullable
    LeaderMessage findReply(Caller caller) {
        StoredReply stored = replies.get(caller.getIdempotencyKey());
        if (stored == null) {
            return null;
        }
        return stored.getRequestHash() == caller.getRequestHash()
                ? AccessTable.REPLIES.parseValue(LeaderMessage.parser(), stored.getReply())
                : KEY_REUSED;
    }

    void addReply(Caller caller, LeaderMessage reply) {
        StoredReply stored = StoredReply.newBuilder()
                .setSequence(lastSequence + 1)
                .setRequestHash(caller.getRequestHash())
                .setReply(reply.toBuilder().clearRequestId().build().toByteString())
                .build();
        indexReply(caller.getIdempotencyKey(), stored);
        writer.accept(AccessTable.REPLIES.createWrite(caller.getIdempotencyKey(), stored));
        while (byteCount > maxBytes) {
            writer.accept(AccessTable.REPLIES.createWrite(replies.firstLongKey(), null));
            byteCount -= getSize(replies.removeFirst());
        }
    }

    private void indexReply(long key, StoredReply stored) {
        replies.put(key, stored);
        byteCount += getSize(stored);
        lastSequence = stored.getSequence();
    }

    private static int getSize(StoredReply stored) {
        return stored.getSerializedSize() + AccessTable.ENTRY_OVERHEAD_BYTES;
    }
}
