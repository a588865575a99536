package io.bulkhead.controller.parent.access;

import io.bulkhead.model.FlowLimits;
import io.bulkhead.model.SharedUsage;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.StoredReply;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replies to recent changes, by idempotency key. Without them, an attempt that a paused gateway delivers late
 * would undo the client's later changes, and the retry of a conditional change would fail on its own success.
 *
 * <p>No reply is evicted within {@link #RETENTION_MS}. A token that has used its share has new requests refused instead.
 */
final class ReplyCache {

    static final long RETENTION_MS = 15 * 60_000;

    /** For the retention time, that is 3.3 million changes a minute in batches. */
    static final long MAX_BATCH_BYTES = 48 << 20;

    /** Single flow changes may use this much more, and all other changes as much again, so no import blocks a revocation. */
    private static final long RESERVED_BYTES = 8 << 20;

    /** Bounds the writes that one request adds to its step. */
    private static final int MAX_EVICTIONS_PER_REQUEST = 10_000;

    private static final LeaderMessage KEY_REUSED = LeaderMessage.newBuilder()
            .setOutcome(Outcome.newBuilder()
                    .setCode(Outcome.Code.IDEMPOTENCY_KEY_REUSED)
                    .setField("Idempotency-Key")
                    .setDetail("was already used for a different request"))
            .build();

    private final Consumer<Write> writer;
    private final long minBytes;
    private final LongSupplier timeNsSupplier;
    private final long clockOffsetMs;
    private final Long2ObjectLinkedOpenHashMap<StoredReply> replies = new Long2ObjectLinkedOpenHashMap<>();
    private final SharedUsage bytes = new SharedUsage();
    private long maxBatchBytes = MAX_BATCH_BYTES;
    private long lastSequence;

    /** @param minBytes the size below which replies stay after their retention time, if that is well within the limit */
    ReplyCache(StoreContents contents, Consumer<Write> writer, long minBytes, LongSupplier timeNsSupplier) {
        this.minBytes = minBytes;
        this.timeNsSupplier = timeNsSupplier;
        this.writer = writer;
        AccessTable.REPLIES.getEntries(contents).long2ObjectEntrySet().stream()
                .map(entry -> Map.entry(
                        entry.getLongKey(), AccessTable.REPLIES.parseValue(StoredReply.parser(), entry.getValue())))
                .sorted(Comparator.comparingLong(entry -> entry.getValue().getSequence()))
                .forEachOrdered(entry -> indexReply(entry.getKey(), entry.getValue()));
        // The clock continues from the last reply, so neither an outage nor a step of the wall clock expires one.
        clockOffsetMs =
                (replies.isEmpty() ? 0 : replies.get(replies.lastLongKey()).getStoredAtMs())
                        - timeNsSupplier.getAsLong() / 1_000_000;
    }

    void scaleLimit(int maxFlowCount) {
        maxBatchBytes = FlowLimits.scaleParentBuffer(MAX_BATCH_BYTES, maxFlowCount);
    }

    /** Returns the reply to an earlier attempt of the request, or null if this is the first. */
    @Nullable
    LeaderMessage findReply(Caller caller) {
        StoredReply stored = replies.get(caller.getIdempotencyKey());
        if (stored == null) {
            return null;
        }
        return stored.getRequestHash() == caller.getRequestHash() ? ReplyCodec.decodeReply(stored) : KEY_REUSED;
    }

    boolean hasCapacityFor(GatewayMessage request) {
        int changeCount = request.getSubmit().getChangesCount();
        return bytes.getCharge(request.getCaller().getName())
                < maxBatchBytes + (changeCount <= 1 ? RESERVED_BYTES : 0) + (request.hasSubmit() ? 0 : RESERVED_BYTES);
    }

    /** Returns an alarm's condition for each token whose batches are refused. */
    List<Alarm> listConditions() {
        return bytes.getOwners().stream()
                .filter(owner -> bytes.getCharge(owner) >= maxBatchBytes)
                .map(owner -> Alarm.newBuilder()
                        .setKind("reply_limit_reached")
                        .setSubject(owner)
                        .setDetail("the replies to this token's changes of the last " + RETENTION_MS / 60_000
                                + " minutes fill its share, so its batches get 429")
                        .build())
                .toList();
    }

    void addReply(Caller caller, LeaderMessage reply) {

        StoredReply stored = ReplyCodec.encodeReply(reply)
                .setStoredAtMs(getTimeMs())
                .setSequence(lastSequence + 1)
                .setOwner(caller.getName())
                .setRequestHash(caller.getRequestHash())
                .build();
        indexReply(caller.getIdempotencyKey(), stored);
        writer.accept(AccessTable.REPLIES.createWrite(caller.getIdempotencyKey(), stored));
    }

    /** Must precede {@link #hasCapacityFor}. */
    void evictExpiredReplies() {
        for (int evictionCount = 0;
                evictionCount < MAX_EVICTIONS_PER_REQUEST
                        && bytes.getTotal() > Math.min(minBytes, maxBatchBytes / 2)
                        && isOldestExpired();
                evictionCount++) {
            writer.accept(AccessTable.REPLIES.createWrite(replies.firstLongKey(), null));
            StoredReply evicted = replies.removeFirst();
            bytes.addAmount(evicted.getOwner(), -getSize(evicted));
        }
    }

    private boolean isOldestExpired() {
        return getTimeMs() - replies.get(replies.firstLongKey()).getStoredAtMs() > RETENTION_MS;
    }

    private long getTimeMs() {
        return clockOffsetMs + timeNsSupplier.getAsLong() / 1_000_000;
    }

    private void indexReply(long key, StoredReply stored) {
        replies.put(key, stored);
        bytes.addAmount(stored.getOwner(), getSize(stored));
        lastSequence = stored.getSequence();
    }

    private static int getSize(StoredReply stored) {
        return stored.getSerializedSize() + AccessTable.ENTRY_OVERHEAD_BYTES;
    }
}
