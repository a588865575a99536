package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.Batch;
import io.bulkhead.agreement.wire.ChainRequest;
import io.bulkhead.agreement.wire.Digests;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The recent batches of one generation. It finds the committed ones, and fetches those and their inputs if need be. */
final class BatchLog {
    private static final long MAX_RETAINED_BYTES = 64 << 20;

    /** More than a replica that was paused for 10 s has missed in normal hours. */
    private static final int MAX_RETAINED_COUNT = 4_096;

    /** A replica this far behind cannot tell which of its inputs have been ordered. */
    private static final int MAX_UNRESOLVED_COUNT = 8;

    /** Bounds the fields of a deposition, and those of a batch without its digests. */
    private static final int FIELDS_PER_PART = 16;

    private final long generation;
    private final Peers peers;
    private final InputPool pool;
    private final Retry batchRetry;
    private final Retry inputRetry;
    private final Map<ByteString, Batch> batches = new LinkedHashMap<>();
    private final Deque<Batch> undelivered = new ArrayDeque<>();
    private long byteCount;
    private int source;

    /** A lock whose chain is being fetched. It stays fixed, since the latest lock may always be missing. */
    private @Nullable Statement target;

    private long targetCommittedIndex;
    /** By peer, so that an unrequested reply cannot invalidate a requested one. */
    private final Map<Integer, ByteString> requestedDigests = new HashMap<>();

    private long resolvedIndex;
    private long deliveredIndex;

    BatchLog(long generation, Peers peers, InputPool pool) {
        this.generation = generation;
        this.peers = peers;
        this.pool = pool;
        batchRetry = new Retry(peers);
        inputRetry = new Retry(peers);
        source = peers.findNextPeer(peers.getSelf()).getIndex();
    }

    /** Returns the index up to which the pool knows which inputs are ordered. */
    long getResolvedIndex() {
        return resolvedIndex;
    }

    long getDeliveredIndex() {
        return deliveredIndex;
    }

    boolean isCurrent(long committedIndex) {
        return committedIndex - resolvedIndex <= MAX_UNRESOLVED_COUNT;
    }

    boolean hasUndelivered() {
        return !undelivered.isEmpty();
    }

    void addBatch(ByteString digest, Batch batch) {
        if (batches.putIfAbsent(digest, batch) == null) {
            byteCount += batch.getSerializedSize();
        }
    }

    /** Queues the batches up to {@code committedIndex}, all of which are ancestors of {@code lock}. */
    void resolveBatches(Statement lock, long committedIndex) {
        while (resolvedIndex < committedIndex) {
            if (target == null) {
                target = lock;
                targetCommittedIndex = committedIndex;
            }
            List<Batch> chain = new ArrayList<>();
            ByteString digest = target.getDigest();
            for (long index = target.getIndex(); index > resolvedIndex; index--) {
                Batch batch = batches.get(digest);
                if (batch == null) {
                    requestBatches(index, digest);
                    return;
                }
                if (index <= targetCommittedIndex) {
                    chain.add(batch);
                }
                digest = batch.getParentDigest();
            }
            Collections.reverse(chain);
            chain.forEach(pool::markOrdered);
            undelivered.addAll(chain);
            resolvedIndex = targetCommittedIndex;
            target = null;
            batchRetry.reset();
        }
    }

    /** Takes the place of resolution and delivery in a replica that does not execute. */
    void skipTo(Statement lock) {
        undelivered.clear();
        Batch batch = batches.get(lock.getDigest());
        while (batch != null && batch.getIndex() > resolvedIndex) {
            pool.markOrdered(batch);
            batch = batches.get(batch.getParentDigest());
        }
        resolvedIndex = lock.getIndex();
        deliveredIndex = lock.getIndex();
    }

    /** Returns the next committed batch if all its inputs are in the pool, and otherwise null. */
    @Nullable
    Batch peekDeliverable() {
        Batch next = undelivered.peek();
        if (next == null || pool.findMissing(next.getInputDigestsList()).isEmpty()) {
            return next;
        }
        if (inputRetry.takeAttempt()) {
            List<ByteString> missing = undelivered.stream()
                    .flatMap(batch -> pool.findMissing(batch.getInputDigestsList()).stream())
                    .limit(InputPool.MAX_DIGEST_COUNT)
                    .toList();
            sendRequest(ReplicaMessage.newBuilder()
                    .setInputRequest(Digests.newBuilder().addAllDigests(missing)));
        }
        return null;
    }

    void markDelivered() {
        deliveredIndex = undelivered.remove().getIndex();
        inputRetry.reset();
    }

    void onBatches(List<Batch> reply, int sender) {
        ByteString requestedDigest = reply.isEmpty() ? null : requestedDigests.remove(sender);
        for (Batch batch : reply) {
            if (requestedDigest == null
                    || batch.getSerializedSize() > Voter.MAX_BATCH_BYTES
                    || !Statements.computeDigest(batch).equals(requestedDigest)) {
                return;
            }
            addBatch(requestedDigest, batch);
            requestedDigest = batch.getParentDigest();
            batchRetry.recordReply();
        }
    }

    void serveBatches(ChainRequest request, int requester) {
        ReplicaMessage.Builder reply = ReplicaMessage.newBuilder().setGeneration(generation);
        long replyBytes = 0;
        long fieldCount = 0;
        Batch batch = batches.get(request.getDigest());
        while (batch != null
                && batch.getIndex() >= request.getLowestIndex()
                && fieldCount < Agreement.MAX_MESSAGE_FIELD_COUNT - 2 * InputPool.MAX_DIGEST_COUNT
                && replyBytes < EntryDownload.MAX_REPLY_BYTES) {
            fieldCount += FIELDS_PER_PART * (1L + batch.getDepositionsCount()) + batch.getInputDigestsCount();
            reply.addBatches(batch);
            replyBytes += batch.getSerializedSize();
            batch = batches.get(batch.getParentDigest());
        }
        peers.sendReply(requester, reply, replyBytes);
    }

    void evictBatches() {
        Iterator<Batch> oldestFirst = batches.values().iterator();
        while (batches.size() > MAX_RETAINED_COUNT || byteCount > MAX_RETAINED_BYTES) {
            Batch batch = oldestFirst.next();
            if (batch.getIndex() >= deliveredIndex) {
                break;
            }
            byteCount -= batch.getSerializedSize();
            oldestFirst.remove();
        }
        pool.evictInputs(deliveredIndex);
    }

    private void requestBatches(long index, ByteString digest) {

        if (batchRetry.takeAttempt()) {
            sendRequest(ReplicaMessage.newBuilder()
                    .setBatchRequest(ChainRequest.newBuilder()
                            .setIndex(index)
                            .setDigest(digest)
                            .setLowestIndex(resolvedIndex + 1)));
            requestedDigests.put(source, digest);
        }
    }

    /** Every request goes to another peer, since one that answers each with a single item would never time out. */
    private void sendRequest(ReplicaMessage.Builder request) {
        source = peers.findNextPeer(source).getIndex();
        peers.send(source, request.setGeneration(generation));
    }
}
